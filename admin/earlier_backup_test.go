package admin_test

import (
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Version 0.5 has taken the backups before and after the erasure of a key.
func TestEarlierRestoreFindsErasureThatVersion05HasNotListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, source, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		putSecrets(t, source)
		first, err := admin.BackUpDatabase(ctx, source, backup, admin.BackupOptions{})
		mustSucceed(t, err)
		mustPutValue(t, source, "key/token", nil)
		mustSucceed(t, secretRemovals["key"](ctx, source))
		backUpDatabase(t, source, backup, false)
		mustSucceed(t, admin.RemoveErasedKeys(ctx, backup))
		restoreFirst := func() error {
			return getError(admin.RestoreDatabase(ctx, memstore.NewStore(), backup, admin.RestoreOptions{JobID: "restore", Until: first.Timestamp}))
		}
		requireError(t, "the restore before a backup of this version", restoreFirst(), admin.ErrStateErased)
		backUpDatabase(t, source, backup, false)
		requireError(t, "the restore after a backup of this version", restoreFirst(), admin.ErrStateErased)
		store := memstore.NewStore()
		restoreBackup(t, store, backup, restoreOptions)
		verifyDatabase(t, store)
	})
}

func TestEarlierRestoreOfVersion05NeedsLaterBackupOrKeepErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, source, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, source, "key", []byte("first"))
		first, err := admin.BackUpDatabase(ctx, source, backup, admin.BackupOptions{})
		mustSucceed(t, err)
		mustPutValue(t, source, "key", []byte("second"))
		backUpDatabase(t, source, backup, false)
		mustSucceed(t, admin.RemoveErasedKeys(ctx, backup))
		restoreUntil := func(until ledger.Timestamp, keepsErased bool) error {
			return getError(admin.RestoreDatabase(ctx, memstore.NewStore(), backup, admin.RestoreOptions{JobID: "restore", Until: until, KeepErased: keepsErased}))
		}
		requireError(t, "the first backup", restoreUntil(first.Timestamp, false), admin.ErrStateErased)
		requireError(t, "the first backup with KeepErased", restoreUntil(first.Timestamp, true), nil)
		requireError(t, "the last backup", restoreUntil(0, false), nil)
		backUpDatabase(t, source, backup, false)
		requireError(t, "the first backup after one of this version", restoreUntil(first.Timestamp, false), nil)
	})
}
