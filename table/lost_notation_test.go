package table_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// putAfterLossOfSchemaVersion removes a table's schema version from the catalog as version 0.5 does, and calls afterLoss, whose
// writeTable is a write by the running application. It then inserts a value without its type, and returns the error of a put that would discard a part of it.
func putAfterLossOfSchemaVersion(t *testing.T, afterLoss func(t *testing.T, operator *ledger.DB, writeTable func())) (err error) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		application, operator := database.OpenInstance(func(c *config.Config) { c.CreationFormatVersion = 3 }).DB, database.OpenInstance().DB
		probes := table.NewTable[string, scheduledProbe]("probes", table.WithSchemaVersion(1, "runs.every"))
		writeTable := func() {
			requireResult(commitWrites(t, application, func(tx *ledger.Tx) { probes.ReplaceRecord(tx, "other", scheduledProbe{}) }))(t)
		}
		writeTable()
		requireResult(catalog.UpdateCatalog(t.Context(), engine.UnwrapHandle(operator), func(c *catalog.Catalog) (bool, error) {
			c.Tables["probes"] = &catalog.StoredTable{KeyType: c.Tables["probes"].KeyType}
			return true, nil
		}))(t)
		afterLoss(t, operator, writeTable)
		requireSuccess(t, replaceUntypedRecord(t, operator, "probes", "key", `{"runs":[{"every":"45ss"}]}`))
		record := requireResult(probes.LoadRecord(t.Context(), application, "key"))(t).Value
		record.Owner = "carol"
		err = putValue(t, application, probes, record)
	})
	return err
}

func TestRunningInstanceRestoresSchemaVersionAfterFinalization(t *testing.T) {
	requireError(t, putAfterLossOfSchemaVersion(t, func(t *testing.T, operator *ledger.DB, writeTable func()) {
		requireSuccess(t, admin.FinalizeUpgrade(t.Context(), operator))
		writeTable()
	}), table.ErrSchemaMismatch)
}

func TestRunningInstanceRestoresSchemaVersionAfterOneMinute(t *testing.T) {
	requireError(t, putAfterLossOfSchemaVersion(t, func(_ *testing.T, _ *ledger.DB, writeTable func()) {
		time.Sleep(time.Minute)
		writeTable()
	}), table.ErrSchemaMismatch)
}

func TestUntypedWriteIsProtectedDirectlyAfterLossOfSchemaVersion(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "catalog-of-earlier-version-loses-notation")
	if err := putAfterLossOfSchemaVersion(t, func(*testing.T, *ledger.DB, func()) {}); err == nil {
		expectation.Errorf("the put has discarded a part of the value, expected ErrSchemaMismatch")
	} else {
		requireError(t, err, table.ErrSchemaMismatch)
	}
}
