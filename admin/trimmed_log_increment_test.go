package admin_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// The trim keeps the deleted event under its floor, because that is younger than MaxAge.
func TestIncrementDoesNotRepeatExpiringLogWithDeletedEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, chain := ledgertest.NewDatabase(t), &exportChain{options: admin.ExportOptions{History: true}}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{MaxAge: 10 * time.Hour}))
		for range 3 {
			appendEvent(t, db)
		}
		time.Sleep(9 * time.Hour)
		unchanged, deleted := appendEvent(t, db), appendEvent(t, db)
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(deleted) })
		for range 2 { // The second pass trims what the first has expired.
			time.Sleep(2 * time.Hour)
			mustSucceed(t, db.ApplyRetention(t.Context()))
		}
		chain.addExport(t, db)
		added := appendEvent(t, db)
		chain.addExport(t, db)
		if increment := chain.files[1]; strings.Contains(increment, unchanged) || !strings.Contains(increment, added) {
			t.Errorf("increment:\n%s\nexpected %q and not %q", increment, added, unchanged)
		}
	})
}

// The trim leaves only the deletion from before the export, which the erasure then destroys.
func TestConsumerIsRefusedAfterTrimAndErasureHideThatItHasPassedEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database := t.Context(), ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{HistoryAge: time.Hour}))
		first, passed, position := appendEvent(t, db), appendEvent(t, db), appendEvent(t, db)
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(first) })
		export := exportDatabase(t, db, admin.ExportOptions{})
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(passed) })
		time.Sleep(2 * time.Hour)
		mustSucceed(t, db.ApplyRetention(ctx))
		mustSucceed(t, db.EraseRange(ctx, ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		mustSucceed(t, importFiles(ctx, database.GetStore(), admin.ImportOptions{}, export))
		if _, err := db.GetRange(ctx, ledger.Query{Prefix: "log/", After: position}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("err=%v, expected ErrHistoryUnavailable", err)
		}
	})
}
