package scenario_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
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

// All members are isolated, so the spare has stopped after the PUT that has preceded the owner's.
func TestIsolatedOwnerResumesAfterSingleLostRace(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		owner := f.findOwner(f.owner, "a")
		stopLoops := f.startClosedLoops([]*member{owner}, 30, putValues("a/key=1"))
		time.Sleep(time.Second)
		suspended := owner.SuspendRequests(f.matchHead(scenario.MethodPut, "a"))
		f.waitForMatch(suspended)
		view := f.loadHead("a")
		next := view.Head.MakeNextRevision() // It keeps the slots, as that of a second owner does.
		_, err := f.operator.PutObject(f.t.Context(), f.getHeadName("a"), head.EncodeHead(next), view.ETag)
		requireErrorIs(f.t, err, nil)
		suspended.ReleaseRequests()
		startedAt := time.Now()
		for f.loadHead("a").Revision == next.Revision {
			time.Sleep(time.Millisecond)
		}
		requireEqual(f.t, "has resumed within 1 s", time.Since(startedAt) < time.Second, true)
		stopLoops()
	})
}
