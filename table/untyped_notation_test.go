package table_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func replaceUntypedRecord(t *testing.T, db *ledger.DB, name, key, value string) error {
	t.Helper()
	records := requireResult(table.OpenCollection(t.Context(), db, name, table.KindTable))(t)
	return getError(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return records.ReplaceRecord(tx, tuple.Tuple{key}, []byte(value)) }))
}

func TestUntypedWriteGetsSchemaVersionOfTable(t *testing.T) {
	const stored = `{"Mask":15}`
	type grant struct{ Mask permissionMask }
	for isInsert, firstKey := range map[bool]string{false: "key", true: "first"} {
		database := ledgertest.NewDatabase(t)
		tool, application := database.OpenInstance().DB, database.OpenInstance().DB
		requireResult(commitWrites(t, tool, func(tx *ledger.Tx) { accountTexts.PutRecord(tx, firstKey, `{}`) }))(t)
		untyped := requireResult(table.OpenCollection(t.Context(), tool, "accounts", table.KindTable))(t)
		grants := table.NewTable[string, grant]("accounts", table.WithSchemaVersion(1, "Mask"))
		requireResult(commitWrites(t, application, func(tx *ledger.Tx) { grants.InsertRecord(tx, "other", grant{}) }))(t)

		writeRecord := untyped.ReplaceRecord
		if isInsert {
			writeRecord = untyped.InsertRecord
		}
		requireResult(tool.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return writeRecord(tx, tuple.Tuple{"key"}, []byte(stored)) }))(t)
		requireError(t, putValue(t, application, grants, grant{7}), table.ErrSchemaMismatch)
		if text := requireResult(accountTexts.LoadRecord(t.Context(), tool, "key"))(t).Value; text != stored {
			t.Errorf("isInsert=%t text=%s, expected %s", isInsert, text, stored)
		}
	}
}

// machineID is a UUID that reads any letter case, with or without hyphens.
type machineID [16]byte

func (id machineID) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), nil
}

func (id *machineID) UnmarshalText(text []byte) error {
	_, err := hex.Decode(id[:], []byte(strings.ReplaceAll(string(text), "-", "")))
	return err
}

// contact converts its address to lower case in decoding.
type contact struct{ Address string }

func (c *contact) UnmarshalJSON(data []byte) error {
	type fields contact
	err := json.Unmarshal(data, (*fields)(c))
	c.Address = strings.ToLower(c.Address)
	return err
}

func TestUntypedWriteNeedsCanonicalIndexValues(t *testing.T) {
	type machine struct {
		ID      machineID
		Color   color
		Contact contact
		Name    string
	}
	declareIndexes := func(machines *table.Table[string, machine]) {
		table.DeclareUniqueIndex[string](machines, "id", table.OnField("ID"))
		table.DeclareCount[string](machines, "color", table.OnField("Color"), table.WithoutZeroValue())
		table.DeclareUniqueIndex[string](machines, "contact", table.OnField("Contact.Address"), table.WithoutZeroValue())
		table.DeclareIndex[string](machines, "name", table.OnField("Name"))
	}
	const takenID, freeID = `"ID":"ab000000-0000-0000-0000-000000000000"`, `"ID":"cd000000-0000-0000-0000-000000000000"`
	for _, hasDecoders := range []bool{true, false} {
		db, machines := ledgertest.OpenDatabase(t), table.NewTable[string, machine]("machines")
		declareIndexes(machines)
		first := machine{machineID{0xab}, "red", contact{"ada@acme.test"}, "a"}
		requireSuccess(t, putValue(t, db, machines, first))
		if !hasDecoders {
			requireSuccess(t, table.RemoveNotation(t.Context(), db, "machines"))
			requireSuccess(t, putValue(t, db, machines, first))
		}
		for members, expected := range map[string]error{
			strings.ToUpper(takenID):                          table.ErrSchemaMismatch,
			strings.ReplaceAll(takenID, "-", ""):              table.ErrSchemaMismatch,
			takenID:                                           ledger.ErrKeyExists,
			freeID + `,"Color":"RED"`:                         table.ErrSchemaMismatch,
			freeID + `,"Contact":{"Address":"ADA@acme.test"}`: table.ErrSchemaMismatch,
			freeID + ",\"Name\":\"jos\xe9\"":                  table.ErrSchemaMismatch,
			freeID + `,"Name":"\ud800"`:                       table.ErrSchemaMismatch,
			freeID + `,"Color":"red","Name":"New"`:            nil,
		} {
			requireError(t, replaceUntypedRecord(t, db, "machines", "second", "{"+members+"}"), expected)
		}
		requireSuccess(t, replaceUntypedRecord(t, db, "machines", "key", "{"+takenID+`,"Contact":{"Address":"ada@acme.test"},"Name":"b"}`))
	}
}
