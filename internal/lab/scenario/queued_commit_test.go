package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The closure loses its key until it has queued for it. From then on, no request of it reaches the combiner.
func TestQueuedTransactionDoesNotWaitForCombiner(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining)
		combiner := c.electCombiner()
		var lastRunAt time.Time
		writer.startTransaction(func(tx *ledger.Tx) error {
			_, err := readValue(tx, "a")
			if tx.PutValue("a", []byte("queued")); writer.getCounter("attempts:locked") == 0 {
				combiner.commitValues("a=rival")
				c.markHot("a")
			} else {
				writer.SuspendRequests(matchOutboxPut)
			}
			lastRunAt = time.Now()
			return err
		}).requireCommit()
		if count := time.Since(lastRunAt) / scenario.RoundTrip; count > 2 {
			c.t.Fatalf("roundTripCount=%d, expected at most 2", count)
		}
		c.requireValues("a=queued")
	})
}
