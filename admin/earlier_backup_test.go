package admin_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Version 0.5 has taken the backups before and after the erasure of a key.
func TestEarlierRestoreFindsErasureThatVersion05HasNotListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bug := knownbug.ExpectFailure(t, "earlier-restore-returns-erased-value")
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
		if err := restoreFirst(); !errors.Is(err, admin.ErrStateErased) {
			mustSucceed(t, err)
			bug.Errorf("the erased value is restored, expected ErrStateErased")
		}
		backUpDatabase(t, source, backup, false)
		requireError(t, "the restore after a backup of this version", restoreFirst(), admin.ErrStateErased)
		store := memstore.NewStore()
		restoreBackup(t, store, backup, restoreOptions)
		verifyDatabase(t, store)
	})
}
