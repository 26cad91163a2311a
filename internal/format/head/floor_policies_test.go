package head

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Each sort of the floors allocates. One sort per floor takes so long that the erasure loses every race for its head.
func TestErasureAboveManyPoliciesSortsFloorsOnce(t *testing.T) {
	const policyCount = 2000
	var floors, marked HistoryFloors
	for index := range policyCount {
		floors = append(floors, HistoryFloor{Keys: keyrange.ForPrefix(fmt.Sprintf("korg/%04d/", index)), Timestamp: uint64(1 + index), Removal: RemovalTrimmed})
	}
	scope := keyrange.ForPrefix("korg/")
	purge := Purge{Scope: scope, Ranges: []keyrange.Range{scope}, Removal: RemovalErased, MaxEndTimestamp: policyCount}
	if count := testing.AllocsPerRun(1, func() { marked = floors.markTrimmedAsErased(purge, maxFloorCount) }); count > policyCount {
		t.Errorf("allocation count=%v, expected at most %d", count, policyCount)
	}
	for _, floor := range floors {
		if !slices.ContainsFunc(marked, func(erasure HistoryFloor) bool {
			return erasure.IsErasure() && erasure.Timestamp >= floor.Timestamp && erasure.Keys.ContainsRange(floor.Keys) && scope.ContainsRange(erasure.Keys)
		}) {
			t.Fatalf("no erasure within the scope covers floor=%+v", floor)
		}
	}
}
