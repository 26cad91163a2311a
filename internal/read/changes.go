package read

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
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
	s, p := r.NewSnapshotSession(NewSnapshot(scan.Until), nil), &pin{view: new(*view)}
	p.view.Contents = new(*view.Contents)
	p.view.HistoryFloors = nil
	committed, err := s.getCommittedEntries(ctx, p, scan.Keys)
	if err != nil {
		return "", err
	}
	head.SortEntries(committed)
	var lastValueKey string
	var markerErr error
	w := &versionWalk{rangeWalk: rangeWalk{session: s, visit: func(entry tree.Entry) bool {
		if !entry.IsTombstone() {
			lastValueKey = entry.Key
		}
		isSkipped := entry.Timestamp <= scan.After
		if !isSkipped && streams.MayBeMarker(&entry) && entry.Key != lastValueKey {
			isSkipped, markerErr = r.checkValueIsAbsent(ctx, view, entry.Key, entry.Timestamp-1)
		}
		return markerErr == nil && (isSkipped || visit(entry))
	}}}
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
			return w.rest.Keys.Start, cmp.Or(err, markerErr)
		}
	}
	return "", nil
}

// checkValueIsAbsent reports whether key has neither a value nor a stub at timestamp, among the stored versions of view.
func (r Reader) checkValueIsAbsent(ctx context.Context, view *partition.View, key string, timestamp uint64) (bool, error) {
	r.AcceptsErasures = true
	version, err := r.findVisibleVersion(ctx, view, key, nil, NewSnapshot(timestamp))
	return version.IsTombstone(), err
}

// FindLoadedTimestamp returns the highest timestamp of the current versions of keys that a direct load has stored, or 0.
// Only those have the revision 0 in a live tree.
func (r Reader) FindLoadedTimestamp(ctx context.Context, keys []string) (uint64, error) {
	var highest atomicmax.Uint64
	err := background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(keys[index]), Count: 1}, partition.Freshness{})
		if err != nil {
			return err
		}
		return r.Partitions.ReadTrees(ctx, view, keys[index], func(view *partition.View) error {
			version, found, err := view.FindVersion(ctx, r.Partitions.Objects, keys[index])
			if found && version.Revision == 0 && !version.IsTombstone() {
				highest.RaiseValue(version.Timestamp)
			}
			return err
		})
	})
	return highest.GetValue(), err
}

// RecheckChanges reads the current heads of changes. It makes a stub of each change whose value has been erased. For
// each change that may have been removed with its key, the result has the floor that covers it, and nil for any other.
func (r Reader) RecheckChanges(ctx context.Context, changes []tree.Entry) ([]*head.HistoryFloor, error) {
	floors, indexes, keys := make([]*head.HistoryFloor, len(changes)), make([]int, len(changes)), make([]keyrange.Range, len(changes))
	for index := range changes {
		indexes[index], keys[index] = index, keyrange.ForKey(changes[index].Key)
	}
	slices.SortFunc(indexes, func(first, second int) int { return cmp.Compare(keys[first].Start, keys[second].Start) })
	findKey := func(key string) int {
		return sort.Search(len(indexes), func(position int) bool { return keys[indexes[position]].Start >= key })
	}
	return floors, r.Partitions.VisitHeads(ctx, keyrange.NewSet(keys...), func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		err := r.Partitions.ReadTrees(ctx, view, part[0].Start, func(current *partition.View) error {
			view = current
			if view.MaxPurgedTimestamp == 0 {
				return nil
			}
			span := part.GetSpan().IntersectRange(view.Keys)
			owned := indexes[findKey(span.Start):findKey(span.End)]
			return background.RunParallel(ctx, len(owned), func(ctx context.Context, position int) (err error) {
				floors[owned[position]], err = r.recheckChange(ctx, current, &changes[owned[position]])
				return err
			})
		})
		return view, err
	})
}

func (r Reader) recheckChange(ctx context.Context, view *partition.View, change *tree.Entry) (*head.HistoryFloor, error) {
	if !change.IsTombstone() {
		if change.Timestamp > view.MaxPurgedTimestamp {
			return nil, nil
		}
		r.AcceptsErasures = true
		stored, err := r.findVisibleVersion(ctx, view, change.Key, nil, NewSnapshot(change.Timestamp))
		if err != nil {
			return nil, err
		}
		if stored.Timestamp == change.Timestamp {
			if stored.Flags&head.FlagErased != 0 {
				change.Value, change.Flags = "", head.FlagErased
			}
			return nil, nil
		}
	}
	for _, floor := range view.HistoryFloors {
		if floor.Timestamp >= change.Timestamp && floor.OverlapsRange(keyrange.ForKey(change.Key)) && (floor.Removal.ErasesKeys() || !change.IsTombstone()) {
			return &floor, nil
		}
	}
	return nil, nil
}

// LoadValues replaces the references in entries with the values. A version whose value has been
// erased is a stub if acceptsStubs is set, and gives ErrHistoryUnavailable otherwise.
func (r Reader) LoadValues(ctx context.Context, entries []tree.Entry, acceptsStubs bool) error {
	if acceptsStubs {
		return r.loadValuesOrStubs(ctx, entries)
	}
	return r.loadValues(ctx, entries)
}
