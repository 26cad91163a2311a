package table

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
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

// indexDeclaration is the part of an Index that does not depend on its types.
type indexDeclaration struct {
	table *tableDeclaration
	name  string
	// ordinal is its position in the table's declarations.
	ordinal    int
	valueTypes []string

	isUnique, isMultivalued, isSparse, isStaged bool
	version                                     uint64
}

const indexOptionsFormat = "unique=%t multivalued=%t sparse=%t version=%d"

// getDefinition returns the text by which a program recognizes a stored index as the one that it declares.
func (d *indexDeclaration) getDefinition() string {
	return fmt.Sprintf("(%s) "+indexOptionsFormat, strings.Join(d.valueTypes, ", "), d.isUnique, d.isMultivalued, d.isSparse, d.version)
}

// parseDefinition reverses getDefinition. The result for a malformed definition does not bind to the stored index.
func (i IndexInfo) parseDefinition() *indexDeclaration {
	valueTypes, options := cutElementTypes(i.Definition)
	d := &indexDeclaration{name: i.Name, valueTypes: valueTypes}
	_, _ = fmt.Sscanf(options, indexOptionsFormat, &d.isUnique, &d.isMultivalued, &d.isSparse, &d.version)
	return d
}

// GetValueTypes names the element types of the index's values, as tuple.Codec.GetElementTypes does.
func (i IndexInfo) GetValueTypes() []string { return i.parseDefinition().valueTypes }

// IsUnique reports whether the index was declared as a UniqueIndex.
func (i IndexInfo) IsUnique() bool { return i.parseDefinition().isUnique }

func (d *indexDeclaration) String() string {
	return fmt.Sprintf("index %q of table %q", d.name, d.table.name)
}

func (d *indexDeclaration) newNotReadyError(reason string) error {
	return fmt.Errorf("%w: %v %s", ErrIndexNotReady, d, reason)
}

// IndexOption configures the declaration of an index.
type IndexOption func(*indexDeclaration)

// WithoutZeroValue makes an index sparse: a record gets no entry for the zero value of I.
func WithoutZeroValue() IndexOption { return func(d *indexDeclaration) { d.isSparse = true } }

// WithStagedRollout lets writes proceed while a unique index is not built. Until
// BuildIndex succeeds they can commit duplicates, which it reports. Without this
// option, a write of a new value fails with ErrIndexNotReady until then. It is not
// part of the stored definition, so a later release can remove it.
func WithStagedRollout() IndexOption { return func(d *indexDeclaration) { d.isStaged = true } }

// WithVersion sets the version of the index's function, which is 0 by default.
// A function whose results change needs a new version or a new name: the stored
// entries are then refused with ErrSchemaMismatch instead of being trusted.
// Without either, a put or delete of a record whose results differ gets that error. So does
// every new value of a unique index, if a sample of the stored records has such a record.
func WithVersion(version uint64) IndexOption {
	return func(d *indexDeclaration) { d.version = version }
}

// NewIndex declares an index of table. getValue must depend only on its arguments, and must not modify them.
func NewIndex[I, K, V any](table *Table[K, V], name string, getValue func(K, V) I, options ...IndexOption) *Index[I, K, V] {
	return newIndex(table, &indexDeclaration{name: name}, wrapValue(getValue), options)
}

// NewMultivaluedIndex is NewIndex with several values per record, up to 4,095 in all its indexes.
// A listing has a record once for each distinct value.
func NewMultivaluedIndex[I, K, V any](table *Table[K, V], name string, getValues func(K, V) []I, options ...IndexOption) *Index[I, K, V] {
	return newIndex(table, &indexDeclaration{name: name, isMultivalued: true}, getValues, options)
}

// NewUniqueIndex is NewIndex for a UniqueIndex.
func NewUniqueIndex[I, K, V any](table *Table[K, V], name string, getValue func(K, V) I, options ...IndexOption) *UniqueIndex[I, K, V] {
	return &UniqueIndex[I, K, V]{*newIndex(table, &indexDeclaration{name: name, isUnique: true}, wrapValue(getValue), options)}
}

// NewUniqueMultivaluedIndex is NewMultivaluedIndex for a UniqueIndex.
func NewUniqueMultivaluedIndex[I, K, V any](table *Table[K, V], name string, getValues func(K, V) []I, options ...IndexOption) *UniqueIndex[I, K, V] {
	return &UniqueIndex[I, K, V]{*newIndex(table, &indexDeclaration{name: name, isUnique: true, isMultivalued: true}, getValues, options)}
}

func wrapValue[I, K, V any](getValue func(K, V) I) func(K, V) []I {
	return func(key K, value V) []I { return []I{getValue(key, value)} }
}

func newIndex[I, K, V any](table *Table[K, V], d *indexDeclaration, getValues func(K, V) []I, options []IndexOption) *Index[I, K, V] {
	checkName(d.name)
	codec := mustNewKeyCodec[I](d.name)
	d.table, d.valueTypes = table.declaration, codec.GetElementTypes()
	for _, option := range options {
		option(d)
	}
	zeroValue := codec.EncodeKey(*new(I))
	table.addIndex(d, func(key K, value V) (encoded []string) {
		for _, indexValue := range getValues(key, value) {
			if candidate := codec.EncodeKey(indexValue); !d.isSparse || candidate != zeroValue {
				encoded = append(encoded, candidate)
			}
		}
		slices.Sort(encoded)
		return slices.Compact(encoded)
	})
	return &Index[I, K, V]{listing[K, V]{table.listing.records, d, codec.EncodePrefix}, codec}
}

// GetName returns the name of the index.
func (x *Index[I, K, V]) GetName() string { return x.index.name }

// GetRecord returns the record that has value, or ledger.ErrNotFound.
func (x *UniqueIndex[I, K, V]) GetRecord(reader ledger.Reader, value I) (Record[K, V], error) {
	return readInRun(reader, func(run *engine.Run) (Record[K, V], error) { return x.getRecord(getRunState(run), value) })
}

func (x *UniqueIndex[I, K, V]) getRecord(state *runState, value I) (Record[K, V], error) {
	encoded := x.values.EncodeKey(value)
	if err := x.index.checkValueSize(encoded); err != nil {
		return Record[K, V]{}, err
	}
	index, err := state.bindIndex(x.index)
	if err != nil {
		return Record[K, V]{}, err
	}
	records, err := state.readUniqueValue(index, encoded)
	if err != nil {
		return Record[K, V]{}, err
	}
	if len(records) == 0 {
		return Record[K, V]{}, fmt.Errorf("%w: value %v in %v", ledger.ErrNotFound, describeKey(encoded), x.index)
	}
	return x.records.decodeListedRecord(records[0], index.getPosition(index.prefix+encoded))
}

// LoadRecord is GetRecord in a transaction of its own.
func (x *UniqueIndex[I, K, V]) LoadRecord(ctx context.Context, db *ledger.DB, value I, options ...ledger.ReadOption) (Record[K, V], error) {
	return runRead(ctx, db, options, func(tx *ledger.ReadTx) (Record[K, V], error) { return x.GetRecord(tx, value) })
}

func (d *indexDeclaration) checkValueSize(encoded string) error {
	if len(encoded) > ledger.MaxKeySize {
		return fmt.Errorf("%w: %v: the encoded value has %d bytes, the limit is %d", ledger.ErrTooLarge, d, len(encoded), ledger.MaxKeySize)
	}
	return nil
}
