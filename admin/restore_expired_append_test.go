package admin_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestRestoreWithoutHistoryReportsExpiryAfterOverwrittenAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, backup, chain := ledgertest.NewDatabase(t), memstore.NewStore(), &exportChain{}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{MaxAge: 4 * time.Hour}))
		appendEvent := func() string {
			return commitWrites(t, db, func(tx *ledger.Tx) { tx.AppendValue("log/", nil) }).GetAppendKey("log/", 0)
		}
		overwritten, expired := appendEvent(), []string{appendEvent(), appendEvent()}
		time.Sleep(3 * time.Hour)
		mustPutValue(t, db, overwritten, []byte("processed"))
		backUpDatabase(t, db, backup, false)
		chain.addExport(t, db)
		time.Sleep(3 * time.Hour)
		current := []string{appendEvent(), appendEvent()}
		backUpDatabase(t, db, backup, false)
		chain.addExport(t, db)
		_, imported := importIntoNewStore(t, chain.files...)
		for name, reader := range map[string]*ledger.DB{
			"source":     db,
			"export":     restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{})),
			"increments": imported,
			"backups":    restoreBackup(t, memstore.NewStore(), backup, restoreOptions),
		} {
			for _, end := range []string{"", expired[1]} {
				if _, err := reader.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: overwritten, End: end}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("%s, End=%q: err=%v, expected ErrHistoryUnavailable", name, end, err)
				}
			}
			if events, err := reader.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: current[0]}); err != nil || len(events) != 1 {
				t.Errorf("%s: eventCount=%d err=%v, expected the event after a current one", name, len(events), err)
			}
		}
	})
}
