package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
)

func generateIDs(count int) (ids []MemberID) {
	for random := rand.New(rand.NewPCG(1, 2)); len(ids) < count; {
		ids = append(ids, MakeMemberID(random.Uint64(), true))
	}
	return ids
}

func TestOwnershipIsUniformAndFallsToTheSecondRank(t *testing.T) {
	const meanCount = 1000
	ids := generateIDs(100)
	ownedCounts, successors := make([]int, len(ids)), map[MemberID]bool{}
	for unit := range uint64(meanCount * len(ids)) {
		ranked := RankMembers(ids, unit)
		expected := ranked[0]
		if ownedCounts[slices.Index(ids, expected)]++; expected == ids[0] {
			expected, successors[ranked[1]] = ranked[1], true
		}
		if owner := RankMembers(ids[1:], unit)[0]; owner != expected {
			t.Fatalf("unit %d: owner=%d without the first member, expected %d", unit, owner, expected)
		}
	}
	if low, high := slices.Min(ownedCounts), slices.Max(ownedCounts); low < 0.85*meanCount || high > 1.15*meanCount || len(successors) < 95 {
		t.Fatalf("members own %d to %d units, and one member has %d successors", low, high, len(successors))
	}
}

func TestOwnerIsAssignedMemberThenSpareThenHash(t *testing.T) {
	const unit = 7
	ids := append(generateIDs(3), MakeMemberID(1, false))
	ranked, healths := RankMembers(ids[:3], unit), map[MemberID]Health{0: Down}
	table := NewTable(ids, &Assignment{Units: []Unit{{unit, unit, ranked[2]}}, Spares: ranked[1:2]})
	for _, step := range []struct {
		id       MemberID
		health   Health
		expected MemberID
	}{
		{ranked[2], Healthy, ranked[2]}, {ranked[2], Degraded, ranked[1]}, {ranked[1], Down, ranked[0]},
		{ranked[0], Degraded, ranked[2]}, {ranked[2], Down, ranked[0]}, {ranked[0], Down, 0},
	} {
		healths[step.id] = step.health
		if owner := table.FindOwner(unit, func(id MemberID) Health { return healths[id] }); owner != step.expected {
			t.Errorf("healths=%v: owner=%d, expected %d", healths, owner, step.expected)
		}
	}
}

func TestStoredAssignmentDecodes(t *testing.T) {
	expected := &Assignment{Version: 9, Coordinator: 7, Units: []Unit{{3, 3, 7}, {5, 3, 8}}, Spares: []MemberID{6}, Drained: []MemberID{4}}
	for _, body := range [][]byte{codec.SealEnvelope('A', []byte("\x09\x07"+"\x02\x03\x00\x07\x05\x03\x08"+"\x01\x06"+"\x01\x04")), EncodeAssignment(expected)} {
		if decoded, err := DecodeAssignment(body); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("assignment=%v err=%v, expected %v", decoded, err, expected)
		}
	}
}

func FuzzDecodePlacement(f *testing.F) {
	f.Add(fuzztest.GetPayload(f, codec.KindAssignment, EncodeAssignment(newFleetModel(1, 4, 2, 2).table.Assignment)))
	f.Add(EncodeReport(&Report{Member: 7, Units: []UnitLoad{{1, 2, 3}}, Unreachable: []MemberID{8}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		body := codec.SealEnvelope(codec.KindAssignment, payload)
		fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			_, err := DecodeAssignment(body)
			return err
		})
		fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			_, err := DecodeReport(codec.NewDecoder(string(payload)))
			return err
		})
	})
}

func BenchmarkFindOwner(b *testing.B) {
	f := newFleetModel(1, 600, 140, 450)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		f.table.FindOwner(f.loads[index%len(f.loads)].Unit, f.getHealth)
	}
}

func BenchmarkPlanningRound(b *testing.B) {
	for _, size := range []struct{ memberCount, headCount, replicaCount int }{{600, 140, 700}, {1200, 700, 840}, {3000, 1500, 3500}} {
		b.Run(fmt.Sprint(size.memberCount), func(b *testing.B) {
			f := newFleetModel(1, size.memberCount, size.headCount, size.replicaCount)
			for b.Loop() {
				f.runRounds(1)
			}
			b.ReportMetric(float64(len(f.table.GetEncoding())), "B/assignment")
		})
	}
}
