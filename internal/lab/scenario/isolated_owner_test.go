package scenario_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestIsolatedOwnerStopsRacingItsSpare(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(5)
		for _, m := range f.members { // No coordinator takes the head from its owner.
			m.FailRequests(func(r scenario.Request) bool { return matchPut(r) && strings.HasSuffix(r.Name, "assignment") }, objectstore.ErrThrottled)
		}
		owner, _ := f.selectRoles("a")
		connected := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == owner })
		stopLoops := c.startClosedLoops(connected, 4, incrementValues("a"))
		time.Sleep(2 * time.Second)
		owner.SetCut(true, true)
		for !owner.getMesh().IsIsolated() {
			time.Sleep(scenario.RoundTrip)
		}
		time.Sleep(2 * time.Second)
		requireEqual(c.t, "the isolated member considers itself the owner", f.findOwner(owner, "a") == owner, true)

		matchHeadPut := f.matchHead(scenario.MethodPut, "a")
		owner.DelayReplies(f.matchHead(scenario.MethodGet, "a"), 4*scenario.RoundTrip) // It then loses each race.
		owner.ClearRequests()
		for range 3 {
			owner.commitTransaction(incrementValues("a"))
		}
		requireEqual(c.t, "PUTs of the head by the isolated owner", len(owner.GetRequests(matchHeadPut)), 1)
		stopLoops()
	}, withCombining, withFixedLayout)
}
