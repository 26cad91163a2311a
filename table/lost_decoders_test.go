package table_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

const lowerCaseID = "aabb0000-0000-0000-0000-000000000000"

// removeDecoders leaves the first index of "tasks" as a change of the catalog by version 0.5 does.
func removeDecoders(t *testing.T, db *ledger.DB) {
	t.Helper()
	editFirstIndex(t, db, func(index *catalog.StoredIndex) { index.Decoders = nil })
}

func TestUntypedWriteAfterLossOfDecoders(t *testing.T) {
	for _, formatVersion := range []int{3, 4} {
		db, tasks := ledgertest.OpenDatabase(t, func(c *config.Config) { c.CreationFormatVersion = formatVersion }), table.NewTable[string, rankedTask]("tasks")
		byMachine := table.DeclareUniqueIndex[string](tasks, "machine", table.OnField("Machine"))
		requireSuccess(t, putValue(t, db, tasks, rankedTask{Machine: machineID{0xaa, 0xbb}}))
		removeDecoders(t, db)
		for range 2 {
			for text, expected := range map[string]error{
				strings.ToUpper(lowerCaseID):             table.ErrSchemaMismatch,
				strings.ReplaceAll(lowerCaseID, "-", ""): table.ErrSchemaMismatch,
				"{" + lowerCaseID + "}":                  table.ErrSchemaMismatch,
				"urn:uuid:" + lowerCaseID:                table.ErrSchemaMismatch,
				lowerCaseID:                              ledger.ErrKeyExists,
				"cc" + lowerCaseID[2:]:                   nil,
			} {
				requireError(t, replaceUntypedRecord(t, db, "tasks", "second", `{"Machine":"`+text+`"}`), expected)
			}
			requireSuccess(t, byMachine.BuildIndex(t.Context(), db, table.BuildOptions{}))
		}
	}
}

func TestUntypedWriteStoresAnyTextOnceFieldIsKnownAsPlain(t *testing.T) {
	type task struct{ Serial string }
	db, tasks := ledgertest.OpenDatabase(t), table.NewTable[string, task]("tasks")
	table.DeclareUniqueIndex[string](tasks, "serial", table.OnField("Serial"))
	requireSuccess(t, putValue(t, db, tasks, task{lowerCaseID}))
	removeDecoders(t, db)
	value := `{"Serial":"` + strings.ToUpper(lowerCaseID) + `"}`
	requireSuccess(t, replaceUntypedRecord(t, db, "tasks", "second", `{"Serial":"SN-1"}`))
	requireError(t, replaceUntypedRecord(t, db, "tasks", "second", value), table.ErrSchemaMismatch)
	requireSuccess(t, putValue(t, db, tasks, task{lowerCaseID}))
	requireSuccess(t, replaceUntypedRecord(t, db, "tasks", "second", value))
}

func TestImportKeepsDecoders(t *testing.T) {
	source, target, contacts := ledgertest.OpenDatabase(t), ledgertest.OpenDatabase(t), table.NewTable[string, contact]("contacts", table.InGroup(Orgs))
	table.DeclareUniqueIndex[string](contacts, "address", table.OnField("Address"))
	requireSuccess(t, putValue(t, source, contacts, contact{"ada@acme.test"}))
	var export strings.Builder
	requireResult(Orgs.ExportParent(t.Context(), source, "key", &export, table.ExportOptions{}))(t)
	importText := func(text string) error {
		return getError(Orgs.ImportParent(t.Context(), target, "key", bytes.NewReader([]byte(text)), table.ImportOptions{JobID: jobtest.NewID()}))
	}
	for _, malformed := range []string{`["other"]`, `["custom",""]`, `[1]`} {
		requireError(t, importText(strings.Replace(export.String(), `["custom"]`, malformed, 1)), ledger.ErrInvalidArgument)
	}
	requireSuccess(t, importText(export.String()))
	requireError(t, replaceUntypedRecord(t, target, "orgs/contacts", "second", `{"Address":"ADA@acme.test"}`), table.ErrSchemaMismatch)
}

// Version 0.5 stores nothing that tells this field from a plain string.
func TestUntypedWriteAfterLossOfCustomDecoder(t *testing.T) {
	bug, db, contacts := knownbug.ExpectFailure(t, "untyped-write-repeats-unique-uuid"), ledgertest.OpenDatabase(t), table.NewTable[string, contact]("tasks")
	table.DeclareUniqueIndex[string](contacts, "address", table.OnField("Address"))
	requireSuccess(t, putValue(t, db, contacts, contact{"ada@acme.test"}))
	removeDecoders(t, db)
	if err := replaceUntypedRecord(t, db, "tasks", "second", `{"Address":"ADA@acme.test"}`); err == nil {
		bug.Errorf("the repeated address has committed, expected ErrSchemaMismatch")
	} else {
		requireError(t, err, table.ErrSchemaMismatch)
	}
}

func TestLaterReleaseRecordsDecoderOfPlainField(t *testing.T) {
	type plainContact struct{ Address string }
	db, older, newer := ledgertest.OpenDatabase(t), table.NewTable[string, plainContact]("contacts"), table.NewTable[string, contact]("contacts")
	table.DeclareUniqueIndex[string](older, "address", table.OnField("Address"))
	table.DeclareUniqueIndex[string](newer, "address", table.OnField("Address"))
	requireSuccess(t, putValue(t, db, older, plainContact{"ada@acme.test"}))
	requireSuccess(t, putValue(t, db, newer, contact{"ada@acme.test"}))
	requireSuccess(t, putValue(t, db, older, plainContact{"ada@acme.test"}))
	requireError(t, replaceUntypedRecord(t, db, "contacts", "second", `{"Address":"ADA@acme.test"}`), table.ErrSchemaMismatch)
}

// No inference recognizes this decoder, so only BuildIndex can cause the refusal.
func TestBuildRecordsLostDecoder(t *testing.T) {
	db, contacts := ledgertest.OpenDatabase(t), table.NewTable[string, contact]("tasks")
	byAddress := table.DeclareUniqueIndex[string](contacts, "address", table.OnField("Address"))
	requireSuccess(t, putValue(t, db, contacts, contact{"ada@acme.test"}))
	removeDecoders(t, db)
	requireSuccess(t, byAddress.BuildIndex(t.Context(), db, table.BuildOptions{}))
	requireError(t, replaceUntypedRecord(t, db, "tasks", "second", `{"Address":"ADA@acme.test"}`), table.ErrSchemaMismatch)
}
