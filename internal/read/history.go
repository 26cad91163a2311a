package read

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// HistoryScan selects up to Limit versions of Key, or all if Limit is 0, that
// follow the timestamp After in scan order. After 0 starts at the first.
type HistoryScan struct {
	Key     string
	Reverse bool
	After   uint64
	Limit   int
	// gap is the result of findHistoryGap.
	gap []tree.Entry
}

func compareTimestamps(first, second tree.Entry) int {
	return cmp.Compare(first.Timestamp, second.Timestamp)
}

// ScanHistory passes the selected versions, deletions included, to yield.
func (r Reader) ScanHistory(ctx context.Context, scan HistoryScan, options Options, yield func(tree.Entry) bool) error {
	options, err := r.SelectCheckpoint(ctx, options)
	if err = cmp.Or(CheckLimit(scan.Limit), err); err != nil {
		return err
	}
	s := r.NewSnapshotSession(options.AsOf, options.Fences)
	s.freshness = r.getFreshness(options)
	values := &batcher{reader: r, isHistory: true, yield: func(entry tree.Entry) bool {
		scan.After, scan.Limit = entry.Timestamp, max(scan.Limit-1, 0)
		return yield(entry)
	}}
	extent := head.Extent{Keys: keyrange.ForKey(scan.Key), Count: scan.Limit, Reverse: scan.Reverse, HasHistory: scan.After == 0}
	err = s.usePin(ctx, extent, func(p *pin) (err error) {
		// A retry continues after the last version yielded. A purge may have removed those that were only buffered.
		values.clearEntries()
		if err := s.checkHistoryPosition(ctx, p, scan); err != nil {
			return err
		}
		if scan.gap, err = s.findHistoryGap(ctx, p, scan.Key); err != nil {
			return err
		}
		entryCount, limit := 0, scan.Limit
		return s.visitHistory(ctx, p, scan, func(entry tree.Entry) bool {
			entryCount++
			return values.addEntry(ctx, entry) && entryCount != limit
		})
	})
	return values.finishStream(ctx, err)
}

// visitHistory merges the history tree with the versions that have not reached
// it: those in the head, on the key's path in the live tree, and in intents.
func (s *Session) visitHistory(ctx context.Context, p *pin, scan HistoryScan, visit func(tree.Entry) bool) error {
	lower, upper := uint64(0), uint64(head.MaxTimestamp+1)
	if scan.After != 0 && scan.Reverse {
		upper = min(upper, scan.After)
	} else if scan.After != 0 {
		lower = min(scan.After, head.MaxTimestamp) + 1
	}
	if s.snapshot != nil {
		upper = min(upper, s.snapshot.Timestamp+1)
	}
	keys := keyrange.ForKey(scan.Key)
	historyKeys := keyrange.Range{Start: head.GetVersionKey(scan.Key, lower), End: head.GetVersionKey(scan.Key, upper)}
	if historyKeys.IsEmpty() {
		return nil
	}
	older := tree.NewScanner(ctx, s.reader.Partitions.Objects, p.view.HistoryRoot, tree.ScanOptions{Keys: historyKeys, Reverse: scan.Reverse, ExpectedCount: scan.Limit})
	defer older.Close()
	live := tree.NewScanner(ctx, s.reader.Partitions.Objects, p.view.LiveRoot, tree.ScanOptions{Keys: keys, ExpectedCount: max(scan.Limit, 1)})
	defer live.Close()
	recent, err := s.getCommittedEntries(ctx, p, keys)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(selectIntents(p.view, keys), func(in *head.Intent) bool { return in.IsStackable() && slices.Contains(p.observed, in.ID) }) {
		// Other versions may have been added between this revision and that commit.
		return errStalePin
	}
	if recent, err = s.addRangeTombstones(ctx, p, scan.Key, recent); err != nil {
		return err
	}
	recent = slices.Concat(recent, scan.gap, tree.SelectEntries(p.view.Live, keys), tree.SelectEntries(p.view.History, historyKeys))
	for entry, err := live.GetNextEntry(); entry != nil || err != nil; entry, err = live.GetNextEntry() {
		if err != nil {
			return err
		}
		recent = append(recent, *entry)
	}
	recent = slices.DeleteFunc(recent, func(entry tree.Entry) bool { return entry.Timestamp < lower || entry.Timestamp >= upper })
	slices.SortFunc(recent, compareTimestamps)

	streams := [2]*stream{{entries: recent}, {scanner: older}}
	for {
		var first *stream
		for _, candidate := range streams {
			if err := candidate.loadNext(scan.Reverse); err != nil {
				return err
			}
			if candidate.current != nil && (first == nil || (candidate.current.Timestamp < first.current.Timestamp) != scan.Reverse) {
				first = candidate
			}
		}
		if first == nil {
			return nil
		}
		entry := *first.current
		if entry.Key, first.isLoaded = scan.Key, false; !visit(entry) {
			return nil
		}
	}
}
