package engine_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// runSlowWait runs a wait whose closure takes runDuration, and fails like a read if its context ends earlier.
func runSlowWait(ctx context.Context, db *ledger.DB, runDuration time.Duration) error {
	return db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
		return true, background.SleepFor(engine.UnwrapHandle(tx).GetContext(), runDuration)
	})
}

func TestFewSlowWaitsAreNotRestartedWhileOthersUseAllSlots(t *testing.T) {
	runSlowWaitsBesideFastOnes(t, 4, t.Errorf)
}

func TestSlowWaitsAreNotRestartedWhileOthersUseAllSlots(t *testing.T) {
	runSlowWaitsBesideFastOnes(t, policy.MaxWaitRunCount, knownbug.ExpectFailure(t, "stale-waits").Errorf)
}

func runSlowWaitsBesideFastOnes(t *testing.T, slowWaitCount int, reportDelay func(format string, arguments ...any)) {
	const runDuration, maxDuration = 5 * time.Second, 6 * time.Second
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.NewDatabase(t).OpenPeers(1)[0].DB
		var fastWaits sync.WaitGroup
		defer fastWaits.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 2 * policy.MaxWaitRunCount {
			fastWaits.Go(func() {
				for ctx.Err() == nil {
					if err := runSlowWait(ctx, db, 100*time.Millisecond); err != nil && ctx.Err() == nil {
						t.Error(err)
						return
					}
				}
			})
		}
		var slowWaits sync.WaitGroup
		startedAt := time.Now()
		for range slowWaitCount {
			slowWaits.Go(func() {
				if err := runSlowWait(ctx, db, runDuration); err != nil {
					t.Error(err)
				}
			})
		}
		if slowWaits.Wait(); time.Since(startedAt) > maxDuration {
			reportDelay("the slow waits took %v, expected at most %v", time.Since(startedAt), maxDuration)
		}
	})
}
