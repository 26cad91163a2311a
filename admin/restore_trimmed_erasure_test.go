package admin_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestBackupPassesOnUnloggedErasureWhoseStubWasTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, chain := ledgertest.NewDatabase(t), &exportChain{options: admin.ExportOptions{History: true}}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("password", ledger.Retention{HistoryAge: time.Hour}))
		mustPutValue(t, db, "password", []byte("leaked"))
		mustPutValue(t, db, "password", []byte("rotated"))
		purge := removal.NewStubPurge(uint64(chain.addExport(t, db).Timestamp), keyrange.UserNamespace+"password")
		mustSucceed(t, removal.NewRemover(engine.UnwrapHandle(db)).TrimVersions(t.Context(), purge)) // Version 0.2 erases in this way.
		time.Sleep(2 * time.Hour)
		chain.addExport(t, db)
		if _, restored := importIntoNewStore(t, chain.files...); strings.Contains(exportDatabase(t, restored, admin.ExportOptions{History: true}), "leaked") {
			t.Error("the restored database has the erased value")
		}
	})
}

// With MaxAge alone, the floor also covers a replaced value that the source keeps.
func TestRestoreDropsOnlyVersionsThatSourceHasTrimmed(t *testing.T) {
	for _, hasLaterErasure := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasLaterErasure=%t", hasLaterErasure), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				database, backup, chain := ledgertest.NewDatabase(t), memstore.NewStore(), &exportChain{options: admin.ExportOptions{History: true}}
				database.EnableStoreTime()
				db := database.OpenInstance().DB
				mustPutValue(t, db, "retained/deleted", []byte("leaked"))
				mustPutValue(t, db, "retained/password", []byte("leaked"))
				mustPutValue(t, db, "unlimited", []byte("first"))
				time.Sleep(2 * time.Hour)
				for _, value := range []string{"kept", "current"} {
					mustPutValue(t, db, "retained/password", []byte(value))
					mustPutValue(t, db, "unlimited", []byte("later"))
				}
				commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue("retained/deleted") })
				if hasLaterErasure { // It raises MaxPurgedTimestamp above the value that is kept.
					mustSucceed(t, db.EraseHistory(t.Context(), "unlimited", jobtest.WithNewID()))
				}
				chain.addExport(t, db)
				backUpDatabase(t, db, backup, true)
				mustSucceed(t, db.DeclareRetention("retained/", ledger.Retention{MaxAge: time.Hour}))
				time.Sleep(30 * time.Minute)
				chain.addExport(t, db)
				backUpDatabase(t, db, backup, true)
				if isRepeated := strings.Contains(chain.files[1], "kept"); isRepeated != hasLaterErasure {
					t.Errorf("isRepeated=%t, expected %t", isRepeated, hasLaterErasure)
				}
				_, imported := importIntoNewStore(t, chain.files...)
				expected := getRecordLines(exportDatabase(t, db, admin.ExportOptions{History: true}))
				for _, restored := range []*ledger.DB{imported, restoreBackup(t, memstore.NewStore(), backup, admin.RestoreOptions{JobID: "restore"})} {
					actual := getRecordLines(exportDatabase(t, restored, admin.ExportOptions{History: true}))
					if actual != expected || strings.Contains(actual, "leaked") || !strings.Contains(actual, "kept") {
						t.Errorf("restored:\n%s\nexpected:\n%s", actual, expected)
					}
				}
			})
		})
	}
}
