package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// ChangeScan selects the versions of Keys with timestamps in (After, Until].
type ChangeScan struct {
	Keys         keyrange.Range
	After, Until uint64
	// ExpectedCount and ReadAheadSize are those of tree.ScanOptions.
	ExpectedCount int
	ReadAheadSize uint64
}

// VisitChanges passes the versions of scan to visit, by key and then oldest first, until that returns false. view
// owns scan.Keys, and its clock has reached scan.Until. The caller checks the history floors and loads external values.
// If it ends early, it has passed all versions of the keys below lastKey.
func (r Reader) VisitChanges(ctx context.Context, view *partition.View, scan ChangeScan, visit func(tree.Entry) bool) (lastKey string, err error) {
	s, p := r.NewSnapshotSession(NewSnapshot(scan.Until), nil), &pin{view: &partition.View{Head: new(*view.Head)}}
	p.view.HistoryFloors = nil
	committed, err := s.getCommittedEntries(ctx, p, scan.Keys)
	if err != nil {
		return "", err
	}
	head.SortEntries(committed)
	w := &versionWalk{rangeWalk: rangeWalk{session: s, visit: func(entry tree.Entry) bool { return entry.Timestamp <= scan.After || visit(entry) }}}
	w.deletions = s.getDeletions(p)
	for keys, isDeleted := range keyrange.NewSet(listDeletedRanges(w.deletions, scan.After)...).DivideRange(scan.Keys) {
		options := tree.ScanOptions{Window: tree.Window{MinTimestamp: scan.After + 1, EndTimestamp: scan.Until + 1}, ExpectedCount: scan.ExpectedCount, ReadAheadSize: scan.ReadAheadSize}
		if isDeleted {
			options.Window.MinTimestamp = 0
		}
		sources := newVersionMerger(ctx, r.Partitions.Objects, partition.Segment{Keys: keys, View: view}, head.GetHistoryRange(keys), options)
		sources.addEntries(tree.SelectEntries(committed, keys))
		err := w.visitKeys(sources.streams)
		if sources.closeScanners(); err != nil || w.isDone {
			return w.rest.Keys.Start, err
		}
	}
	return "", nil
}

// LoadValues replaces the references in entries with the values. A version whose value has been
// erased is a stub if acceptsStubs is set, and gives ErrHistoryUnavailable otherwise.
func (r Reader) LoadValues(ctx context.Context, entries []tree.Entry, acceptsStubs bool) error {
	if acceptsStubs {
		return r.loadValuesOrStubs(ctx, entries)
	}
	return r.loadValues(ctx, entries)
}
