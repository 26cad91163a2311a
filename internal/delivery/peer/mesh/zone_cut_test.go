package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// createFollower returns an instance that only follows a roster of memberCount others, and a function that changes that roster and reports its version.
func (f *testFleet) createFollower(memberCount int) (follower *testInstance, changeRoster func(func(*roster))) {
	writer, follower := f.createInstance(storeio.DatabaseID{}), f.createInstance(storeio.DatabaseID{})
	follower.Tasks.StartGoroutine(follower.roster.followRoster)
	changeRoster = func(change func(*roster)) {
		if isOwn, err := writer.roster.changeRoster(f.t.Context(), writer.view.Load(), change); !isOwn {
			f.t.Fatalf("changeRoster: isOwn=false err=%v", err)
		}
		follower.roster.observeVersion(writer.view.Load().version)
	}
	changeRoster(func(next *roster) {
		for index := range memberCount {
			next.putMember(Member{ID: MemberID(1 + index), Endpoint: transport.Endpoint{Address: fmt.Sprint(index)}})
		}
	})
	follower.roster.refreshView(f.t.Context())
	return follower, changeRoster
}

func TestMemberOfLargeFleetDownloadsFewRostersWhileSuspicionsChange(t *testing.T) {
	const duration, maxGetCount = 10 * time.Second, 15
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		follower, changeRoster := f.createFollower(600)
		for endAt := time.Now().Add(duration); time.Now().Before(endAt); time.Sleep(50 * time.Millisecond) {
			changeRoster(func(next *roster) { next.members[next.version%600].SuspectedVersion = next.version })
		}
		if getCount := follower.Telemetry.GetCounters()["store.requests:get"]; getCount > maxGetCount {
			t.Errorf("getCount=%d in %v, expected at most %d", getCount, duration, maxGetCount)
		}
		follower.roster.refreshView(t.Context())
		time.Sleep(policy.RosterPollInterval / 2)
		for _, id := range []MemberID{1, 2, 3} {
			changeRoster(func(next *roster) { next.removeMember(id) })
			f.waitUntil("the follower has the change of members", 500*time.Millisecond, func() bool { return follower.GetRosterSize() == 600-int(id) })
		}
	})
}

func TestMemberThatNoticesOutageLateDoesNotRepeatClearedSuspicion(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		follower, changeRoster := f.createFollower(1)
		follower.table.mutex.Lock()
		p := follower.table.getPeerLocked(1)
		follower.table.mutex.Unlock()
		for _, version := range []uint64{1, 0} {
			changeRoster(func(next *roster) { next.members[0].SuspectedVersion = version })
			follower.roster.refreshView(t.Context())
		}
		follower.table.mutex.Lock()
		p.unreachableAt = time.Now()
		follower.table.mutex.Unlock()
		time.Sleep(2 * policy.MaxPingTimeout)
		if overdue := follower.table.getSuspicionOverdue(1); overdue > 0 {
			t.Errorf("overdue=%v shortly after the last suspicion, expected at most 0", overdue)
		}
		time.Sleep(follower.store.GetDelay(policy.EvictionDelay))
		if overdue := follower.table.getSuspicionOverdue(1); overdue <= 0 {
			t.Errorf("overdue=%v after EvictionDelay, expected more than 0", overdue)
		}
	})
}

func TestIsolatedMemberOfLargeFleetRarelyReplacesClockReferences(t *testing.T) {
	for memberCount, expected := range map[int]time.Duration{policy.MaxSlotCount: policy.MinPingTimeout, policy.MaxSlotCount + 1: clock.UpdateInterval} {
		runFleet(t, 0, func(t *testing.T, f *testFleet) {
			follower, changeRoster := f.createFollower(memberCount - 1)
			changeRoster(func(next *roster) { next.putMember(follower.self) })
			follower.roster.refreshView(t.Context())
			follower.table.isolation.period.Store(&isolatedPeriod{startsAt: time.Now()})
			sampler := clockSampler{mesh: follower.Mesh, fleet: follower.store.GetFleetClock()}
			if interval := sampler.updateEstimate(follower.view.Load()); interval != expected {
				t.Errorf("memberCount=%d: interval=%v, expected %v", memberCount, interval, expected)
			}
		})
	}
}
