package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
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
