package scenario_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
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

// An instance that has lost for a while lacks the nodes that the winner has flushed. Each of its closures inserts a key in another leaf.
func TestChainedCommitsLoadTheirNodesInParallel(t *testing.T) {
	const callCount, keysPerCall = 60, 20
	setSmallLeaves := func(settings *config.Config) {
		settings.LeafSize, settings.NodeBufferSize, settings.MaxFanout, settings.FlushSize = 256, 256, 64, 1<<20
	}
	runScenario(t, threePartitions, func(c *cluster) {
		var pairs []string
		for index := range callCount * keysPerCall {
			pairs = append(pairs, fmt.Sprintf("a%06d=%s", index, strings.Repeat("v", 40)))
		}
		c.openInstance(setSmallLeaves).commitAndFlush(pairs...)
		writer := c.openInstance(setSmallLeaves)
		runCalls := func(newClosure func(index int) closure) {
			var calls sync.WaitGroup
			for index := range callCount {
				calls.Go(func() { writer.commitTransaction(newClosure(index)) })
			}
			calls.Wait()
		}
		runCalls(func(int) closure { return rewriteCounters("a") }) // The key now has turns.
		roundTripCount := measureRoundTrips(func() {
			runCalls(func(index int) closure {
				return joinClosures(rewriteCounters("a"), insertValue(fmt.Sprintf("a%06dx", index*keysPerCall), "1"))
			})
		})
		c.t.Logf("roundTripCount=%d", roundTripCount)
		requireAtMost(c.t, "roundTripCount", roundTripCount, callCount/2)
	}, withFixedLayout)
}
