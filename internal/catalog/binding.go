package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// BoundIndex is a declared index and its stored form in one catalog.
type BoundIndex struct {
	*IndexDeclaration
	Layout
	Stored  *StoredIndex
	Catalog *Catalog
}

func GetEntryPrefix(indexID uint64) string {
	return keyrange.TableNamespace + EntryTag + IDCodec.EncodeKey(indexID)
}

func (c *Catalog) bindStoredIndex(d *IndexDeclaration, stored *StoredIndex) (*BoundIndex, error) {
	if !d.matchesDefinition(stored.Definition) {
		advice := "if this program is outdated, deploy the current release; to change an index, declare it under a new name"
		if stored.Definition == d.getFunctionDefinition() {
			advice = "if its fields have the results of its former function, declare it WithFunctionConversion; otherwise " + advice
		}
		return nil, fmt.Errorf("%w: %v is declared as %q and stored as %q; %s", ErrSchemaMismatch, d, d.GetDefinition(), stored.Definition, advice)
	}
	if former := d.WithoutZeroTexts(); former != d && cmp.Or(stored.Conversion.Definition, stored.Definition) == former.GetDefinition() {
		d = former
	}
	return &BoundIndex{d, Layout{Prefix: GetEntryPrefix(stored.ID)}, stored, c}, nil
}

// IsGettingZeroTexts reports whether x is being converted from its form WithoutZeroTexts, which some manifests may still have.
func (x *BoundIndex) IsGettingZeroTexts() bool {
	return x.Stored.Conversion.Definition != "" && x.HasStoredFields()
}

// BindIndex returns ErrIndexNotReady if c has d's table and not d.
func (c *Catalog) BindIndex(d *IndexDeclaration) (*BoundIndex, error) {
	table, err := c.GetTable(d.Table)
	if err != nil {
		return nil, err
	}
	stored := table.FindIndex(d.Name)
	if stored == nil && table.WasDropped(d) {
		return nil, fmt.Errorf("%w: %v; remove its declaration, or build it with BuildOptions.RebuildDropped", ErrIndexDropped, d)
	}
	if stored == nil {
		return nil, d.NewNotReadyError("is not in the database; BuildIndex adds it")
	}
	return c.bindStoredIndex(d, stored)
}

// HasChangedState reports whether some earlier state of the database lacks entries, or has outdated ones.
func (x *BoundIndex) HasChangedState() bool {
	return max(x.Stored.ReadyTimestamp, x.Stored.VersionedTimestamp) != 0
}

// IsNewerThan reports whether a head that was read less than age ago may be from such a state.
func (x *BoundIndex) IsNewerThan(age time.Duration) bool {
	return x.HasChangedState() && time.Since(x.Catalog.loadedAt) < age
}

// BoundTable is a declared table and every index that its writes must maintain in one catalog.
type BoundTable struct {
	*TableDeclaration
	Indexes, Aggregates []*BoundIndex
	// UnbuiltIndexes has the declared unique indexes that cannot check every value yet, whether or not they are stored.
	UnbuiltIndexes []*BoundIndex
	// HasManifests means that the table has, or has had, an index.
	HasManifests bool
	Catalog      *Catalog
}

func (c *Catalog) BindTable(d *TableDeclaration) (*BoundTable, error) {
	table, err := c.GetTable(d)
	if err != nil {
		return nil, err
	}
	bound, declared := &BoundTable{TableDeclaration: d, Catalog: c}, d.GetIndexes()
	for _, stored := range table.Indexes {
		ordinal := slices.IndexFunc(declared, func(index *IndexDeclaration) bool { return index.Name == stored.Name })
		if ordinal < 0 {
			return nil, newUndeclaredIndexError(d, stored)
		}
		index, err := c.bindStoredIndex(declared[ordinal], stored)
		if err != nil {
			return nil, err
		}
		bound.addIndex(index)
	}
	bound.HasManifests = len(table.Indexes)+len(table.Dropped) > 0
	for _, index := range declared {
		if index.isUnbuilt(table) {
			bound.UnbuiltIndexes = append(bound.UnbuiltIndexes, &BoundIndex{IndexDeclaration: index, Stored: cmp.Or(table.FindIndex(index.Name), &StoredIndex{})})
		}
	}
	return bound, nil
}

// newUndeclaredIndexError never advises the drop of a unique index, on which the other releases rely.
func newUndeclaredIndexError(d *TableDeclaration, stored *StoredIndex) error {
	if d.HasCopiedValues { // d is the stored table at the start of an import or restore.
		return fmt.Errorf("%w: index %q was added to table %q during this call; wait until it is built, and pass the table's declaration in the option Tables", ErrSchemaMismatch, stored.Name, d.Name)
	}
	advice := fmt.Sprintf("deploy a release that declares it or, to roll it back for all releases, run: ledger table drop-index %s %s --job ID", d.Name, stored.Name)
	if (tabletype.IndexInfo{Definition: stored.Definition}).IsUnique() {
		advice = "it keeps values unique, so deploy a release that declares it"
	}
	return fmt.Errorf("%w: table %q has index %q, which this program does not declare; %s", ErrSchemaMismatch, d.Name, stored.Name, advice)
}

func (t *BoundTable) addIndex(index *BoundIndex) {
	if index.Aggregate != nil {
		t.Aggregates = append(t.Aggregates, index)
	} else {
		t.Indexes = append(t.Indexes, index)
	}
}

// ListIndexesAndAggregates returns everything of t that has keys under an index ID.
func (t *BoundTable) ListIndexesAndAggregates() []*BoundIndex {
	return slices.Concat(t.Indexes, t.Aggregates)
}

// IndexEntry is an entry that a record has or needs.
type IndexEntry struct {
	Index *BoundIndex
	// Value is the encoded index value, and RecordKey the record's tuple key.
	Key, Value, RecordKey string
}

// GetStoredValue returns the value under e.key.
func (e IndexEntry) GetStoredValue() string {
	if e.Index.IsUnique {
		return e.RecordKey
	}
	return ""
}

// IsStoredAs reports whether stored, which has e.key, exists and names e's record.
func (e IndexEntry) IsStoredAs(stored tree.Entry) bool {
	return !stored.IsTombstone() && stored.Value == e.GetStoredValue()
}

func (e IndexEntry) CheckSize() error {
	if err := e.Index.CheckValueSize(e.Value); err != nil {
		return fmt.Errorf("record %v: %w", DescribeKey(e.RecordKey), err)
	}
	return nil
}

func CheckEntrySizes(entries []IndexEntry) (err error) {
	for _, entry := range entries {
		err = cmp.Or(err, entry.CheckSize())
	}
	return err
}

func (e IndexEntry) NewUniquenessError() error {
	return &tabletype.UniquenessError{Table: e.Index.Table.Name, Index: e.Index.Name, Value: DescribeKey(e.Value)}
}

func ListEntryKeys(entries []IndexEntry) []string {
	keys := make([]string, len(entries))
	for position, entry := range entries {
		keys[position] = entry.Key
	}
	return keys
}

// ComputeEntries returns the entries that record needs in indexes, which belong to d. A tombstone needs none.
func (d *TableDeclaration) ComputeEntries(indexes []*BoundIndex, record tree.Entry) (entries []IndexEntry, err error) {
	if record.IsTombstone() || len(indexes) == 0 {
		return nil, nil
	}
	var functionIndexes []*BoundIndex
	for _, index := range indexes {
		if err := index.checkConversion(); err != nil {
			return nil, err
		}
		if index.Fields == nil {
			functionIndexes = append(functionIndexes, index)
		}
	}
	var functionValues [][]string
	if len(functionIndexes) > 0 {
		if functionValues, err = d.ComputeValues(record, functionIndexes); err != nil {
			return nil, err
		}
	}
	recordKey := d.GetTupleKey(record.Key)
	value, _ := recordvalue.CutVersion(record.Value)
	for _, index := range indexes {
		var values []string
		if index.Fields == nil {
			values, functionValues = functionValues[0], functionValues[1:]
		} else if values, err = index.Fields.ComputeValues(recordKey, value, index.IsSparse); err != nil {
			return nil, index.newMismatchError(recordKey, err)
		}
		entries = index.AppendEntries(entries, recordKey, values)
	}
	return entries, nil
}

// checkConversion fails if x is being converted to another definition. The conversion would miss a record with the values of x.
func (x *BoundIndex) checkConversion() error {
	if definition := x.Stored.Conversion.Definition; definition != "" && definition != x.GetDefinition() {
		return fmt.Errorf("%w: %v is being converted to %q; BuildIndex with that declaration finishes the conversion", ErrSchemaMismatch, x.IndexDeclaration, definition)
	}
	return nil
}

func (x *BoundIndex) newMismatchError(recordKey string, cause error) error {
	return fmt.Errorf("%w: record %v does not fit %v: %w", ErrSchemaMismatch, DescribeKey(recordKey), x.IndexDeclaration, cause)
}

// HasStoredFields reports whether the catalog proves that x computes the values that its entries have.
func (x *BoundIndex) HasStoredFields() bool {
	return strings.Contains(x.Stored.Definition, fieldsSeparator)
}

// AppendEntries appends the entries of the record with the tuple key RecordKey and the encoded values.
func (x *BoundIndex) AppendEntries(entries []IndexEntry, recordKey string, values []string) []IndexEntry {
	for _, value := range values {
		entry := IndexEntry{x, x.Prefix + value, value, recordKey}
		if !x.IsUnique {
			entry.Key += recordKey
		}
		entries = append(entries, entry)
	}
	return entries
}

// ParseEntry reads an entry of x.
func (x *BoundIndex) ParseEntry(stored tree.Entry) IndexEntry {
	value, recordKey, _ := tuple.CutElements(stored.Key[len(x.Prefix):], len(x.ValueTypes))
	if x.IsUnique {
		recordKey = stored.Value
	}
	return IndexEntry{x, stored.Key, value, recordKey}
}

// GetRecordKey returns the internal key of the record that an entry of x names.
func (x *BoundIndex) GetRecordKey(stored tree.Entry) string {
	return x.Table.MakeKey(x.ParseEntry(stored).RecordKey)
}

func (x *BoundIndex) ListRecordKeys(entries []tree.Entry) []string {
	keys := make([]string, len(entries))
	for position, entry := range entries {
		keys[position] = x.GetRecordKey(entry)
	}
	return keys
}

// LoadVersions returns the records of entries, which source has read at snapshot or, if that is nil, in a transaction.
func (x *BoundIndex) LoadVersions(ctx context.Context, e *engine.Engine, source engine.Source, snapshot *read.Snapshot, entries []tree.Entry) (versions []tree.Entry, err error) {
	if _, isReadOnly := source.(*read.Session); isReadOnly && x.IsVersioned() && (snapshot == nil || snapshot.Timestamp >= x.Stored.VersionedTimestamp) {
		references := make([]read.VersionReference, len(entries))
		for position, entry := range entries {
			references[position] = read.VersionReference{Key: x.GetRecordKey(entry), Timestamp: x.Stored.VersionedTimestamp}
			if entry.Timestamp > x.Stored.VersionedTimestamp {
				references[position].Timestamp, references[position].Transaction = entry.Timestamp, entry.Transaction
			}
		}
		versions, err = e.GetReader().GetVersions(ctx, references)
	} else {
		versions, err = source.GetEntries(ctx, x.ListRecordKeys(entries)...)
	}
	if err != nil {
		return nil, err
	}
	// The reads of a run can be inconsistent. A transaction returns this error only if they validate.
	for _, version := range versions {
		if version.IsTombstone() {
			return nil, fmt.Errorf("%w: %v has an entry for the absent record %v", ledger.ErrCorrupt, x.IndexDeclaration, x.Table.DescribeKey(version.Key))
		}
	}
	return versions, nil
}

// BindStoredTable returns the table called name, with declarations that are derived from c and have no functions.
func (c *Catalog) BindStoredTable(name string) (*BoundTable, error) {
	stored := c.Tables[name]
	info, err := stored.describeTable(name)
	if err != nil {
		return nil, err
	}
	table := &BoundTable{TableDeclaration: NewStoredDeclaration(info), Catalog: c}
	for position, index := range stored.Indexes {
		table.addIndex(&BoundIndex{table.indexes[position], Layout{Prefix: GetEntryPrefix(index.ID)}, index, c})
	}
	return table, nil
}

func (x *BoundIndex) IsVersioned() bool { return x.Stored.Versioning == VersioningOn }
