package placement

import (
	"slices"
	"testing"
	"time"
)

// Most members have one unit or none, so no move evens out the load.
func TestUnitsLeaveSlowMachinesAndDoNotReturn(t *testing.T) {
	for seed := range uint64(3) {
		f := newFleetModel(seed, 120, 10, 80)
		slowIDs := slices.Clone(f.ids[:16])
		setLags := func(ids []MemberID, lag time.Duration) {
			for _, id := range ids {
				f.members[id].lag = lag
			}
		}
		requireNoUnits := func(step string) {
			t.Helper()
			if _, unitCounts := f.countUnits(slowIDs...); slices.Max(unitCounts) > 0 {
				t.Fatalf("seed=%d, %s: unitCounts=%v on the slow machines, expected 0", seed, step, unitCounts)
			}
		}
		setLags(f.ids, time.Millisecond)
		setLags(slowIDs, 7*time.Millisecond)
		f.runRounds(20)
		requireNoUnits("after 20 s")
		setLags(slowIDs, 3*time.Millisecond) // Without units, a member lags less.
		f.runRounds(8)
		for _, id := range slices.Clone(f.ids[len(f.ids)-20:]) {
			f.removeMember(id)
		}
		f.runRounds(1)
		requireNoUnits("after the loss of other members")
	}
}
