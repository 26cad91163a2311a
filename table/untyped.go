package table

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

// UntypedRecord has a key as tuple.DecodeTuple returns it, and a value as its codec stored it.
type UntypedRecord = Record[tuple.Tuple, []byte]

// UntypedCollection reads and writes a table, log or counter without its Go types. A log has no
// reads by key: select a stream with Query.Prefix. It is safe for concurrent use.
type UntypedCollection struct {
	pointReads[tuple.Tuple, []byte]
	listing[tuple.Tuple, []byte]
	Info CollectionInfo
	// declaration is nil except in a table.
	declaration *catalog.TableDeclaration
}

// UntypedIndex lists the records of an UntypedCollection in the order of one of its indexes.
type UntypedIndex struct {
	listing[tuple.Tuple, []byte]
	Info IndexInfo
}

// OpenCollection returns the collection that has name and kind, or ledger.ErrNotFound. If
// kind is empty, a table takes precedence. To find a log or counter that few parents
// of its group use, or none, it searches all parents, and then their history.
// The default timeout applies to finding a table, but not to the search for a log or counter.
func OpenCollection(ctx context.Context, db *ledger.DB, name string, kind Kind) (*UntypedCollection, error) {
	kinds := []Kind{KindTable, KindLog, KindCounter}
	if slices.Contains(kinds, kind) {
		kinds = []Kind{kind}
	} else if kind != "" {
		return nil, fmt.Errorf("%w: kind is %q, expected one of %v", ledger.ErrInvalidArgument, kind, kinds)
	}
	var info CollectionInfo
	s := catalog.NewCollectionSearch(db)
	if err := s.Engine.RunOperation(ctx, "load_catalog", s.AddTables); err != nil {
		return nil, err
	}
	err := s.Engine.RunUnboundedOperation(ctx, "open_collection", func(ctx context.Context) (err error) {
		info, err = s.SearchCollection(ctx, name, kinds)
		return err
	})
	if err != nil {
		return nil, err
	}
	return NewUntypedCollection(info), nil
}

// NewUntypedCollection returns the collection that info, from ListCollections, describes. It panics if info is invalid.
func NewUntypedCollection(info CollectionInfo) *UntypedCollection {
	keys := untypedKeys(info.KeyTypes)
	records := &collection[tuple.Tuple, []byte]{keys: keys, values: BytesCodec[[]byte]{}, checkKey: keys.checkKey}
	records.Layout, records.name = catalog.NewStoredLayout(info), info.Name
	if info.Kind == KindLog {
		records.suffixSize = head.AppendSuffixSize
		records.checkKey = func(tuple.Tuple) error {
			return fmt.Errorf("%w: %q is a log, whose events can only be scanned", ledger.ErrInvalidArgument, info.Name)
		}
	}
	c := &UntypedCollection{pointReads: pointReads[tuple.Tuple, []byte]{records}, listing: newListing(records), Info: info}
	if info.Kind == KindTable {
		c.declaration = newWritableDeclaration(info)
		records.table, records.keys = c.declaration, tableKeys{keys}
	}
	return c
}

// GetIndex returns the index of c.Info that has name, or ledger.ErrNotFound.
func (c *UntypedCollection) GetIndex(name string) (*UntypedIndex, error) {
	d, info, err := c.findIndex(name, false)
	if err != nil {
		return nil, err
	}
	return &UntypedIndex{listing[tuple.Tuple, []byte]{c.listing.records, d, indexQueryCodec{untypedKeys(d.ValueTypes), d}}, info}, nil
}

func (c *UntypedCollection) findIndex(name string, isAggregate bool) (*catalog.IndexDeclaration, IndexInfo, error) {
	position := slices.IndexFunc(c.Info.Indexes, func(index IndexInfo) bool { return index.Name == name && index.IsAggregate() == isAggregate })
	if position < 0 {
		kind := "index"
		if isAggregate {
			kind = "count or sum"
		}
		return nil, IndexInfo{}, fmt.Errorf("%w: %s %q has no %s %q", ledger.ErrNotFound, c.Info.Kind, c.Info.Name, kind, name)
	}
	return c.declaration.GetIndexes()[position], c.Info.Indexes[position], nil
}

// untypedKeys is the keyCodec of tuples with these element types.
type untypedKeys []string

func (k untypedKeys) GetElementTypes() []string { return k }

func (k untypedKeys) DecodeKey(key string) (tuple.Tuple, error) { return tuple.DecodeTuple(key) }

// EncodeKey takes a key that checkKey has accepted.
func (k untypedKeys) EncodeKey(key tuple.Tuple) string {
	encoded, _ := tuple.EncodeTuple(key)
	return encoded
}

func (k untypedKeys) EncodePrefix(prefix tuple.Tuple) (string, error) {
	return tuple.EncodePrefix(prefix, k)
}

func (k untypedKeys) EncodeBound(bound tuple.Tuple) (string, error) { return k.EncodePrefix(bound) }

func (k untypedKeys) checkKey(key tuple.Tuple) error {
	encoded, err := k.EncodePrefix(key)
	if _, _, isComplete := tuple.CutElements(encoded, len(k)); err == nil && !isComplete {
		return fmt.Errorf("%w: key %v is incomplete, expected elements of types %v", ledger.ErrInvalidArgument, key, k)
	}
	return err
}

// tableKeys is the keyCodec of a table, all of whose keys have the same types.
type tableKeys struct{ untypedKeys }

func (k tableKeys) DecodeKey(key string) (tuple.Tuple, error) {
	if types := tuple.ListElementTypes(key); !slices.Equal(types, k.untypedKeys) {
		return nil, fmt.Errorf("the key has types %v, expected %v", types, k.untypedKeys)
	}
	return tuple.DecodeTuple(key)
}

// GetKeyPrefix returns the prefix, in admin.NamespaceTable, of the records whose keys start with the elements of prefix.
func (c *UntypedCollection) GetKeyPrefix(prefix tuple.Tuple) (string, error) {
	encoded, err := tuple.EncodePrefix(prefix, c.Info.KeyTypes)
	if err != nil {
		return "", err
	}
	return c.listing.records.MakeKey(encoded)[len(keyrange.TableNamespace):], nil
}
