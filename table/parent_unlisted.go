package table

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// entryLossCache has the results of mayHaveLostEntries, by index ID.
type entryLossCache struct {
	results map[uint64]bool
	mutex   sync.Mutex
}

func (d *indexDeclaration) hasOneValuePerRecord() bool { return !d.isSparse && !d.isMultivalued }

// findUnlistedValues returns the values in index of a record whose manifest has no section for it.
// The key of a unique entry is only the value, so the erasure of a later holder also removes the entry of this record.
// In any index, a restore from an earlier release's increments removes the ended entries of all records under an erasure's floor.
func (s *parentSnapshot) findUnlistedValues(ctx context.Context, index *boundIndex, recordKey string) (values []string, err error) {
	scan, err := s.scanEntries(ctx, index, recordKey, maxEntryScanSize)
	if err != nil {
		return nil, err
	}
	keys := scan.entryKeys[recordKey]
	mayLackEntries := index.hasOneValuePerRecord() && len(keys) == 0
	if !index.hasOneValuePerRecord() {
		if mayLackEntries, err = s.mayHaveLostEntries(ctx, index, scan); err != nil {
			return nil, err
		}
	}
	if mayLackEntries {
		return nil, fmt.Errorf("%w: record %v has no manifest, and an erasure may have removed its entries from %v; choose a later time, exclude the table, or call RestoreParent with its declaration in the option Tables",
			ledger.ErrHistoryUnavailable, index.table.describeKey(recordKey), index.indexDeclaration)
	}
	for _, key := range keys {
		values = append(values, index.parseEntry(tree.Entry{Key: key}).value)
	}
	return values, nil
}

// mayHaveLostEntries reports whether an erasure before the end of scan may have removed entries that ended after
// the snapshot, and those can be the parent's. An entry ends only with a change of its record.
func (s *parentSnapshot) mayHaveLostEntries(ctx context.Context, index *boundIndex, scan *entryScan) (bool, error) {
	s.entryLosses.mutex.Lock()
	result, isKnown := s.entryLosses.results[index.stored.ID], scan.isCheckedForErasures
	s.entryLosses.mutex.Unlock()
	if isKnown {
		return result, nil
	}
	timestamp := s.scanOptions.AsOf.Timestamp
	partitions := s.engine.GetReader().Partitions
	// Under a partial fingerprint, only erased records have lost entries, unless the third release has restored the database or an ancestor of it.
	ignoresPartialFingerprints := !index.isUnique
	if ignoresPartialFingerprints {
		restoreTimestamp, err := bulk.FindRestoreTimestamp(ctx, partitions.Store, partitions.Directory.Names)
		if err != nil {
			return false, err
		}
		ignoresPartialFingerprints = timestamp >= restoreTimestamp
	}
	var hasFloor atomic.Bool
	err := partitions.VisitHeads(ctx, keyrange.Set{index.getAllKeys()}, func(_ context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		floors := view.HistoryFloors
		if ignoresPartialFingerprints {
			floors = slices.DeleteFunc(slices.Clone(floors), func(floor head.HistoryFloor) bool { return floor.FillFingerprint() != floor })
		}
		if floors.GetMinTimestamp(part[0], head.FloorFilter{}) > timestamp {
			hasFloor.Store(true)
		}
		return view, nil
	})
	if err == nil && hasFloor.Load() {
		result, err = s.HasVersionAfter(ctx, s.parent.getCollectionKeys(tableTag, index.table.name), timestamp, func(*tree.Entry) bool { return true })
	}
	if err != nil {
		return false, err
	}
	s.entryLosses.mutex.Lock()
	defer s.entryLosses.mutex.Unlock()
	s.entryLosses.results[index.stored.ID], scan.isCheckedForErasures = result, true
	return result, nil
}
