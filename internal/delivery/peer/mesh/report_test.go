package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestReportPassesFailedCoordinators(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, _ := f.startBusyFleet(8, 1)
		var failedIDs []MemberID
		findSuccessor := func() MemberID {
			return members[0].getTable().FindCoordinator(func(id MemberID) placement.Health {
				if slices.Contains(failedIDs, id) {
					return placement.Down
				}
				return placement.Healthy
			})
		}
		for range 2 {
			failed, _ := f.separateMember(findSuccessor())
			failed.node.SetCut(true, true)
			failedIDs = append(failedIDs, failed.GetSelf())
		}
		successor, others := f.separateMember(findSuccessor())
		sender := others[slices.IndexFunc(others, func(i *testInstance) bool { return !slices.Contains(failedIDs, i.GetSelf()) })]
		// No later report replaces that of an ID outside the roster.
		load := placement.UnitLoad{Unit: 77, Head: 77, Load: 1}
		sender.coordinator.deliverReport(t.Context(), &placement.Report{Member: 1, Units: []placement.UnitLoad{load}})
		if loads := successor.coordinator.takeSnapshot().Loads; !slices.Contains(loads, load) {
			t.Errorf("the third coordinator has loads=%v, expected %v among them", loads, load)
		}
	})
}

func TestUnreachableMemberIsReportedEarly(t *testing.T) {
	runFleet(t, 2, func(_ *testing.T, f *testFleet) {
		time.Sleep(time.Second)
		receiver, senders := f.separateMember(f.instances[0].findCoordinator())
		for range 20 {
			failedAt := time.Now()
			senders[0].table.markUnreachable(&peer{id: 1}, ErrUnavailable)
			f.waitUntil("the coordinator has a later report", placement.GetReportInterval(2)/3+20*time.Millisecond, func() bool {
				receiver.coordinator.mutex.Lock()
				defer receiver.coordinator.mutex.Unlock()
				return receiver.coordinator.heardAt.After(failedAt)
			})
		}
	})
}

// The members call an owner, as they do under load. With -mesh.members 600 the report interval is 1.5 s instead of 500 ms.
func TestZoneWithCoordinatorLosesItsHeads(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, owners := f.startBusyFleet(*memberCount, 3)
		time.Sleep(2 * time.Duration(policy.EvictionDelay)) // The report interval is shorter until then.
		zoneIDs := append(slices.Clone(owners), members[0].findCoordinator())
		var connected []*testInstance
		for index, member := range members {
			if index%3 == 0 || slices.Contains(zoneIDs, member.GetSelf()) {
				member.node.SetCut(true, true)
				zoneIDs = append(zoneIDs, member.GetSelf())
			} else {
				connected = append(connected, member)
			}
		}
		for index, member := range connected {
			go func() { _, _ = member.CallMember(t.Context(), owners[index%len(owners)], methodEcho, nil) }()
		}
		elapsed := f.waitUntil("no head is assigned to the zone", 3*time.Second, func() bool {
			return slices.ContainsFunc(connected, func(i *testInstance) bool {
				return !slices.ContainsFunc(i.getTable().Units, func(unit placement.Unit) bool { return slices.Contains(zoneIDs, unit.Member) })
			})
		})
		t.Logf("the heads have moved after %v", elapsed)
	})
}
