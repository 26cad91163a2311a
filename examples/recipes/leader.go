package recipes

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

var Roles = table.NewLeaseTable[string]("roles")

// Commit commits the writes of run only while the process has its role.
type Commit func(run func(*ledger.Tx) error) error

func RunRole(ctx context.Context, db *ledger.DB, role, holder string, work func(context.Context, Commit) error) {
	for ctx.Err() == nil {
		err := Roles.RunWithLease(ctx, db, role, holder, 15*time.Second, func(ctx context.Context, lease table.Lease[string]) error {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Minute) // Then another process gets its chance.
			defer cancel()
			return work(ctx, func(run func(*ledger.Tx) error) error {
				_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error { return errors.Join(Roles.CheckLease(tx, lease), run(tx)) })
				return err
			})
		})
		if errors.Is(err, ledger.ErrClosed) {
			return
		}
		slog.InfoContext(ctx, "the role has ended", "role", role, "error", err)
		time.Sleep(time.Second)
	}
}
