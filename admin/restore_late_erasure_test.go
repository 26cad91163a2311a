package admin_test

import (
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// The second erasure removes entries that had ended before the first increment, so it raises no floor above that one.
func TestIncrementPassesOnErasureOfEntriesBelowEarlierFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, chain := openDatabase(t, memstore.NewStore()), &exportChain{options: admin.ExportOptions{History: true}}
		for _, name := range []string{"bob", "ada", "eve"} {
			putEmployee(t, db, accountKey{"acme", name}, employee{name + "-secret@test", "admin"})
			putEmployee(t, db, accountKey{"acme", name}, employee{name + "@test", "editor"})
		}
		chain.addExport(t, db)
		mustSucceed(t, employees.EraseRecord(t.Context(), db, accountKey{"acme", "eve"}, jobtest.WithNewID()))
		chain.addExport(t, db)
		mustSucceed(t, employees.EraseHistory(t.Context(), db, accountKey{"acme", "ada"}, jobtest.WithNewID()))
		chain.addExport(t, db)
		store, restored := importIntoNewStore(t, chain.files...)
		requireNoRemnants(t, store, "(ada|eve)-secret")
		requireSameState(t, restored, db, admin.ExportOptions{History: true})
	})
}
