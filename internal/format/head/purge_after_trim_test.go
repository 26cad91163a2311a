package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestErasureRaisesFloorForPreviouslyTrimmedVersions(t *testing.T) {
	const trimTimestamp = 5
	trimmed, erased := keyrange.ForPrefix("kuser/"), keyrange.ForPrefix("kuser/ada/")
	h := &Head{}
	h.HistoryFloors = HistoryFloors{{Keys: trimmed, Timestamp: trimTimestamp, Removal: RemovalTrimmed}}
	request := &Request{Edit: &Edit{Purge: Purge{ID: 1, Ranges: keyrange.Set{erased}, Scope: erased, Removal: RemovalErased, MaxTimestamp: 9, MaxEndTimestamp: 9}}}
	h.applyPurge(request, maxFloorCount)
	h.recordCompaction(&Compaction{PurgeNumber: 1}, maxFloorCount) // The erasure finds no version.
	for key, expected := range map[string]uint64{"kuser/ada/email": trimTimestamp, "kuser/bob/email": 0} {
		if timestamp := h.HistoryFloors.GetRemovalTimestamp(key, RemovalErased); timestamp != expected {
			t.Errorf("key=%q erasureTimestamp=%d, expected %d", key, timestamp, expected)
		}
	}
}
