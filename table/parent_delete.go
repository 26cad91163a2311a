package table

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// A filter deletes all entries of a parent from an index in one write, and compaction then reads every leaf of
// the index. Deleting the entries one by one rewrites a leaf for every few of them. See journal/tenant-operations.md.
const (
	// Entries that would fit in one leaf at minEntrySize take one batch, which blocks no other writer of the indexes.
	minEntrySize = 32
	// The GETs of leavesPerEntry leaves cost about as much as the deletion of one entry.
	leavesPerEntry = 4
	// maxFilteredPartitionCount is about the width of a batch in a large index.
	maxFilteredPartitionCount = 1024
	// The idempotency records of a parent divide its other keys into maxParentRangeCount ranges.
	maxParentRangeCount = 2
)

// listGroupIndexes returns the indexes of all tables in the group of parent.
func (c *catalog) listGroupIndexes(parent *parentScope) (indexes []*boundIndex, err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		if strings.HasPrefix(name, parent.groupName+"/") {
			table, err := c.bindStoredTable(name)
			if err != nil {
				return nil, err
			}
			// Groups with parents of different lengths may have the same name.
			if strings.HasPrefix(parent.prefix, table.prefix) {
				indexes = append(indexes, table.indexes...)
			}
		}
	}
	return indexes, nil
}

// prefersFilters reports whether deleteWithFilters is possible for r, and cheaper than deleteInBatches.
func (r *recordRange) prefersFilters(ctx context.Context, c *catalog) (bool, error) {
	partitions := r.engine.GetResolver().Partitions
	if r.parent == nil || r.hasStartedBatches || partitions.Settings.MaxInlineValueSize < ledger.MaxKeySize {
		return false, nil
	}
	indexes, err := c.listGroupIndexes(r.parent)
	if err != nil || len(indexes)+maxParentRangeCount > txn.MaxDeletedRangeCount {
		return false, err
	}
	ranges := []keyrange.Range{r.keys}
	for _, index := range indexes {
		ranges = append(ranges, index.getAllKeys())
	}
	if len(indexes) > 0 {
		if hasEntries, err := r.hasEntryCount(ctx, c, partitions.Settings.LeafSize/minEntrySize); !hasEntries {
			return false, err
		}
	}
	partitionCount := 0
	for _, keys := range ranges {
		starts, err := partitions.Directory.ListStarts(ctx, keys)
		if partitionCount += len(starts); err != nil || partitionCount > maxFilteredPartitionCount {
			return false, err
		}
	}
	var indexSize atomic.Int64
	err = partitions.VisitHeads(ctx, keyrange.NewSet(ranges[1:]...), func(_ context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		for _, pointer := range view.LiveRoot {
			if part.OverlapsRange(pointer.Keys) {
				indexSize.Add(int64(pointer.ByteCount))
			}
		}
		return view, nil
	})
	if err != nil {
		return false, err
	}
	return r.hasEntryCount(ctx, c, int(indexSize.Load())/partitions.Settings.LeafSize/leavesPerEntry)
}

// hasEntryCount reports whether r has minEntryCount index entries, if each record has one in every index of its table.
func (r *recordRange) hasEntryCount(ctx context.Context, c *catalog, minEntryCount int) (bool, error) {
	finder := tableFinder{catalog: c}
	err := r.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: r.keys}, read.Options{}, func(entry tree.Entry) bool {
		if table, _ := finder.findTable(entry.Key); table != nil && !table.isManifestKey(entry.Key) {
			minEntryCount -= len(table.indexes)
		}
		return minEntryCount > 0
	})
	return err == nil && minEntryCount <= 0, err
}

// deleteWithFilters deletes keys, which include all records of the parent. It reads the catalog, so no index can be added before its commit.
func (r *recordRange) deleteWithFilters(run *engine.Run, keys keyrange.Set) error {
	c, err := readCatalog(run.Context, run.Transaction)
	if err != nil {
		return err
	}
	indexes, err := c.listGroupIndexes(r.parent)
	for _, index := range indexes {
		elementCount := 0
		if !index.isUnique {
			elementCount = 1 + len(index.valueTypes) // The ID precedes the value.
		}
		run.Transaction.DeleteRange(head.DeletedRange{Keys: index.getAllKeys(), Filter: head.NewEntryFilter(elementCount, r.parent.key)})
	}
	for _, part := range keys {
		run.Transaction.DeleteRange(head.DeletedRange{Keys: part})
	}
	return err
}
