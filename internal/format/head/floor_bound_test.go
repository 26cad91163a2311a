package head

import (
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestErasedStartKeyKeepsTrimmedFloorWithinItsScope(t *testing.T) {
	const timestamp = 100
	scope := keyrange.Range{Start: "kkey/01", End: "kkey/07"}
	trimmed := HistoryFloors{{Keys: scope, Timestamp: timestamp, Removal: RemovalTrimmed}}
	for name, test := range map[string]struct {
		floors                HistoryFloors
		erasedKey, trimmedKey string
		expectedKeys          keyrange.Range
	}{
		"lower side": {mergeFloors(trimmed, nil, "kkey/06", true), "kkey/06", "kkey/05", scope},
		"upper side": {mergeFloors(nil, trimmed, "kkey/06", true), "kkey/06", "kkey/06", scope},
		"two merges": {
			mergeFloors(nil, mergeFloors(trimmed, nil, "kkey/06", true), "kkey/03", true), "kkey/06", "kkey/05", keyrange.Range{Start: "kkey/03", End: scope.End},
		},
		"bound of the scope": {mergeFloors(trimmed, nil, "kkey/06", true), scope.End, "kkey/05", keyrange.Range{Start: scope.Start, End: "kkey/06"}},
	} {
		t.Run(name, func(t *testing.T) {
			h, _, err := DecodeHead("k", EncodeHead(&Head{Contents: Contents{FormatVersion: codec.Format4, Keys: keyrange.ForPrefix("k"), HistoryFloors: test.floors}}))
			if err != nil {
				t.Fatal(err)
			}
			if actual := h.HistoryFloors.GetMinTimestamp(keyrange.ForKey("kkey/08"), FloorFilter{}); actual != 0 {
				t.Fatalf("floor outside the scope after the merge = %d, expected 0", actual)
			}
			h.EraseStarts([]ErasedStart{{Key: test.erasedKey, Parent: "k", Next: "l"}}, 0)
			if actual := h.HistoryFloors.GetMinTimestamp(keyrange.ForKey(test.trimmedKey), FloorFilter{}); actual != timestamp {
				t.Errorf("floor of trimmedKey = %d, expected %d", actual, timestamp)
			}
			if len(h.HistoryFloors) != 1 || h.HistoryFloors[0].Keys != test.expectedKeys || slices.Contains(h.ListFloorBounds(), test.erasedKey) {
				t.Errorf("floors=%+v, expected one with the keys %+v and without the bound %q", h.HistoryFloors, test.expectedKeys, test.erasedKey)
			}
		})
	}
}

// A head in format 3 stores no Scope.
func TestErasedStartKeyKeepsFloorOfFormat3WithinItsScope(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "erased-start-widens-trimmed-floor")
	const boundary, timestamp = "kkey/06", 100
	trimmed := HistoryFloors{{Keys: keyrange.Range{Start: "kkey/01", End: "kkey/07"}, Timestamp: timestamp, Removal: RemovalTrimmed}}
	merged := &Head{Contents: Contents{FormatVersion: codec.Format3, Keys: keyrange.ForPrefix("k"), HistoryFloors: mergeFloors(trimmed, nil, boundary, false)}}
	h, _, err := DecodeHead("k", EncodeHead(merged))
	if err != nil {
		t.Fatal(err)
	}
	getMinTimestamp := func(key string) uint64 { return h.HistoryFloors.GetMinTimestamp(keyrange.ForKey(key), FloorFilter{}) }
	if actual := getMinTimestamp("kkey/08"); actual != 0 {
		t.Fatalf("floor outside the scope after the merge = %d, expected 0", actual)
	}
	h.EraseStarts([]ErasedStart{{Key: boundary, Parent: "k", Next: "l"}}, 0)
	if getMinTimestamp("kkey/05") != timestamp || slices.Contains(h.ListFloorBounds(), boundary) {
		t.Fatalf("floors=%+v, expected one that covers kkey/05, without the bound %q", h.HistoryFloors, boundary)
	}
	if getMinTimestamp("kkey/00") != 0 || getMinTimestamp("kkez") != 0 {
		t.Fatalf("floors=%+v, expected none outside [kkey/01, kkez)", h.HistoryFloors)
	}
	if actual := getMinTimestamp("kkey/08"); actual != 0 {
		bug.Errorf("floor outside the scope after the erasure = %d, expected 0", actual)
	}
}
