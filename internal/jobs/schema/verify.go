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
	// hasManifests is BoundTable.HasManifests.
	hasManifests bool
	// confirmedCounts has, for each index, the count of its entries that verifyRecords has found for a record.
	confirmedCounts map[*catalog.BoundIndex]uint64
}

func (v *Verification) VerifyTable(ctx context.Context) error {
	indexes, err := v.selectIndexes(ctx)
	if err != nil || v.snapshot == nil {
		return err
	}
	err = v.verifySnapshot(ctx, indexes)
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

func (v *Verification) verifySnapshot(ctx context.Context, selected []*catalog.BoundIndex) error {
	var indexes []*catalog.BoundIndex
	var checks []*aggregateCheck
	v.confirmedCounts = map[*catalog.BoundIndex]uint64{}
	for _, index := range selected {
		if v.Report.Indexes = append(v.Report.Indexes, index.Name); index.Aggregate == nil {
			indexes = append(indexes, index)
		} else {
			checks = append(checks, &aggregateCheck{Verification: v, aggregate: index})
			defer checks[len(checks)-1].differences.Close()
		}
	}
	err := v.visitRecords(ctx, func(records []catalog.StoredRecord) error {
		if err := catalog.EscapeLegacyValues(ctx, v.Engine, records); err != nil {
			return err
		}
		for _, check := range checks {
			if err := check.addRecords(records); err != nil {
				return err
			}
		}
		return v.verifyRecords(ctx, indexes, records)
	})
	for _, index := range indexes {
		if err == nil {
			err = v.verifyIndex(ctx, index)
		}
	}
	for _, check := range checks {
		if err == nil {
			err = check.compareSubtotals(ctx)
		}
	}
	return err
}

// selectIndexes opens the snapshot, and returns the indexes that are ready both before and after that. An unregistered table gets no snapshot.
func (v *Verification) selectIndexes(ctx context.Context) (indexes []*catalog.BoundIndex, err error) {
	before, err := catalog.LoadCatalog(ctx, v.Engine)
	if err != nil || before.Tables[v.Table.Name] == nil {
		v.snapshot = nil
		return nil, err
	}
	table, err := before.BindTable(v.Table)
	if err != nil {
		return nil, err
	}
	v.hasManifests, indexes = table.HasManifests, table.ListIndexesAndAggregates()
	ranges := []keyrange.Range{v.Table.GetAllKeys()}
	for _, index := range indexes {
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
	return slices.DeleteFunc(indexes, func(index *catalog.BoundIndex) bool {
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

// visitRecords passes all records to visit, page by page, and checks that each manifest follows its record.
func (v *Verification) visitRecords(ctx context.Context, visit func([]catalog.StoredRecord) error) error {
	withManifests := v.Table.Layout
	withManifests.IsTable, withManifests.HasIndexes = false, nil
	var records []catalog.StoredRecord
	err := withManifests.VisitPages(ctx, v.Engine, v.snapshot, read.Scan{Keys: v.Table.GetAllKeys()}, func(page []tree.Entry) (bool, error) {
		for _, entry := range page {
			switch key, last := strings.TrimSuffix(entry.Key, catalog.ManifestSuffix), len(records)-1; {
			case !v.Table.IsManifestKey(entry.Key):
				records = append(records, catalog.StoredRecord{Entry: entry})
			case last < 0 || key != records[last].Key || !v.hasManifests:
				v.addFault(tabletype.OrphanedManifest, catalog.IndexEntry{Index: &catalog.BoundIndex{IndexDeclaration: &catalog.IndexDeclaration{}}, RecordKey: v.Table.GetTupleKey(key)})
			default:
				if err := records[last].SetManifest(entry); err != nil {
					return false, err
				}
			}
		}
		completeCount := max(len(records)-1, 0) // The next page may start with the manifest of the last record.
		err := visit(records[:completeCount])
		records = slices.Clone(records[completeCount:])
		return true, err
	})
	if err != nil {
		return err
	}
	return visit(records)
}

// maxLookupCount is the count of expected entries from which verifyRecords looks them up. One record can have thousands.
const maxLookupCount = 8192

// verifyRecords checks that records have their entries.
func (v *Verification) verifyRecords(ctx context.Context, indexes []*catalog.BoundIndex, records []catalog.StoredRecord) error {
	v.Report.RecordCount += uint64(len(records))
	var expected []catalog.IndexEntry
	var timestamps []uint64
	for position, record := range records {
		entries, err := v.Table.ComputeEntries(indexes, record.Entry)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			expected, timestamps = append(expected, entry), append(timestamps, record.Timestamp)
		}
		if len(expected) >= maxLookupCount || position == len(records)-1 {
			if err := v.requireEntries(ctx, expected, timestamps); err != nil {
				return err
			}
			expected, timestamps = nil, nil
		}
	}
	return nil
}

// requireEntries checks that expected are stored. timestamps has that of the record of each.
func (v *Verification) requireEntries(ctx context.Context, expected []catalog.IndexEntry, timestamps []uint64) error {
	stored, err := v.getEntries(ctx, catalog.ListEntryKeys(expected))
	if err != nil {
		return err
	}
	isConfirmed := make(map[string]bool, len(expected))
	for position, entry := range expected {
		if !entry.IsStoredAs(stored[position]) {
			v.addFault(tabletype.MissingEntry, entry)
			continue
		}
		if entry.Index.IsVersioned() && max(stored[position].Timestamp, entry.Index.Stored.VersionedTimestamp) < timestamps[position] {
			v.addFault(tabletype.OutdatedEntry, entry)
		}
		if !isConfirmed[entry.Key] {
			isConfirmed[entry.Key] = true
			v.confirmedCounts[entry.Index]++
		}
	}
	return nil
}

// verifyIndex checks that the records need all entries of index. Each confirmed entry is
// a distinct one of those, so it reads the records of the entries only if there are more.
func (v *Verification) verifyIndex(ctx context.Context, index *catalog.BoundIndex) error {
	scan, options, entryCount := read.Scan{Keys: index.GetAllKeys()}, read.Options{AsOf: v.snapshot}, uint64(0)
	err := v.Engine.GetReader().ScanEntries(ctx, scan, options, func(tree.Entry) bool {
		entryCount++
		return true
	})
	if v.Report.EntryCount += entryCount; err != nil || entryCount == v.confirmedCounts[index] {
		return err
	}
	return catalog.VisitIndex(ctx, v.Engine, scan, options,
		func(ctx context.Context, entries []tree.Entry) ([]tree.Entry, error) {
			return v.getEntries(ctx, index.ListRecordKeys(entries))
		},
		func(entries, records []tree.Entry) (bool, error) {
			return true, v.verifyEntries(ctx, index, entries, records)
		})
}

// verifyEntries checks that the records that entries name need them.
func (v *Verification) verifyEntries(ctx context.Context, index *catalog.BoundIndex, entries, records []tree.Entry) error {
	isComputed, isExpected := map[string]bool{}, make(map[catalog.IndexEntry]bool, len(entries))
	for _, entry := range entries {
		isExpected[index.ParseEntry(entry)] = false
	}
	for position, record := range records {
		if !isComputed[record.Key] {
			if err := catalog.EscapeLegacyValue(ctx, v.Engine, &record); err != nil {
				return err
			}
			expected, err := v.Table.ComputeEntries([]*catalog.BoundIndex{index}, record)
			if err != nil {
				return err
			}
			for _, entry := range expected {
				if _, isListed := isExpected[entry]; isListed {
					isExpected[entry] = true
				}
			}
			isComputed[record.Key] = true
		}
		if entry := index.ParseEntry(entries[position]); !isExpected[entry] {
			v.addFault(tabletype.OrphanedEntry, entry)
		}
	}
	return nil
}
