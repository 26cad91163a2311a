package mesh

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Most members lose their access together, as with shared credentials, so some have a revoked predecessor.
func TestMemberWithoutWriteAccessIsEvicted(t *testing.T) {
	for name, revokeAccess := range map[string]func(*testInstance){
		"revoked":        func(i *testInstance) { i.isRevoked.Store(true) },
		"read-only":      func(i *testInstance) { i.isReadOnly.Store(true) },
		"claims success": func(i *testInstance) { i.discardsPuts.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 6, func(t *testing.T, f *testFleet) {
				time.Sleep(3 * time.Second)
				writers, revoked := f.instances[:2], f.instances[2:]
				for _, member := range revoked {
					revokeAccess(member)
				}
				t.Log(f.waitForRoster(writers, 80*time.Second))
				for index, member := range revoked {
					if _, err := member.node.SendRequest(t.Context(), writers[0].self.Endpoint, encodeMessage(message{kind: kindCall})); err == nil {
						t.Errorf("revoked member %d received a reply", index)
					}
				}
			})
		})
	}
}

func TestRejectedInstanceHasNoOwnerUntilItsAccessReturns(t *testing.T) {
	runFleet(t, 3, func(_ *testing.T, f *testFleet) {
		member := f.instances[0]
		for _, isRevoked := range []bool{true, false} {
			member.isRevoked.Store(isRevoked)
			f.waitUntil("FindOwner follows the access", 6500*time.Millisecond, func() bool {
				_, isFound := member.FindOwner(0)
				return isFound != isRevoked
			})
		}
	})
}

func TestProofsLeaveRosterOfWritersUnchanged(t *testing.T) {
	runFleet(t, 5, func(t *testing.T, f *testFleet) {
		time.Sleep(3 * time.Second)
		expected := f.instances[0].view.Load().version
		if time.Sleep(3 * time.Minute); f.instances[0].view.Load().version != expected {
			t.Fatalf("roster version=%d, expected %d", f.instances[0].view.Load().version, expected)
		}
	})
}

func TestProofNamesItsWriter(t *testing.T) {
	if bytes.Equal(encodeProof(1, "nonce"), encodeProof(2, "nonce")) {
		t.Fatal("two members store the same proof for one nonce")
	}
}

func TestNewRosterAdmitsNoEarlierJoinRecord(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		former := f.createInstance(storeio.DatabaseID{})
		if _, err := f.store.PutObject(t.Context(), former.names.GetJoinRecordName(7), encodeJoinRecord(former.self, 1), objectstore.NoETag); err != nil {
			t.Fatal(err)
		}
		members := f.startInstances(5)
		if time.Sleep(3 * time.Second); slices.Contains(members[0].view.Load().ids, former.GetSelf()) || members[0].GetMemberCount() != 5 {
			t.Fatalf("roster=%v, expected 5 members without %d", members[0].view.Load().ids, former.GetSelf())
		}
	})
}

func TestFleetThatClosesAtOnceLeavesEmptyRoster(t *testing.T) {
	runFleet(t, 40, func(t *testing.T, f *testFleet) {
		time.Sleep(2 * time.Second)
		var group sync.WaitGroup
		for _, member := range f.instances {
			group.Go(func() { _ = member.store.Close(t.Context()) })
		}
		group.Wait()
		observer := f.createInstance(storeio.DatabaseID{})
		if members, err := ListMembers(t.Context(), observer.store, observer.names); err != nil || len(members) != 0 {
			t.Fatalf("memberCount=%d err=%v, expected 0", len(members), err)
		}
	})
}
