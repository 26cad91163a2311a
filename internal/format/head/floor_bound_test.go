package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestErasedStartKeyKeepsTrimmedFloorWithinItsScope(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "erased-start-widens-trimmed-floor")
	const boundary, timestamp = "kkey/06", 100
	trimmed := HistoryFloors{{Keys: keyrange.Range{Start: "kkey/00", End: "kkey/07"}, Timestamp: timestamp, Removal: RemovalTrimmed}}
	h := &Head{Contents: Contents{HistoryFloors: mergeFloors(trimmed, nil, boundary)}}
	getMinTimestamp := func(key string) uint64 { return h.HistoryFloors.GetMinTimestamp(keyrange.ForKey(key), FloorFilter{}) }
	if actual := getMinTimestamp("kkey/08"); actual != 0 {
		t.Fatalf("floor outside the scope after the merge = %d, expected 0", actual)
	}
	h.EraseStarts([]ErasedStart{{Key: boundary, Parent: "k", Next: "l"}}, 0)
	if actual := getMinTimestamp("kkey/05"); actual != timestamp {
		t.Fatalf("floor of a trimmed key = %d, expected %d", actual, timestamp)
	}
	if actual := getMinTimestamp("kkey/08"); actual != 0 {
		bug.Errorf("floor outside the scope after the erasure = %d, expected 0", actual)
	}
}
