// This test takes about 20 s of CPU time, and ten times that under the race detector.

//go:build !race

package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// Alone, the 300 racers commit about 25 times per second, and none fails. The slow closures end up taking locks, which turns combining on.
func TestRacersOfStoreOnlyModeCommitBesideLockingClosures(t *testing.T) {
	t.Parallel()
	const instanceCount, slowClosureCount = 150, 24
	withDefaultCombining := func(settings *config.Config) { settings.CombineRate = config.NewConfig().CombineRate }
	runScenario(t, threePartitions, func(c *cluster) {
		bug := knownbug.ExpectFailure(c.t, "hot-record-collapses")
		ctx, cancel := context.WithCancel(c.t.Context())
		defer time.AfterFunc(2*time.Minute, cancel).Stop()
		var calls sync.WaitGroup
		var lastID atomic.Int64
		runRacer := func(racer *instance) {
			for ctx.Err() == nil {
				_, err := racer.RunTransaction(ctx, joinClosures(rewriteCounters("a"), insertValue(fmt.Sprint("b", lastID.Add(1)), "x")))
				if err == nil || ctx.Err() != nil {
					continue
				}
				if cancel(); errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome) {
					bug.Errorf("racer: %v, expected a commit", err)
				} else {
					c.t.Errorf("racer: %v", err)
				}
			}
		}
		for range instanceCount {
			racer := c.openInstance(withDefaultCombining)
			calls.Go(func() { runRacer(racer) })
			calls.Go(func() { runRacer(racer) })
		}
		time.Sleep(5 * time.Second)
		for range slowClosureCount {
			slow := c.openInstance(withDefaultCombining)
			calls.Go(func() {
				_, _ = slow.RunTransaction(ctx, func(tx *ledger.Tx) error { // Some reach their deadline.
					defer time.Sleep(200 * time.Millisecond)
					return rewriteCounters("a")(tx)
				})
			})
		}
		calls.Wait()
	}, withFixedLayout)
}
