package table

import (
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
)

// Table is a declaration of records with keys of type K and values of type V. It is safe for concurrent use.
type Table[K, V any] struct {
	pointReads[K, V]
	listing[K, V]
	declaration *catalog.TableDeclaration

	// indexFunctions has the function of each of declaration.indexes.
	indexFunctions []func(K, V) []string
	functionMutex  sync.RWMutex
}

// NewTable declares a table whose values are stored as JSON. K is any type that package tuple supports.
func NewTable[K, V any](name string, options ...Option) *Table[K, V] {
	return NewTableWithCodec[K](name, Codec[V](JSONCodec[V]{}), options...)
}

// NewTableWithCodec is NewTable with another encoding of the values.
func NewTableWithCodec[K, V any](name string, codec Codec[V], options ...Option) *Table[K, V] {
	records := newCollection[K](catalog.TableTag, name, codec, options)
	records.HasIndexes = new(atomic.Bool)
	t := &Table[K, V]{pointReads: pointReads[K, V]{records}, listing: newListing(records)}
	t.declaration = catalog.NewTableDeclaration(records.Layout, records.name, records.keys.GetElementTypes())
	t.declaration.ComputeValues, t.declaration.BuildIndexIfEmpty = t.computeValues, schema.BuildIndexIfEmpty
	t.declaration.Float64Positions, records.table = indexfield.ListFloat64Positions(reflect.TypeFor[K]()), t.declaration
	if mayHaveUnknownFields(reflect.TypeFor[V]()) || records.options.schemaVersion != 0 {
		t.declaration.Values = newValueSchema(codec)
		t.declaration.Values.Version, t.declaration.Values.Changes = records.options.schemaVersion, records.options.schemaChanges
		t.declaration.Values.PathlessVersion = records.options.pathlessVersion
	}
	return t
}

// GetName returns the name that errors use: "group/name" in a group.
func (t *Table[K, V]) GetName() string { return t.declaration.Name }

func (t *Table[K, V]) addIndex(index *catalog.IndexDeclaration, function func(K, V) []string) {
	t.functionMutex.Lock()
	defer t.functionMutex.Unlock()
	t.declaration.AddIndex(index)
	t.indexFunctions = append(t.indexFunctions, function)
}

// computeValues decodes the stored form even of a record that has just been
// encoded. A codec may lose detail, and the write that later checks the entries
// has only the stored form.
func (t *Table[K, V]) computeValues(entry tree.Entry, indexes []*catalog.BoundIndex) (values [][]string, err error) {
	// A backfill calls the functions on goroutines where the application cannot recover.
	defer func() {
		if cause := recover(); cause != nil {
			values, err = nil, fmt.Errorf("%w: an index function or the codec panicked on %s: %v", ErrSchemaMismatch, t.listing.records.describeRecord(entry.Key), cause)
		}
	}()
	record, err := t.listing.records.decodeRecord(entry)
	if err != nil {
		return nil, err
	}
	t.functionMutex.RLock()
	functions := t.indexFunctions
	t.functionMutex.RUnlock()
	values = make([][]string, len(indexes))
	for position, index := range indexes {
		values[position] = functions[index.Ordinal](record.Key, record.Value)
	}
	return values, nil
}

// InsertRecord stores a record. The commit fails with a *UniquenessError if key has one. It does not read key.
func (t *Table[K, V]) InsertRecord(tx *ledger.Tx, key K, value V) {
	t.addWrite(tx, head.OperationInsert, key, value, true)
}

// PutRecord stores a record, whether or not key has one. It keeps the JSON fields of the
// old record that V lacks, or fails the commit with ErrSchemaMismatch if it could lose any other
// part of that record, as after a change of notation without WithSchemaVersion. The transaction reads the old record, and so
// conflicts with other writes to it, unless the table has no index or schema version, and V is a plain string, integer, boolean, byte slice or time.
func (t *Table[K, V]) PutRecord(tx *ledger.Tx, key K, value V) {
	t.addWrite(tx, head.OperationPut, key, value, false)
}

// ReplaceRecord is PutRecord that discards the fields that V lacks, and the schema version. It reads the
// old record only if the table has, or has had, an index.
func (t *Table[K, V]) ReplaceRecord(tx *ledger.Tx, key K, value V) {
	t.addWrite(tx, head.OperationPut, key, value, true)
}

// DeleteRecord adds a deletion to the history of key, whether or not it has a record. It reads as ReplaceRecord does.
func (t *Table[K, V]) DeleteRecord(tx *ledger.Tx, key K) {
	var none V
	t.addWrite(tx, head.OperationDelete, key, none, true)
}

func (t *Table[K, V]) addWrite(tx *ledger.Tx, operation head.Operation, key K, value V, isReplacement bool) {
	state := indexing.GetWriteState(tx)
	write, err := t.listing.records.encodeWrite(operation, key, value)
	if err != nil {
		state.Transaction.RecordError(err)
		return
	}
	state.AddRecordWrite(t.declaration, write, isReplacement)
}

func listDeclarations(tables []Declaration) (declarations []*catalog.TableDeclaration) {
	for _, table := range tables {
		declarations = append(declarations, table.getDeclaration())
	}
	return declarations
}

// Declaration is a *Table of any types.
type Declaration interface {
	getDeclaration() *catalog.TableDeclaration
}

func (t *Table[K, V]) getDeclaration() *catalog.TableDeclaration { return t.declaration }
