package mesh

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

func (i *testInstance) getCounter(name string) uint64 { return i.Telemetry.GetCounters()[name] }

// One call in ten is late, and no other reply of its member arrives meanwhile.
func TestLateCallsCauseFewPings(t *testing.T) {
	runFleet(t, 20, func(t *testing.T, f *testFleet) {
		const callCount, maxPingCount = 4000, 150
		time.Sleep(time.Second)
		caller := f.instances[0]
		initialCount := caller.getCounter("peer.health:pinged")
		var calls sync.WaitGroup
		for index := range callCount {
			target, duration := f.instances[1], 50*time.Millisecond
			if index%10 == 0 {
				target, duration = f.instances[2+index/10%18], 400*time.Millisecond
			}
			calls.Go(func() { _ = caller.callSleep(target, duration) }) // Only the pings count.
			time.Sleep(5 * time.Millisecond)
		}
		calls.Wait()
		count := caller.getCounter("peer.health:pinged") - initialCount
		if t.Logf("pingCount=%d", count); count > maxPingCount {
			t.Errorf("expected at most %d pings for %d late calls", maxPingCount, callCount/10)
		}
	})
}

func TestOnlySampleOfLostMembersIsPingedUntilOneRecovers(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		const lostCount = 600
		m, p, pingedAt := f.createInstance(storeio.DatabaseID{}), &peer{id: 1}, time.Now()
		m.table.peers[p.id], m.table.checkCount = p, lostCount
		countPings := func() (count int) {
			for range lostCount {
				if m.pings.shouldPing(p, pingedAt) {
					count++
				}
			}
			return count
		}
		sampledCount := countPings()
		time.Sleep(time.Minute)
		m.table.recordReply(&peer{id: 2, unreachableAt: pingedAt}, message{}, time.Now())
		if count := countPings(); sampledCount > lostCount/8 || count != lostCount {
			t.Errorf("pingCount=%d before a recovery and %d after it, expected about %d and %d", sampledCount, count, maxFanOut, lostCount)
		}
	})
}

func TestMemberThatHasLeftGetsNoPing(t *testing.T) {
	runFleet(t, 20, func(t *testing.T, f *testFleet) {
		time.Sleep(2 * time.Second)
		_ = f.instances[0].store.Close(t.Context()) // It fails only with its context.
		if time.Sleep(20 * time.Second); f.sumCounter("peer.health:unreachable") > 4 {
			t.Errorf("%d of 19 members found it unreachable, expected about 0", f.sumCounter("peer.health:unreachable"))
		}
	})
}

func TestThrottledMemberGivesUpQuicklyWithFewMessages(t *testing.T) {
	runFleet(t, 60, func(t *testing.T, f *testFleet) {
		time.Sleep(3 * time.Second)
		throttled := f.instances[0]
		isUninformed := func(i *testInstance) bool { return i.getHealth(throttled.GetSelf()) == placement.Healthy }
		throttled.schedulingDelay.Store(int64(50 * time.Millisecond))
		f.waitUntil("it refuses work", 700*time.Millisecond, throttled.HasGivenUpWork)
		time.Sleep(10 * time.Millisecond)
		informed := slices.DeleteFunc(slices.Clone(f.instances), isUninformed)
		if len(informed) > 2*maxFanOut || !slices.ContainsFunc(informed, func(i *testInstance) bool { return i.GetSelf() == throttled.findCoordinator() }) {
			t.Fatalf("informedCount=%d, expected the coordinator and about %d others", len(informed), maxFanOut)
		}
		callee := f.instances[slices.IndexFunc(f.instances, isUninformed)]
		if err := throttled.callSleep(callee, 0); err != nil || isUninformed(callee) {
			t.Errorf("err=%v, expected a call that shows the callee the flag", err)
		}
	})
}

func TestClosingOwnerPreparesSuccessorBeforeItsHeadMoves(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		prepared := make(chan MemberID, 8)
		f.prepareMove = func(_ context.Context, _ placement.Unit, destination MemberID) {
			time.Sleep(100 * time.Millisecond)
			if successor, _ := f.separateMember(destination); !successor.isOwnerFor(successor, 0) {
				prepared <- destination
			}
		}
		_, owners := f.startBusyFleet(6, 1)
		owner, _ := f.separateMember(owners[0])
		owner.HandOverUnits(t.Context())
		if successor := owner.listOwners(1)[0]; len(prepared) != 1 || <-prepared != successor || !owner.IsHealthy() {
			t.Errorf("successor=%d isHealthy=%t, expected a prepared successor while the owner still serves", successor, owner.IsHealthy())
		}
	})
}

// The new members count against the quorum until their first reports.
func TestClosingOwnerHandsOverItsHeadWhileFleetGrows(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, owners := f.startBusyFleet(3, 1)
		owner, _ := f.separateMember(owners[0])
		coordinator, _ := f.separateMember(owner.coordinator.findCoordinator())
		for f.startInstances(12); coordinator.GetMemberCount() <= 2*len(members); {
			time.Sleep(time.Millisecond)
		}
		if owner.HandOverUnits(t.Context()); owner.listOwners(1)[0] == owner.GetSelf() {
			t.Errorf("member %d still owns its head", owner.GetSelf())
		}
	})
}
