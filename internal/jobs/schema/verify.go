package schema

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

type Verification struct {
	Engine *engine.Engine
	Table  *catalog.TableDeclaration
	// IsSkipped, if set, excludes indexes.
	IsSkipped func(*catalog.BoundIndex) bool
	snapshot  *read.Snapshot
	Report    tabletype.VerifyReport
	// HasManifests is that of BoundTable. lastKey is the key of the last record visited.
	hasManifests bool
	lastKey      string
}

func (v *Verification) VerifyTable(ctx context.Context) error {
	indexes, err := v.selectIndexes(ctx)
	if err != nil || v.snapshot == nil {
		return err
	}
	withManifests := v.Table.Layout
	withManifests.IsTable, withManifests.HasIndexes = false, nil
	err = withManifests.VisitPages(ctx, v.Engine, v.snapshot, read.Scan{Keys: v.Table.GetAllKeys()}, func(page []tree.Entry) (bool, error) {
		return true, v.verifyRecords(ctx, indexes, v.verifyManifests(page))
	})
	for _, index := range indexes {
		if v.Report.Indexes = append(v.Report.Indexes, index.Name); err == nil {
			err = catalog.VisitIndex(ctx, v.Engine, read.Scan{Keys: index.GetAllKeys()}, read.Options{AsOf: v.snapshot},
				func(entries []tree.Entry) ([]tree.Entry, error) {
					return v.getEntries(ctx, index.ListRecordKeys(entries))
				},
				func(entries, records []tree.Entry) (bool, error) {
					return true, v.verifyEntries(index, entries, records)
				})
		}
	}
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		// DropIndex removes the history of its entries, so the verification starts again without that index.
		current, catalogErr := catalog.LoadCatalog(ctx, v.Engine)
		if catalogErr != nil {
			return catalogErr
		}
		if slices.ContainsFunc(indexes, func(index *catalog.BoundIndex) bool {
			return !current.Tables[v.Table.Name].FindIndex(index.Name).HasStateOf(index.Stored)
		}) {
			v.Report = tabletype.VerifyReport{}
			return v.VerifyTable(ctx)
		}
	}
	return err
}

// selectIndexes opens the snapshot, and returns the indexes that are ready both before and after that. A dropped table gets no snapshot.
func (v *Verification) selectIndexes(ctx context.Context) (indexes []*catalog.BoundIndex, err error) {
	before, err := catalog.LoadCatalogForRead(ctx, v.Engine, v.Table)
	if err != nil || before.IsTableDropped(v.Table.Name) {
		v.snapshot = nil
		return nil, err
	}
	table, err := before.BindTable(v.Table)
	if err != nil {
		return nil, err
	}
	v.hasManifests, v.lastKey = table.HasManifests, ""
	ranges := []keyrange.Range{v.Table.GetAllKeys()}
	for _, index := range table.Indexes {
		ranges = append(ranges, index.GetAllKeys())
	}
	if v.snapshot, err = catalog.OpenSnapshot(ctx, v.Engine, ranges...); err != nil {
		return nil, err
	}
	v.Report.Timestamp = ledger.Timestamp(v.snapshot.Timestamp)
	after, err := catalog.LoadCatalog(ctx, v.Engine)
	if err != nil {
		return nil, err
	}
	v.hasManifests = v.hasManifests || after.Version != before.Version // A build may have begun before the snapshot.
	return slices.DeleteFunc(table.Indexes, func(index *catalog.BoundIndex) bool {
		stored := after.Tables[v.Table.Name].FindIndex(index.Name)
		return index.Stored.State != tabletype.IndexReady || !stored.HasStateOf(index.Stored) || v.IsSkipped != nil && v.IsSkipped(index)
	}), nil
}

func (v *Verification) getEntries(ctx context.Context, keys []string) ([]tree.Entry, error) {
	return v.Engine.GetReader().NewSnapshotSession(v.snapshot, nil).GetEntries(ctx, keys...)
}

func (v *Verification) addFault(kind tabletype.FaultKind, entry catalog.IndexEntry) {
	if v.Report.FaultCount++; len(v.Report.Faults) < tabletype.MaxReportedCount {
		v.Report.Faults = append(v.Report.Faults, tabletype.IndexFault{Kind: kind, Index: entry.Index.Name, Value: catalog.DescribeKey(entry.Value), Key: catalog.DescribeKey(entry.RecordKey)})
	}
}

// verifyManifests checks that each manifest in page follows its record, and returns the records.
func (v *Verification) verifyManifests(page []tree.Entry) (records []tree.Entry) {
	for _, entry := range page {
		if !v.Table.IsManifestKey(entry.Key) {
			records, v.lastKey = append(records, entry), entry.Key
		} else if key := strings.TrimSuffix(entry.Key, catalog.ManifestSuffix); key != v.lastKey || !v.hasManifests {
			v.addFault(tabletype.OrphanedManifest, catalog.IndexEntry{Index: &catalog.BoundIndex{IndexDeclaration: &catalog.IndexDeclaration{}}, RecordKey: v.Table.GetTupleKey(key)})
		}
	}
	return records
}

// verifyRecords checks that records have their entries.
func (v *Verification) verifyRecords(ctx context.Context, indexes []*catalog.BoundIndex, records []tree.Entry) error {
	v.Report.RecordCount += uint64(len(records))
	var expected []catalog.IndexEntry
	var timestamps []uint64
	for _, record := range records {
		entries, err := v.Table.ComputeEntries(indexes, record)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			expected, timestamps = append(expected, entry), append(timestamps, record.Timestamp)
		}
	}
	stored, err := v.getEntries(ctx, catalog.ListEntryKeys(expected))
	if err != nil {
		return err
	}
	for position, entry := range expected {
		if !entry.IsStoredAs(stored[position]) {
			v.addFault(tabletype.MissingEntry, entry)
		} else if entry.Index.IsVersioned() && max(stored[position].Timestamp, entry.Index.Stored.VersionedTimestamp) < timestamps[position] {
			v.addFault(tabletype.OutdatedEntry, entry)
		}
	}
	return nil
}

// verifyEntries checks that the records that entries name need them.
func (v *Verification) verifyEntries(index *catalog.BoundIndex, entries, records []tree.Entry) error {
	v.Report.EntryCount += uint64(len(entries))
	isComputed, isExpected := map[string]bool{}, map[catalog.IndexEntry]bool{}
	for position, record := range records {
		if !isComputed[record.Key] {
			expected, err := v.Table.ComputeEntries([]*catalog.BoundIndex{index}, record)
			if err != nil {
				return err
			}
			for _, entry := range expected {
				isExpected[entry] = true
			}
			isComputed[record.Key] = true
		}
		if entry := index.ParseEntry(entries[position]); !isExpected[entry] {
			v.addFault(tabletype.OrphanedEntry, entry)
		}
	}
	return nil
}
