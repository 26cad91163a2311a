package table

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Record is one version of a record.
type Record[K, V any] struct {
	// Key is the stream of an event in a Log.
	Key   K
	Value V
	// Exists is false for an absent key in GetRecords, and for a deletion in a history.
	Exists bool
	// Timestamp and TransactionID are zero for an absent key and for a transaction's own write.
	// In a listing of a Log they are those of the append, also after an import or a restore of its parent.
	Timestamp     ledger.Timestamp
	TransactionID ledger.TransactionID
	// Removal is set only in a history, where Exists is false.
	Removal ledger.Removal
	// Position is set in listings. As Query.After, it continues the listing after this record.
	Position Position
}

// keyCodec is a *tuple.Codec, or its equivalent for a stored schema.
type keyCodec[K any] interface {
	GetElementTypes() []string
	EncodeKey(K) string
	queryCodec
	DecodeKey(string) (K, error)
}

// collection converts the records of a table, log or counter to and from entries.
type collection[K, V any] struct {
	catalog.Layout
	// name includes the group.
	name string
	// table is nil for a log or counter.
	table  *catalog.TableDeclaration
	keys   keyCodec[K]
	values Codec[V]
	// checkKey is set if K has values that are not keys.
	checkKey func(K) error
	// suffixSize is the length that an append adds to the key.
	suffixSize int
	options    collectionOptions
}

type collectionOptions struct {
	placement     catalog.GroupPlacement
	schemaVersion uint64
	schemaChanges []recordvalue.Change
	// pathlessVersion is recordvalue.Schema.PathlessVersion.
	pathlessVersion uint64
}

func newCollection[K, V any](kindTag, name string, values Codec[V], options []Option) *collection[K, V] {
	c := &collection[K, V]{keys: catalog.MustNewKeyCodec[K](name), values: values}
	for _, option := range options {
		option(&c.options)
	}
	if c.options.schemaVersion != 0 && kindTag != catalog.TableTag {
		panic(fmt.Sprintf("table: declaration of %q: WithSchemaVersion is only for tables", name))
	}
	c.Layout, c.name = catalog.NewLayout(kindTag, name, c.keys.GetElementTypes(), c.options.placement)
	return c
}

func (c *collection[K, V]) encodeKey(key K) (string, error) {
	if c.checkKey != nil {
		if err := c.checkKey(key); err != nil {
			return "", err
		}
	}
	encoded := c.keys.EncodeKey(key)
	if len(encoded) > ledger.MaxKeySize {
		return "", fmt.Errorf("%w: table %q: the encoded key has %d bytes, the limit is %d", ledger.ErrTooLarge, c.name, len(encoded), ledger.MaxKeySize)
	}
	return c.MakeKey(encoded), nil
}

func (c *collection[K, V]) encodeWrite(operation head.Operation, key K, value V) (head.Write, error) {
	internalKey, err := c.encodeKey(key)
	if err != nil || operation == head.OperationDelete {
		return head.Write{Operation: operation, Key: internalKey}, err
	}
	data, err := c.values.EncodeValue(value)
	if err != nil {
		return head.Write{}, fmt.Errorf("%w: encode %s: %w", ledger.ErrInvalidArgument, c.describeRecord(internalKey), err)
	}
	stored := string(data)
	if c.IsTable {
		stored = recordvalue.AddVersion(stored, c.options.schemaVersion)
	}
	return head.Write{Operation: operation, Key: internalKey, Value: stored}, nil
}

func (c *collection[K, V]) describeRecord(internalKey string) string {
	return fmt.Sprintf("record %v of table %q", c.DescribeKey(internalKey), c.name)
}

// escapeValue precedes decodeRecord for a stored version.
func (c *collection[K, V]) escapeValue(ctx context.Context, e *engine.Engine, version *tree.Entry) error {
	if !c.IsTable {
		return nil
	}
	return catalog.EscapeLegacyValue(ctx, e, version)
}

func (c *collection[K, V]) decodeRecord(entry tree.Entry) (record Record[K, V], err error) {
	record.Exists, record.Timestamp, record.TransactionID = read.HasValue(&entry), ledger.Timestamp(entry.Timestamp), ledger.TransactionID(entry.Transaction)
	record.Removal = ledger.Removal(read.DescribeRemoval(&entry))
	key := entry.Key[:max(len(entry.Key)-c.suffixSize, len(c.Prefix))]
	if record.Key, err = c.keys.DecodeKey(c.GetTupleKey(key)); err != nil {
		return Record[K, V]{}, fmt.Errorf("%w: %s does not fit the key type %T", ErrSchemaMismatch, c.describeRecord(key), record.Key)
	}
	if c.IsTable {
		entry.Value, _ = recordvalue.CutVersion(entry.Value)
	}
	if record.Exists {
		if record.Value, err = c.values.DecodeValue([]byte(entry.Value)); err != nil {
			return Record[K, V]{}, fmt.Errorf("%w: decode %s: %w", ErrSchemaMismatch, c.describeRecord(key), err)
		}
	}
	return record, nil
}

func (c *collection[K, V]) decodeListedRecord(ctx context.Context, e *engine.Engine, version tree.Entry, position Position) (Record[K, V], error) {
	if err := c.escapeValue(ctx, e, &version); err != nil {
		return Record[K, V]{}, err
	}
	record, err := c.decodeRecord(version)
	record.Position = position
	return record, err
}

// pointReads is the reads by key of a table or counter.
type pointReads[K, V any] struct{ records *collection[K, V] }

func (p pointReads[K, V]) getEntries(reader ledger.Reader, keys ...K) ([]tree.Entry, error) {
	return readInRun(reader, p.records.table, func(run *engine.Run) (entries []tree.Entry, err error) {
		internalKeys := make([]string, len(keys))
		for index, key := range keys {
			if internalKeys[index], err = p.records.encodeKey(key); err != nil {
				return nil, err
			}
		}
		err = p.records.checkKeysInRun(run, func() (_ bool, err error) {
			entries, err = run.Source.GetEntries(run.Context, internalKeys...)
			return len(keys) == 0 || slices.ContainsFunc(entries, func(entry tree.Entry) bool { return !entry.IsTombstone() }), err
		})
		for index := 0; index < len(entries) && err == nil; index++ {
			err = p.records.escapeValue(run.Context, run.Engine, &entries[index])
		}
		return entries, err
	})
}

// GetRecords reads keys in parallel and returns one Record for each.
func (p pointReads[K, V]) GetRecords(reader ledger.Reader, keys ...K) ([]Record[K, V], error) {
	entries, err := p.getEntries(reader, keys...)
	if err != nil {
		return nil, err
	}
	records := make([]Record[K, V], len(keys))
	for index, entry := range entries {
		if entry.IsTombstone() {
			records[index].Key = keys[index]
		} else if records[index], err = p.records.decodeRecord(entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// GetRecord returns the record with key, or ledger.ErrNotFound.
func (p pointReads[K, V]) GetRecord(reader ledger.Reader, key K) (Record[K, V], error) {
	entries, err := p.getEntries(reader, key)
	if err != nil {
		return Record[K, V]{}, err
	}
	return p.requireRecord(entries[0])
}

// LoadRecord is GetRecord outside a transaction.
func (p pointReads[K, V]) LoadRecord(ctx context.Context, db *ledger.DB, key K, options ...ledger.ReadOption) (Record[K, V], error) {
	internalKey, err := p.records.encodeKey(key)
	if err != nil {
		return Record[K, V]{}, err
	}
	var entry tree.Entry
	e := engine.UnwrapHandle(db)
	err = e.RunKeyOperation(ctx, internalKey, read.BuildOptions(options), func(ctx context.Context, options read.Options) error {
		return p.records.checkKeysInCall(ctx, e, options, func(options read.Options) (_ bool, err error) {
			if entry, err = e.GetReader().GetEntry(ctx, internalKey, options); err == nil {
				err = p.records.escapeValue(ctx, e, &entry)
			}
			return !entry.IsTombstone(), err
		})
	})
	if err != nil {
		return Record[K, V]{}, err
	}
	return p.requireRecord(entry)
}

func (p pointReads[K, V]) requireRecord(entry tree.Entry) (Record[K, V], error) {
	if entry.IsTombstone() {
		return Record[K, V]{}, fmt.Errorf("%w: %s", ledger.ErrNotFound, p.records.describeRecord(entry.Key))
	}
	return p.records.decodeRecord(entry)
}

// ScanHistory yields the committed versions of the record with key, deletions included. An error ends it.
func (p pointReads[K, V]) ScanHistory(ctx context.Context, db *ledger.DB, key K, query ledger.HistoryQuery) iter.Seq2[Record[K, V], error] {
	e := engine.UnwrapHandle(db)
	return engine.NewIterator(ctx, e, "history", func(ctx context.Context, yield func(Record[K, V]) bool) error {
		internalKey, err := p.records.encodeKey(key)
		if err != nil {
			return err
		}
		scan := read.HistoryScan{Key: internalKey, Reverse: query.Reverse, After: uint64(query.After), Limit: query.Limit}
		hasProof := false
		err = catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
			return e.GetReader().ScanHistory(ctx, scan, read.Options{AcceptsLease: true}, visit)
		}, func(entry tree.Entry) (bool, error) {
			record, err := p.records.decodeListedRecord(ctx, e, entry, "")
			if err == nil && !hasProof && record.Removal != "" { // Any key of a trimmed range has such an entry.
				err = p.records.requireKeyType(ctx, e, read.Options{})
			}
			hasProof = true
			return err == nil && yield(record), err
		})
		if err != nil || hasProof {
			return err
		}
		return p.records.requireKeyType(ctx, e, read.Options{})
	})
}
