package placement

import (
	"cmp"
	"flag"
	"maps"
	"slices"
	"testing"
)

var comparedMemberCount = flag.Int("placement.members", 60, "fleet size in TestStoredAssignmentMovesLessThanComputedOnes")

// computeByHash is the placement of version 0.2.
func computeByHash(ids []MemberID, loads []UnitLoad) map[uint64]MemberID {
	owners := map[uint64]MemberID{}
	for _, load := range loads {
		owners[load.Unit] = RankMembers(ids, load.Unit)[0]
	}
	return owners
}

// computeWithBound is the alternative without stored state: each unit, heads first, goes to the best member that has no more than the others.
func computeWithBound(ids []MemberID, loads []UnitLoad) map[uint64]MemberID {
	var available []MemberID
	owners := map[uint64]MemberID{}
	for _, load := range loads {
		if len(available) == 0 {
			available = slices.Clone(ids)
		}
		owners[load.Unit] = RankMembers(available, load.Unit)[0]
		available = slices.DeleteFunc(available, func(id MemberID) bool { return id == owners[load.Unit] })
	}
	return owners
}

func getPeakLoad(owners map[uint64]MemberID, loads []UnitLoad) float64 {
	sums := map[MemberID]float64{}
	for _, load := range loads {
		sums[owners[load.Unit]] += load.Load
	}
	return slices.Max(slices.Collect(maps.Values(sums)))
}

// The figures are in journal/placement.md.
func TestStoredAssignmentMovesLessThanComputedOnes(t *testing.T) {
	headCount := min(*comparedMemberCount*7/30, 140)
	for name, compute := range map[string]func([]MemberID, []UnitLoad) map[uint64]MemberID{"hash": computeByHash, "bounded hash": computeWithBound} {
		f := newFleetModel(1, *comparedMemberCount, headCount, headCount*45/14)
		owners, moveCount := compute(f.ids, f.loads), 0
		f.replaceMembers(60, func() {
			next := compute(f.ids, f.loads)
			for _, load := range f.loads[:headCount] {
				if next[load.Unit] != owners[load.Unit] {
					moveCount++
				}
			}
			owners = next
		})
		f.runRounds(10)
		t.Logf("%s: %.2f moves per head, peak load %.0f", name, float64(moveCount)/float64(headCount), getPeakLoad(owners, f.loads))
		t.Logf("stored: %.2f moves per head, %.2f per replica, peak load %.0f, %d PUTs of %d bytes", float64(f.headMoveCount)/float64(headCount),
			float64(f.replicaMoveCount)/float64(len(f.loads)-headCount), getPeakLoad(f.owners, f.loads), f.writeCount, f.writtenSize/cmp.Or(f.writeCount, 1))
		if f.headMoveCount >= moveCount {
			t.Errorf("headMoveCount=%d, expected fewer than the %d of the %s", f.headMoveCount, moveCount, name)
		}
	}
}
