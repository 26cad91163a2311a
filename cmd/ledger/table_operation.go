package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// recordTarget is the record, stream or counter of an operation on a collection.
type recordTarget struct {
	name string
	// The key is given as arguments or, if that is set, as keyJSON.
	arguments []string
	keyJSON   json.RawMessage
	// expectedTimestamp, if set, is that of the version that the operation replaces.
	expectedTimestamp ledger.Timestamp

	// bindTargets sets collection and key.
	collection *table.UntypedCollection
	key        tuple.Tuple
}

var collectionKinds = map[operationKind]table.Kind{
	operationPut: table.KindTable, operationInsert: table.KindTable, operationDelete: table.KindTable,
	operationAppend: table.KindLog, operationAdd: table.KindCounter,
}

// bindTargets opens the collections of operations, and parses their keys.
func bindTargets(command *cobra.Command, db *ledger.DB, operations []operation) (err error) {
	type collectionID struct {
		name string
		kind table.Kind
	}
	collections := map[collectionID]*table.UntypedCollection{}
	for index := range operations {
		write := &operations[index]
		if write.target == nil {
			continue
		}
		id := collectionID{write.target.name, collectionKinds[write.kind]}
		if collections[id] == nil {
			if collections[id], err = openCollection(command.Context(), db, id.name, id.kind); err != nil {
				return err
			}
		}
		write.target.collection = collections[id]
		if write.key, err = write.target.bindKey(command, db); err != nil {
			return fmt.Errorf("%s in %q: %w", write.kind, id.name, err)
		}
	}
	return nil
}

// bindKey sets t.key, and returns a text that identifies t however it was spelled.
func (t *recordTarget) bindKey(command *cobra.Command, db *ledger.DB) (identity string, err error) {
	if t.keyJSON == nil {
		t.key, err = parseKey(t.arguments, t.collection.Info.KeyTypes)
	} else if identity, err = tupletext.ParseJSON(t.keyJSON, t.collection.Info.KeyTypes); err == nil {
		t.key, err = tuple.DecodeTuple(identity)
	}
	if err == nil {
		identity, err = tuple.EncodeTuple(t.key)
	}
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s %d %s", t.name, t.expectedTimestamp, identity), resolveFloats(command, db, t.collection, t.key)
}

func (t *recordTarget) addToTransaction(tx *ledger.Tx, write operation) error {
	if t.expectedTimestamp != 0 {
		records, err := t.collection.GetRecords(tx, t.key)
		if err != nil {
			return err
		}
		if records[0].Timestamp != t.expectedTimestamp {
			return fmt.Errorf("%w: record %v of table %q is absent, or has another timestamp than %d", ledger.ErrConditionFailed, t.key, t.name, t.expectedTimestamp)
		}
	}
	switch value := []byte(write.value); write.kind {
	case operationInsert:
		return t.collection.InsertRecord(tx, t.key, value)
	case operationDelete:
		return t.collection.DeleteRecord(tx, t.key)
	case operationAppend:
		return t.collection.AppendRecord(tx, t.key, value)
	case operationAdd:
		return t.collection.AddBoundedValue(tx, t.key, write.delta, write.minimum, write.maximum)
	default:
		return t.collection.ReplaceRecord(tx, t.key, value)
	}
}

// parseTimestamp refuses 0, which would make a write unconditional.
func (t *recordTarget) parseTimestamp(text string) error {
	timestamp, err := strconv.ParseUint(text, 10, 64)
	if t.expectedTimestamp = ledger.Timestamp(timestamp); err != nil || timestamp == 0 {
		return errors.New("expected the timestamp of a record; to require that it is absent, use insert")
	}
	return nil
}

// tableOperationLine is one line of the input of ledger table commit.
type tableOperationLine struct {
	Op    string          `json:"op"`
	Table string          `json:"table"`
	Key   json.RawMessage `json:"key"`
	jsonl.ValueFields
	IfTimestamp json.Number `json:"if_timestamp"`
	Delta       json.Number `json:"delta"`
	Min         json.Number `json:"min"`
	Max         json.Number `json:"max"`
}

// CheckNullField refuses a null condition, which would otherwise make the write unconditional, and a null value, which tools write for a missing one.
func (*tableOperationLine) CheckNullField(name string) error {
	if strings.EqualFold(name, "value") {
		return fmt.Errorf(`field %q is null; to store that, give "value_text":"null"`, name)
	}
	return refuseNullField(name, "if_timestamp", "min", "max")
}

func (l *tableOperationLine) parseOperation() (parsed operation, err error) {
	raw := operationLine{Op: l.Op, keyFields: newKeyFields(l.Table), Delta: l.Delta, Min: l.Min, Max: l.Max}
	if l.Value != nil || l.ValueText != nil || l.ValueBase64 != nil {
		value, err := l.DecodeValue()
		if err != nil {
			return parsed, err
		}
		raw.Value = &value
	}
	if kind := parseOperationKind(l.Op); collectionKinds[kind] == "" {
		return parsed, fmt.Errorf(`field "op" is %.40q, expected put, insert, delete, add or append`, l.Op)
	}
	if parsed, err = raw.parseOperation(); err != nil {
		return parsed, err
	}
	parsed.target = &recordTarget{name: l.Table, keyJSON: l.Key}
	if l.IfTimestamp != "" {
		if err = parsed.target.parseTimestamp(string(l.IfTimestamp)); err != nil {
			err = fmt.Errorf(`field "if_timestamp" is %.40s, %w`, l.IfTimestamp, err)
		}
	}
	return parsed, cmp.Or(err, requireFields(`"table"`, l.Table != "", true), requireFields(`"key"`, l.Key != nil, true),
		requireFields(`"if_timestamp"`, l.IfTimestamp != "" && parsed.kind != operationPut && parsed.kind != operationDelete, false))
}
