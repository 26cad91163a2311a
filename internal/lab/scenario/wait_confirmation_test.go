package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// readPrefixInWait returns the value of the first key with prefix, from a wait that ends at once. Its closure first calls beforeRead.
func (m *member) readPrefixInWait(prefix string, beforeRead func()) (value string) {
	m.t.Helper()
	requireNoError(m.t, m.WaitUntil(m.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
		beforeRead()
		entries, err := tx.GetRange(ledger.Query{Prefix: prefix, Limit: 2})
		if len(entries) > 0 {
			value = string(entries[0].Value)
		}
		return true, err
	}))
	return value
}

// The replica has cached the first value, and the instance has just received a confirmation of that revision.
func TestRangeWaitReusesNoConfirmationFromBeforeIt(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		c.operator.commitValues("a7=first")
		requireEqual(c.t, "first value", f.caller.readPrefixInWait("a7", func() {}), "first")
		f.owner.commitValues("a7=replaced")
		requireEqual(c.t, "second value", f.caller.readPrefixInWait("a7", func() {}), "replaced")
	})
}

// During the wait, another one receives the confirmation of a revision that only the lower replica has.
func TestRangeWaitRejectsReplicaBehindConfirmedRevision(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		c.operator.commitValues("a7=first")
		requireEqual(c.t, "first value", f.caller.readPrefixInWait("a7", func() {}), "first")
		c.operator.commitValues("a7=replaced")
		requireEqual(c.t, "second value", f.caller.readPrefixInWait("a7", func() { f.caller.readPrefixInWait("a1", func() {}) }), "replaced")
	})
}

// The view in the notification of a1 can answer for the range too, but the change of a2 does not replace it.
func TestWaitOnKeyAndItsRangeSeesChangeInRange(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const maxRunCount = 10
		f, results, runCount := c.openReplicaFleet(), make(chan error, 1), 0
		go func() {
			results <- f.caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
				if _, err := readValue(tx, "a1"); err != nil {
					return false, err
				}
				if runCount++; runCount > maxRunCount {
					return false, fmt.Errorf("runCount=%d, expected at most %d", runCount, maxRunCount)
				}
				entries, err := tx.GetRange(ledger.Query{Start: "a1", End: "a3", Limit: 10})
				return slices.ContainsFunc(entries, func(entry ledger.Entry) bool { return string(entry.Value) == "done" }), err
			})
		}()
		time.Sleep(100 * time.Millisecond)
		c.operator.commitValues("a2=done")
		requireNoError(c.t, waitForChannel(c.t, "wake-up", results))
	})
}
