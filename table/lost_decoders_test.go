package table_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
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
		for _, newValueErr := range []error{table.ErrSchemaMismatch, nil} {
			for text, expected := range map[string]error{
				strings.ToUpper(lowerCaseID):             table.ErrSchemaMismatch,
				strings.ReplaceAll(lowerCaseID, "-", ""): table.ErrSchemaMismatch,
				"{" + lowerCaseID + "}":                  table.ErrSchemaMismatch,
				"urn:uuid:" + lowerCaseID:                table.ErrSchemaMismatch,
				lowerCaseID:                              ledger.ErrKeyExists,
				"cc" + lowerCaseID[2:]:                   newValueErr,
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
	requireError(t, replaceUntypedRecord(t, db, "tasks", "second", `{"Serial":"SN-1"}`), table.ErrSchemaMismatch)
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
	db, contacts := ledgertest.OpenDatabase(t), table.NewTable[string, contact]("tasks")
	table.DeclareUniqueIndex[string](contacts, "address", table.OnField("Address"))
	requireSuccess(t, putValue(t, db, contacts, contact{"ada@acme.test"}))
	removeDecoders(t, db)
	requireError(t, replaceUntypedRecord(t, db, "tasks", "second", `{"Address":"ADA@acme.test"}`), table.ErrSchemaMismatch)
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

// A write is refused without the marks too, so the test reads them.
func TestBuildRecordsLostDecoder(t *testing.T) {
	db, contacts := ledgertest.OpenDatabase(t), table.NewTable[string, contact]("tasks")
	byAddress := table.DeclareUniqueIndex[string](contacts, "address", table.OnField("Address"))
	requireSuccess(t, putValue(t, db, contacts, contact{"ada@acme.test"}))
	removeDecoders(t, db)
	requireSuccess(t, byAddress.BuildIndex(t.Context(), db, table.BuildOptions{}))
	editFirstIndex(t, db, func(index *catalog.StoredIndex) {
		if len(index.Decoders) != 1 || index.Decoders[0] != indexfield.DecoderCustom {
			t.Errorf("decoders=%q, expected only DecoderCustom", index.Decoders)
		}
	})
	requireError(t, replaceUntypedRecord(t, db, "tasks", "second", `{"Address":"ADA@acme.test"}`), table.ErrSchemaMismatch)
}

func TestImportKeepsMarksOfPlainFields(t *testing.T) {
	type task struct {
		Serial string
		Rank   int
	}
	source, target, tasks := ledgertest.OpenDatabase(t), ledgertest.OpenDatabase(t), table.NewTable[string, task]("tasks", table.InGroup(Orgs))
	table.DeclareUniqueIndex[string](tasks, "serial", table.OnField("Serial"))
	table.DeclareUniqueIndex[int](tasks, "rank", table.OnField("Rank"))
	requireSuccess(t, putValue(t, source, tasks, task{"SN-1", 1}))
	var export bytes.Buffer
	requireResult(Orgs.ExportParent(t.Context(), source, "key", &export, table.ExportOptions{}))(t)
	requireResult(Orgs.ImportParent(t.Context(), target, "key", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
	requireSuccess(t, replaceUntypedRecord(t, target, "orgs/tasks", "second", `{"Serial":"SN-2","Rank":2}`))
}
