package table

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Table is a declaration of records with keys of type K and values of type V. It is safe for concurrent use.
type Table[K, V any] struct {
	pointReads[K, V]
	listing[K, V]
	declaration *tableDeclaration

	// indexFunctions has the function of each of declaration.indexes, under the same mutex.
	indexFunctions []func(K, V) []string
}

// tableDeclaration is the part of a Table that does not depend on its types.
type tableDeclaration struct {
	layout
	name, keyType string
	// computeValues returns the encoded values of a record for each of indexes.
	computeValues func(record tree.Entry, indexes []*boundIndex) ([][]string, error)
	// hasCopiedValues means that computeValues returns the values of an export or an earlier state, and calls no function.
	hasCopiedValues bool
	// restoreFields is restoreUnknownFields with the table's codec. It is nil if the value type has no fields or elements.
	restoreFields func(stored, next []byte) ([]byte, error)

	mutex   sync.RWMutex
	indexes []*indexDeclaration
}

func newTableDeclaration[K, V any](records *collection[K, V]) *tableDeclaration {
	return &tableDeclaration{
		layout: records.layout, name: records.name,
		keyType: fmt.Sprintf("(%s) parent=%d", strings.Join(records.keys.GetElementTypes(), ", "), records.parentLength),
	}
}

func (d *tableDeclaration) getIndexes() []*indexDeclaration {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.indexes
}

// NewTable declares a table whose values are stored as JSON. K is any type that package tuple supports.
func NewTable[K, V any](name string, options ...Option) *Table[K, V] {
	return NewTableWithCodec[K](name, Codec[V](JSONCodec[V]{}), options...)
}

// NewTableWithCodec is NewTable with another encoding of the values.
func NewTableWithCodec[K, V any](name string, codec Codec[V], options ...Option) *Table[K, V] {
	records := newCollection[K](tableTag, name, codec, options)
	records.hasIndexes = new(atomic.Bool)
	t := &Table[K, V]{pointReads: pointReads[K, V]{records}, listing: newListing(records)}
	t.declaration = newTableDeclaration(records)
	t.declaration.computeValues = t.computeValues
	if mayHaveUnknownFields(reflect.TypeFor[V]()) {
		t.declaration.restoreFields = func(stored, next []byte) ([]byte, error) { return restoreUnknownFields(codec, stored, next) }
	}
	return t
}

// GetName returns the name that errors use: "group/name" in a group.
func (t *Table[K, V]) GetName() string { return t.declaration.name }

func (t *Table[K, V]) addIndex(index *indexDeclaration, function func(K, V) []string) {
	d := t.declaration
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slices.ContainsFunc(d.indexes, func(other *indexDeclaration) bool { return other.name == index.name }) {
		panic(fmt.Sprintf("table: table %q has two indexes named %q", d.name, index.name))
	}
	d.hasIndexes.Store(true)
	index.ordinal = len(d.indexes)
	d.indexes, t.indexFunctions = append(d.indexes, index), append(t.indexFunctions, function)
}

// computeValues decodes the stored form even of a record that has just been
// encoded. A codec may lose detail, and the write that later checks the entries
// has only the stored form.
func (t *Table[K, V]) computeValues(entry tree.Entry, indexes []*boundIndex) (values [][]string, err error) {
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
	t.declaration.mutex.RLock()
	functions := t.indexFunctions
	t.declaration.mutex.RUnlock()
	values = make([][]string, len(indexes))
	for position, index := range indexes {
		values[position] = functions[index.ordinal](record.Key, record.Value)
	}
	return values, nil
}

// InsertRecord stores a record. The commit fails with a *UniquenessError if key has one. It does not read key.
func (t *Table[K, V]) InsertRecord(tx *ledger.Tx, key K, value V) {
	t.addWrite(tx, head.OperationInsert, key, value, true)
}

// PutRecord stores a record, whether or not key has one. It keeps the JSON fields of the
// old record that V lacks, or fails the commit with ErrSchemaMismatch if they are in an
// array element that it changes or in a record that V cannot decode. If the table has an index or V has
// fields or elements other than bytes, the transaction reads the old record, and so conflicts with other writes to it.
func (t *Table[K, V]) PutRecord(tx *ledger.Tx, key K, value V) {
	t.addWrite(tx, head.OperationPut, key, value, false)
}

// ReplaceRecord is PutRecord that discards the fields that V lacks. It reads the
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
	state := getWriteState(tx)
	write, err := t.listing.records.encodeWrite(operation, key, value)
	if err != nil {
		state.Transaction.RecordError(err)
		return
	}
	state.addRecordWrite(t.declaration, write, isReplacement)
}
