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

func TestSlowWaitsAreNotRestartedWhileOthersUseAllSlots(t *testing.T) {
	const runDuration, maxDuration = 5 * time.Second, 6 * time.Second
	synctest.Test(t, func(t *testing.T) {
		bug := knownbug.ExpectFailure(t, "stale-waits")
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
		for range policy.MaxWaitRunCount {
			slowWaits.Go(func() {
				if err := runSlowWait(ctx, db, runDuration); err != nil {
					t.Error(err)
				}
			})
		}
		if slowWaits.Wait(); time.Since(startedAt) > maxDuration {
			bug.Errorf("the slow waits took %v, expected at most %v", time.Since(startedAt), maxDuration)
		}
	})
}
