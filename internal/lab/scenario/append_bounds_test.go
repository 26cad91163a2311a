package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Each append is still an intent, with a timestamp above the clock of the log's head. The owner has not cached it.
func TestOwnerBoundsCommittedAppendsOfBusyLog(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a")
		partitions, prefix := caller.getResolver().Partitions, makeInternalKey("a/log")
		view, err := partitions.LoadExtent(c.t.Context(), head.NewExtent(keyrange.ForKey(prefix)), partitions.RequireFresh())
		requireNoError(c.t, err)
		contents := *view.Contents
		contents.Load.PeakDemand = 1 << 20
		busy := *view
		busy.Contents = &contents
		for index, status := range []string{"b", "c"} {
			first := joinClosures(appendValue("a/log", "value"), putValues(status+"1=1", status+"2=1"))
			c.commitWithoutResolving(first, withLongExpiry, withClockOffset(time.Duration(index+1)*time.Minute))
			bound, isShared, err := partitions.Appends.RequestBound(c.t.Context(), &busy, prefix)
			if timestamp := c.loadHead(status).MaxCommitTimestamp; err != nil || !isShared || bound < timestamp {
				c.t.Errorf("bound=%d isShared=%t err=%v, expected a shared bound of at least %d", bound, isShared, err, timestamp)
			}
		}
	})
}
