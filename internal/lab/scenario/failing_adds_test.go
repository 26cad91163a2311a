package scenario_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Four of five adds fail with their transactions, so a closure must not rely on the sum of the queued ones.
func TestClosuresCommitBesideFailingAdds(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const clientCount, closureClientCount = 72, 48
		c.operator.commitValues("a/taken=x")
		var calls sync.WaitGroup
		var failedCount, addCount atomic.Int64
		members, end := c.openFleet(4).members, time.Now().Add(25*time.Second)
		for index := range clientCount {
			calls.Go(func() {
				for time.Now().Before(end) {
					run, maxPause := joinClosures(rewriteCounters("a"), func(*ledger.Tx) error { time.Sleep(time.Millisecond); return nil }), 60*time.Millisecond
					if index >= closureClientCount {
						if run, maxPause = incrementValues("a"), 200*time.Millisecond; addCount.Add(1)%5 != 0 {
							run = joinClosures(run, insertValue("a/taken", "x"))
						}
					}
					ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
					if _, err := members[index%len(members)].RunTransaction(ctx, run); err != nil && !errors.Is(err, ledger.ErrKeyExists) {
						failedCount.Add(1)
					}
					cancel()
					time.Sleep(rand.N(maxPause))
				}
			})
		}
		calls.Wait()
		requireEqual(c.t, "failedCount", failedCount.Load(), 0)
	}, withFixedLayout)
}
