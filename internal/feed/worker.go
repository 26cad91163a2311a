package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// chunk is all changes between the previous positions of some keys and progress.
type chunk struct {
	changes  []tree.Entry
	gaps     []Gap
	progress []position
	// readAt is a time at which the oldest revision with one of changes was current.
	readAt time.Time

	worker *worker
	// The last chunk of a worker has its error.
	isLast bool
	err    error
}

// worker reads one segment once.
type worker struct {
	// ceiling is the lowest of the feed since the start. It and isDone belong to the consumer's goroutine.
	ceiling uint64
	isDone  bool

	feed          *follower
	readAheadSize uint64
	viewSize      int64
	isRolling     bool
	end           string
	// rest has the positions of the keys that follow those of found.
	rest  frontier
	found []*segment
	// readAt is a time at which the revision that it reads, or an earlier one, was current.
	readAt time.Time
	// next is the chunk that has not been sent. It has size bytes. totalSize covers all changes read, selected or not.
	next            chunk
	size, totalSize int
}

func (w *worker) runWorker(ctx context.Context) {
	if w.feed.viewBytes.Acquire(ctx, w.viewSize) != nil {
		return
	}
	defer w.feed.viewBytes.Release(w.viewSize)
	err := w.readChanges(ctx)
	w.next.isLast, w.next.err = true, err
	w.sendChunk(ctx)
}

// readChanges sends the changes of w.rest, head by head.
func (w *worker) readChanges(ctx context.Context) error {
	partitions := w.feed.reader.Partitions
	// Any revision is safe, except that an erasure waits only ReclaimDelay for cached ones to age.
	freshness := partition.Freshness{MaxAge: max(min(partitions.Settings.PollInterval/2, partitions.Settings.ReclaimDelay), 1)}
	for len(w.rest) > 0 && ctx.Err() == nil {
		w.readAt = time.Now().Add(-freshness.MaxAge)
		view, err := w.loadView(ctx, freshness)
		if err == nil {
			err = w.readHead(ctx, view)
		}
		if err != nil {
			freshness = partitions.RequireFresh()
		}
		if err := w.feed.waitForRetry(ctx, err); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (w *worker) getKeys() keyrange.Range {
	return keyrange.Range{Start: w.rest[0].keys.Start, End: w.end}
}

// hasBacklog reports whether the changes are so many that reading them should not take an owner's CPU time and cache.
func (w *worker) hasBacklog() bool { return w.totalSize >= w.feed.getBatchSize() }

func (w *worker) loadView(ctx context.Context, freshness partition.Freshness) (*partition.View, error) {
	if w.hasBacklog() {
		return w.feed.reader.Partitions.LoadHead(ctx, w.getKeys().Start, freshness)
	}
	return w.feed.reader.Partitions.LoadExtent(ctx, head.Extent{Keys: w.getKeys()}, freshness)
}

// readHead reads the first keys of w.rest, which view owns. It may stop before the end of view.
func (w *worker) readHead(ctx context.Context, view *partition.View) error {
	f, partitions := w.feed, w.feed.reader.Partitions
	keys := w.getKeys().IntersectRange(keyrange.Range{End: strings.Clone(view.Keys.End)})
	s := &segment{keys: keys, start: strings.Clone(view.Keys.Start), revision: view.Revision, viewSize: view.MemorySize}
	available, err := w.selectTimestamp(ctx, view, s)
	if err != nil {
		return err
	}
	f.available.RaiseValue(available)
	s.timestamp = min(max(available, f.getRequiredTimestamp(), f.getRefreshTimestamp(s.keys), w.getRollingTimestamp()), f.ceiling.Load())
	s.isBusy = s.isBusy || s.timestamp < available
	if view, err = partitions.AdvanceClock(ctx, view, s.keys.Start, s.timestamp); err != nil {
		if errors.Is(err, failure.ErrInvalidArgument) && s.timestamp > max(available, f.required.GetValue()) {
			return fmt.Errorf("%w: the wall clock has stepped back below checkpoint %d", failure.ErrRetryable, s.timestamp)
		}
		return err
	}
	w.raiseToClock(view, s)
	if err := f.scanSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.scanSlots.Release(1)
	defer w.addSegment(s)
	for initialSize := w.totalSize; len(w.rest) > 0 && s.keys.IntersectRange(view.Keys).ContainsKey(w.getKeys().Start); {
		if err := w.readPosition(ctx, view, s); err != nil {
			if view, err = partitions.ReplaceStaleView(ctx, view, w.getKeys().Start, err); err != nil {
				s.isBusy = true
				return err
			}
		}
		s.isBusy = s.isBusy || w.totalSize > initialSize
	}
	return nil
}

// addSegment adds the keys of s that w has passed to w.found. After an error too, no other segment would have them.
func (w *worker) addSegment(s *segment) {
	if len(w.rest) > 0 {
		s.keys.End = w.getKeys().Start
	}
	if len(w.rest) == 0 || s.keys.End > s.keys.Start {
		w.found = append(w.found, s)
	}
}

// selectTimestamp returns the timestamp up to which s.keys should be read from view. Any result is safe.
//
// That is the newest version, unless a recent intent may commit below it. Most intents are
// resolved by the next round, so only the older ones are worth a lookup and a PUT.
func (w *worker) selectTimestamp(ctx context.Context, view *partition.View, s *segment) (uint64, error) {
	r, timestamp := w.feed.reader, view.MaxCommitTimestamp
	now, minAge := r.Store.GetConvergentMicros(), uint64(r.Store.GetDelay(policy.FeedSettleDelay).Microseconds())
	var older []*head.Intent
	for index := range view.Intents {
		switch in := &view.Intents[index]; {
		case !in.HasWriteIn(s.keys):
		case head.GetDistance(now, in.CreatedAt) < minAge:
			timestamp, s.isBusy = min(timestamp, in.MinTimestamp-1), true
		default:
			older = append(older, in)
		}
	}
	statuses, err := background.MapParallel(ctx, len(older), func(ctx context.Context, index int) (head.Status, error) {
		return r.Resolver.GetStatus(ctx, view, &older[index].Owner)
	})
	var resolves []*head.Request
	for _, status := range statuses {
		if status.State == head.StatePending {
			s.isBusy = true // Its commit changes only another head.
			continue
		}
		timestamp, s.observed = max(timestamp, status.Timestamp), append(s.observed, status.ID)
		resolves = append(resolves, &head.Request{Kind: head.KindResolve, RoutingKey: s.keys.Start, Status: status})
	}
	if err == nil && min(timestamp, w.feed.ceiling.Load()) > view.Clock && r.Partitions.Directory.Format.IsWritable() {
		// The PUT that the clock needs saves that of the resolution.
		err = r.Partitions.SubmitResolves(ctx, view, resolves)
	}
	return timestamp, err
}

// readPosition reads the first position of w.rest up to s.timestamp, as far as s and view have its keys.
// After an error, w.rest starts with what remains of it.
func (w *worker) readPosition(ctx context.Context, view *partition.View, s *segment) error {
	f, first := w.feed, w.rest[0]
	scan := read.ChangeScan{Keys: first.keys.IntersectRange(s.keys).IntersectRange(view.Keys), After: first.timestamp, Until: s.timestamp, ReadAheadSize: w.readAheadSize}
	scan.ExpectedCount = view.GetScanBatchSize()
	if scan.After < scan.Until {
		if err := w.checkFloors(view, scan); err != nil {
			return err
		}
		var stopErr error
		lastKey, err := f.reader.VisitChanges(ctx, view, scan, func(change tree.Entry) bool {
			if w.totalSize += getMemorySize(&change); f.selection.SelectsKey(change.Key) {
				w.addChange(ctx, change, scan.Until)
			}
			if stopErr = ctx.Err(); stopErr == nil && view.MayExpire() && w.hasBacklog() {
				stopErr = failure.ErrNotInPartialView
			}
			return stopErr == nil
		})
		if err != nil || stopErr != nil {
			// Without this progress, a long scan of a busy head would meet a reclaimed node every time.
			if w.passLastChange(scan.Until); lastKey > w.getKeys().Start {
				w.passKeys(strings.Clone(lastKey), scan.Until)
			}
			return cmp.Or(err, stopErr)
		}
	}
	w.passKeys(strings.Clone(scan.Keys.End), scan.Until)
	return nil
}

// checkFloors reports the removals that may have taken changes of scan.
func (w *worker) checkFloors(view *partition.View, scan read.ChangeScan) error {
	for _, floor := range view.HistoryFloors {
		if floor.Timestamp <= scan.After || floor.IsLoad() || !floor.OverlapsRange(scan.Keys) || !w.feed.selection.SelectsFloor(floor) {
			continue
		}
		gap, err := w.feed.newGap(floor, scan.Keys, scan.After)
		if err != nil {
			return err
		}
		w.next.gaps = append(w.next.gaps, gap)
	}
	return nil
}

// addChange copies change, so that the feed does not retain its node.
func (w *worker) addChange(ctx context.Context, change tree.Entry, until uint64) {
	if len(w.next.changes) == 0 {
		w.next.readAt = w.readAt
	}
	change.Key, change.Value = strings.Clone(change.Key), strings.Clone(change.Value)
	w.next.changes, w.size = append(w.next.changes, change), w.size+estimateLoadedSize(&change)
	if w.size >= w.feed.getBatchSize()/maxScanCount {
		w.passLastChange(until)
		w.sendChunk(ctx)
	}
}

// passKeys records that the keys of w.rest below end are complete up to timestamp.
func (w *worker) passKeys(end string, timestamp uint64) {
	keys := w.getKeys()
	w.next.progress = append(w.next.progress, position{keyrange.Range{Start: keys.Start, End: end}, timestamp})
	w.rest = w.rest.selectRange(keyrange.Range{Start: end, End: keys.End})
}

// passLastChange records the progress of an unfinished scan up to until. The last key may have further changes.
func (w *worker) passLastChange(until uint64) {
	if count := len(w.next.changes); count > 0 && w.getKeys().ContainsKey(w.next.changes[count-1].Key) {
		last := &w.next.changes[count-1]
		w.passKeys(last.Key, until)
		passed := position{keyrange.ForKey(last.Key), last.Timestamp}
		w.next.progress, w.rest = append(w.next.progress, passed), w.rest.raiseRange(passed)
	}
}

func (w *worker) sendChunk(ctx context.Context) {
	// After a dropped chunk, the progress of a later one would skip changes.
	if w.next.worker = w; ctx.Err() == nil {
		select {
		case w.feed.chunks <- w.next:
		case <-ctx.Done():
		}
	}
	w.next, w.size = chunk{}, 0
}
