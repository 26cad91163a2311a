package mesh

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// serveHeads makes the instance count 50 writes per second for each of the heads 0 to headCount-1 that it owns.
func (i *testInstance) serveHeads(headCount int) {
	const interval, writeCount = 500 * time.Millisecond, 25
	i.Tasks.StartGoroutine(func(ctx context.Context) {
		for background.SleepFor(ctx, interval) == nil {
			for head := range uint64(headCount) {
				for count := 0; count < writeCount && i.isOwnerFor(i, head); count++ {
					i.BeginWrite(head)
					i.EndWrite(true, 80*time.Millisecond)
				}
			}
		}
	})
}

func (i *testInstance) listOwners(headCount int) (owners []MemberID) {
	for head := range uint64(headCount) {
		owner, _ := i.FindOwner(head)
		owners = append(owners, owner)
	}
	return owners
}

// waitForAssignment returns the owners once all of members have an assignment with spares, in which each head is on a different one of them.
func (f *testFleet) waitForAssignment(members []*testInstance, headCount int, timeout time.Duration) (owners []MemberID) {
	f.t.Helper()
	elapsed := f.waitUntil("each head has its own member", timeout, func() bool {
		table, assignedIDs := members[0].getTable(), map[MemberID]bool{}
		for _, unit := range table.Units {
			assignedIDs[unit.Member] = true
		}
		ownerCount := 0
		for _, member := range members {
			if member.getTable().Version != table.Version {
				return false
			} else if assignedIDs[member.GetSelf()] {
				ownerCount++
			}
		}
		return ownerCount == headCount && len(table.Spares) > 0
	})
	f.t.Logf("the assignment is complete after %v", elapsed)
	return members[0].listOwners(headCount)
}

// startBusyFleet returns the started members and the owners.
func (f *testFleet) startBusyFleet(memberCount, headCount int) ([]*testInstance, []MemberID) {
	f.t.Helper()
	members := f.startInstances(memberCount)
	for _, member := range members {
		member.serveHeads(headCount)
	}
	return members, f.waitForAssignment(members, headCount, 12*time.Second+4*placement.GetReportInterval(memberCount))
}

// separateMember returns the instance with id, and all others.
func (f *testFleet) separateMember(id MemberID) (*testInstance, []*testInstance) {
	index := slices.IndexFunc(f.instances, func(i *testInstance) bool { return i.GetSelf() == id })
	return f.instances[index], slices.Delete(slices.Clone(f.instances), index, index+1)
}

func TestUnfitOwnerLosesItsHeadForGood(t *testing.T) {
	for name, setFault := range map[string]func(owner *testInstance, scale int64){
		"paused": func(owner *testInstance, scale int64) { owner.node.SetPaused(scale > 0) },
		"denied CPU": func(owner *testInstance, scale int64) {
			owner.schedulingDelay.Store(scale * int64(30*time.Millisecond))
		},
		"slow store": func(owner *testInstance, scale int64) { owner.storeDelay.Store(scale * int64(500*time.Millisecond)) },
		"no PUT":     func(owner *testInstance, scale int64) { owner.isReadOnly.Store(scale > 0) },
		"no store":   func(owner *testInstance, scale int64) { owner.isStoreCut.Store(scale > 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 0, func(t *testing.T, f *testFleet) {
				const headCount = 3
				_, initial := f.startBusyFleet(8, headCount)
				owner, others := f.separateMember(initial[0])
				setFault(owner, 1)
				owner.Tasks.StartGoroutine(func(ctx context.Context) { // The writes of its head wait for the store.
					for background.SleepFor(ctx, 50*time.Millisecond) == nil {
						owner.fitness.work.pendingWriteCount.Store(1)
						owner.fitness.work.awaitedSince.Store(1)
					}
				})
				expected := f.waitForAssignment(others, headCount, 5*time.Second)
				setFault(owner, 0)
				time.Sleep(10 * time.Second)
				if owners := owner.listOwners(headCount); !owner.IsHealthy() || !slices.Equal(owners, expected) || !slices.Equal(owners[1:], initial[1:]) {
					t.Errorf("isHealthy=%t owners=%v, expected %v, of which only the first differs from %v", owner.IsHealthy(), owners, expected, initial)
				}
			})
		})
	}
}

func TestOwnersResignAlthoughMostPeersShareTheirStoreOutage(t *testing.T) {
	runFleet(t, 12, func(_ *testing.T, f *testFleet) {
		time.Sleep(time.Second)
		for _, member := range f.instances[:9] {
			member.isStoreCut.Store(true)
			member.BeginWrite(0)
		}
		f.waitUntil("all of them have resigned", 2*time.Second, func() bool { return f.sumCounter("peer.health:resigned") == 9 })
	})
}

func TestFaultOfWholeFleetMovesNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*testInstance){
		"overload":   func(i *testInstance) { i.schedulingDelay.Store(int64(100 * time.Millisecond)) },
		"slow store": func(i *testInstance) { i.storeDelay.Store(int64(500 * time.Millisecond)) },
		"no store":   func(i *testInstance) { i.isStoreCut.Store(true) },
		"no network": func(i *testInstance) { i.node.SetCut(true, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 0, func(t *testing.T, f *testFleet) {
				const headCount = 3
				members, expected := f.startBusyFleet(8, headCount)
				for _, member := range members {
					injectFault(member)
				}
				time.Sleep(8 * time.Second)
				f.network.HealFaults()
				time.Sleep(5 * time.Second)
				if owners, count := members[0].listOwners(headCount), f.sumCounter("peer.health:resigned")+f.sumCounter("peer.health:starved"); !slices.Equal(owners, expected) || count != 0 {
					t.Errorf("owners=%v after %d members gave up their work, expected %v and 0", owners, count, expected)
				}
			})
		})
	}
}

func TestFlappingCoordinatorLosesItsRoleAndItsHead(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		const headCount = 6
		members, _ := f.startBusyFleet(headCount, headCount)
		flapping, others := f.separateMember(members[0].getTable().Coordinator)
		for step := range 16 {
			flapping.node.SetCut(step%2 == 0, step%2 == 0)
			go func() { _ = flapping.callSleep(others[0], 0) }() // It shows the cut.
			time.Sleep(800 * time.Millisecond)
		}
		if table := others[0].getTable(); table.Coordinator == flapping.GetSelf() || slices.Contains(table.ListMembers(), flapping.GetSelf()) {
			t.Errorf("assignment=%+v, expected one without %d", table.Assignment, flapping.GetSelf())
		}
	})
}

func TestBusyOwnerKeepsItsOnlyHead(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		_, expected := f.startBusyFleet(5, 1)
		owner, others := f.separateMember(expected[0])
		owner.cpuPercentage.Store(90)
		owner.schedulingDelay.Store(int64(100 * time.Millisecond))
		if time.Sleep(10 * time.Second); !owner.isOwnerFor(others[0], 0) {
			t.Error("the head has moved, although it would make the next owner as busy")
		}
	})
}

func TestFailoverNeedsNeitherStoreNorCoordinator(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, owners := f.startBusyFleet(10, 1)
		time.Sleep(3 * time.Second) // All members become ready to be spares.
		table := members[0].getTable()
		members = slices.DeleteFunc(members, func(member *testInstance) bool {
			isKilled := member.GetSelf() == owners[0] || member.GetSelf() == table.Coordinator
			if member.isStoreCut.Store(true); isKilled {
				member.killInstance()
			}
			return isKilled
		})
		successors := map[MemberID]bool{}
		for _, member := range members {
			for range 3 {
				owner, _ := member.FindOwner(0)
				if _, err := member.CallMember(t.Context(), owner, methodEcho, nil); err == nil {
					successors[owner] = true
				}
			}
		}
		if ids := slices.Collect(maps.Keys(successors)); len(ids) != 1 || !slices.Contains(table.Spares, ids[0]) {
			t.Errorf("successors=%v, expected one of %v", ids, table.Spares)
		}
	})
}

func TestReturningZoneTakesNoHeadBack(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		const headCount = 6
		members, _ := f.startBusyFleet(15, headCount)
		setCut := func(isCut bool) {
			for _, member := range members[:5] {
				member.node.SetCut(isCut, isCut)
				member.isStoreCut.Store(isCut)
			}
		}
		setCut(true)
		time.Sleep(25 * time.Second)
		expected := f.waitForAssignment(members[5:], headCount, time.Second)
		failureCount := f.sumCounter("peer.health:unreachable")
		setCut(false)
		for _, returned := range members[:5] {
			if _, isFound := returned.FindOwner(0); isFound {
				t.Error("a member uses its outdated assignment before it has read the roster")
			}
		}
		t.Log(f.waitForRoster(members, 15*time.Second))
		time.Sleep(5 * time.Second)
		if count := f.sumCounter("peer.health:unreachable") - failureCount; count != 0 {
			t.Errorf("%d connections failed after the return, expected 0", count)
		}
		if owners := f.waitForAssignment(members, headCount, 2*time.Second); !slices.Equal(owners, expected) {
			t.Errorf("owners=%v, expected %v", owners, expected)
		}
	})
}

func TestDamagedAssignmentIsRewritten(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, _ := f.startBusyFleet(4, 2)
		stored := NewStoredAssignment(members[0].store, members[0].names)
		f.waitUntil("the object is damaged", time.Second, func() bool {
			object, _ := f.store.GetObject(t.Context(), stored.name, objectstore.NoETag)
			_, err := f.store.PutObject(t.Context(), stored.name, []byte("damaged"), object.ETag)
			return err == nil
		})
		f.waitUntil("the object has the units again", 4*time.Second, func() bool {
			return stored.LoadAssignment(t.Context()) == nil && slices.Equal(stored.Units, members[0].getTable().Units)
		})
	})
}

func TestRestartedFleetReplacesAssignment(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		const duration = 10 * time.Second
		headCount := min(*memberCount/6, 140)
		members, _ := f.startBusyFleet(*memberCount, headCount)
		time.Sleep(3 * placement.GetReportInterval(*memberCount))
		initialCount, initialSize := f.network.GetTraffic()
		cost := f.measureMonthlyCost(func() { time.Sleep(duration) })
		messageCount, size := f.network.GetTraffic()
		members[0].table.mutex.Lock()
		t.Logf("$%.0f a month for requests; %.1f messages and %.0f bytes per member and second; %d contacted peers", cost,
			float64(messageCount-initialCount)/duration.Seconds()/float64(*memberCount), float64(size-initialSize)/duration.Seconds()/float64(*memberCount), len(members[0].table.peers))
		members[0].table.mutex.Unlock()
		for _, member := range members {
			member.node.KillNode()
		}
		for _, member := range members {
			member.killInstance()
		}
		f.startBusyFleet(*memberCount, headCount)
	})
}

func TestIsolatedOwnerLearnsThatItsHeadHasMoved(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		_, expected := f.startBusyFleet(8, 1)
		owner, _ := f.separateMember(expected[0])
		owner.node.SetCut(true, true)
		if time.Sleep(15 * time.Second); !owner.IsIsolated() || owner.isOwnerFor(owner, 0) {
			t.Errorf("isIsolated=%t assignment=%+v, expected an isolated member without its head", owner.IsIsolated(), owner.getTable().Assignment)
		}
	})
}

// The coordinator has stored a move of one of the owner's two heads, but the cut keeps that version from all members.
func TestIsolatedOwnerIgnoresUnpublishedMove(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		members, owners := f.startBusyFleet(8, 2)
		for _, member := range members {
			member.node.SetCut(true, true)
		}
		f.waitUntil("all members are isolated", 10*time.Second, func() bool {
			return !slices.ContainsFunc(members, func(member *testInstance) bool { return !member.IsIsolated() })
		})
		owner, _ := f.separateMember(owners[0])
		stored := NewStoredAssignment(owner.store, owner.names)
		f.waitUntil("the move is stored", time.Second, func() bool {
			next := *owner.getTable().Assignment
			next.Version += 2
			next.Units = []placement.Unit{{ID: 0, Head: 0, Member: owners[1]}, {ID: 1, Head: 1, Member: owners[0]}}
			isOwn, _ := stored.ReplaceAssignment(t.Context(), &next)
			return isOwn
		})
		if time.Sleep(5 * time.Second); !owner.isOwnerFor(owner, 0) {
			t.Errorf("assignment=%+v, expected head 0 at member %d", owner.getTable().Assignment, owners[0])
		}
	})
}
