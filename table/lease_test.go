package table_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

const leaseDuration = 9 * time.Second

var (
	orgLeases     = table.NewLeaseTable[agentKey]("leases", table.InGroup(Orgs))
	leasedCounter = table.NewCounter[string]("leased")
	leasedKey     = agentKey{getOrg(0), 1}
)

// runWithStoreTime is runDeployment on a store that reports its time.
func runWithStoreTime(t *testing.T, orgCount int, test func(t *testing.T, d deployment)) {
	t.Helper()
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		d.database.EnableStoreTime()
		test(t, d)
	})
}

func acquireLease(t *testing.T, db *ledger.DB, holder string) (table.Lease[agentKey], error) {
	return orgLeases.AcquireLease(t.Context(), db, leasedKey, holder, leaseDuration)
}

// commitWithLease ignores the result of CheckLease, which must fail the commit by itself.
func commitWithLease(t *testing.T, db *ledger.DB, lease table.Lease[agentKey]) error {
	return getError(commitWrites(t, db, func(tx *ledger.Tx) {
		_ = orgLeases.CheckLease(tx, lease)
		leasedCounter.AddValue(tx, "commits", 1)
	}))
}

func releaseLease(t *testing.T, db *ledger.DB, lease table.Lease[agentKey]) error {
	return getError(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return orgLeases.ReleaseLease(tx, lease) }))
}

func loadLease(t *testing.T, db *ledger.DB) (lease table.Lease[agentKey], err error) {
	err = db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) (err error) {
		lease, err = orgLeases.GetLease(tx, leasedKey)
		return err
	})
	return lease, err
}

func requireLeaseLost(t *testing.T, db *ledger.DB, lease table.Lease[agentKey]) {
	t.Helper()
	requireError(t, commitWithLease(t, db, lease), table.ErrLeaseLost)
	requireError(t, getError(orgLeases.RenewLease(t.Context(), db, lease)), table.ErrLeaseLost)
	requireError(t, releaseLease(t, db, lease), table.ErrLeaseLost)
}

func TestLeasePassesOnlyAfterExpiryOrRelease(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		requireError(t, getError(loadLease(t, db)), ledger.ErrNotFound)
		requireLeaseLost(t, db, table.Lease[agentKey]{Key: leasedKey})
		requireError(t, getError(orgLeases.AcquireLease(t.Context(), db, leasedKey, "first", time.Millisecond)), ledger.ErrInvalidArgument)

		first := requireResult(acquireLease(t, db, "first"))(t)
		requireError(t, getError(acquireLease(t, db, "first")), table.ErrLeaseHeld)
		// Until another holder acquires the key, an expired lease is valid.
		time.Sleep(2 * leaseDuration)
		requireSuccess(t, commitWithLease(t, db, first))
		renewed := requireResult(orgLeases.RenewLease(t.Context(), db, table.Lease[agentKey]{Key: first.Key, Token: first.Token}))(t)
		if stored := requireResult(loadLease(t, db))(t); stored != renewed || renewed.Token != first.Token || renewed.Holder != "first" {
			t.Fatalf("stored=%+v renewed=%+v, expected both with token %d", stored, renewed, first.Token)
		}
		time.Sleep(leaseDuration - time.Second)
		requireError(t, getError(acquireLease(t, db, "second")), table.ErrLeaseHeld)
		time.Sleep(time.Second)
		second := requireResult(acquireLease(t, db, "first"))(t)
		requireLeaseLost(t, db, first)

		requireSuccess(t, releaseLease(t, db, second))
		requireLeaseLost(t, db, second)
		if third := requireResult(acquireLease(t, db, "third"))(t); first.Token >= second.Token || second.Token >= third.Token {
			t.Errorf("tokens=%d %d %d, expected ascending ones", first.Token, second.Token, third.Token)
		}
		if count := requireResult(leasedCounter.LoadRecord(t.Context(), db, "commits"))(t).Value; count != 1 {
			t.Errorf("count=%d, expected 1", count)
		}
	})
}

func TestHolderPausedBeforeCommitPointIsFenced(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		var isArmed atomic.Bool
		successor := d.openDatabase()
		holder := d.openDatabase(ledger.WithOperationTimeout(time.Hour), withBeforeFlip(func() {
			if isArmed.Swap(false) {
				time.Sleep(2 * leaseDuration)
				requireResult(acquireLease(t, successor, "second"))(t)
				requireError(t, getError(leasedCounter.LoadRecord(t.Context(), successor, "commits")), ledger.ErrNotFound)
			}
		}))
		lease := requireResult(acquireLease(t, holder, "first"))(t)
		isArmed.Store(true)
		requireError(t, commitWithLease(t, holder, lease), table.ErrLeaseLost)
	})
}

func TestRenewalDoesNotRepeatCheckingTransaction(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db, runCount := d.openDatabase(), 0
		lease := requireResult(acquireLease(t, db, "first"))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			requireSuccess(t, orgLeases.CheckLease(tx, lease))
			if runCount++; runCount == 1 {
				requireResult(orgLeases.RenewLease(t.Context(), db, lease))(t)
			}
			leasedCounter.AddValue(tx, "commits", 1)
		}))(t)
		if runCount != 1 {
			t.Errorf("runCount=%d, expected 1", runCount)
		}
	})
}

// clockOffsets are those of an instance's wall clock, and of the time that the store reports to it.
type clockOffsets struct{ wall, store time.Duration }

type offsetStore struct {
	objectstore.Store
	offset time.Duration
}

func (s offsetStore) GetTimeBounds() (objectstore.TimeBounds, bool) {
	now := time.Now().Add(s.offset).Round(0)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}

func (d deployment) openWithClockOffsets(offsets clockOffsets) *ledger.DB {
	db := requireResult(ledger.OpenDatabase(d.t.Context(), offsetStore{d.database.GetStore(), offsets.store}, withClockOffset(offsets.wall), ledger.WithLogger(slog.New(slog.DiscardHandler))))(d.t)
	d.t.Cleanup(func() { requireSuccess(d.t, db.Close(context.Background())) })
	return db
}

func TestOneWrongClockDoesNotShortenLease(t *testing.T) {
	for _, offsets := range []struct{ holder, contender clockOffsets }{
		{holder: clockOffsets{wall: -time.Hour}}, {holder: clockOffsets{store: -time.Hour}},
		{contender: clockOffsets{wall: time.Hour}}, {contender: clockOffsets{store: time.Hour}},
	} {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			requireResult(acquireLease(t, d.openWithClockOffsets(offsets.holder), "first"))(t)
			requireError(t, getError(acquireLease(t, d.openWithClockOffsets(offsets.contender), "second")), table.ErrLeaseHeld)
		})
	}
}

// Without the store's time, the first holder's clock is an hour ahead and its successor's an hour behind.
func TestWaitingInstanceReplacesDeadHolderAtAnyClockOffset(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		first := requireResult(acquireLease(t, d.openDatabase(withClockOffset(time.Hour)), "first"))(t)
		successor, startedAt := d.openDatabase(withClockOffset(-time.Hour)), time.Now()
		requireSuccess(t, orgLeases.RunWithLease(t.Context(), successor, leasedKey, "second", leaseDuration, func(_ context.Context, second table.Lease[agentKey]) error {
			if elapsed := time.Since(startedAt); second.Token <= first.Token || elapsed < leaseDuration || elapsed > 2*leaseDuration {
				t.Errorf("tokens=%d %d elapsed=%v, expected a higher token after %v", first.Token, second.Token, elapsed, leaseDuration)
			}
			return nil
		}))
	})
}

func TestRestoreAndErasureOfTenantReviveNoLease(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		first := requireResult(acquireLease(t, db, "first"))(t)
		requireSuccess(t, releaseLease(t, db, first))
		second := requireResult(acquireLease(t, db, "second"))(t)
		requireResult(Orgs.RestoreParent(t.Context(), db, leasedKey.Org, first.Token, table.RestoreOptions{JobID: jobtest.NewID()}))(t)
		requireLeaseLost(t, db, first)
		requireLeaseLost(t, db, second)

		time.Sleep(leaseDuration)
		third := requireResult(acquireLease(t, db, "third"))(t)
		requireSuccess(t, Orgs.EraseParent(t.Context(), db, leasedKey.Org, ledger.WithJobID("erase")))
		requireLeaseLost(t, db, third)
		if fourth := requireResult(acquireLease(t, db, "fourth"))(t); fourth.Token <= third.Token {
			t.Errorf("tokens=%d %d, expected ascending ones", third.Token, fourth.Token)
		}
	})
}

func TestRunWithLeaseCancelsDisconnectedHolderBeforeSuccessorRuns(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		holder, successor := d.openInstance(fixedLatency), d.openDatabase()
		var isCanceled atomic.Bool
		var successorRun sync.WaitGroup
		err := orgLeases.RunWithLease(t.Context(), holder.DB, leasedKey, "first", leaseDuration, func(ctx context.Context, _ table.Lease[agentKey]) error {
			successorRun.Go(func() {
				err := orgLeases.RunWithLease(t.Context(), successor, leasedKey, "second", leaseDuration, func(context.Context, table.Lease[agentKey]) error { return nil })
				if err != nil || !isCanceled.Load() {
					t.Errorf("err=%v isCanceled=%t, expected a run after the holder's cancellation", err, isCanceled.Load())
				}
			})
			holder.FailNextCommit(ledgertest.CommitRequestLost)
			if time.Sleep(10 * leaseDuration); ctx.Err() != nil {
				t.Errorf("cause=%v, expected renewals to keep the lease", context.Cause(ctx))
			}
			holder.DisconnectStore()
			<-ctx.Done()
			isCanceled.Store(true)
			return ctx.Err()
		})
		requireError(t, err, table.ErrLeaseLost)
		successorRun.Wait()
	})
}

func TestRunWithLeaseEndsWithItsContextOrInstance(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		requireResult(orgLeases.AcquireLease(t.Context(), db, leasedKey, "first", time.Hour))(t)
		runNever := func(context.Context, table.Lease[agentKey]) error { return errors.New("the lease was acquired") }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requireError(t, orgLeases.RunWithLease(ctx, db, leasedKey, "second", leaseDuration, runNever), context.DeadlineExceeded)
		time.AfterFunc(time.Minute, func() { _ = db.Close(t.Context()) })
		requireError(t, orgLeases.RunWithLease(t.Context(), db, leasedKey, "second", leaseDuration, runNever), ledger.ErrClosed)
	})
}

func TestConcurrentHoldersRunOneAtATime(t *testing.T) {
	const instanceCount = 12
	for _, usesPeers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			database := ledgertest.NewDatabase(t)
			var instances []*ledgertest.Instance
			if usesPeers {
				for _, peer := range database.OpenPeers(instanceCount) {
					instances = append(instances, peer.Instance)
				}
			}
			for len(instances) < instanceCount {
				instances = append(instances, database.OpenInstance())
			}
			var runningCount, runCount atomic.Int64
			var holders sync.WaitGroup
			startedAt := time.Now()
			for index, instance := range instances {
				instance.SetProfile(faultstore.GetStandardProfile())
				holders.Go(func() {
					err := orgLeases.RunWithLease(t.Context(), instance.DB, leasedKey, fmt.Sprint(index), time.Hour, func(_ context.Context, lease table.Lease[agentKey]) error {
						defer runningCount.Add(-1)
						if runCount.Add(1); runningCount.Add(1) != 1 {
							return errors.New("two holders run at once")
						}
						return commitWithLease(t, instance.DB, lease)
					})
					if err != nil {
						t.Errorf("usesPeers=%t: %v", usesPeers, err)
					}
				})
			}
			if holders.Wait(); runCount.Load() != instanceCount || time.Since(startedAt) >= time.Hour {
				t.Errorf("runCount=%d elapsed=%v, expected %d runs without an expiry", runCount.Load(), time.Since(startedAt), instanceCount)
			}
		})
	}
}

// The first renewal stalls before its commit, while another instance renews the lease.
func TestLateRenewalDoesNotShortenLease(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		lease := requireResult(acquireLease(t, db, "first"))(t)
		var renewed table.Lease[agentKey]
		stalled := d.openDatabase(withBeforeFlip(func() {
			if renewed.Token == 0 {
				time.Sleep(2 * time.Second)
				renewed = requireResult(orgLeases.RenewLease(t.Context(), db, lease))(t)
			}
		}))
		late := requireResult(orgLeases.RenewLease(t.Context(), stalled, lease))(t)
		if renewed.Token == 0 || late.ExpiresAt.Before(renewed.ExpiresAt) {
			t.Errorf("the late renewal ends at %v, expected at least the %v of the one before it", late.ExpiresAt, renewed.ExpiresAt)
		}
	})
}
