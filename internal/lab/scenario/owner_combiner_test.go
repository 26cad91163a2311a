package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// An owner posts its requests to the head's combiner. If that forwarded them to the owner, they would circulate.
func TestCombinerInPeerModeAppliesPostedRequestsItself(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(2)
		owner, combiner := f.selectRoles("a")
		owner.commitValues("a/assignment=1") // A head without an assignment stays with the member that first serves it.
		time.Sleep(joinTime)
		combiner.SetCut(true, true)
		time.Sleep(time.Second)
		writers := c.openInstances(4, ledger.WithoutCombinerRole()) // An idle group would end while they open.
		c.markHot("a")
		combiner.commitValues("a/election=1")
		requireEqual(c.t, "IsCombiner", combiner.GetStats().IsCombiner, true)
		maxLatency := runIncrements(c, writers, 5*time.Second, f.network.HealFaults)
		requireEqual(c.t, "group", c.loadHead("a").Load.Group, 1)
		requireEqual(c.t, "owner", f.findOwner(combiner, "a"), owner)
		requireAtMost(c.t, "maxLatency", maxLatency, 1500*time.Millisecond)
		requireEqual(c.t, "forwarded requests", owner.getCounter("owner:request"), 0)
	}, withCombining)
}
