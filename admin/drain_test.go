package admin_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestDrainMovesWorkWithoutFailedCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		workers, client, operator := database.OpenPeers(2), database.OpenPeers(1, ledger.WithoutPeerWork())[0], database.OpenInstance().DB
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for background.SleepFor(ctx, 50*time.Millisecond) == nil {
				if _, err := client.RunTransaction(t.Context(), func(tx *ledger.Tx) error { tx.AddValue("key", 1); return nil }); err != nil {
					t.Error(err)
				}
			}
		})
		time.Sleep(6 * time.Second)
		findOwner := func() string {
			location, err := admin.LocateKey(t.Context(), operator, admin.NamespaceUser, "key")
			mustSucceed(t, err)
			return location.Owner
		}
		first := findOwner()
		mustSucceed(t, admin.DrainMember(t.Context(), operator, first))
		second := findOwner()
		membership, err := admin.InspectMembers(t.Context(), operator)
		mustSucceed(t, err)
		index := slices.IndexFunc(membership.Members, func(member admin.MemberInfo) bool { return member.Address == first })
		if drained, last := membership.Members[index], membership.Members[2]; second == first || drained.Role != admin.RoleDrained ||
			last.Role != admin.RoleClient || drained.PartitionCount+last.PartitionCount != 0 {
			t.Fatalf("owners %q and %q, members=%+v, expected no partition at the drained member and the client", first, second, membership.Members)
		}
		countServed := func() uint64 {
			return workers[index].GetStats().Counters["ledger.owner:request"] + client.GetStats().Counters["ledger.owner:request"]
		}
		expectedCount := countServed()
		for _, member := range []string{second, membership.Members[2].ID, "unknown", ""} {
			if err := admin.DrainMember(t.Context(), operator, member); !errors.Is(err, ledger.ErrInvalidArgument) {
				t.Errorf("member=%q: err=%v, expected ErrInvalidArgument", member, err)
			}
		}
		mustSucceed(t, admin.ResumeMember(t.Context(), operator, first))
		if time.Sleep(10 * time.Second); countServed() != expectedCount {
			t.Errorf("servedCount=%d after the drain, expected %d", countServed(), expectedCount)
		}
		mustSucceed(t, admin.DrainMember(t.Context(), operator, second))
		if time.Sleep(time.Second); findOwner() != first || countServed() == expectedCount {
			t.Errorf("owner=%q servedCount=%d, expected %q and more than %d", findOwner(), countServed(), first, expectedCount)
		}
	})
}
