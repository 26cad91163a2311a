package mesh

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// startPausableFleet is startBusyFleet for members whose next timer is late by their entry of pauses.
// Their messages are not delayed, so no ping notices a pause, as in a fleet whose ping timeouts have grown.
func (f *testFleet) startPausableFleet(memberCount, headCount int) (owners []MemberID, pauses map[MemberID]*atomic.Int64) {
	pauses = map[MemberID]*atomic.Int64{}
	for range memberCount {
		member, pause := f.createInstance(storeio.DatabaseID{}), new(atomic.Int64)
		pauses[member.GetSelf()] = pause
		member.Settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
			_ = background.SleepFor(ctx, interval)
			lateness := time.Duration(pause.Swap(0))
			_ = background.SleepFor(ctx, lateness)
			return lateness
		}
		member.Start()
		member.serveHeads(headCount)
	}
	f.waitForAssignment(f.instances, headCount, 20*time.Second)
	time.Sleep(10 * time.Second)
	return f.instances[0].listOwners(headCount), pauses
}

func TestHeadLeavesOwnerAfterItsFirstPause(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		const headCount = 6
		initial, pauses := f.startPausableFleet(12, headCount)
		owner, others := f.separateMember(initial[0])
		pauses[initial[0]].Store(int64(time.Second))
		time.Sleep(time.Second)
		t.Log("the head has moved after", f.waitUntil("the head has moved", 3*time.Second, func() bool { return !owner.isOwnerFor(others[0], 0) }))
		time.Sleep(10 * time.Second)
		if owners := f.instances[0].listOwners(headCount); !slices.Equal(owners[1:], initial[1:]) {
			t.Errorf("owners=%v, expected only the first to differ from %v", owners, initial)
		}
	})
}

func TestPauseOfAllMembersMovesNoHead(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *testFleet) {
		const headCount = 6
		expected, pauses := f.startPausableFleet(12, headCount)
		for _, pause := range pauses {
			pause.Store(int64(time.Second))
		}
		time.Sleep(30 * time.Second)
		if owners := f.instances[0].listOwners(headCount); !slices.Equal(owners, expected) {
			t.Errorf("owners=%v, expected %v", owners, expected)
		}
	})
}
