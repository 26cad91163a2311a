package mesh

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// readStoreAsOwner makes the instance send 20 GETs per second while it owns any of the heads 0 to headCount-1.
func (i *testInstance) readStoreAsOwner(headCount int) {
	i.Tasks.StartGoroutine(func(ctx context.Context) {
		for background.SleepFor(ctx, 50*time.Millisecond) == nil {
			if slices.Contains(i.listOwners(headCount), i.GetSelf()) {
				i.Tasks.StartGoroutine(func(ctx context.Context) { _, _ = i.store.GetObject(ctx, "head", objectstore.NoETag) })
			}
		}
	})
}

// The delay takes the median request from 50 to 200 ms, and keeps each below the 250 ms of a fault.
func TestOnlyZoneThatIsSlowerThanItsPeersLosesItsHeads(t *testing.T) {
	const memberCount, headCount, delay = 12, 3, 150 * time.Millisecond
	for name, test := range map[string]struct {
		slowCount    int
		expectsMoves bool
	}{"one zone": {memberCount / 3, true}, "all zones": {memberCount, false}} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 0, func(t *testing.T, f *testFleet) {
				members, initial := f.startBusyFleet(memberCount, headCount)
				owner, others := f.separateMember(initial[0])
				zone := append([]*testInstance{owner}, others[:test.slowCount-1]...)
				for _, member := range members {
					member.readStoreAsOwner(headCount)
				}
				time.Sleep(5 * time.Second)
				for _, member := range zone {
					member.storeDelay.Store(int64(delay))
				}
				time.Sleep(30 * time.Second)
				observer := others[len(others)-1]
				for range 30 {
					owners := observer.listOwners(headCount)
					hasSlowOwner := slices.ContainsFunc(zone, func(i *testInstance) bool { return slices.Contains(owners, i.GetSelf()) })
					if test.expectsMoves && hasSlowOwner || !test.expectsMoves && !slices.Equal(owners, initial) {
						t.Fatalf("owners=%v hasSlowOwner=%t, initially %v", owners, hasSlowOwner, initial)
					}
					time.Sleep(time.Second)
				}
				for _, member := range zone {
					member.storeDelay.Store(0)
				}
				f.waitUntil("the former owner is healthy", 10*time.Second, owner.IsHealthy)
			})
		})
	}
}
