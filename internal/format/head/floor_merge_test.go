package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Each absorbed head has a floor of one policy, at a timestamp of its own.
func TestSuccessiveMergesLimitTrimmedFloorCount(t *testing.T) {
	const headCount, maxCount = 1000, maxRestrictedFloorCount + 1
	var floors HistoryFloors
	for index := range uint64(headCount) {
		boundary, floor := fmt.Sprintf("k%04d", index), HistoryFloor{Keys: keyrange.ForPrefix("k"), Timestamp: headCount - index, Removal: RemovalTrimmed}
		floors = mergeFloors(floors, HistoryFloors{floor}, boundary)
		if timestamp := floors.GetRemovalTimestamp(boundary, RemovalTrimmed); timestamp < floor.Timestamp {
			t.Fatalf("key=%q timestamp=%d, expected at least %d", boundary, timestamp, floor.Timestamp)
		}
	}
	if len(floors) > maxCount {
		t.Errorf("floorCount=%d, expected at most %d", len(floors), maxCount)
	}
}
