package table

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// boundIndex is a declared index and its stored form in one catalog.
type boundIndex struct {
	*indexDeclaration
	layout
	stored  *storedIndex
	catalog *catalog
}

func getEntryPrefix(indexID uint64) string {
	return keyrange.TableNamespace + entryTag + idCodec.EncodeKey(indexID)
}

func (c *catalog) bindStoredIndex(d *indexDeclaration, stored *storedIndex) (*boundIndex, error) {
	if definition := d.getDefinition(); definition != stored.Definition {
		return nil, fmt.Errorf("%w: %v is declared as %q and stored as %q; drop it, or declare it under a new name", ErrSchemaMismatch, d, definition, stored.Definition)
	}
	return &boundIndex{d, layout{prefix: getEntryPrefix(stored.ID)}, stored, c}, nil
}

// bindIndex returns ErrIndexNotReady if c has d's table and not d.
func (c *catalog) bindIndex(d *indexDeclaration) (*boundIndex, error) {
	table, err := c.getTable(d.table)
	if err != nil {
		return nil, err
	}
	stored := table.findIndex(d.name)
	if stored == nil && table.wasDropped(d) {
		return nil, fmt.Errorf("%w: %v; remove its declaration, or build it with BuildOptions.RebuildDropped", ErrIndexDropped, d)
	}
	if stored == nil {
		return nil, d.newNotReadyError("is not in the database; BuildIndex adds it")
	}
	return c.bindStoredIndex(d, stored)
}

// hasChangedState reports whether some earlier state of the database lacks entries, or has outdated ones.
func (x *boundIndex) hasChangedState() bool {
	return max(x.stored.ReadyTimestamp, x.stored.VersionedTimestamp) != 0
}

// isNewerThan reports whether a head that was read less than age ago may be from such a state.
func (x *boundIndex) isNewerThan(age time.Duration) bool {
	return x.hasChangedState() && time.Since(x.catalog.loadedAt) < age
}

// boundTable is a declared table and every index that its writes must maintain in one catalog.
type boundTable struct {
	*tableDeclaration
	indexes []*boundIndex
	// unbuiltIndexes has the declared unique indexes that cannot check every value yet, whether or not they are stored.
	unbuiltIndexes []*boundIndex
	// hasManifests means that the table has, or has had, an index.
	hasManifests bool
	catalog      *catalog
}

func (c *catalog) bindTable(d *tableDeclaration) (*boundTable, error) {
	table, err := c.getTable(d)
	if err != nil {
		return nil, err
	}
	bound, declared := &boundTable{tableDeclaration: d, catalog: c}, d.getIndexes()
	for _, stored := range table.Indexes {
		ordinal := slices.IndexFunc(declared, func(index *indexDeclaration) bool { return index.name == stored.Name })
		if ordinal < 0 {
			return nil, fmt.Errorf("%w: table %q has index %q, which this program does not declare; declare it, or run: ledger table drop-index %[2]s %[3]s", ErrSchemaMismatch, d.name, stored.Name)
		}
		index, err := c.bindStoredIndex(declared[ordinal], stored)
		if err != nil {
			return nil, err
		}
		bound.indexes = append(bound.indexes, index)
	}
	bound.hasManifests = len(table.Indexes)+len(table.Dropped) > 0
	for _, index := range declared {
		if index.isUnbuilt(table) {
			bound.unbuiltIndexes = append(bound.unbuiltIndexes, &boundIndex{indexDeclaration: index, stored: cmp.Or(table.findIndex(index.name), &storedIndex{})})
		}
	}
	return bound, nil
}

// indexEntry is an entry that a record has or needs.
type indexEntry struct {
	index *boundIndex
	// value is the encoded index value, and recordKey the record's tuple key.
	key, value, recordKey string
}

// getStoredValue returns the value under e.key.
func (e indexEntry) getStoredValue() string {
	if e.index.isUnique {
		return e.recordKey
	}
	return ""
}

// isStoredAs reports whether stored, which has e.key, exists and names e's record.
func (e indexEntry) isStoredAs(stored tree.Entry) bool {
	return !stored.IsTombstone() && stored.Value == e.getStoredValue()
}

func (e indexEntry) checkSize() error {
	if err := e.index.checkValueSize(e.value); err != nil {
		return fmt.Errorf("record %v: %w", describeKey(e.recordKey), err)
	}
	return nil
}

func checkEntrySizes(entries []indexEntry) (err error) {
	for _, entry := range entries {
		err = cmp.Or(err, entry.checkSize())
	}
	return err
}

func (e indexEntry) newUniquenessError() error {
	return &UniquenessError{Table: e.index.table.name, Index: e.index.name, Value: describeKey(e.value)}
}

func listEntryKeys(entries []indexEntry) []string {
	keys := make([]string, len(entries))
	for position, entry := range entries {
		keys[position] = entry.key
	}
	return keys
}

// computeEntries returns the entries that record needs in indexes, which belong to d. A tombstone needs none.
func (d *tableDeclaration) computeEntries(indexes []*boundIndex, record tree.Entry) (entries []indexEntry, err error) {
	if record.IsTombstone() || len(indexes) == 0 {
		return nil, nil
	}
	values, err := d.computeValues(record, indexes)
	if err != nil {
		return nil, err
	}
	recordKey := d.getTupleKey(record.Key)
	for position, index := range indexes {
		entries = index.appendEntries(entries, recordKey, values[position])
	}
	return entries, nil
}

// appendEntries appends the entries of the record with the tuple key recordKey and the encoded values.
func (x *boundIndex) appendEntries(entries []indexEntry, recordKey string, values []string) []indexEntry {
	for _, value := range values {
		entry := indexEntry{x, x.prefix + value, value, recordKey}
		if !x.isUnique {
			entry.key += recordKey
		}
		entries = append(entries, entry)
	}
	return entries
}

// parseEntry reads an entry of x.
func (x *boundIndex) parseEntry(stored tree.Entry) indexEntry {
	value, recordKey, _ := tuple.CutElements(stored.Key[len(x.prefix):], len(x.valueTypes))
	if x.isUnique {
		recordKey = stored.Value
	}
	return indexEntry{x, stored.Key, value, recordKey}
}

// getRecordKey returns the internal key of the record that an entry of x names.
func (x *boundIndex) getRecordKey(stored tree.Entry) string {
	return x.table.makeKey(x.parseEntry(stored).recordKey)
}

func (x *boundIndex) listRecordKeys(entries []tree.Entry) []string {
	keys := make([]string, len(entries))
	for position, entry := range entries {
		keys[position] = x.getRecordKey(entry)
	}
	return keys
}

// loadVersions returns the records of entries, which source has read at snapshot or, if that is nil, in a transaction.
func (x *boundIndex) loadVersions(ctx context.Context, e *engine.Engine, source engine.Source, snapshot *read.Snapshot, entries []tree.Entry) (versions []tree.Entry, err error) {
	if _, isReadOnly := source.(*read.Session); isReadOnly && x.isVersioned() && (snapshot == nil || snapshot.Timestamp >= x.stored.VersionedTimestamp) {
		references := make([]read.VersionReference, len(entries))
		for position, entry := range entries {
			references[position] = read.VersionReference{Key: x.getRecordKey(entry), Timestamp: x.stored.VersionedTimestamp}
			if entry.Timestamp > x.stored.VersionedTimestamp {
				references[position].Timestamp, references[position].Transaction = entry.Timestamp, entry.Transaction
			}
		}
		versions, err = e.GetReader().GetVersions(ctx, references)
	} else {
		versions, err = source.GetEntries(ctx, x.listRecordKeys(entries)...)
	}
	if err != nil {
		return nil, err
	}
	// The reads of a run can be inconsistent. A transaction returns this error only if they validate.
	for _, version := range versions {
		if version.IsTombstone() {
			return nil, fmt.Errorf("%w: %v has an entry for the absent record %v", ledger.ErrCorrupt, x.indexDeclaration, x.table.describeKey(version.Key))
		}
	}
	return versions, nil
}
