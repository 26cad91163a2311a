package table

import (
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/tuple"
)

// newWritableDeclaration returns the declaration with which an UntypedCollection maintains the indexes of info.
func newWritableDeclaration(info CollectionInfo) *catalog.TableDeclaration {
	d := catalog.NewStoredDeclaration(info)
	d.BuildIndexIfEmpty, d.IsUntyped = schema.BuildIndexIfEmpty, true
	d.ComputeValues = func(_ tree.Entry, indexes []*catalog.BoundIndex) ([][]string, error) {
		return nil, fmt.Errorf("%w: %v has a Go function, so only a program that declares it can store a record; WithFunctionConversion turns it into a declared index", ErrSchemaMismatch, indexes[0].IndexDeclaration)
	}
	return d
}

// InsertRecord is Table.InsertRecord for a collection of KindTable. It maintains the declared indexes, counts and
// sums of c.Info. With a function index, the commit fails with ErrSchemaMismatch. Of value, it checks only the indexed and summed fields.
// If the table's Go type decodes an indexed field itself, that must have a UUID in lower case, or a value that is in the index.
// The record gets the highest schema version of the table.
func (c *UntypedCollection) InsertRecord(tx *ledger.Tx, key tuple.Tuple, value []byte) error {
	return c.addRecordWrite(tx, head.OperationInsert, key, value)
}

// ReplaceRecord is InsertRecord that replaces the whole value of an existing record. It reads that record,
// and keeps its schema version unless value alters a member that a later version names. A version without paths names all.
func (c *UntypedCollection) ReplaceRecord(tx *ledger.Tx, key tuple.Tuple, value []byte) error {
	return c.addRecordWrite(tx, head.OperationPut, key, value)
}

// DeleteRecord is Table.DeleteRecord for a collection of KindTable, with indexes of any kind.
func (c *UntypedCollection) DeleteRecord(tx *ledger.Tx, key tuple.Tuple) error {
	return c.addRecordWrite(tx, head.OperationDelete, key, nil)
}

func (c *UntypedCollection) addRecordWrite(tx *ledger.Tx, operation head.Operation, key tuple.Tuple, value []byte) error {
	if err := c.requireKind(KindTable); err != nil {
		return err
	}
	write, err := c.listing.records.encodeWrite(operation, key, value)
	if err != nil {
		return err
	}
	if err := c.checkNotation(key, string(value)); err != nil {
		return err
	}
	state := indexing.GetWriteState(tx)
	if operation != head.OperationDelete {
		table, err := state.LoadStoredTable(c.declaration)
		if err != nil {
			return err
		}
		version, err := loadSchemaVersion(state, table)
		if err != nil {
			return err
		}
		if operation == head.OperationPut {
			old, err := c.getEntries(tx, key)
			if err != nil {
				return err
			}
			if !old[0].IsTombstone() {
				version = table.SchemaChanges.SelectVersion(old[0].Value, string(value), version)
			}
		}
		write.Value = recordvalue.AddVersion(string(value), version)
	}
	state.AddRecordWrite(c.declaration, write, true)
	return nil
}

// loadSchemaVersion returns the version of a value without a Go type. That may be in the newest notation, of which a lower version would let a put discard parts.
func loadSchemaVersion(state *indexing.RunState, table *catalog.StoredTable) (uint64, error) {
	if table.SchemaVersion == 0 {
		return 0, nil
	}
	err := catalog.RequireFormat(state.Context, state.Engine, codec.Format3)
	if errors.Is(err, ledger.ErrUpgradePending) {
		return 0, nil // No record has a version yet.
	}
	return table.SchemaVersion, err
}

// checkNotation refuses a value that the table's Go type could not decode because of an indexed or summed field.
func (c *UntypedCollection) checkNotation(key tuple.Tuple, value string) (err error) {
	value, _ = recordvalue.CutVersion(value)
	for _, index := range c.declaration.GetIndexes() {
		if index.Fields != nil {
			err = index.Fields.CheckNotation(value)
		}
		if err == nil && index.Aggregate != nil && index.Aggregate.Amount != nil {
			err = index.Aggregate.Amount.CheckNotation(value)
		}
		if err != nil {
			return fmt.Errorf("%w: record %v does not fit %v: %w", ErrSchemaMismatch, key, index, err)
		}
	}
	return nil
}

// AppendRecord is Log.AppendRecord for a collection of KindLog.
func (c *UntypedCollection) AppendRecord(tx *ledger.Tx, stream tuple.Tuple, event []byte) error {
	if err := c.requireKind(KindLog); err != nil {
		return err
	}
	streams := *c.listing.records
	streams.checkKey = untypedKeys(c.Info.KeyTypes).checkKey
	write, err := streams.encodeWrite(head.OperationAppend, stream, event)
	if err == nil {
		engine.UnwrapHandle(tx).GetTransaction().AddWrite(write)
	}
	return err
}

// AddBoundedValue is Counter.AddBoundedValue for a collection of KindCounter.
func (c *UntypedCollection) AddBoundedValue(tx *ledger.Tx, key tuple.Tuple, delta, minimum, maximum int64) error {
	err := c.requireKind(KindCounter)
	if err == nil {
		c.listing.records.addBoundedValue(tx, key, delta, minimum, maximum)
	}
	return err
}

func (c *UntypedCollection) requireKind(kind Kind) error {
	if c.Info.Kind != kind {
		return fmt.Errorf("%w: %q is a %s, and the call needs a %s", ledger.ErrInvalidArgument, c.Info.Name, c.Info.Kind, kind)
	}
	return nil
}
