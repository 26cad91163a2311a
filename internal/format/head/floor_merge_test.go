package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Each absorbed head has a floor of one policy, at a timestamp of its own.
func TestSuccessiveMergesLimitTrimmedFloorCount(t *testing.T) {
	const headCount, maxCount = 1000, maxRestrictedFloorCount + 1
	for _, storesScope := range []bool{false, true} {
		var floors HistoryFloors
		for index := range uint64(headCount) {
			boundary, floor := fmt.Sprintf("k%04d", index), HistoryFloor{Keys: keyrange.ForPrefix("k"), Timestamp: headCount - index, Removal: RemovalTrimmed}
			floors = mergeFloors(floors, HistoryFloors{floor}, boundary, storesScope)
			if timestamp := floors.GetRemovalTimestamp(boundary, RemovalTrimmed); timestamp < floor.Timestamp {
				t.Fatalf("storesScope=%t key=%q timestamp=%d, expected at least %d", storesScope, boundary, timestamp, floor.Timestamp)
			}
			for position := 0; position < len(floors) && !storesScope; position++ {
				floors[position].Scope = keyrange.Range{}
			}
		}
		if len(floors) > maxCount {
			t.Errorf("storesScope=%t floorCount=%d, expected at most %d", storesScope, len(floors), maxCount)
		}
	}
}
