package scenario_test

import (
	"testing"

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
