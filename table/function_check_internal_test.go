package table

import (
	"bytes"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// A declaration that an import makes refers to the records of its batch.
func TestInstanceRetainsNoDeclarationOfImport(t *testing.T) {
	orgs := NewGroup[string]("orgs")
	names := NewTable[string, string]("names", InGroup(orgs))
	NewUniqueIndex(names, "name", func(_, name string) string { return name })
	source, destination := ledgertest.OpenDatabase(t), ledgertest.OpenDatabase(t)
	var export bytes.Buffer
	_, err := source.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		names.InsertRecord(tx, "acme", "Acme")
		return nil
	})
	if err == nil {
		_, err = orgs.ExportParent(t.Context(), source, "acme", &export, ExportOptions{})
	}
	if err == nil {
		_, err = orgs.ImportParent(t.Context(), destination, "acme", bytes.NewReader(export.Bytes()), ImportOptions{JobID: "import"})
	}
	if err != nil {
		t.Fatal(err)
	}
	for id := range engine.GetExtensionState[indexing.CheckedFunctions](engine.UnwrapHandle(destination)).IDs.Range {
		t.Errorf("the instance retains %v, expected no declaration", id)
	}
}
