package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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

// runRoundsWithLaggingOwner gives lag to whichever member owns the first head.
func (f *fleetModel) runRoundsWithLaggingOwner(roundCount int, lag time.Duration) {
	for range roundCount {
		owner := f.members[f.owners[f.loads[0].Unit]]
		owner.lag = lag
		f.runRounds(1)
		owner.lag = 0
	}
}

// requireHeadLeavesSlowOwner gives the owner of the first head lag, while the other members of its machine have none.
func (f *fleetModel) requireHeadLeavesSlowOwner(t *testing.T, lag time.Duration) {
	t.Helper()
	unit := f.loads[0].Unit
	owner := f.owners[unit]
	f.members[owner].lag = lag
	if f.runRounds(15); f.owners[unit] == owner {
		t.Errorf("the head stays for 15 s with an owner that has lag=%v, expected a move", lag)
	}
}

func TestMovesThatEvenOutLoadKeepNoHeadWithSlowOwner(t *testing.T) {
	f := newFleetModel(1, 40, 6, 0)
	unit := f.loads[0].Unit
	for range 4 {
		f.tracker.RecordMoves([]Move{{Unit: Unit{unit, unit, f.owners[unit]}, Destination: f.owners[unit]}}, f.now)
		f.runRounds(5)
	}
	f.requireHeadLeavesSlowOwner(t, 5*time.Millisecond)
}

func TestHeadThatSlowsEachOwnerLeavesMuchSlowerOne(t *testing.T) {
	f := newFleetModel(1, 40, 6, 0)
	f.runRoundsWithLaggingOwner(200, 3*time.Millisecond)
	if f.headMoveCount != 4 {
		t.Fatalf("headMoveCount=%d, expected 4, after which the head stays for 512 s", f.headMoveCount)
	}
	f.requireHeadLeavesSlowOwner(t, 20*time.Millisecond)
}

// Each owner is fast at first, so the head is not the cause. The stay once grew to 32, 128 and 512 s.
func TestHeadLeavesEachOwnerThatBecomesSlowLater(t *testing.T) {
	f := newFleetModel(1, 40, 6, 0)
	for range 6 {
		f.requireHeadLeavesSlowOwner(t, 5*time.Millisecond)
		for _, member := range f.members {
			member.lag = 0
		}
	}
}

func TestHeadThatSlowsEachMachineMovesRarely(t *testing.T) {
	f := newFleetModel(1, 80, 6, 0)
	for range 600 {
		host := f.members[f.owners[f.loads[0].Unit]].host
		for _, member := range f.members {
			if member.lag = 0; member.host == host {
				member.lag = 6 * time.Millisecond
			}
		}
		f.runRounds(1)
	}
	if f.headMoveCount > 10 {
		t.Errorf("headMoveCount=%d in 10 minutes, expected at most 10", f.headMoveCount)
	}
}

func TestHeadLeavesPausedOwnerRightAfterEarlierMove(t *testing.T) {
	f := newFleetModel(1, 40, 6, 0)
	unit := f.loads[0].Unit
	owner := f.owners[unit]
	f.tracker.RecordMoves([]Move{{Unit: Unit{ID: unit, Head: unit}, Destination: owner}}, f.now)
	f.members[owner].pause = time.Second
	if f.runRounds(2); f.owners[unit] == owner {
		t.Error("the head stays with an owner that pauses for half of the time, expected a move")
	}
}

func TestValidatorLeavesSlowMemberAsHeadDoes(t *testing.T) {
	f := newFleetModel(1, 40, 6, 2)
	validator, replica := &f.loads[6], &f.loads[7]
	validator.Load = 300
	f.runRounds(20)
	validatorOwner, replicaOwner := f.owners[validator.Unit], f.owners[replica.Unit]
	f.members[validatorOwner].lag, f.members[replicaOwner].lag = 3*time.Millisecond, 3*time.Millisecond
	if f.runRounds(10); f.owners[validator.Unit] == validatorOwner || f.owners[replica.Unit] != replicaOwner {
		t.Errorf("validator at %d and replica at %d, before at %d and %d, expected a move of the validator only",
			f.owners[validator.Unit], f.owners[replica.Unit], validatorOwner, replicaOwner)
	}
}

func TestLagSampleCountsOnlyUnexplainedLatenessAsPause(t *testing.T) {
	const interval = 100 * time.Millisecond
	for sample, expected := range map[LagSample]time.Duration{
		{Lag: 10 * time.Millisecond, Interval: interval}:                                    time.Millisecond,
		{Lag: 200 * time.Millisecond, Interval: interval, Lateness: 500 * time.Millisecond}: 5 * time.Millisecond,
		{Interval: interval, Lateness: time.Second}:                                         500 * time.Millisecond,
		{Interval: interval, Lateness: time.Hour}:                                           2 * time.Second,
	} {
		if waitTime := sample.GetWaitTime(); waitTime != expected {
			t.Errorf("sample=%+v: waitTime=%v, expected %v", sample, waitTime, expected)
		}
	}
}

// The flushes of the head fall behind, so it grows and so does the lag of its owner. Each move stalls them for 2 s more.
func TestOverloadedHeadStaysWithOwnerWhoseLagItRaises(t *testing.T) {
	bug, f := knownbug.ExpectFailure(t, "overloaded-head-keeps-moving"), newFleetModel(1, 40, 6, 0)
	for _, lag := range []time.Duration{3 * time.Millisecond, 9 * time.Millisecond, 27 * time.Millisecond} {
		f.runRoundsWithLaggingOwner(10, lag)
	}
	if f.headMoveCount > 2 {
		bug.Errorf("headMoveCount=%d in 30 s, expected at most 2", f.headMoveCount)
	}
}
