package mesh

import (
	"context"
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var memberCount = flag.Int("mesh.members", 30, "fleet size in the tests of convergence and cost")

// maxMonthlyCost is the budget, in dollars per member, for the requests of membership.
const maxMonthlyCost = 500.0 / 600

func TestSimultaneousStartConverges(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		elapsed := f.waitForRoster(f.startInstances(*memberCount), time.Duration(1+*memberCount/joinSlotCount)*2*time.Second)
		t.Logf("%d members converged in %v with %d GETs and %d PUTs or LISTs", *memberCount, elapsed, f.getCount.Load(), f.putCount.Load())
	})
}

func TestMembershipCostIsWithinBudget(t *testing.T) {
	runFleet(t, *memberCount, func(t *testing.T, f *testFleet) {
		time.Sleep(2 * time.Second)
		steadyCost := f.measureMonthlyCost(func() { time.Sleep(20 * time.Second) })
		churnCost := f.measureMonthlyCost(func() {
			replacedCount := max(*memberCount/50, 1)
			for _, member := range f.instances[:replacedCount] {
				member.killInstance()
				f.startInstances(1)
				time.Sleep(time.Minute / time.Duration(replacedCount))
			}
		})
		t.Logf("$%.0f a month when steady, $%.0f with 2%% killed per minute", steadyCost, churnCost)
		if budget := maxMonthlyCost * float64(*memberCount); max(steadyCost, churnCost) > budget {
			t.Errorf("the cost exceeds $%.0f", budget)
		}
	})
}

func TestKilledFleetsAreEvicted(t *testing.T) {
	runFleet(t, 20, func(t *testing.T, f *testFleet) {
		running := f.instances
		for range 3 {
			for _, member := range running {
				member.killInstance()
			}
			running = f.startInstances(20)
			t.Log(f.waitForRoster(running, 20*time.Second))
		}
	})
}

func TestSlowStoreEvictsKilledMemberInTimeAndRetainsIsolatedMember(t *testing.T) {
	runFleet(t, 5, func(t *testing.T, f *testFleet) {
		for _, member := range f.instances {
			member.storeDelay.Store(int64(320 * time.Millisecond))
		}
		time.Sleep(10 * time.Minute) // The latency estimates adapt.
		f.instances[0].killInstance()
		t.Log(f.waitForRoster(f.instances[1:], 30*time.Second))
		f.instances[1].node.SetCut(true, true)
		for range 3000 {
			if time.Sleep(100 * time.Millisecond); f.instances[2].GetMemberCount() != 4 {
				t.Fatalf("memberCount=%d, expected 4", f.instances[2].GetMemberCount())
			}
		}
	})
}

func TestKilledMemberIsEvictedInAboutTwelveSecondsOnSlowStore(t *testing.T) {
	const maxEvictionTime = 15 * time.Second
	runFleet(t, 5, func(t *testing.T, f *testFleet) {
		for _, member := range f.instances {
			member.storeDelay.Store(int64(320 * time.Millisecond))
		}
		time.Sleep(10 * time.Minute) // The latency estimates adapt.
		f.instances[0].killInstance()
		if evictionTime := f.waitForRoster(f.instances[1:], 30*time.Second); evictionTime > maxEvictionTime {
			t.Errorf("evictionTime=%v, expected at most %v", evictionTime, maxEvictionTime)
		}
	})
}

// The connections to a lost machine time out, as those to a live member behind a cut do.
func TestLostMachineIsEvictedWithoutTimeForRacesOnSlowStore(t *testing.T) {
	const maxEvictionTime = 20 * time.Second
	runFleet(t, 5, func(t *testing.T, f *testFleet) {
		for _, member := range f.instances {
			member.storeDelay.Store(int64(320 * time.Millisecond))
		}
		time.Sleep(10 * time.Minute) // The latency estimates adapt.
		f.instances[0].node.SetCut(true, true)
		f.instances[0].isStoreCut.Store(true)
		evictionTime := f.waitForRoster(f.instances[1:], time.Minute)
		if t.Logf("evictionTime=%v", evictionTime); evictionTime > maxEvictionTime {
			t.Errorf("evictionTime=%v, expected at most %v", evictionTime, maxEvictionTime)
		}
	})
}

func TestJoinSlotsAreReusedEvenIfCorrupt(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		for slot := range joinSlotCount {
			if _, err := f.store.PutObject(t.Context(), storeio.NewNames(storeio.DatabaseID{}).GetJoinRecordName(slot), []byte("corrupt"), objectstore.NoETag); err != nil {
				t.Fatal(err)
			}
		}
		f.waitForRoster(f.startInstances(60), 3*time.Second)
	})
}

func TestRollingDeploymentFailsFewCalls(t *testing.T) {
	runFleet(t, 21, func(t *testing.T, f *testFleet) {
		caller := f.instances[0]
		ctx, cancel := context.WithCancel(t.Context())
		var callCount, failureCount atomic.Int64
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() {
				for background.SleepFor(ctx, rand.N(10*time.Millisecond)) == nil {
					owner, _ := caller.FindOwner(uint64(callCount.Add(1)))
					if _, err := caller.CallMember(t.Context(), owner, methodSleep, []byte("50ms")); err != nil {
						failureCount.Add(1)
					}
				}
			})
		}
		for batch := range slices.Chunk(f.instances[1:], 2) {
			f.startInstances(len(batch))
			time.Sleep(time.Second)
			for _, member := range batch {
				group.Go(func() { _ = member.store.Close(t.Context()) })
			}
		}
		cancel()
		group.Wait()
		t.Logf("%d of %d calls failed", failureCount.Load(), callCount.Load())
		if failureCount.Load() > callCount.Load()/200 {
			t.Error("over 0.5% of the calls failed")
		}
		f.waitForRoster(append([]*testInstance{caller}, f.instances[21:]...), 20*time.Second)
	})
}

func TestIsolatedMemberEvictsNoOne(t *testing.T) {
	runFleet(t, 10, func(t *testing.T, f *testFleet) {
		f.instances[0].node.SetCut(true, true)
		for range 600 {
			if time.Sleep(100 * time.Millisecond); f.instances[1].GetMemberCount() != 10 {
				t.Fatalf("memberCount=%d, expected 10", f.instances[1].GetMemberCount())
			}
		}
	})
}

func TestSuspicionsBackOffWhileAllPeerTrafficIsCut(t *testing.T) {
	runFleet(t, 4, func(t *testing.T, f *testFleet) {
		for _, member := range f.instances {
			member.node.SetCut(true, true)
		}
		time.Sleep(5 * time.Minute)
		if cost := f.measureMonthlyCost(func() { time.Sleep(15 * time.Minute) }); cost > 4*maxMonthlyCost {
			t.Fatalf("monthly cost $%.2f exceeds $%.2f", cost, 4*maxMonthlyCost)
		}
	})
}

func TestEvictedMemberRejoins(t *testing.T) {
	runFleet(t, 5, func(_ *testing.T, f *testFleet) {
		paused := f.instances[0]
		paused.node.SetPaused(true)
		paused.isStoreCut.Store(true)
		f.waitForRoster(f.instances[1:], 20*time.Second)
		paused.node.SetPaused(false)
		paused.isStoreCut.Store(false)
		f.waitForRoster(f.instances, 15*time.Second)
		f.waitUntil("calls succeed in both directions", 3*time.Second, func() bool {
			return paused.callSleep(f.instances[1], 0) == nil && f.instances[1].callSleep(paused, 0) == nil
		})
	})
}

func TestOnlyWritersOfTheDatabaseAreAuthorized(t *testing.T) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		reader, foreign := f.createInstance(storeio.DatabaseID{}), f.createInstance(storeio.DatabaseID{1})
		reader.isReadOnly.Store(true)
		reader.Start()
		foreign.Start()
		time.Sleep(5 * time.Second)
		if _, isFound := reader.FindOwner(0); isFound {
			t.Error("an instance that cannot join found an owner")
		}
		for index, caller := range []*testInstance{f.instances[1], reader, foreign} {
			_, err := caller.node.SendRequest(t.Context(), f.instances[0].self.Endpoint, encodeMessage(message{kind: kindCall}))
			if (err == nil) != (index == 0) {
				t.Errorf("caller %d: err=%v, expected only caller 0 to succeed", index, err)
			}
		}
	})
}

func TestUnknownKeysAndFalseVersionsCauseBoundedRequests(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *testFleet) {
		countGets := func() int64 { return f.getCount.Load() - f.assignmentGetCount.Load() } // A timer sends those of the assignment.
		target, initialCount := f.instances[0].server, countGets()
		var group sync.WaitGroup
		for index := range 2000 {
			group.Go(func() { target.AuthorizeKey(t.Context(), transport.Key{byte(index), byte(index >> 8)}) })
			target.HandleMessage(t.Context(), func() {}, transport.Key{}, encodeMessage(message{kind: kindPing, rosterVersion: uint64(1000 + index)}))
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		if count := countGets() - initialCount; count > 25 {
			t.Fatalf("%d GETs in 2 s, expected at most 25", count)
		}
	})
}

func TestMembersRejoinAfterRosterIsReset(t *testing.T) {
	runFleet(t, 5, func(t *testing.T, f *testFleet) {
		member := f.instances[0]
		if _, err := f.store.PutObject(t.Context(), member.names.GetRosterName(), encodeRoster(&roster{}), member.roster.refreshView(t.Context()).etag); err != nil {
			t.Fatal(err)
		}
		f.startInstances(1)
		f.waitForRoster(f.instances, 10*time.Second)
	})
}

func TestStoredRosterOfFormat2Decodes(t *testing.T) {
	key := strings.Repeat("k", 32)
	decoded, err := decodeRoster(codec.SealEnvelope('M', []byte("\x09\x01"+"\x07\x06node-7"+key+"\x08"+"\x05"+strings.Repeat("\x00", 999))))
	member := Member{ID: 7, Endpoint: transport.Endpoint{Address: "node-7", Key: transport.Key([]byte(key))}, SuspectedVersion: 8}
	if expected := (&roster{formatVersion: 2, version: 9, members: []Member{member}, admittedTags: [joinSlotCount]uint32{5}}); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("roster=%v err=%v, expected %v", decoded, err, expected)
	}
}
