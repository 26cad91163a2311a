package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The interval of the reports is 500 ms here, and grows with the fleet.
func TestIsolatedOwnerNoticesFailoverWithinPlanInterval(t *testing.T) {
	const maxRoundTrip = 80 * time.Millisecond
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, owners := f.startBusyFleet(8, 1)
		for _, member := range members {
			member.node.SetCut(true, true)
		}
		owner, others := f.separateMember(owners[0])
		f.waitUntil("the owner is isolated", 10*time.Second, owner.IsIsolated)
		getCount, minCount := owner.assignmentGetCount.Load(), int64(10*time.Second/(policy.PlanInterval+maxRoundTrip))
		if time.Sleep(10 * time.Second); owner.assignmentGetCount.Load()-getCount < minCount {
			t.Errorf("assignmentGetCount rose by %d in 10 s, expected at least %d", owner.assignmentGetCount.Load()-getCount, minCount)
		}
		stored := NewStoredAssignment(owner.store, owner.names)
		f.waitUntil("the failover is stored", time.Second, func() bool {
			next := *owner.getTable().Assignment
			next.Version, next.Units = next.Version+2, []placement.Unit{{ID: 0, Head: 0, Member: others[0].GetSelf()}}
			isOwn, _ := stored.ReplaceAssignment(t.Context(), &next)
			return isOwn
		})
		f.waitUntil("the owner has given up its head", policy.PlanInterval+2*maxRoundTrip, func() bool { return !owner.isOwnerFor(owner, 0) })
	})
}

// The coordinator has stored a move of the owner's only head, but the cut keeps that version from all members.
func TestHeadHasOneIsolatedOwnerAfterUnpublishedMoveOfLastUnit(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, owners := f.startBusyFleet(8, 1)
		for _, member := range members {
			member.node.SetCut(true, true)
		}
		f.waitUntil("all members are isolated", 10*time.Second, func() bool {
			return !slices.ContainsFunc(members, func(member *testInstance) bool { return !member.IsIsolated() })
		})
		owner, others := f.separateMember(owners[0])
		stored := NewStoredAssignment(owner.store, owner.names)
		f.waitUntil("the move is stored", time.Second, func() bool {
			next := *owner.getTable().Assignment
			next.Version, next.Units = next.Version+2, []placement.Unit{{ID: 0, Head: 0, Member: others[0].GetSelf()}}
			isOwn, _ := stored.ReplaceAssignment(t.Context(), &next)
			return isOwn
		})
		time.Sleep(10 * time.Second)
		for _, member := range members {
			if isOwner := member.isOwnerFor(member, 0); isOwner != (member == others[0]) {
				t.Errorf("member=%d: isOwner=%t, expected that only member %d owns the head", member.GetSelf(), isOwner, others[0].GetSelf())
			}
		}
	})
}
