package admin_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestResumedOvertakenBackupHasUnloggedErasure(t *testing.T) {
	// Pass 1 is overtaken, and pass 2 is its continuation.
	for _, rejectedPrefix := range []string{"ends/000001/", "ends/000002/"} {
		synctest.Test(t, func(t *testing.T) {
			db, backup := openDatabase(t, memstore.NewStore()), memstore.NewStore()
			interruptBackup := func(prefix string) {
				if _, err := admin.BackUpDatabase(t.Context(), db, rejectPuts(backup, prefix), admin.BackupOptions{History: true}); err == nil {
					t.Fatalf("prefix=%q: err=nil, expected an interrupted backup", prefix)
				}
			}
			mustPutValue(t, db, "password", []byte("leaked"))
			mustPutValue(t, db, "password", []byte("rotated"))
			purge := removal.NewStubPurge(uint64(backUpDatabase(t, db, backup, true).Timestamp), keyrange.UserNamespace+"password")
			mustPutValue(t, db, "other", []byte("value"))
			interruptBackup("parts/")
			mustSucceed(t, db.EraseKey(t.Context(), "other", jobtest.WithNewID()))
			interruptBackup(rejectedPrefix)
			mustSucceed(t, removal.NewRemover(engine.UnwrapHandle(db)).TrimVersions(t.Context(), purge)) // Version 0.2 erases in this way.
			backUpDatabase(t, db, backup, true)
			restored := restoreBackup(t, memstore.NewStore(), backup, restoreOptions)
			if strings.Contains(exportDatabase(t, restored, admin.ExportOptions{History: true}), "leaked") {
				t.Errorf("rejectedPrefix=%q: the restored database has the erased value", rejectedPrefix)
			}
		})
	}
}
