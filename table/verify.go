package table

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// FaultKind classifies an IndexFault.
type FaultKind string

// Kinds of faults.
const (
	// MissingEntry means that a record has a value without an entry that names the record.
	MissingEntry FaultKind = "missing entry"
	// OutdatedEntry means that a cursor would return an earlier version of the record.
	OutdatedEntry FaultKind = "outdated entry"
	// OrphanedEntry means that an entry names a record that is absent or lacks the value.
	OrphanedEntry FaultKind = "orphaned entry"
	// OrphanedManifest means that a key has a list of index entries, and either has no record or is in a table that
	// has never had an index. Index and Value are empty. To repair it, build an index if the table has never had one,
	// verify again, and call DeleteRecord for each reported key, in a transaction that finds no record there.
	OrphanedManifest FaultKind = "orphaned manifest"
)

// IndexFault is a disagreement between an index and the record with Key.
type IndexFault struct {
	Kind       FaultKind
	Index      string
	Value, Key tuple.Tuple
}

func (f IndexFault) String() string {
	if f.Kind == OrphanedManifest {
		return fmt.Sprintf("%s: record %v", f.Kind, f.Key)
	}
	return fmt.Sprintf("index %q: %s: value %v, record %v", f.Index, f.Kind, f.Value, f.Key)
}

// VerifyReport is the result of Table.VerifyIndexes. The indexes are correct if FaultCount is 0.
type VerifyReport struct {
	// Timestamp is the snapshot that was verified.
	Timestamp ledger.Timestamp
	// Indexes names the indexes that were verified: those that are ready.
	Indexes                             []string
	RecordCount, EntryCount, FaultCount uint64
	// Faults has the first MaxReportedCount.
	Faults []IndexFault
}

// VerifyIndexes compares the table's ready indexes with its records, in both
// directions, in one snapshot and in bounded memory. It can run beside writers.
// The usual cause of a fault is an index function that changed without WithVersion.
// To repair an index, drop and build it.
func (t *Table[K, V]) VerifyIndexes(ctx context.Context, db *ledger.DB) (VerifyReport, error) {
	var v *verification
	err := runScanningOperation(ctx, engine.UnwrapHandle(db), "verify_indexes", func(ctx context.Context) error {
		v = &verification{engine: engine.UnwrapHandle(db), table: t.declaration}
		return v.verifyTable(ctx)
	})
	if err != nil {
		return VerifyReport{}, err
	}
	return v.report, nil
}

type verification struct {
	engine   *engine.Engine
	table    *tableDeclaration
	snapshot *read.Snapshot
	report   VerifyReport
	// hasManifests is that of boundTable. lastKey is the key of the last record visited.
	hasManifests bool
	lastKey      string
}

func (v *verification) verifyTable(ctx context.Context) error {
	indexes, err := v.selectIndexes(ctx)
	if err != nil || v.snapshot == nil {
		return err
	}
	withManifests := v.table.layout
	withManifests.isTable, withManifests.hasIndexes = false, nil
	err = withManifests.visitPages(ctx, v.engine, v.snapshot, read.Scan{Keys: v.table.getAllKeys()}, func(page []tree.Entry) (bool, error) {
		return true, v.verifyRecords(ctx, indexes, v.verifyManifests(page))
	})
	for _, index := range indexes {
		if v.report.Indexes = append(v.report.Indexes, index.name); err == nil {
			err = visitIndex(ctx, v.engine, read.Scan{Keys: index.getAllKeys()}, read.Options{AsOf: v.snapshot},
				func(entries []tree.Entry) ([]tree.Entry, error) {
					return v.getEntries(ctx, index.listRecordKeys(entries))
				},
				func(entries, records []tree.Entry) (bool, error) {
					return true, v.verifyEntries(index, entries, records)
				})
		}
	}
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		// DropIndex removes the history of its entries, so the verification starts again without that index.
		current, catalogErr := loadCatalog(ctx, v.engine)
		if catalogErr != nil {
			return catalogErr
		}
		if slices.ContainsFunc(indexes, func(index *boundIndex) bool {
			return !current.Tables[v.table.name].findIndex(index.name).hasStateOf(index.stored)
		}) {
			v.report = VerifyReport{}
			return v.verifyTable(ctx)
		}
	}
	return err
}

// selectIndexes opens the snapshot, and returns the indexes that are ready both before and after that. A dropped table gets no snapshot.
func (v *verification) selectIndexes(ctx context.Context) (indexes []*boundIndex, err error) {
	before, err := loadCatalogForRead(ctx, v.engine, v.table)
	if err != nil || before.isTableDropped(v.table.name) {
		v.snapshot = nil
		return nil, err
	}
	table, err := before.bindTable(v.table)
	if err != nil {
		return nil, err
	}
	v.hasManifests, v.lastKey = table.hasManifests, ""
	ranges := []keyrange.Range{v.table.getAllKeys()}
	for _, index := range table.indexes {
		ranges = append(ranges, index.getAllKeys())
	}
	if v.snapshot, err = openSnapshot(ctx, v.engine, ranges...); err != nil {
		return nil, err
	}
	v.report.Timestamp = ledger.Timestamp(v.snapshot.Timestamp)
	after, err := loadCatalog(ctx, v.engine)
	if err != nil {
		return nil, err
	}
	v.hasManifests = v.hasManifests || after.Version != before.Version // A build may have begun before the snapshot.
	return slices.DeleteFunc(table.indexes, func(index *boundIndex) bool {
		stored := after.Tables[v.table.name].findIndex(index.name)
		return index.stored.State != IndexReady || !stored.hasStateOf(index.stored)
	}), nil
}

func (v *verification) getEntries(ctx context.Context, keys []string) ([]tree.Entry, error) {
	return v.engine.GetReader().NewSnapshotSession(v.snapshot, nil).GetEntries(ctx, keys...)
}

func (v *verification) addFault(kind FaultKind, entry indexEntry) {
	if v.report.FaultCount++; len(v.report.Faults) < MaxReportedCount {
		v.report.Faults = append(v.report.Faults, IndexFault{kind, entry.index.name, describeKey(entry.value), describeKey(entry.recordKey)})
	}
}

// verifyManifests checks that each manifest in page follows its record, and returns the records.
func (v *verification) verifyManifests(page []tree.Entry) (records []tree.Entry) {
	for _, entry := range page {
		if !v.table.isManifestKey(entry.Key) {
			records, v.lastKey = append(records, entry), entry.Key
		} else if key := strings.TrimSuffix(entry.Key, manifestSuffix); key != v.lastKey || !v.hasManifests {
			v.addFault(OrphanedManifest, indexEntry{index: &boundIndex{indexDeclaration: &indexDeclaration{}}, recordKey: v.table.getTupleKey(key)})
		}
	}
	return records
}

// verifyRecords checks that records have their entries.
func (v *verification) verifyRecords(ctx context.Context, indexes []*boundIndex, records []tree.Entry) error {
	v.report.RecordCount += uint64(len(records))
	var expected []indexEntry
	var timestamps []uint64
	for _, record := range records {
		entries, err := v.table.computeEntries(indexes, record)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			expected, timestamps = append(expected, entry), append(timestamps, record.Timestamp)
		}
	}
	stored, err := v.getEntries(ctx, listEntryKeys(expected))
	if err != nil {
		return err
	}
	for position, entry := range expected {
		if !entry.isStoredAs(stored[position]) {
			v.addFault(MissingEntry, entry)
		} else if entry.index.isVersioned() && max(stored[position].Timestamp, entry.index.stored.VersionedTimestamp) < timestamps[position] {
			v.addFault(OutdatedEntry, entry)
		}
	}
	return nil
}

// verifyEntries checks that the records that entries name need them.
func (v *verification) verifyEntries(index *boundIndex, entries, records []tree.Entry) error {
	v.report.EntryCount += uint64(len(entries))
	isComputed, isExpected := map[string]bool{}, map[indexEntry]bool{}
	for position, record := range records {
		if !isComputed[record.Key] {
			expected, err := v.table.computeEntries([]*boundIndex{index}, record)
			if err != nil {
				return err
			}
			for _, entry := range expected {
				isExpected[entry] = true
			}
			isComputed[record.Key] = true
		}
		if entry := index.parseEntry(entries[position]); !isExpected[entry] {
			v.addFault(OrphanedEntry, entry)
		}
	}
	return nil
}
