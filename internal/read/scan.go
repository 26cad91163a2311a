package read

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Scan selects up to Limit keys that have a value. Limit 0 selects all. A
// reverse scan needs a Keys.End.
type Scan struct {
	Keys    keyrange.Range
	Reverse bool
	Limit   int
	// IncludesRecords selects the idempotency records among the keys of package ledger too.
	IncludesRecords bool
	// OmitsValues makes GetRange leave the references to external values in place.
	OmitsValues bool
	// RequiredInfix is head.FloorFilter.Infix. If it is set, a scan at a timestamp may lack keys of other collections.
	RequiredInfix string
	// CollectionInfix distinguishes the signed page cursors of the collections of a group, whose listings across parents have the same Keys.
	CollectionInfix string
	// AcknowledgesGaps sets the EndTimestamp of each event of a log to the latest commit of the gaps above it, or 0.
	// A scan that continues after that event passes those gaps if it has that AcknowledgedGapTimestamp.
	AcknowledgesGaps         bool
	AcknowledgedGapTimestamp uint64
	// firstPageStart is Keys.Start before a cursor or SelectPart has advanced it. Only that can be a consumer's position.
	firstPageStart string
}

// GetKeysBefore returns the part of scan.Keys that the scan passes before key.
func (scan Scan) GetKeysBefore(key string) keyrange.Range {
	if scan.Reverse {
		return keyrange.Range{Start: key + "\x00", End: scan.Keys.End}
	}
	return keyrange.Range{Start: scan.Keys.Start, End: key}
}

// SelectPart returns the scan of up to limit entries in keys, which are a part of scan.Keys.
// Unlike a new Scan, it does not take keys.Start for a consumer's position.
func (scan Scan) SelectPart(keys keyrange.Range, limit int) Scan {
	return Scan{
		Keys: keys, Reverse: scan.Reverse, Limit: limit, firstPageStart: cmp.Or(scan.firstPageStart, scan.Keys.Start),
		AcknowledgesGaps: scan.AcknowledgesGaps, AcknowledgedGapTimestamp: scan.AcknowledgedGapTimestamp,
	}
}

func (scan Scan) getExtent() head.Extent {
	extent := head.Extent{Keys: scan.Keys, Count: scan.Limit, Reverse: scan.Reverse}
	if position := scan.getPosition(); position != "" && scan.Keys.Start == keyrange.ForKey(position).End { // checkPosition reads it.
		if extent.Keys.Start = position; scan.Limit > 0 && scan.Limit < policy.MaxPartialViewCount {
			extent.Count++
		}
	}
	return extent
}

// GetRange returns the entries of scan, with their values.
func (s *Session) GetRange(ctx context.Context, scan Scan) ([]tree.Entry, error) {
	entries := make([]tree.Entry, 0, min(scan.Limit, 128))
	err := s.visitRange(ctx, scan, func(entry tree.Entry) bool {
		entries = append(entries, entry)
		return true
	})
	if err == nil && !scan.OmitsValues {
		err = s.reader.loadValues(ctx, entries)
	}
	if err != nil {
		return nil, s.recordFailure(err)
	}
	return entries, nil
}

// visitRange passes the entries of scan to visit, head by head, until that
// returns false. It records exactly the keys that it has passed over as read.
func (s *Session) visitRange(ctx context.Context, scan Scan, visit func(tree.Entry) bool) error {
	scan.firstPageStart = cmp.Or(scan.firstPageStart, scan.Keys.Start)
	walk := &rangeWalk{session: s, rest: scan, visit: visit, isDone: scan.Keys.IsEmpty()}
	for headCount := 0; !walk.isDone; headCount++ {
		if headCount > 0 {
			walk.readAhead(ctx, min(headCount, policy.MaxHeadReadAhead))
		}
		if err := s.usePinAt(ctx, walk.getExtent, func(p *pin) error { return walk.visitHead(ctx, p) }); err != nil {
			return err
		}
	}
	s.reader.Partitions.Maintenance.Layout.RecordRangeRead(scan.getPassedKeys(walk.rest))
	return nil
}

// getPassedKeys returns the keys of scan that precede rest in scan order.
func (scan Scan) getPassedKeys(rest Scan) keyrange.Range {
	if scan.Reverse {
		return keyrange.Range{Start: rest.Keys.End, End: scan.Keys.End}
	}
	return keyrange.Range{Start: scan.Keys.Start, End: rest.Keys.Start}
}

// rangeWalk is the progress of visitRange. It survives the replacement of a pin.
type rangeWalk struct {
	session *Session
	rest    Scan
	visit   func(tree.Entry) bool
	isDone  bool
	// prefetched lists the heads that have been read ahead and not reached.
	prefetched []string
	// lastTreeSize is the bytes of the previous head's live tree.
	lastTreeSize uint64
	// lastEntryCount is the count of entries that the walk has passed on from the previous head.
	lastEntryCount int
	// lastEmpty is the latest head that had no value, unless it is in a proposed merge.
	lastEmpty *partition.View
}

func (w *rangeWalk) getExtent() head.Extent { return w.rest.getExtent() }

// readAhead loads up to count heads in the background. It loads the nodes of small
// partitions too, as far as the cache can keep them and the limit will probably reach.
func (w *rangeWalk) readAhead(ctx context.Context, count int) {
	s, rest := w.session, w.rest
	nodeBudget := uint64(s.reader.Settings.CacheSize / policy.ReadAheadCacheRatio)
	treeCount := max(int(nodeBudget/max(w.lastTreeSize, 1)), 1)
	if rest.Limit > 0 {
		treeCount = min(treeCount, 1+rest.Limit/max(w.lastEntryCount, 1))
	}
	for _, start := range s.reader.Partitions.Directory.ListNextStarts(rest.Keys, rest.Reverse, min(count, treeCount)) {
		if slices.Contains(w.prefetched, start) {
			continue
		}
		w.prefetched = append(w.prefetched[max(len(w.prefetched)-2*policy.MaxHeadReadAhead, 0):], start)
		freshness := s.getFreshness()
		s.reader.Partitions.Prefetcher.StartPrefetch(ctx, func(ctx context.Context) error {
			view, err := s.reader.Partitions.LoadHead(ctx, start, freshness)
			if err != nil {
				return err
			}
			if summary := view.LiveRoot.GetSummary(); summary.ByteCount >= nodeBudget || rest.Limit > 0 && summary.EntryCount > uint64(rest.Limit) {
				return nil
			}
			return s.reader.fetchNodes(ctx, view, rest)
		})
	}
}

// fetchNodes loads the nodes of view's live tree that scan reads into the cache.
func (r Reader) fetchNodes(ctx context.Context, view *partition.View, scan Scan) error {
	scanner := tree.NewScanner(ctx, r.Partitions.Objects, view.LiveRoot, tree.ScanOptions{Keys: scan.Keys, Reverse: scan.Reverse, ExpectedCount: scan.Limit})
	defer scanner.Close()
	for entryCount := 1; ; entryCount++ {
		if entry, err := scanner.GetNextEntry(); entry == nil || entryCount == scan.Limit {
			return err
		}
	}
}

func (w *rangeWalk) visitHead(ctx context.Context, p *pin) error {
	s, keys := w.session, w.rest.Keys.IntersectRange(p.view.Keys)
	w.lastTreeSize, w.lastEntryCount = p.view.LiveRoot.GetSummary().ByteCount, 0
	entries := newMerger(ctx, s.reader.Partitions.Objects, p.view, tree.ScanOptions{Keys: keys, Reverse: w.rest.Reverse, ExpectedCount: w.rest.Limit}, s.snapshot)
	defer entries.closeScanners()
	s.recordScan(p, keys)
	filter := s.getFloorFilter()
	filter.Infix = w.rest.RequiredInfix
	if err := s.checkHistoryFloor(p, keys, filter); err != nil {
		return err
	}
	committed, err := s.listIntentEntries(ctx, p, keys)
	if err != nil {
		return err
	}
	gaps := gapAcknowledger{streamReader: streamReader{s, p, committed}}
	if err := gaps.checkPosition(ctx, w.rest); err != nil {
		return err
	}
	entries.addEntries(committed)
	entries.acceptsStubs = s.reader.AcceptsErasures
	entries.deletions = s.getDeletions(p)
	var lastKey string
	var skipped keyrange.Range
	for skippedCount := 0; !w.isDone && skippedCount < policy.MaxSkippedRecordCount; {
		entry, found, nextErr := entries.getNextEntry()
		if err = nextErr; err == nil && found && w.rest.AcknowledgesGaps {
			err = gaps.setGapTimestamp(ctx, &entry)
		}
		if err != nil {
			break
		}
		if !found {
			if lastKey == "" && keys == p.view.Keys {
				w.noticeEmptyHead(p.view)
			}
			w.finishHead(p, keys)
			return nil
		}
		lastKey = entry.Key
		if records, isRecord := keyrange.FindRecordRange(entry.Key); isRecord && !w.rest.IncludesRecords {
			skipped, skippedCount = records, skippedCount+1
			continue
		}
		skipped, skippedCount = keyrange.Range{}, 0
		w.isDone = !w.visit(entry) || w.rest.Limit == 1
		w.rest.Limit, w.lastEntryCount = max(w.rest.Limit-1, 0), w.lastEntryCount+1
	}
	if lastKey != "" {
		w.rest.Keys = w.rest.Keys.GetRemainder(lastKey, w.rest.Reverse)
		if w.rest.Reverse {
			keys.Start = strings.Clone(lastKey) // The session would retain its leaf.
		} else {
			keys.End = lastKey + "\x00"
		}
		s.recordRead(p, keys)
	}
	if skipped != (keyrange.Range{}) {
		w.rest.Keys = w.rest.Keys.SkipRange(skipped, w.rest.Reverse)
	}
	if w.rest.Keys.IsEmpty() {
		w.isDone, err = true, nil
	}
	return err
}

// noticeEmptyHead proposes to merge emptied neighbors, so that later scans pass fewer heads. The
// pairs are disjoint, and so merge in parallel. A head that was never written may be awaiting its load.
func (w *rangeWalk) noticeEmptyHead(view *partition.View) {
	if snapshot := w.session.snapshot; snapshot != nil && snapshot.StableTimestamp < view.MaxCommitTimestamp {
		return // It may have values that the snapshot lacks.
	}
	lower, upper := w.lastEmpty, view
	if w.rest.Reverse {
		lower, upper = upper, lower
	}
	if w.lastEmpty = view; lower != nil && upper != nil && lower.Keys.End == upper.Keys.Start && upper.HasEntries() {
		w.session.reader.Partitions.Maintenance.ProposeMerge(upper)
		w.lastEmpty = nil
	}
}

func (w *rangeWalk) finishHead(p *pin, keys keyrange.Range) {
	s := w.session
	w.isDone = keys == w.rest.Keys
	if w.rest.Reverse {
		w.rest.Keys.End = keys.Start
	} else {
		w.rest.Keys.Start = keys.End
	}
	if s.snapshot == nil {
		s.recordRead(p, keys)
		return
	}
	// A snapshot needs no validation, and a long scan must not keep every head.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pins) > policy.MaxHeadReadAhead {
		s.pinIndex.removePin(s.pins[0])
		s.pins = slices.Delete(s.pins, 0, 1)
	}
}

const (
	// A scan loads large values in batches of these sizes.
	scanBatchSize          = 256
	scanExternalBatchCount = 32
)

var errStopped = errors.New("iteration was stopped")

// batcher loads the large values of a stream of entries in parallel.
type batcher struct {
	reader        Reader
	yield         func(tree.Entry) bool
	entries       []tree.Entry
	externalCount int
	isHistory     bool
	err           error
}

// addEntry reports whether the stream should continue.
func (b *batcher) addEntry(ctx context.Context, entry tree.Entry) bool {
	if entry.Flags&tree.FlagExternal != 0 {
		b.externalCount++
	}
	b.entries = append(b.entries, entry)
	if b.externalCount == 0 || b.externalCount >= scanExternalBatchCount || len(b.entries) >= scanBatchSize {
		b.flushEntries(ctx)
	}
	return b.err == nil
}

func (b *batcher) flushEntries(ctx context.Context) {
	loadValues := b.reader.loadValues
	if b.isHistory {
		loadValues = b.reader.loadValuesOrStubs
	}
	if b.externalCount > 0 && b.err == nil {
		b.err = loadValues(ctx, b.entries)
	}
	for _, entry := range b.entries {
		if b.err == nil && !b.yield(entry) {
			b.err = errStopped
		}
	}
	b.clearEntries()
}

func (b *batcher) clearEntries() { b.entries, b.externalCount = b.entries[:0], 0 }

// finishStream returns the error of the stream that ended with streamErr.
func (b *batcher) finishStream(ctx context.Context, streamErr error) error {
	if streamErr != nil {
		return streamErr
	}
	if b.flushEntries(ctx); errors.Is(b.err, errStopped) {
		return nil
	}
	return b.err
}
