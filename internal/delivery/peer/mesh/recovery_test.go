package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

func TestResumedMembersWorkWithoutCoordinator(t *testing.T) {
	runFleet(t, 3, func(t *testing.T, f *testFleet) {
		drained, last := f.instances[:2], f.instances[2]
		storeDrained := func(ids ...MemberID) {
			stored := NewStoredAssignment(drained[0].store, drained[0].names)
			if err := stored.LoadAssignment(t.Context()); err != nil {
				t.Fatal(err)
			}
			next := *stored.Assignment
			next.Version, next.Coordinator, next.Drained = next.Version+1, last.GetSelf(), slices.Sorted(slices.Values(ids))
			if isOwn, err := stored.ReplaceAssignment(t.Context(), &next); !isOwn {
				t.Fatalf("isOwn=false err=%v, expected the assignment to be stored", err)
			}
		}
		waitForWorkerCount := func(expected int) {
			f.waitUntil("the worker count is as expected", 20*time.Second, func() bool {
				return drained[0].GetWorkerCount() == expected && drained[1].GetWorkerCount() == expected
			})
		}
		time.Sleep(time.Minute)
		storeDrained(drained[0].GetSelf(), drained[1].GetSelf())
		waitForWorkerCount(1)
		time.Sleep(10 * time.Second) // The last worker becomes the coordinator.
		last.killInstance()
		waitForWorkerCount(0)
		storeDrained()
		waitForWorkerCount(2)
	})
}

func TestMemberJoinsSoonAfterItsPutsAreAllowed(t *testing.T) {
	runFleet(t, 2, func(_ *testing.T, f *testFleet) {
		for range 3 {
			member := f.createInstance(storeio.DatabaseID{})
			member.isReadOnly.Store(true)
			member.Start()
			time.Sleep(80 * time.Second)
			member.isReadOnly.Store(false)
			f.waitUntil("the member has joined", 3*time.Second, member.isMember)
		}
	})
}

func TestMemberWithoutCombinerRoleIsNoWorker(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *testFleet) {
		settings := config.NewConfig()
		settings.Peers, settings.DeclineCombinerRole = f.network.AddNode(), true
		client, err := storeio.NewClient(f.store, settings)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		if NewMesh(client, storeio.NewNames(storeio.DatabaseID{})).GetSelf().IsWorker() {
			t.Error("IsWorker=true, expected false")
		}
	})
}
