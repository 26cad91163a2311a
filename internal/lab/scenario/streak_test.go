package scenario_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The busy instance's calls arrive at all times, so it always has a PUT of the key in flight.
func TestInstanceWithManyWritersLetsAnotherRewriteItsKey(t *testing.T) {
	const writerCount = 20
	runScenario(t, threePartitions, func(c *cluster) {
		busy, other := c.openInstance(), c.openInstance()
		running, stopWriters := context.WithCancel(c.t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stopWriters()
		for index := range writerCount {
			writers.Go(func() {
				for running.Err() == nil {
					time.Sleep(scenario.RoundTrip * time.Duration(index) / writerCount)
					busy.commitTransaction(rewriteCounters("a"))
				}
			})
		}
		time.Sleep(2 * time.Second)
		for range 3 {
			other.commitTransaction(rewriteCounters("a"))
		}
	}, withFixedLayout)
}
