package removal_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestExportOfAnotherParentWithoutIndexedRecordIsRefused(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.commitWrites(func(tx *ledger.Tx) {
			seats.AddValue(tx, "acme", 1)
			seats.AddValue(tx, "globex", 2)
		})
		export := d.exportParent("acme", table.ExportOptions{})
		d.expectRefusal(table.ErrSchemaMismatch, "another parent")(d.importParent("globex", export, table.ImportOptions{Overwrite: true}))
	})
}
