package tenant_test

import (
	"context"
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

// setLeaseMark with false stands for version 0.5, which drops the mark.
func (f *fixture) setLeaseMark(hasMark bool) {
	f.t.Helper()
	f.requireError(getError(catalog.UpdateCatalog(f.t.Context(), engine.UnwrapHandle(f.db), func(c *catalog.Catalog) (bool, error) {
		c.Tables[leases.GetName()].HasLeases = hasMark
		return true, nil
	})), nil)
}

func (f *fixture) acquireLease(holder string, duration time.Duration) table.Lease[string] {
	f.t.Helper()
	lease, err := leases.AcquireLease(f.t.Context(), f.db, "acme", holder, duration)
	f.requireError(err, nil)
	return lease
}

func (f *fixture) releaseLease(lease table.Lease[string]) {
	f.t.Helper()
	f.requireError(getError(f.db.RunTransaction(f.t.Context(), func(tx *ledger.Tx) error { return leases.ReleaseLease(tx, lease) })), nil)
}

func (f *fixture) loadLease() (lease table.Lease[string], err error) {
	_, err = f.db.RunTransaction(f.t.Context(), func(tx *ledger.Tx) (err error) {
		lease, err = leases.GetLease(tx, "acme")
		return err
	})
	return lease, err
}

// requireHeldUntil requires that a waiting contender acquires the lease within a minute after expiresAt.
func (f *fixture) requireHeldUntil(expiresAt time.Time) {
	f.t.Helper()
	f.requireError(leases.RunWithLease(f.t.Context(), f.db, "acme", "contender", time.Hour, func(context.Context, table.Lease[string]) error {
		if delay := time.Since(expiresAt); delay < 0 || delay > time.Minute {
			f.t.Errorf("the contender has acquired the key %v after ExpiresAt, expected 0 to 1m", delay)
		}
		return nil
	}), nil)
}

func TestRestoreCompletesBesideRenewalOfLease(t *testing.T) {
	for _, hasMark := range []bool{true, false} {
		t.Run(fmt.Sprint("hasMark=", hasMark), func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				ctx, call := f.t.Context(), f.newRestore(f.putMembers(0, 1, "old"))
				lease, err := leases.AcquireLease(ctx, f.db, "acme", "holder", time.Hour)
				f.requireError(err, nil)
				f.setLeaseMark(hasMark)
				f.interruptAfterStart(call)
				renewed, err := leases.RenewLease(ctx, f.db, lease)
				f.requireError(err, nil)
				f.requireError(call(f.openInstance(nil), "job"), nil)
				f.requireError(getError(leases.RenewLease(ctx, f.db, lease)), table.ErrLeaseLost)
				f.requireHeldUntil(renewed.ExpiresAt)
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

func TestTenantJobKeepsKeyOfEndedLeaseUnavailable(t *testing.T) {
	for _, kind := range []string{"restore", "import"} {
		for _, earlierDuration := range []time.Duration{0, time.Second, 24 * time.Hour} {
			t.Run(fmt.Sprint(kind, " earlierDuration=", earlierDuration), func(t *testing.T) {
				runInDatabase(t, func(f *fixture) {
					if earlierDuration > 0 {
						f.acquireLease("earlier", earlierDuration)
					}
					call := f.newRestore(f.putMembers(0, 1, "old"))
					if kind == "import" {
						call = f.newImport(f.exportParent())
					}
					time.Sleep(earlierDuration + time.Minute)
					lease := f.acquireLease("holder", 10*time.Minute)
					for _, id := range []string{"first", "second"} {
						f.requireError(call(f.openInstance(nil), id), nil)
						f.requireError(getError(leases.RenewLease(f.t.Context(), f.db, lease)), table.ErrLeaseLost)
					}
					f.requireHeldUntil(lease.ExpiresAt)
				})
			})
		}
	}
}

func TestRestoreDeletesExpiredLease(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		call := f.newRestore(f.putMembers(0, 1, "old"))
		f.acquireLease("holder", time.Minute)
		time.Sleep(2 * time.Minute)
		f.requireError(call(f.db, "job"), nil)
		f.requireError(getError(f.loadLease()), ledger.ErrNotFound)
	})
}

func TestCancellationRemovesImportedLeaseUnlessRenewed(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		t.Run(fmt.Sprint("isRenewed=", isRenewed), func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				f.putMembers(0, memberCount, "old")
				first := f.acquireLease("first", 10*time.Minute)
				call := f.newImport(f.exportParent())
				f.releaseLease(first)
				f.putMembers(0, memberCount, "current")
				f.interruptJob("job", call, func() bool { return getError(f.loadLease()) == nil })
				lease, err := f.loadLease()
				f.requireError(err, nil)
				if !isRenewed {
					f.cancelJob("job")
					f.requireError(getError(f.loadLease()), ledger.ErrNotFound)
					return
				}
				lease, err = leases.RenewLease(f.t.Context(), f.db, lease)
				f.requireError(err, nil)
				f.requireError(getError(admin.CancelJob(f.t.Context(), f.db, "job")), nil)
				f.requireHeldUntil(lease.ExpiresAt)
			})
		})
	}
}

// No write with the lease table's declaration has marked it in the destination's catalog. An export without the mark is one of version 0.5.
func TestImportDoesNotShortenLeaseOfImportedTable(t *testing.T) {
	for _, hasMarks := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
		t.Run(fmt.Sprint("hasMarks=", hasMarks), func(t *testing.T) {
			reportError := t.Errorf
			if hasMarks == [2]bool{} {
				reportError = knownbug.ExpectFailure(t, "tenant-restore-shortens-lease").Errorf
			}
			runInDatabase(t, func(source *fixture) {
				ctx, destination := source.t.Context(), newFixture(source.t)
				lease := source.acquireLease("holder", time.Hour)
				source.setLeaseMark(hasMarks[0])
				earlier := source.exportParent()
				time.Sleep(2 * time.Hour)
				source.requireError(getError(leases.RenewLease(ctx, source.db, lease)), nil)
				source.setLeaseMark(hasMarks[1])
				destination.requireError(destination.newImport(source.exportParent())(destination.db, "later"), nil)
				destination.requireError(destination.newImport(earlier)(destination.db, "earlier"), nil)
				if _, err := leases.AcquireLease(ctx, destination.db, "acme", "second", time.Hour); err == nil {
					reportError("a second holder has acquired the key, expected ErrLeaseHeld")
				} else {
					destination.requireError(err, table.ErrLeaseHeld)
				}
			})
		})
	}
}

func TestImportMarksExistingLeaseTable(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		unmarked := f.newRestore(f.putMembers(0, 1, "old"))
		lease := f.acquireLease("holder", 10*time.Minute)
		marked := f.newImport(f.exportParent())
		f.releaseLease(lease)
		f.setLeaseMark(false)
		f.requireError(marked(f.db, "import"), nil)
		f.requireError(unmarked(f.openInstance(nil), "restore"), nil)
		f.requireHeldUntil(lease.ExpiresAt)
	})
}
