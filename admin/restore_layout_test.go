package admin_test

import (
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func mergeAtKey(t *testing.T, db *ledger.DB, key string) {
	t.Helper()
	partitions := engine.UnwrapHandle(db).GetReader().Partitions
	view, err := partitions.LoadHead(t.Context(), keyrange.UserNamespace+key, partitions.RequireFresh())
	mustSucceed(t, err)
	mustSucceed(t, partitions.Maintenance.RemoveBoundary(t.Context(), view.Keys.Start))
}

func TestRestoreHasPartitionsOfItsLastBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, backupStore := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		backUp := func() admin.BackupReport {
			report, err := admin.BackUpDatabase(ctx, db, backupStore, admin.BackupOptions{History: true})
			mustSucceed(t, err)
			return report
		}
		restore := func(options admin.RestoreOptions, expected ...string) (*memstore.Store, admin.BackupReport) {
			t.Helper()
			store := memstore.NewStore()
			options.JobID = "restore"
			report, err := admin.RestoreDatabase(ctx, store, backupStore, options)
			mustSucceed(t, err)
			requireLayout(t, store, expected...)
			verifyDatabase(t, store)
			return store, report
		}
		putKeysUnder(t, db, 3, "a/", "kept/", "merged/")
		splitAtKeys(t, db, "kept/", "merged/")
		first := backUp()

		mergeAtKey(t, db, "merged/")
		splitAtKeys(t, db, "empty/", "f/", "org/2", "user/secretname/b", "zone/")
		putKeysUnder(t, db, 3, "org/1/", "org/2/", "user/secretname/a", "user/secretname/b", "zone/")
		second := backUp()
		all := []string{"empty/", "f/", "kept/", "org/2", "user/secretname/b", "zone/ coarse"}
		store, report := restore(admin.RestoreOptions{}, all...)
		if requireSameVersions(t, openDatabase(t, store), db, 0); report.RecordCount != 24 {
			t.Errorf("RecordCount=%d, expected 24", report.RecordCount)
		}

		splitAtKeys(t, db, "zz/")
		putKeysUnder(t, db, 3, "zz/")
		backUp()
		restore(admin.RestoreOptions{Until: second.Timestamp}, all...)
		mergeAtKey(t, db, "zz/")

		mustSucceed(t, db.EraseRange(ctx, ledger.KeyRange{Prefix: "user/"}, jobtest.WithNewID()))
		backUp()
		store, _ = restore(admin.RestoreOptions{}, "empty/", "f/", "kept/", "org/2", "zone/ coarse")
		requireNoRemnant(t, store, "secret")
		store, _ = restore(admin.RestoreOptions{Until: first.Timestamp}, "kept/", "merged/ coarse")
		requireNoRemnant(t, store, "secret")
		restore(admin.RestoreOptions{Until: second.Timestamp, KeepErased: true}, all...)
	})
}
