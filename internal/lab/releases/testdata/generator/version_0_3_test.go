package generator

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func init() {
	backup := memstore.NewStore()
	takeBackup := func(ctx context.Context, db *ledger.DB) {
		requireValue(admin.BackUpDatabase(ctx, db, backup, admin.BackupOptions{History: true}))
		fixture.Backup = readObjects(ctx, backup)
	}
	afterThirdSignup, afterSixthSignup = append(afterThirdSignup, takeBackup), append(afterSixthSignup, takeBackup)
}
