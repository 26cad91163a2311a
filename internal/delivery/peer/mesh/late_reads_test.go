package mesh

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

func TestReplicaLeavesMemberWhoseReadsAreLate(t *testing.T) {
	runFleet(t, 12, func(t *testing.T, f *testFleet) {
		const replicaCount, head = 4, 100
		var lateID atomic.Uint64
		for _, member := range f.instances {
			member.Tasks.StartGoroutine(func(ctx context.Context) {
				for background.SleepFor(ctx, 500*time.Millisecond) == nil {
					readTime := 70 * time.Millisecond
					if member.GetSelf() == MemberID(lateID.Load()) {
						readTime = time.Second
					}
					for unit := range uint64(replicaCount) {
						for count := 0; count < 100 && member.isOwnerFor(member, unit); count++ {
							member.RecordRead(unit, head)
							member.RecordReadTime(time.Now().Add(-readTime))
						}
					}
				}
			})
		}
		f.waitForAssignment(f.instances, replicaCount, 30*time.Second)
		time.Sleep(15 * time.Second)
		initial := f.instances[0].listOwners(replicaCount)
		late, others := f.separateMember(initial[0])
		lateID.Store(uint64(initial[0]))
		t.Log("the replica has moved after", f.waitUntil("the replica has moved", 15*time.Second, func() bool { return !late.isOwnerFor(others[0], 0) }))
		if owners := others[0].listOwners(replicaCount); !slices.Equal(owners[1:], initial[1:]) {
			t.Errorf("owners=%v, expected only the first to differ from %v", owners, initial)
		}
	})
}
