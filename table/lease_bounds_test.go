package table_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

func TestNoHolderPrecedesExpiresAt(t *testing.T) {
	for _, offsets := range []clockOffsets{{}, {store: time.Hour}, {store: -time.Hour}, {wall: time.Hour}, {wall: -time.Hour}, {store: 700 * time.Millisecond}} {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			holder, contender := d.openWithClockOffsets(offsets), d.openWithClockOffsets(clockOffsets{store: offsets.store})
			first := requireResult(acquireLease(t, holder, "first"))(t)
			if stored := requireResult(loadLease(t, contender))(t); stored != first {
				t.Errorf("offsets=%+v: stored=%+v, expected %+v", offsets, stored, first)
			}
			requireSuccess(t, orgLeases.RunWithLease(t.Context(), contender, leasedKey, "second", leaseDuration, func(context.Context, table.Lease[agentKey]) error {
				if remaining := time.Until(first.ExpiresAt) - min(offsets.wall, 0); remaining > 0 {
					t.Errorf("offsets=%+v: the second holder runs %v before ExpiresAt", offsets, remaining)
				}
				return nil
			}))
		})
	}
}

func TestCanceledRunWithLeaseHoldsNoLease(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		holder, contender := d.database.OpenInstance(), d.openDatabase()
		holder.SetProfile(faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond})
		for number := range 60 {
			key, delay := agentKey{getOrg(0), number}, time.Duration(number)*10*time.Millisecond
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(delay, cancel)
			_ = orgLeases.RunWithLease(ctx, holder.DB, key, "first", time.Hour, func(ctx context.Context, _ table.Lease[agentKey]) error {
				<-ctx.Done()
				return nil
			})
			time.Sleep(10 * time.Second)
			if _, err := orgLeases.AcquireLease(t.Context(), contender, key, "second", time.Hour); err != nil {
				t.Errorf("delay=%v: err=%v, expected a free lease", delay, err)
			}
		}
	})
}

func TestRunWithLeaseDoesNotWaitForItsOwnLostAcquisition(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		holder, startedAt := d.database.OpenInstance(), time.Now()
		requireSuccess(t, releaseLease(t, holder.DB, requireResult(acquireLease(t, holder.DB, "registration"))(t)))
		holder.FailNextCommit(ledgertest.CommitReplyLost)
		requireSuccess(t, orgLeases.RunWithLease(t.Context(), holder.DB, leasedKey, "first", time.Hour, func(_ context.Context, lease table.Lease[agentKey]) error {
			return commitWithLease(t, holder.DB, lease)
		}))
		if elapsed := time.Since(startedAt); elapsed > time.Minute {
			t.Errorf("elapsed=%v, expected less than a minute", elapsed)
		}
		requireError(t, getError(loadLease(t, holder.DB)), ledger.ErrNotFound)
	})
}

// A call with a near deadline is refused if its instance expects a slow commit, however fast that would be.
func TestRenewalsOfRunWithLeaseHaveNoNearDeadline(t *testing.T) {
	const duration = time.Second
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		var commitCount atomic.Int64
		holder := d.database.OpenInstance(func(c *config.Config) {
			c.BeforeFlip = func(ctx context.Context) error {
				if deadline, _ := ctx.Deadline(); time.Until(deadline) < duration {
					return ledger.ErrRetryable
				}
				commitCount.Add(1)
				return nil
			}
		})
		requireSuccess(t, orgLeases.RunWithLease(t.Context(), holder.DB, leasedKey, "first", duration, func(ctx context.Context, _ table.Lease[agentKey]) error {
			if time.Sleep(3 * duration); commitCount.Load() < 6 {
				t.Errorf("commitCount=%d, expected at least 6", commitCount.Load())
			}
			return ctx.Err()
		}))
	})
}
