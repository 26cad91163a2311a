package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestBurstOfWaitsOnTwoPartitionsEndsWithinTwoSeconds(t *testing.T) {
	const waitCount, maxDelay = 2000, 2 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		bug := knownbug.ExpectFailure(c.t, "stale-waits")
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
			bug.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxDelay)
		}
	}, withFixedLayout)
}
