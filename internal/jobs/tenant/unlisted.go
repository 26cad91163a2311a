package tenant

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// entryLossCache has the results of mayHaveLostEntries, by index ID.
type entryLossCache struct {
	results map[uint64]bool
	mutex   sync.Mutex
}

// findUnlistedValues returns the values in index of a record whose manifest has no section for it.
// The key of a unique entry is only the value, so the erasure of a later holder also removes the entry of this record.
// In any index, a restore from an earlier release's increments removes the ended entries of all records under an erasure's floor.
func (s *ParentSnapshot) findUnlistedValues(ctx context.Context, index *catalog.BoundIndex, recordKey string) (values []string, err error) {
	scan, err := s.ScanEntries(ctx, index, recordKey, recordremoval.MaxEntryScanSize)
	if err != nil {
		return nil, err
	}
	keys := scan.EntryKeys[recordKey]
	mayLackEntries := index.HasOneValuePerRecord() && len(keys) == 0
	if !index.HasOneValuePerRecord() {
		if mayLackEntries, err = s.mayHaveLostEntries(ctx, index, scan); err != nil {
			return nil, err
		}
	}
	if mayLackEntries {
		return nil, fmt.Errorf("%w: record %v has no manifest, and an erasure may have removed its entries from %v; choose a later time, exclude the table, or call RestoreParent with its declaration in the option Tables",
			ledger.ErrHistoryUnavailable, index.Table.DescribeKey(recordKey), index.IndexDeclaration)
	}
	for _, key := range keys {
		values = append(values, index.ParseEntry(tree.Entry{Key: key}).Value)
	}
	return values, nil
}

// mayHaveLostEntries reports whether an erasure before the end of scan may have removed entries that ended after
// the snapshot, and those can be the parent's. An entry ends only with a change of its record.
func (s *ParentSnapshot) mayHaveLostEntries(ctx context.Context, index *catalog.BoundIndex, scan *recordremoval.EntryScan) (bool, error) {
	s.entryLosses.mutex.Lock()
	result, isKnown := s.entryLosses.results[index.Stored.ID], scan.IsCheckedForErasures
	s.entryLosses.mutex.Unlock()
	if isKnown {
		return result, nil
	}
	timestamp := s.ScanOptions.AsOf.Timestamp
	partitions := s.Engine.GetReader().Partitions
	// Under a partial fingerprint, only erased records have lost entries, unless version 0.3 has restored the database or an ancestor of it.
	ignoresPartialFingerprints := !index.IsUnique
	if ignoresPartialFingerprints {
		restoreTimestamp, err := bulk.FindRestoreTimestamp(ctx, partitions.Store, partitions.Directory.Names)
		if err != nil {
			return false, err
		}
		ignoresPartialFingerprints = timestamp >= restoreTimestamp
	}
	var hasFloor atomic.Bool
	err := partitions.VisitHeads(ctx, keyrange.Set{index.GetAllKeys()}, func(_ context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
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
		var versions []tree.Entry
		versions, _, err = listVersionsAfter(ctx, s.RecordRange, s.Parent.GetCollectionKeys(catalog.TableTag, index.Table.Name), timestamp, 1, func(*tree.Entry) bool { return true })
		result = len(versions) > 0
	}
	if err != nil {
		return false, err
	}
	s.entryLosses.mutex.Lock()
	defer s.entryLosses.mutex.Unlock()
	s.entryLosses.results[index.Stored.ID], scan.IsCheckedForErasures = result, true
	return result, nil
}
