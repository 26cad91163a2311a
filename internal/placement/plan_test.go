package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// runOnFleets runs test on fleets with more members than heads, about as many, and fewer.
func runOnFleets(t *testing.T, test func(*testing.T, *fleetModel)) {
	for _, counts := range [][3]int{{150, 35, 110}, {40, 12, 0}, {24, 22, 20}, {8, 30, 8}} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(counts, seed), func(t *testing.T) { test(t, newFleetModel(seed, counts[0], counts[1], counts[2])) })
		}
	}
}

func (f *fleetModel) requireSeparateHeads(t *testing.T) {
	t.Helper()
	headCounts, _ := f.countUnits(slices.DeleteFunc(slices.Clone(f.ids), func(id MemberID) bool { return f.getHealth(id) != Healthy })...)
	if slices.Max(headCounts) > 1 && slices.Min(headCounts) == 0 {
		t.Errorf("headCounts=%v: one member has several busy heads while another has none", headCounts)
	}
}

func (f *fleetModel) requireNoMove(t *testing.T) {
	t.Helper()
	if f.headMoveCount+f.replicaMoveCount != 0 {
		t.Errorf("headMoveCount=%d replicaMoveCount=%d, expected 0", f.headMoveCount, f.replicaMoveCount)
	}
}

func TestSteadyFleetSeparatesHeadsAndWritesNothing(t *testing.T) {
	runOnFleets(t, func(t *testing.T, f *fleetModel) {
		f.requireSeparateHeads(t)
		if f.runRounds(100); f.writeCount > 2 {
			t.Errorf("writeCount=%d in 100 rounds, expected at most 2", f.writeCount)
		}
	})
}

func TestJoinSplitAndRecoveryMoveNothing(t *testing.T) {
	f := newFleetModel(1, 100, 20, 30)
	failed := f.members[f.owners[f.loads[0].Unit]]
	failed.health = Down
	f.runRounds(10)
	expected := f.table.Assignment
	failed.health = Healthy
	for range 20 {
		f.addMember()
	}
	f.addHead(10)
	f.runRounds(100)
	if moved, _ := expected.ListMoves(f.table.Assignment); len(moved) != 0 {
		t.Errorf("%d units have moved, expected 0", len(moved))
	}
}

func TestLossOfZoneMovesOnlyItsHeads(t *testing.T) {
	runOnFleets(t, func(t *testing.T, f *fleetModel) {
		zone, lostCount := f.ids[:len(f.ids)/3], 0
		headCounts, _ := f.countUnits(zone...)
		for index, id := range zone {
			f.members[id].health, lostCount = Down, lostCount+headCounts[index]
		}
		f.runRounds(1)
		if f.headMoveCount > 2*lostCount+1 || slices.ContainsFunc(f.table.ListMembers(), func(id MemberID) bool { return slices.Contains(zone, id) }) {
			t.Errorf("headMoveCount=%d for %d lost heads, or the assignment still names the zone", f.headMoveCount, lostCount)
		}
		f.runRounds(25)
		f.requireSeparateHeads(t)
		for _, id := range zone {
			f.members[id].health = Healthy
		}
		for round := range 30 {
			_, before := f.countUnits(zone...)
			f.runRounds(1)
			_, after := f.countUnits(zone...)
			for index := range zone {
				if gainedCount := after[index] - before[index]; gainedCount > 1 || gainedCount > 0 && round < 2 {
					t.Fatalf("round %d after the return: a member has gained %d units", round, gainedCount)
				}
			}
		}
		f.requireSeparateHeads(t)
	})
}

func TestRollingDeploymentMovesEachHeadAboutOnce(t *testing.T) {
	const headCount = 70
	f := newFleetModel(1, 300, headCount, 220)
	f.replaceMembers(60, func() {})
	if f.requireSeparateHeads(t); f.headMoveCount > headCount*5/4 {
		t.Errorf("headMoveCount=%d for %d heads", f.headMoveCount, headCount)
	}
}

func TestCommonOverloadMovesNoHead(t *testing.T) {
	f := newFleetModel(1, 150, 35, 110)
	for index := range f.loads {
		f.loads[index].Load *= 4
	}
	for range 30 {
		for _, id := range f.ids {
			f.members[id].lag = time.Duration(20+f.random.IntN(200)) * time.Millisecond
		}
		f.runRounds(1)
	}
	// A few moves of replicas become a clear gain at the higher load.
	if f.headMoveCount != 0 || f.replicaMoveCount > 10 {
		t.Errorf("headMoveCount=%d replicaMoveCount=%d, expected 0 and at most 10", f.headMoveCount, f.replicaMoveCount)
	}
}

func TestBusyMemberShedsPartOfItsUnits(t *testing.T) {
	f := newFleetModel(1, 8, 16, 48)
	_, before := f.countUnits(f.ids[0])
	f.members[f.ids[0]].lag = 10 * modelMinLag
	f.runRounds(60)
	if _, after := f.countUnits(f.ids[0]); after[0] == 0 || after[0] >= before[0] {
		t.Errorf("unitCount=%d, expected 1 to %d", after[0], before[0]-1)
	}
}

func TestFlappingMemberStopsGettingUnits(t *testing.T) {
	f := newFleetModel(1, 6, 12, 0)
	for cycle := range 10 {
		if cycle == 3 {
			f.resetCounts()
		}
		f.members[f.ids[0]].health = Down
		f.runRounds(1)
		f.members[f.ids[0]].health = Healthy
		f.runRounds(20)
	}
	f.requireNoMove(t)
}

func TestDrainedMemberLosesOneUnitPerRound(t *testing.T) {
	f := newFleetModel(1, 8, 16, 16)
	f.routeLoads(f.table.WithDrain(f.ids[0], true))
	f.requireNoMove(t)
	_, initial := f.countUnits(f.ids[0])
	for round := range initial[0] + 10 {
		f.runRounds(1)
		if _, counts := f.countUnits(f.ids[0]); counts[0] != max(initial[0]-round-1, 0) || slices.Contains(f.table.Spares, f.ids[0]) {
			t.Fatalf("round %d: unitCount=%d of %d, spares=%v", round, counts[0], initial[0], f.table.Spares)
		}
	}
}

func TestQuorum(t *testing.T) {
	for _, test := range []struct {
		reporterCount, silentCount, suspectCount int
		expected                                 bool
	}{{1, 0, 0, true}, {4, 2, 0, true}, {3, 3, 0, false}, {3, 0, 3, true}, {2, 0, 4, false}, {1, 5, 0, false}, {1, 0, 1, false}} {
		snapshot := Snapshot{Members: slices.Concat(
			slices.Repeat([]MemberState{{IsReporting: true}}, test.reporterCount), make([]MemberState, test.silentCount),
			slices.Repeat([]MemberState{{Observation: Observation{IsSuspected: true}}}, test.suspectCount))}
		if snapshot.HasQuorum() != test.expected {
			t.Errorf("%+v: HasQuorum=%t", test, !test.expected)
		}
	}
}

func TestNewUnitIsFirstAssignedWhereItIsServed(t *testing.T) {
	f := newFleetModel(1, 8, 4, 0)
	for range 8 {
		f.addHead(100)
	}
	f.runRounds(1)
	for _, load := range f.loads[4:] {
		if unit, _ := f.table.FindUnit(load.Unit); unit.Member != RankMembers(f.ids, load.Unit)[0] {
			t.Errorf("unit=%+v, expected the member that the hash selects", unit)
		}
	}
}

// The coordinator has just been cut off. Its calls have failed over to itself, but the reports of all members are still recent.
func TestNewUnitIgnoresUnconfirmedFailover(t *testing.T) {
	const head = 7
	ids := newFleetModel(1, 4, 0, 0).ids
	snapshot, ranked := &Snapshot{Loads: []UnitLoad{{Unit: head, Head: head, Load: 100}}}, RankMembers(ids, head)
	for _, id := range ids {
		snapshot.Members = append(snapshot.Members, MemberState{Observation: Observation{ID: id, Health: Healthy}, IsReporting: true, IsReady: true})
	}
	next := PlanAssignment(NewTable(ids, &Assignment{}), func(id MemberID) Health {
		if id == ranked[1] {
			return Healthy
		}
		return Down
	}, snapshot, true)
	if unit, _ := next.FindUnit(head); unit.Member != ranked[0] {
		t.Errorf("unit=%+v, expected member %d, which the hash selects", unit, ranked[0])
	}
}

func TestHeadsLeaveSlowMachinesForFastOnes(t *testing.T) {
	f := newFleetModel(1, 120, 20, 90)
	slowIDs := f.ids[:24]
	for _, id := range slowIDs {
		f.members[id].lag = 5 * time.Millisecond
	}
	before, _ := f.countUnits(slowIDs...)
	f.runRounds(2)
	after, _ := f.countUnits(slowIDs...)
	expectedCount := len(slices.DeleteFunc(before, func(count int) bool { return count == 0 }))
	if f.runRounds(30); slices.Max(after) != 0 || f.headMoveCount != expectedCount || expectedCount == 0 {
		t.Errorf("headCounts=%v on slow machines and headMoveCount=%d, expected none and %d", after, f.headMoveCount, expectedCount)
	}
}

func TestHeadThatSlowsEachOwnerMovesRarely(t *testing.T) {
	f := newFleetModel(1, 20, 6, 0)
	f.runRoundsWithLaggingOwner(600, 20*time.Millisecond)
	if f.headMoveCount > 4 {
		t.Errorf("headMoveCount=%d in 10 minutes, expected at most 4", f.headMoveCount)
	}
}

func TestNewReplicasAreSpreadInOneRound(t *testing.T) {
	f := newFleetModel(1, 100, 20, 0)
	for index := range 80 {
		f.loads = append(f.loads, UnitLoad{f.random.Uint64(), f.loads[index%20].Unit, 40})
	}
	f.runRounds(1)
	_, unitCounts := f.countUnits(f.ids...)
	if crowded := slices.DeleteFunc(unitCounts, func(count int) bool { return count <= 1 }); len(crowded) > 8 {
		t.Errorf("%d members have several units, expected at most 8, where the hash gives about 26", len(crowded))
	}
}

func TestRestartedFleetDoesNotWaitForReadyMembers(t *testing.T) {
	var tracker Tracker
	var observations []Observation
	for id := range MemberID(5) {
		tracker.RecordReport(&Report{Member: id, Uptime: time.Second + time.Duration(id)}, time.Unix(100, 0))
		observations = append(observations, Observation{ID: id})
	}
	if members := tracker.TakeSnapshot(observations, modelMinLag, time.Unix(100, 0)).Members; slices.ContainsFunc(members, func(m MemberState) bool { return !m.IsReady }) {
		t.Errorf("members=%+v, expected all to be ready", members)
	}
}

func TestOnlyMemberThatLacksCPUAloneIsDenied(t *testing.T) {
	const lag, commonLag = 100 * time.Millisecond, 20 * time.Millisecond
	for name, test := range map[string]struct {
		use      CPUUse
		peerLag  time.Duration
		expected bool
	}{
		"quota from the start":     {CPUUse{lag, 0.1, 0}, 0, true},
		"new quota in an overload": {CPUUse{lag, 0.05, 0.2}, commonLag, true},
		"outlier in an overload":   {CPUUse{lag, 0.15, 0.12}, commonLag, false},
		"busy":                     {CPUUse{lag, 0.9, 0.2}, 0, false},
	} {
		if isDenied := test.use.ShouldGiveUp(test.peerLag, modelMinLag); isDenied != test.expected {
			t.Errorf("%s: isDenied=%t, expected %t", name, isDenied, test.expected)
		}
	}
}

func TestFirstReportOfCommonOverloadMarksNoSlowOwner(t *testing.T) {
	f := newFleetModel(1, 20, 6, 0)
	var observations []Observation
	for _, id := range f.ids {
		observations = append(observations, Observation{ID: id})
	}
	report := *f.tracker.members[f.owners[f.loads[0].Unit]].report
	report.MeanLag = 50 * time.Millisecond
	f.tracker.RecordReport(&report, f.now)
	if slices.ContainsFunc(f.tracker.TakeSnapshot(observations, modelMinLag, f.now).Members, func(m MemberState) bool { return m.IsSlowOwner }) {
		t.Error("an owner counts as slow before the others have reported")
	}
}

func TestHeadsOfRestartedFleetAreSeparatedInOneRound(t *testing.T) {
	for name, changeFleet := range map[string]func(*fleetModel){
		"no load is reported yet": func(f *fleetModel) {
			for _, id := range f.ids {
				f.removeMember(id)
				f.addMember()
			}
			f.loads, f.tracker = nil, Tracker{}
		},
		"the first member has taken ten": func(f *fleetModel) {
			for index := range 10 {
				f.table.Units[index].Member = f.table.Units[0].Member
			}
		},
	} {
		f := newFleetModel(1, 100, 20, 0)
		changeFleet(f)
		f.runRounds(1)
		if owners := (&Assignment{Units: f.table.Units}).ListMembers(); len(owners) != 20 {
			t.Errorf("%s: ownerCount=%d, expected 20", name, len(owners))
		}
	}
}

// After a split, the hash may give the owner of the busiest piece two others.
func TestHeadWithMostOfItsOwnersLoadStaysWhileOthersMove(t *testing.T) {
	f := newFleetModel(1, 20, 3, 0)
	f.loads[0].Load, f.loads[1].Load, f.loads[2].Load = 300, 20, 20
	owner := f.owners[f.loads[0].Unit]
	for index := range f.table.Units {
		f.table.Units[index].Member = owner
	}
	f.runRounds(3)
	if headCounts, _ := f.countUnits(owner); headCounts[0] != 1 || f.owners[f.loads[0].Unit] != owner {
		t.Errorf("headCount=%d at owner=%d, and the busiest head at %d, expected only that head at the owner", headCounts[0], owner, f.owners[f.loads[0].Unit])
	}
}

// The first members of a new fleet find the assignment of the previous one, and the load arrives after the others have joined.
func TestFirstMembersOfNewFleetDoNotKeepAllHeads(t *testing.T) {
	const memberCount, headCount, maxHeadCount = 600, 40, 3
	for _, remainingCount := range []int{0, 2} { // Members of the previous fleet that have not left the roster.
		f := newFleetModel(1, remainingCount+3, headCount, 0)
		loads := f.loads
		for index, id := range f.ids {
			if f.members[id].health = Down; index >= remainingCount {
				f.removeMember(id)
			}
		}
		f.loads, f.tracker = nil, Tracker{}
		for _, addedCount := range []int{4, memberCount - 4} {
			for range addedCount {
				f.addMember()
			}
			f.runRounds(10)
		}
		f.loads = loads
		f.routeLoads(f.table.Assignment)
		if headCounts, _ := f.countUnits(f.ids...); slices.Max(headCounts) > maxHeadCount {
			t.Errorf("remainingCount=%d: one member serves %d heads, expected at most %d", remainingCount, slices.Max(headCounts), maxHeadCount)
		}
	}
}

// The coordinator has failed too, so its successor knows no load of the lost heads.
func TestFailoverKeepsHeadsWithoutReportedLoadAssigned(t *testing.T) {
	const headCount = 30
	f := newFleetModel(1, 8, headCount, 0)
	failedID := f.owners[f.loads[0].Unit]
	f.members[failedID].health, f.tracker = Down, Tracker{}
	f.loads = slices.DeleteFunc(f.loads, func(load UnitLoad) bool { return f.owners[load.Unit] == failedID })
	if f.runRounds(1); len(f.table.Units) != headCount || slices.Contains(f.table.ListMembers(), failedID) {
		t.Errorf("units=%+v, expected %d, and none at member %d", f.table.Units, headCount, failedID)
	}
}
