package scenario_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// The owner's PUT loses a race, so the add keeps its transaction ID and gets another sum than the one that the last closure has read.
func TestWrongPredictionOfSumCausesOnlyRetry(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const offset = 1000
		f := c.openFleet(3)
		owner, caller := f.selectRoles("a")
		stopLoops := c.startClosedLoops(f.members, 2, rewriteCounters("a"))
		time.Sleep(time.Second)
		count, _ := stopLoops()
		put := owner.SuspendRequests(matchPut)
		startQueued := func(run closure) *call {
			defer time.Sleep(20 * time.Millisecond)
			return caller.startTransaction(run)
		}
		first, add := startQueued(rewriteCounters("a")), startQueued(incrementValues("a"))
		var readValues []string
		last := startQueued(func(tx *ledger.Tx) error {
			value, err := readValue(tx, "a")
			if err != nil {
				return err
			}
			readValues = append(readValues, value)
			return rewriteCounters("a")(tx)
		})
		c.operator.commitValues("a=" + strconv.Itoa(count+offset))
		put.ReleaseRequests()
		for _, started := range []*call{first, add, last} {
			started.requireCommit()
		}
		if predictedSum := strconv.Itoa(count + 2); !slices.Contains(readValues, predictedSum) {
			c.t.Errorf("readValues=%q, expected the predicted sum %s among them", readValues, predictedSum)
		}
		c.requireCounter("a", count+offset+3, 0)
	})
}

// Four of five adds fail with their transactions, so most predicted sums would be wrong.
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
