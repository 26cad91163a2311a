package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestTrimGivesPendingErasureItsFloor(t *testing.T) {
	const trimTimestamp = 5
	trimmed, erased := keyrange.ForPrefix("kuser/"), keyrange.ForPrefix("kuser/ada/")
	h := &Head{Purges: []Purge{
		{ID: 1, Ranges: keyrange.Set{trimmed}, Scope: trimmed, Removal: RemovalTrimmed, MaxTimestamp: trimTimestamp, MaxEndTimestamp: trimTimestamp},
		{ID: 2, Ranges: keyrange.Set{erased}, Scope: erased, Removal: RemovalErased, MaxTimestamp: 9, MaxEndTimestamp: 9},
	}}
	h.recordCompaction(&Compaction{PurgeNumber: 1, Floor: HistoryFloor{Keys: trimmed, Timestamp: trimTimestamp, Removal: RemovalTrimmed}}, maxFloorCount)
	h.recordCompaction(&Compaction{PurgeNumber: 1}, maxFloorCount) // The erasure finds no version.
	for key, expected := range map[string]uint64{"kuser/ada/email": trimTimestamp, "kuser/bob/email": 0} {
		if timestamp := h.HistoryFloors.GetRemovalTimestamp(key, RemovalErased); timestamp != expected {
			t.Errorf("key=%q erasureTimestamp=%d, expected %d", key, timestamp, expected)
		}
	}
}
