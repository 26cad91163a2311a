package table

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Transform is a conversion of a string field of a declared index. It also applies to the strings of each lookup
// and Query. Its name has a version, and its results never change: it knows the characters of Unicode 15.0.
type Transform string

const (
	// LowerCase converts each letter to lower case, as strings.ToLower does.
	LowerCase Transform = "lower@1"
	// FoldCase also unites the letters that share an upper case, such as σ and ς, i and ı, or ß and ss.
	FoldCase Transform = "fold@1"
	// TrimSpace removes leading and trailing whitespace.
	TrimSpace Transform = "trim@1"
)

// OnField adds a field of the record's value to a declared index. path has Go field names and map keys, as in "Address.City"
// or "Labels.env", and is empty for the whole value. "[]" selects each element of a slice or each key of a map, as in "Teams[]" or
// "Grants[].Role", and makes the index multivalued. A field that is absent or null in the stored JSON has the zero value,
// which for a type with MarshalText is the text of its zero value.
func OnField(path string, transforms ...Transform) IndexOption {
	return newFieldOption(indexfield.Source{Path: path}, transforms)
}

// OnKeyField is OnField for a field of the record's key.
func OnKeyField(path string, transforms ...Transform) IndexOption {
	return newFieldOption(indexfield.Source{IsInKey: true, Path: path}, transforms)
}

func newFieldOption(source indexfield.Source, transforms []Transform) IndexOption {
	for _, transform := range transforms {
		source.Transforms = append(source.Transforms, indexfield.Transform(transform))
	}
	return func(o *indexOptions) { o.sources = append(o.sources, source) }
}

// WithFunctionConversion lets a declared index take over the entries of a function index that has the same name, type, options and
// results. Programs with either declaration can then use the table, until BuildIndex has verified every entry and stored the fields.
// Before the database's upgrade is finalized, BuildIndex leaves the index usable and unconverted, and returns ledger.ErrUpgradePending.
func WithFunctionConversion() IndexOption { return func(o *indexOptions) { o.ConvertsFunction = true } }

// DeclareIndex declares an index of table. options must have one OnField or OnKeyField for each element of I, in order. It panics if a path
// does not fit K, V or I. The database stores the fields, so a program that declares other ones under this name gets ErrSchemaMismatch.
//
// The index is computed from the stored JSON, without V's UnmarshalJSON. Its multivalued fields must be
// in one slice, and are taken from the same element. A listing has a record once for each distinct value.
func DeclareIndex[I, K, V any](table *Table[K, V], name string, options ...IndexOption) *Index[I, K, V] {
	return declareIndex[I](table, &catalog.IndexDeclaration{Name: name}, options)
}

// DeclareUniqueIndex is DeclareIndex for a UniqueIndex.
func DeclareUniqueIndex[I, K, V any](table *Table[K, V], name string, options ...IndexOption) *UniqueIndex[I, K, V] {
	return &UniqueIndex[I, K, V]{*declareIndex[I](table, &catalog.IndexDeclaration{Name: name, IsUnique: true}, options)}
}

func declareIndex[I, K, V any](table *Table[K, V], d *catalog.IndexDeclaration, options []IndexOption) *Index[I, K, V] {
	index, sources := newIndex[I](table, d, options)
	if len(sources) == 0 && d.Aggregate == nil {
		panic(fmt.Sprintf("table: declaration of %v: it has 0 fields, expected an OnField or OnKeyField", d))
	}
	d.Fields = table.resolveFields(d, sources, reflect.TypeFor[I]())
	d.IsMultivalued = d.Fields.IsMultivalued()
	table.addIndex(d, nil)
	return index
}

// resolveFields returns the stored form of sources, which give a value of resultType in d. It panics if they do not fit the types.
func (t *Table[K, V]) resolveFields(d *catalog.IndexDeclaration, sources []indexfield.Source, resultType reflect.Type) *indexfield.Definition {
	fields, err := indexfield.ResolveSources(sources, reflect.TypeFor[K](), reflect.TypeFor[V](), resultType)
	if err != nil {
		panic(fmt.Sprintf("table: declaration of %v: %v", d, err))
	}
	_, isJSON := t.listing.records.values.(JSONCodec[V])
	if _, isRawJSON := any(t.listing.records.values).(BytesCodec[json.RawMessage]); fields.UsesValue() && !isJSON && !isRawJSON {
		panic(fmt.Sprintf("table: declaration of %v: OnField needs JSONCodec or BytesCodec[json.RawMessage]; use an index function", d))
	}
	return fields
}

// indexQueryCodec applies the transforms of a declared index to the results of values.
type indexQueryCodec struct {
	values queryCodec
	index  *catalog.IndexDeclaration
}

func (c indexQueryCodec) EncodePrefix(prefix tuple.Tuple) (string, error) {
	return c.encodeTuple(prefix, c.values.EncodePrefix)
}

func (c indexQueryCodec) EncodeBound(bound tuple.Tuple) (string, error) {
	return c.encodeTuple(bound, c.values.EncodeBound)
}

func (c indexQueryCodec) encodeTuple(elements tuple.Tuple, encodeElements func(tuple.Tuple) (string, error)) (string, error) {
	encoded, err := encodeElements(elements)
	if err != nil || c.index.Fields == nil || len(elements) == 0 {
		return encoded, err
	}
	if prefix, isPrefix := elements[len(elements)-1].(tuple.TextPrefix); isPrefix {
		return c.index.Fields.NormalizeBound(encoded, &prefix)
	}
	return c.index.Fields.NormalizeBound(encoded, nil)
}

// BuildIndex is Index.BuildIndex for a declared index that the table has or, with options.RebuildDropped, has had.
// It returns ledger.ErrNotFound if there is none called name, and ledger.ErrInvalidArgument for a function index.
func (c *UntypedCollection) BuildIndex(ctx context.Context, db *ledger.DB, name string, options BuildOptions) error {
	if err := c.requireKind(KindTable); err != nil {
		return err
	}
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "build_index", func(ctx context.Context) error { return schema.BuildStoredIndex(ctx, e, c.declaration, name, options) })
}

// VerifyIndexes is Table.VerifyIndexes for the declared indexes. It skips function indexes.
func (c *UntypedCollection) VerifyIndexes(ctx context.Context, db *ledger.DB) (VerifyReport, error) {
	if err := c.requireKind(KindTable); err != nil {
		return VerifyReport{}, err
	}
	return verifyIndexes(ctx, db, c.declaration, func(index *catalog.BoundIndex) bool { return index.Fields == nil })
}
