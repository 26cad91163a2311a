package table

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Index is a declaration of an order of a table's records, by a value of type I
// and then by key. I is any type that package tuple supports: a struct makes a
// compound index. The tuples of a Query are values of I, or their first elements.
// An Index spans all parents of a group. It is safe for concurrent use.
type Index[I, K, V any] struct {
	listing[K, V]
	values *tuple.Codec[I]
}

// UniqueIndex is an Index in which no two records have the same value. That is
// checked on a transaction's final state, so records can swap values. A violation
// fails the commit with a *UniquenessError.
type UniqueIndex[I, K, V any] struct{ Index[I, K, V] }

// IndexOption configures the declaration of an index.
type IndexOption func(*indexOptions)

type indexOptions struct {
	*catalog.IndexDeclaration
	sources []indexfield.Source
}

// WithoutZeroValue makes an index sparse: a record gets no entry for the zero value of I.
// In a declared index with an OnField, only the elements of such options need to be zero.
func WithoutZeroValue() IndexOption { return func(o *indexOptions) { o.IsSparse = true } }

// WithStagedRollout lets writes proceed while a unique index is not built. Until
// BuildIndex succeeds they can commit duplicates, which it reports. Without this
// option, a write of a new value fails with ErrIndexNotReady until then. It is not
// part of the stored definition, so a later release can remove it.
func WithStagedRollout() IndexOption { return func(o *indexOptions) { o.IsStaged = true } }

// WithPagination makes ListPage, a long ScanRecords and WaitForChange use only the partitions of the index and of the records that they return.
// Without it, they send requests to every partition of the table. In return, every put rewrites the record's entries, even if they are unchanged.
// For an existing index, BuildIndex applies it. It then lasts until the index is dropped, and also binds programs without the option.
func WithPagination() IndexOption { return func(o *indexOptions) { o.IsPaginated = true } }

// WithVersion sets the version of the index's function, which is 0 by default.
// A function whose results change needs a new version or a new name: the stored
// entries are then refused with ErrSchemaMismatch instead of being trusted.
// Without either, a put or delete of a record whose results differ gets that error. So does
// every new entry, if a sample of the stored records has such a record. Otherwise the change goes unnoticed.
func WithVersion(version uint64) IndexOption {
	return func(o *indexOptions) { o.Version = version }
}

// NewIndex declares a function index of table, for values that DeclareIndex cannot express. getValue must depend only on
// its arguments, and must not modify them. Whenever its results change, the caller must change name or WithVersion.
func NewIndex[I, K, V any](table *Table[K, V], name string, getValue func(K, V) I, options ...IndexOption) *Index[I, K, V] {
	return newFunctionIndex(table, &catalog.IndexDeclaration{Name: name}, wrapValue(getValue), options)
}

// NewMultivaluedIndex is NewIndex with several values per record, up to 4,095 in all its indexes.
// A listing has a record once for each distinct value.
func NewMultivaluedIndex[I, K, V any](table *Table[K, V], name string, getValues func(K, V) []I, options ...IndexOption) *Index[I, K, V] {
	return newFunctionIndex(table, &catalog.IndexDeclaration{Name: name, IsMultivalued: true}, getValues, options)
}

// NewUniqueIndex is NewIndex for a UniqueIndex.
func NewUniqueIndex[I, K, V any](table *Table[K, V], name string, getValue func(K, V) I, options ...IndexOption) *UniqueIndex[I, K, V] {
	return &UniqueIndex[I, K, V]{*newFunctionIndex(table, &catalog.IndexDeclaration{Name: name, IsUnique: true}, wrapValue(getValue), options)}
}

// NewUniqueMultivaluedIndex is NewMultivaluedIndex for a UniqueIndex.
func NewUniqueMultivaluedIndex[I, K, V any](table *Table[K, V], name string, getValues func(K, V) []I, options ...IndexOption) *UniqueIndex[I, K, V] {
	return &UniqueIndex[I, K, V]{*newFunctionIndex(table, &catalog.IndexDeclaration{Name: name, IsUnique: true, IsMultivalued: true}, getValues, options)}
}

func wrapValue[I, K, V any](getValue func(K, V) I) func(K, V) []I {
	return func(key K, value V) []I { return []I{getValue(key, value)} }
}

// newIndex completes d with options, and returns the fields that those declare. The caller adds d to table.
func newIndex[I, K, V any](table *Table[K, V], d *catalog.IndexDeclaration, options []IndexOption) (*Index[I, K, V], []indexfield.Source) {
	catalog.CheckName(d.Name)
	codec, o := catalog.MustNewKeyCodec[I](d.Name), indexOptions{IndexDeclaration: d}
	d.Table, d.ValueTypes = table.declaration, codec.GetElementTypes()
	for _, option := range options {
		option(&o)
	}
	return &Index[I, K, V]{listing[K, V]{table.listing.records, d, indexQueryCodec{codec, d}}, codec}, o.sources
}

func newFunctionIndex[I, K, V any](table *Table[K, V], d *catalog.IndexDeclaration, getValues func(K, V) []I, options []IndexOption) *Index[I, K, V] {
	index, sources := newIndex[I](table, d, options)
	if len(sources) > 0 || d.ConvertsFunction {
		panic(fmt.Sprintf("table: declaration of %v: OnField, OnKeyField and WithFunctionConversion are only for DeclareIndex", d))
	}
	codec := index.values
	zeroValue := codec.EncodeKey(*new(I))
	table.addIndex(d, func(key K, value V) (encoded []string) {
		for _, indexValue := range getValues(key, value) {
			if candidate := codec.EncodeKey(indexValue); !d.IsSparse || candidate != zeroValue {
				encoded = append(encoded, candidate)
			}
		}
		slices.Sort(encoded)
		return slices.Compact(encoded)
	})
	return index
}

// GetName returns the name of the index.
func (x *Index[I, K, V]) GetName() string { return x.index.Name }

// GetRecord returns the record that has value, or ledger.ErrNotFound.
func (x *UniqueIndex[I, K, V]) GetRecord(reader ledger.Reader, value I) (Record[K, V], error) {
	return readInRun(reader, x.index.Table, func(run *engine.Run) (Record[K, V], error) { return x.getRecord(indexing.GetRunState(run), value) })
}

func (x *UniqueIndex[I, K, V]) getRecord(state *indexing.RunState, value I) (_ Record[K, V], err error) {
	encoded := x.values.EncodeKey(value)
	if x.index.Fields != nil {
		encoded, err = x.index.Fields.NormalizeBound(encoded, nil)
	}
	if err := cmp.Or(err, x.index.CheckValueSize(encoded)); err != nil {
		return Record[K, V]{}, err
	}
	index, err := state.BindIndex(x.index)
	if err != nil {
		return Record[K, V]{}, err
	}
	records, err := state.ReadUniqueValue(index, encoded)
	if err != nil {
		return Record[K, V]{}, err
	}
	if len(records) == 0 {
		return Record[K, V]{}, fmt.Errorf("%w: value %v in %v", ledger.ErrNotFound, catalog.DescribeKey(encoded), x.index)
	}
	return x.records.decodeListedRecord(state.Context, state.Engine, records[0], getPosition(index.Layout, index.Prefix+encoded))
}

// LoadRecord is GetRecord in a transaction of its own.
func (x *UniqueIndex[I, K, V]) LoadRecord(ctx context.Context, db *ledger.DB, value I, options ...ledger.ReadOption) (Record[K, V], error) {
	return runRead(ctx, db, options, func(tx *ledger.ReadTx) (Record[K, V], error) { return x.GetRecord(tx, value) })
}

// IndexState is the phase of a stored index.
type IndexState = tabletype.IndexState

// An index that is added to an existing table passes through these states in order.
const (
	// IndexDeleteOnly means that writes remove entries and add none.
	IndexDeleteOnly = tabletype.IndexDeleteOnly
	// IndexBuilding means that writes maintain the index, which lacks entries of older records.
	IndexBuilding = tabletype.IndexBuilding
	// IndexReady means that the index is complete. Only this state allows reads.
	IndexReady = tabletype.IndexReady
	// IndexDropping means that writes maintain the index for readers that have not been fenced yet.
	IndexDropping = tabletype.IndexDropping
)
