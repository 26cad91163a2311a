package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// splitInOwner has the owner of the head of separator divide it there, and waits until the new head exists.
func (f *fleet) splitInOwner(owner *member, separator string) {
	f.t.Helper()
	internalKey := makeInternalKey(separator)
	requireNoError(f.t, owner.getResolver().Partitions.Maintenance.SplitHead(f.t.Context(), owner.loadView(internalKey), []string{internalKey}))
	time.Sleep(20 * scenario.RoundTrip)
}

// The Commit reaches the parent, then the new head, which it exceeds. The next attempt follows.
// The owners have current revisions throughout, but these are older than one round trip.
func TestCommitDividedBySplitNeedsNoHeadGet(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		owner, caller := f.selectRoles("b")
		caller.commitValues("b3=1", "b5=1")
		commit := caller.suspendCalls("divided")
		call := caller.startTransaction(putValues("b3=divided", "b5=divided"))
		time.Sleep(scenario.RoundTrip)
		f.splitInOwner(owner, "b2")
		f.splitInOwner(f.findOwner(owner, "b2"), "b4")
		matchHeads := []scenario.Matcher{c.matchHead(scenario.MethodGet, "b"), c.matchHead(scenario.MethodGet, "b2"), c.matchHead(scenario.MethodGet, "b4")}
		for _, m := range f.members {
			m.ClearRequests()
		}
		commit.releaseCalls()
		_, err := call.waitForResult()
		requireNoError(t, err)
		caller.requireEvent("retries:split")
		for _, m := range f.members {
			for _, match := range matchHeads {
				requireEqual(t, "GETs of a head", len(m.GetRequests(match)), 0)
			}
		}
		c.requireValues("b3=divided", "b5=divided")
	}, withFixedLayout)
}

// The first PUT creates the head, but the refusal of its hedge has the earlier reply.
func TestOwnerCachesNewHeadAfterRefusedHedge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(1)
		owner, parentName := f.members[0], c.getHeadName("b")
		creation := owner.DelayReplies(scenario.MatchFirst(func(request scenario.Request) bool {
			return matchPut(request) && matchHeadOrNode(request) && request.Name != parentName
		}), 6*scenario.RoundTrip)
		f.splitInOwner(owner, "b2")
		creation.StopMatching()
		requireEqual(t, "PUTs of the new head", len(owner.GetRequests(c.matchHead(scenario.MethodPut, "b2"))), 2)
		requireEqual(t, "creation mark", owner.getResolver().Partitions.Maintenance.TakeCreationMark(makeInternalKey("b2")), true)
	}, withFixedLayout)
}
