package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// After the first run's read, one transaction replaces the value and another places an intent on it.
func TestBlockedAttemptWithStaleReadEndsAtOnce(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer, blockers := c.openInstance(), make(chan *call, 1)
		overtake := runOnFirstRun(func() {
			c.operator.commitValues("a=1")
			blockers <- c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a=2"))
		})
		rewrite := writer.startTransaction(func(tx *ledger.Tx) error {
			value, err := readValue(tx, "a")
			overtake()
			tx.PutValue("a", []byte(value+"0"))
			return err
		})
		blocker := waitForChannel(c.t, "blocker", blockers)
		time.Sleep(10 * scenario.RoundTrip)
		writer.requireEvent("retries:stale_read")
		blocker.resumeFlip().requireCommit()
		rewrite.requireCommit()
		c.requireHistory("a", "1", "2", "20")
	})
}
