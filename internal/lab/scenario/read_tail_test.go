package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// The owner has a recent revision of its head, but the replica has the nodes.
func TestOwnerSendsItsReadsOfEarlierStatesToReplica(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		commit := f.owner.commitValues("a1=1")
		for _, option := range []ledger.ReadOption{ledger.WithMaxStaleness(time.Second), ledger.AsOf(commit.Timestamp)} {
			readCount := f.lower.getCounter("replica:read")
			value, err := f.owner.GetValue(c.t.Context(), "a1", option)
			requireNoError(c.t, err)
			requireEqual(c.t, "value", string(value), "1")
			requireEqual(c.t, "reads at the replica", f.lower.getCounter("replica:read"), readCount+1)
		}
	})
}
