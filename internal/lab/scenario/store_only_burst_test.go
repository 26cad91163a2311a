// This test takes about 3 s of CPU time, and ten times that under the race detector.

//go:build !race

package scenario_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// Only a lock stops the turns of the owner, and locks serve under ten closures per second.
// The CPU time grows with the square of callCount, so that and the timeout are a third of a burst of 360 with the default.
func TestBurstOfStoreOnlyClosuresCommitsOnKeyThatPeersKeepWriting(t *testing.T) {
	t.Parallel()
	const callCount = 120
	runScenario(t, nil, func(c *cluster) {
		bug, f, writer := knownbug.ExpectFailure(c.t, "hot-record-collapses"), c.openFleet(2), c.openInstance(ledger.WithOperationTimeout(10*time.Second))
		ctx, cancel := context.WithCancel(c.t.Context()) // The first failure of a store-only closure ends the test.
		var peerCalls, calls sync.WaitGroup
		runClosure := func(db *ledger.DB, duration time.Duration) error {
			_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
				defer time.Sleep(duration)
				return rewriteCounters("a")(tx)
			})
			if err != nil && ctx.Err() == nil && !errors.Is(err, ledger.ErrRetryable) && !errors.Is(err, ledger.ErrUnknownOutcome) {
				c.t.Errorf("RunTransaction: %v", err)
			}
			return err
		}
		for index := range 2 * len(f.members) {
			peerCalls.Go(func() {
				for ctx.Err() == nil {
					if runClosure(f.members[index%len(f.members)].DB, 5*time.Millisecond) != nil {
						time.Sleep(100 * time.Millisecond) // A refusal takes no virtual time.
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		startedAt := time.Now()
		var commitCount atomic.Int64
		for range callCount {
			calls.Go(func() {
				if err := runClosure(writer.DB, 0); err == nil {
					commitCount.Add(1)
				} else if ctx.Err() == nil {
					cancel()
					bug.Errorf("after %v and %d commits: %v, expected %d commits", time.Since(startedAt), commitCount.Load(), err, callCount)
				}
			})
		}
		calls.Wait()
		cancel()
		peerCalls.Wait()
	}, withCombining, withFixedLayout)
}
