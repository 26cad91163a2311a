package feed

import (
	"cmp"
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// The views that the workers of a feed have loaded take about viewBudget bytes. Each counts with its last size, within these bounds.
	viewBudget, minViewSize, maxViewSize = 16 << 20, 16 << 10, 64 << 10
	// minWideSegmentCount is the count of heads above which a checkpoint finds some of them idle.
	minWideSegmentCount = 256
	// maxScanCount bounds the heads whose trees a feed reads at once. They share readAheadSize bytes per tree.
	maxScanCount  = 32
	readAheadSize = 16 << 20
)

// segment is keys of the feed that one head has owned, and when to read them next.
type segment struct {
	keys keyrange.Range
	// start and revision identify the last revision read, whose changes the feed has up to timestamp.
	start               string
	revision, timestamp uint64
	// viewSize is the memory size of its view, or 0 before the first read.
	viewSize int
	// observed has the intents of that revision that need no further read.
	observed []tree.TransactionID
	// isBusy means that the read has found changes, or has left some for the next.
	isBusy bool
	// worker is set from the start of the next read until its segments replace this one.
	worker *worker
	// The next read is due interval after readAt, or once hints has a value.
	readAt   time.Time
	interval time.Duration
	watch    partition.Watch
}

// getViewSize returns the share of viewBudget for the next read of s.
func (s *segment) getViewSize() int64 {
	return int64(min(max(cmp.Or(s.viewSize, maxViewSize), minViewSize), maxViewSize))
}

func (f *follower) getIdleInterval(isSubscribed bool) time.Duration {
	return policy.GetIdlePollInterval(f.reader.Settings.PollInterval, len(f.segments), isSubscribed)
}

func (f *follower) isDue(s *segment, now time.Time, required uint64) bool {
	select {
	case isNotified := <-s.watch.Hints:
		if s.watch.Cancel(); isNotified {
			return true
		}
	default:
	}
	interval := s.interval
	if s.watch.Hints != nil {
		interval = policy.FeedRefreshInterval
	}
	return now.Sub(s.readAt) >= interval || s.timestamp < max(required, f.getRefreshTimestamp(s.keys))
}

// scheduleRead plans the read that follows one of s at readAt. The interval before that was lastInterval.
func (f *follower) scheduleRead(s *segment, readAt time.Time, lastInterval time.Duration) {
	if s.readAt = readAt; s.isBusy {
		return
	}
	s.interval = min(max(2*lastInterval, f.reader.Settings.PollInterval), f.getIdleInterval(false))
	s.watch = f.reader.Partitions.Watcher.WatchRange(s.start, head.Read{Keys: s.keys, Revision: s.revision, Observed: s.observed}, f.getIdleInterval(true))
}

// listDueSegments returns the segments that the next round reads, unless the feed rolls.
func (f *follower) listDueSegments() (due []*segment) {
	now, required := time.Now(), f.getRequiredTimestamp()
	// The next checkpoint of a wide ordered feed reads nearly all heads, and no change can be delivered earlier.
	awaitsCheckpoint := f.options.IsOrdered && len(f.segments) > minWideSegmentCount && f.newest > f.scanned.getMinTimestamp() && f.available.GetValue() < f.ceiling.Load()
	for _, s := range f.segments {
		if isPostponed := awaitsCheckpoint && s.revision != 0 && s.timestamp >= required; s.worker == nil && !isPostponed && f.isDue(s, now, required) {
			due = append(due, s)
		}
	}
	return due
}

// startWorkers starts the reads of due. With isRolling, it spreads them over the round.
func (f *follower) startWorkers(ctx context.Context, due []*segment, isRolling bool) {
	f.workerCount += len(due)
	for index, s := range due {
		s.watch.Cancel()
		w := &worker{
			feed: f, end: s.keys.End, rest: f.scanned.selectRange(s.keys), ceiling: f.ceiling.Load(), viewSize: s.getViewSize(),
			readAheadSize: readAheadSize / uint64(min(f.workerCount, maxScanCount)), isRolling: isRolling,
		}
		s.worker, s.readAt = w, time.Now()
		delay := f.reader.Settings.PollInterval / time.Duration(len(due)) * time.Duration(index)
		f.workers.Go(func() {
			if !isRolling || background.SleepFor(ctx, delay) == nil {
				w.runWorker(ctx)
			}
		})
	}
}

// receiveChunks returns when all workers have ended, or after timeout, so that a stalled head delays no other.
// The workers wait while the consumer is busy.
func (f *follower) receiveChunks(ctx context.Context, timeout time.Duration) error {
	for expired := time.After(timeout); f.workerCount > 0; {
		select {
		case c := <-f.chunks:
			if c.err != nil {
				return c.err
			}
			if c.isLast {
				c.worker.isDone, f.workerCount = true, f.workerCount-1
			}
			if err := f.acceptChunk(ctx, c); err != nil {
				return err
			}
		case <-expired:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// replaceSegments replaces each segment whose worker has ended with those of the heads that it has found.
func (f *follower) replaceSegments() {
	segments := make([]*segment, 0, len(f.segments))
	for _, s := range f.segments {
		if s.worker == nil || !s.worker.isDone {
			segments = f.appendSegment(segments, s)
			continue
		}
		for _, next := range s.worker.found {
			f.scheduleRead(next, s.readAt, s.interval)
			segments = f.appendSegment(segments, next)
		}
	}
	f.segments = segments
}

// appendSegment joins s with the last segment if their heads have merged. It makes s due if its changes were dropped.
func (f *follower) appendSegment(segments []*segment, s *segment) []*segment {
	if s.worker != nil {
		return append(segments, s)
	}
	keys := s.keys
	if last := len(segments) - 1; last >= 0 && segments[last].worker == nil && segments[last].start == s.start && segments[last].keys.End == keys.Start {
		segments[last].watch.Cancel()
		keys.Start, segments = segments[last].keys.Start, segments[:last]
	}
	start, end := f.scanned.findOverlap(keys)
	timestamp := f.scanned[start:end].getMinTimestamp()
	if keys != s.keys || timestamp < s.timestamp {
		s.watch.Cancel()
		s = &segment{keys: keys, start: s.start}
	}
	s.timestamp = timestamp
	return append(segments, s)
}
