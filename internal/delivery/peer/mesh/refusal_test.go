package mesh

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// startLateWrite makes member send GETs, and wait for a write that never ends.
func startLateWrite(member *testInstance) {
	member.BeginWrite(1)
	member.Tasks.StartGoroutine(func(ctx context.Context) {
		for index := 0; background.SleepFor(ctx, 50*time.Millisecond) == nil; index++ {
			member.Tasks.StartGoroutine(func(ctx context.Context) {
				_, _ = member.store.GetObject(ctx, fmt.Sprint("nodes/", index), objectstore.NoETag) // The object does not exist.
			})
		}
	})
}

func TestRefusalsOfWholeStoreCauseFewProbesAndNoResignation(t *testing.T) {
	const memberCount, busyCount, duration = 30, 20, 10 * time.Second
	for _, percentage := range []int64{50, 90} {
		t.Run(fmt.Sprint(percentage), func(t *testing.T) {
			runFleet(t, memberCount, func(t *testing.T, f *testFleet) {
				time.Sleep(5 * time.Second) // Each member gives its first proof.
				for _, member := range f.instances {
					member.refusedPercentage.Store(percentage)
				}
				putCount := f.putCount.Load()
				for _, member := range f.instances[:busyCount] {
					startLateWrite(member)
				}
				time.Sleep(duration)
				putRate := float64(f.putCount.Load()-putCount) / duration.Seconds() / memberCount
				if resignedCount := f.sumCounter("peer.health:resigned"); putRate > 1 || resignedCount > 0 {
					t.Errorf("putRate=%.2f per member and resignedCount=%d, expected at most 1 and 0", putRate, resignedCount)
				}
				t.Logf("putRate=%.2f", putRate)
			})
		})
	}
}

func TestMemberWhoseRequestsAloneAreRefusedResignsUntilThatEnds(t *testing.T) {
	runFleet(t, 8, func(t *testing.T, f *testFleet) {
		member := f.instances[0]
		member.refusedPercentage.Store(100)
		startLateWrite(member)
		f.waitUntil("the member has resigned", time.Second, func() bool { return !member.IsHealthy() })
		for range 100 {
			if time.Sleep(100 * time.Millisecond); member.IsHealthy() {
				t.Fatal("IsHealthy()=true, expected false while the store refuses only this member")
			}
		}
		member.refusedPercentage.Store(0)
		f.waitUntil("the member serves again", 5*time.Second, member.IsHealthy)
	})
}
