package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// The head of b has been idle since before the erasure, so the intent there has a lower minimum timestamp than the floor of a.
func TestListingOfPresentPassesFloorOfOtherPartition(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a/1=1", "a0=1", "a1=1", "b=1")
		time.Sleep(time.Minute)
		requireNoError(c.t, c.erasePrefix("a/"))
		pending := c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("b=2", "c1=2", "c2=2"))
		reader, query := c.openInstance(), ledger.Query{End: "c", Limit: 1}
		first := reader.listPage(query, "")
		pending.resumeFlip().requireCommit()
		requireEqual(c.t, "listing", reader.listRemainder(query, first), "a0=1 a1=1 b=1")
	})
}
