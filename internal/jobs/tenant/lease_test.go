package tenant_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

var leases = table.NewLeaseTable[string]("leases", table.InGroup(orgs))

func (f *fixture) interruptAfterStart(call jobCall) {
	f.t.Helper()
	f.interruptJob("job", call, func() bool { return getError(admin.GetJob(f.t.Context(), f.db, "job")) == nil })
}

func TestRestoreCompletesBesideRenewalOfLease(t *testing.T) {
	for _, hasMark := range []bool{true, false} {
		t.Run(fmt.Sprint("hasMark=", hasMark), func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				ctx, call := f.t.Context(), f.newRestore(f.putMembers(0, 1, "old"))
				lease, err := leases.AcquireLease(ctx, f.db, "acme", "holder", time.Hour)
				f.requireError(err, nil)
				// Version 0.5 drops the mark.
				f.requireError(getError(catalog.UpdateCatalog(ctx, engine.UnwrapHandle(f.db), func(c *catalog.Catalog) (bool, error) {
					c.Tables[leases.GetName()].HasLeases = hasMark
					return true, nil
				})), nil)
				f.interruptAfterStart(call)
				f.requireError(getError(leases.RenewLease(ctx, f.db, lease)), nil)
				f.requireError(call(f.openInstance(nil), "job"), nil)
				f.requireError(getError(leases.RenewLease(ctx, f.db, lease)), table.ErrLeaseLost)
				f.requireError(getError(leases.AcquireLease(ctx, f.db, "acme", "second", time.Hour)), nil)
			})
		})
	}
}

func TestImportKeepsLeaseThatIsAcquiredDuringIt(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		ctx := f.t.Context()
		f.putMembers(0, 1, "old")
		first, err := leases.AcquireLease(ctx, f.db, "acme", "first", time.Hour)
		f.requireError(err, nil)
		call := f.newImport(f.exportParent())
		f.putMembers(0, 1, "current")
		f.requireError(getError(f.db.RunTransaction(ctx, func(tx *ledger.Tx) error { return leases.ReleaseLease(tx, first) })), nil)
		f.interruptAfterStart(call)
		second, err := leases.AcquireLease(ctx, f.db, "acme", "second", time.Hour)
		f.requireError(err, nil)
		f.requireError(call(f.db, "job"), nil)
		f.requireNames(map[string]int{"old": 1})
		f.requireError(getError(leases.RenewLease(ctx, f.db, second)), nil)
		f.requireError(getError(leases.RenewLease(ctx, f.db, first)), table.ErrLeaseLost)
	})
}

func TestTenantJobDoesNotShortenLease(t *testing.T) {
	for _, kind := range []string{"restore", "import"} {
		t.Run(kind, func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				ctx := f.t.Context()
				lease, err := leases.AcquireLease(ctx, f.db, "acme", "holder", time.Hour)
				f.requireError(err, nil)
				call := f.newRestore(f.putMembers(0, 1, "old"))
				if kind == "import" {
					call = f.newImport(f.exportParent())
				}
				f.putMembers(0, 1, "current")
				time.Sleep(2 * time.Hour)
				f.requireError(getError(leases.RenewLease(ctx, f.db, lease)), nil)
				f.requireError(call(f.openInstance(nil), "job"), nil)
				f.requireNames(map[string]int{"old": 1})
				f.requireError(getError(leases.AcquireLease(ctx, f.db, "acme", "second", time.Hour)), table.ErrLeaseHeld)
				f.requireError(getError(leases.RenewLease(ctx, f.db, lease)), nil)
			})
		})
	}
}

func TestSecondImportExtendsLease(t *testing.T) {
	runInDatabase(t, func(source *fixture) {
		ctx, destination := source.t.Context(), newFixture(source.t)
		destination.requireError(getError(leases.AcquireLease(ctx, destination.db, "other", "holder", time.Hour)), nil)
		lease, err := leases.AcquireLease(ctx, source.db, "acme", "holder", time.Hour)
		source.requireError(err, nil)
		destination.requireError(destination.newImport(source.exportParent())(destination.db, "first"), nil)
		time.Sleep(2 * time.Hour)
		source.requireError(getError(leases.RenewLease(ctx, source.db, lease)), nil)
		destination.requireError(destination.newImport(source.exportParent())(destination.db, "second"), nil)
		destination.requireError(getError(leases.AcquireLease(ctx, destination.db, "acme", "second", time.Hour)), table.ErrLeaseHeld)
	})
}

// No write with the lease table's declaration has marked it in the destination's catalog.
func TestImportDoesNotShortenLeaseOfImportedTable(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "tenant-restore-shortens-lease")
	runInDatabase(t, func(source *fixture) {
		ctx, destination := source.t.Context(), newFixture(source.t)
		lease, err := leases.AcquireLease(ctx, source.db, "acme", "holder", time.Hour)
		source.requireError(err, nil)
		earlier := source.exportParent()
		time.Sleep(2 * time.Hour)
		source.requireError(getError(leases.RenewLease(ctx, source.db, lease)), nil)
		destination.requireError(destination.newImport(source.exportParent())(destination.db, "later"), nil)
		destination.requireError(destination.newImport(earlier)(destination.db, "earlier"), nil)
		if _, err := leases.AcquireLease(ctx, destination.db, "acme", "second", time.Hour); err == nil {
			bug.Errorf("a second holder has acquired the key, expected ErrLeaseHeld")
		} else {
			destination.requireError(err, table.ErrLeaseHeld)
		}
	})
}
