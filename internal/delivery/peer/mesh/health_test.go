package mesh

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
)

func TestFailedOwnerIsSkippedUntilItRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(owner *testInstance)
		maxDelay    time.Duration
	}{
		"killed":       {(*testInstance).killInstance, time.Millisecond},
		"paused":       {func(owner *testInstance) { owner.node.SetPaused(true) }, 100 * time.Millisecond},
		"inbound cut":  {func(owner *testInstance) { owner.node.SetCut(true, false) }, 100 * time.Millisecond},
		"outbound cut": {func(owner *testInstance) { owner.node.SetCut(false, true) }, 100 * time.Millisecond},
		"store cut":    {func(owner *testInstance) { owner.isStoreCut.Store(true); owner.Resign() }, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 5, func(t *testing.T, f *testFleet) {
				caller, owner := f.instances[0], f.instances[1]
				hash := owner.findOwnedHash()
				for range 20 {
					if err := caller.callSleep(owner, 50*time.Millisecond); err != nil {
						t.Fatal(err)
					}
				}
				faultAt := time.Now().Add(5 * time.Millisecond)
				time.AfterFunc(time.Until(faultAt), func() { test.injectFault(owner) })
				err := caller.callSleep(owner, time.Second)
				t.Logf("the call failed %v after the fault", time.Since(faultAt))
				if delay := time.Since(faultAt); !errors.Is(err, ErrUnavailable) || delay > test.maxDelay {
					t.Fatalf("err=%v after %v, expected ErrUnavailable within %v", err, delay, test.maxDelay)
				}
				for range 30 {
					if next, isFound := caller.FindOwner(hash); !isFound || next == owner.GetSelf() {
						t.Fatalf("%v after the fault: isFound=%v, expected another owner", time.Since(faultAt), isFound)
					}
					time.Sleep(100 * time.Millisecond)
				}
				if name != "killed" {
					f.network.HealFaults()
					owner.isStoreCut.Store(false)
					f.waitUntil("ownership has returned", 10*time.Second, func() bool { return owner.isOwnerFor(caller, hash) && caller.callSleep(owner, 0) == nil })
				}
			})
		})
	}
}

func TestSlowHandlerDoesNotCostOwnership(t *testing.T) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		caller, owner := f.instances[0], f.instances[1]
		if err := caller.callSleep(owner, 3*time.Second); err != nil {
			t.Fatal(err)
		}
		if err := caller.callSleep(owner, time.Minute); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("err=%v, expected ErrUnavailable from the call timeout", err)
		}
		if !owner.isOwnerFor(caller, owner.findOwnedHash()) {
			t.Fatal("a member that answers pings lost its ownership")
		}
	})
}

func TestPingTimeoutFollowsRoundTripTime(t *testing.T) {
	runFleet(t, 3, func(t *testing.T, f *testFleet) {
		f.network.SetConditions(memnet.Conditions{Delay: 60 * time.Millisecond, Jitter: 20 * time.Millisecond})
		time.Sleep(5 * time.Second)
		for range 50 {
			if err := f.instances[0].callSleep(f.instances[1], 300*time.Millisecond); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestCPULimitedMemberGivesUpOwnership(t *testing.T) {
	runFleet(t, 10, func(t *testing.T, f *testFleet) {
		caller, owner := f.instances[0], f.instances[1]
		hash := owner.findOwnedHash()
		owner.pings.CheckMember(caller.GetSelf()) // It announces its state only on open connections.
		owner.schedulingDelay.Store(int64(30 * time.Millisecond))
		t.Log(f.waitUntil("ownership has moved", 2*time.Second, func() bool { return !owner.isOwnerFor(caller, hash) && !owner.isOwnerFor(owner, hash) }))
		if err := caller.callSleep(owner, 0); err != nil {
			t.Fatal(err)
		}
		owner.schedulingDelay.Store(0)
		f.waitUntil("ownership has returned", 2*time.Second, func() bool { return owner.isOwnerFor(caller, hash) })
	})
}

func TestEquallyCPULimitedMembersKeepOwnership(t *testing.T) {
	runFleet(t, 10, func(t *testing.T, f *testFleet) {
		for _, member := range f.instances {
			member.schedulingDelay.Store(int64(30 * time.Millisecond))
		}
		time.Sleep(10 * time.Second)
		if count := f.sumCounter("peer.health:starved"); count != 0 {
			t.Fatalf("members gave up ownership %d times, expected 0", count)
		}
	})
}

func TestCloseMovesOwnershipAndFinishesCalls(t *testing.T) {
	runFleet(t, 5, func(t *testing.T, f *testFleet) {
		time.Sleep(time.Second)
		owner, caller := f.instances[0], f.instances[1]
		hash := owner.findOwnedHash()
		results := make(chan error, 2)
		go func() { results <- caller.callSleep(owner, time.Second) }()
		time.Sleep(5 * time.Millisecond)
		go func() { results <- owner.store.Close(t.Context()) }()
		time.Sleep(2 * time.Millisecond)
		for index, member := range f.instances {
			if owner.isOwnerFor(member, hash) {
				t.Errorf("instance %d still uses the closing owner", index)
			}
		}
		if err := errors.Join(<-results, <-results); err != nil {
			t.Fatal(err)
		}
		f.waitForRoster(f.instances[1:], 6*time.Second)
	})
}

func TestReorderedRepliesDoNotHideResignation(t *testing.T) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		caller, p := f.instances[0], &peer{checkRequested: make(chan struct{}, 1)}
		pingSentAt := time.Now().Add(-time.Millisecond)
		caller.table.recordReply(p, message{}, pingSentAt)
		caller.table.recordReply(p, message{flags: flagResigned}, pingSentAt.Add(-time.Second))
		if caller.table.recordReply(p, message{}, pingSentAt); p.flags&flagResigned == 0 {
			t.Fatal("isResigned=false, expected true")
		}
	})
}

func TestReplyFromBeforeFailureDoesNotRestoreMember(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *testFleet) {
		p := &peer{unreachableAt: time.Now(), checkRequested: make(chan struct{}, 1)}
		if f.instances[0].table.recordReply(p, message{}, time.Now().Add(-time.Millisecond)); p.unreachableAt.IsZero() || len(p.checkRequested) != 1 {
			t.Fatalf("isDown=%v with %d requested checks, expected true and 1", !p.unreachableAt.IsZero(), len(p.checkRequested))
		}
	})
}

func TestReplyToEarlierCallDoesNotHideFailure(t *testing.T) {
	for duration := 10 * time.Millisecond; duration < 150*time.Millisecond; duration += 10 * time.Millisecond {
		runFleet(t, 2, func(t *testing.T, f *testFleet) {
			caller, owner := f.instances[0], f.instances[1]
			time.Sleep(time.Second)
			startedAt := time.Now()
			time.AfterFunc(5*time.Millisecond, func() { owner.node.SetCut(true, false) })
			go func() { _ = caller.callSleep(owner, duration) }() // Its reply is the last one, unless the failure is found first.
			if err := caller.callSleep(owner, time.Minute); !errors.Is(err, ErrUnavailable) || time.Since(startedAt) > 400*time.Millisecond {
				t.Fatalf("duration=%v: err=%v after %v, expected ErrUnavailable within 400ms", duration, err, time.Since(startedAt))
			}
		})
	}
}

func TestIsolatedInstanceHasNoOwnerUntilPeerReplies(t *testing.T) {
	runFleet(t, 20, func(_ *testing.T, f *testFleet) {
		caller := f.instances[0]
		countOwners := func() (count int) {
			for hash := range uint64(100) {
				if owner, isFound := caller.FindOwner(hash); isFound && owner != caller.GetSelf() {
					count++
				}
			}
			return count
		}
		time.Sleep(time.Second)
		caller.node.SetCut(true, true)
		for _, member := range f.instances[1:4] {
			caller.pings.CheckMember(member.GetSelf())
		}
		f.waitUntil("no other member is an owner", 500*time.Millisecond, func() bool { return countOwners() == 0 })
		f.network.HealFaults()
		f.waitUntil("other members are owners", 100*time.Millisecond, func() bool { return countOwners() > 50 })
	})
}

func TestForgottenFailureIsDetectedAgainAtOnce(t *testing.T) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		caller, owner := f.instances[0], f.instances[1]
		time.Sleep(time.Second)
		owner.node.SetCut(true, true)
		for range 2 {
			startedAt := time.Now()
			if err := caller.callSleep(owner, 0); !errors.Is(err, ErrUnavailable) || time.Since(startedAt) > time.Second {
				t.Fatalf("err=%v after %v, expected ErrUnavailable within 1s", err, time.Since(startedAt))
			}
			caller.table.mutex.Lock()
			caller.table.forgetFailuresLocked(startedAt)
			caller.table.mutex.Unlock()
		}
	})
}

func TestOwnerWithReachableCallerIsNotIsolated(t *testing.T) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		caller, owner := f.instances[0], f.instances[1]
		time.Sleep(time.Second)
		owner.table.mutex.Lock()
		for range 3 {
			owner.table.recordTimeoutLocked()
		}
		owner.table.mutex.Unlock()
		if err := caller.callSleep(owner, 20*time.Millisecond); err != nil || owner.isolation.period.Load() != nil {
			t.Fatalf("err=%v period=%v, expected a call that ends the isolation", err, owner.isolation.period.Load())
		}
	})
}
