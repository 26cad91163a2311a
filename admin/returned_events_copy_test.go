package admin_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// The consumer has read the second event while the first was deleted. The copy has no version of either.
func TestConsumerIsRefusedAfterImportReturnsEventToCopyWithoutHistory(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "consumer-misses-returned-events")
	synctest.Test(t, func(t *testing.T) {
		db, copied := ledgertest.NewDatabase(t).OpenInstance().DB, ledgertest.NewDatabase(t)
		first, second := appendEvent(t, db), appendEvent(t, db)
		export := exportDatabase(t, db, admin.ExportOptions{})
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(first) })
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(second) })
		mustPutValue(t, db, "other", nil)
		mustSucceed(t, importFiles(t.Context(), copied.GetStore(), admin.ImportOptions{JobID: "copy"}, exportDatabase(t, db, admin.ExportOptions{})))
		mustSucceed(t, importFiles(t.Context(), copied.GetStore(), admin.ImportOptions{JobID: "return"}, export))
		copiedDB := copied.OpenInstance().DB
		mustSucceed(t, getError(copiedDB.GetValue(t.Context(), first)))
		if _, err := copiedDB.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: second}); err == nil {
			bug.Errorf("err=nil, expected ErrHistoryUnavailable")
		} else if !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Fatal(err)
		}
	})
}
