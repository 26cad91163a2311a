package scenario_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/read"
)

func TestBurstOfWaitsOnTwoPartitionsEndsWithinTwoSeconds(t *testing.T) {
	const waitCount, maxDelay = 2000, 2 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a", "b")
		keys, results := formatKeys("a%04d", waitCount), make(chan error, waitCount)
		for _, key := range keys {
			go func() {
				results <- caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					entries, err := tx.GetEntries(key, "b"+key)
					return err == nil && entries[0].Exists, err
				})
			}()
		}
		time.Sleep(30 * time.Second)
		owner.commitValues(makePairs(keys, "done")...)
		committedAt := time.Now()
		for range keys {
			requireNoError(c.t, <-results)
		}
		if delay := time.Since(committedAt); delay > maxDelay {
			c.t.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxDelay)
		}
	}, withFixedLayout)
}

// One read covers hundreds of heads, as it does after splits of the head that a wait has read.
func TestValidationOfSplitRangeReadsHeadsInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, widePartitionCount)
		waiter := c.openInstance()
		reads := []head.Read{{Keys: keyrange.ForPrefix(keyrange.UserNamespace), Revision: math.MaxInt64}}
		startedAt := time.Now()
		isCurrent, err := read.NewReader(waiter.getResolver()).AreReadsCurrent(t.Context(), reads, nil)
		requireNoError(t, err)
		requireEqual(t, "isCurrent", isCurrent, true)
		requireAtMost(t, "round trips", int(time.Since(startedAt)/scenario.RoundTrip), 20)
		requireEqual(t, "the last head is read", len(waiter.GetRequests(c.matchHead(scenario.MethodGet, formatOrgKey(widePartitionCount-1)))), 1)
	})
}
