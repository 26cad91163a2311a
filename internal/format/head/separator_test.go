package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestStartKeyHoldsNoIndexValue(t *testing.T) {
	for _, test := range []struct {
		lower, upper    tuple.Tuple
		expectedAllowed bool
	}{
		{tuple.Tuple{1, "ada@test"}, tuple.Tuple{2, "ada@test"}, true},
		{tuple.Tuple{70_000, "ada@test"}, tuple.Tuple{70_000, "adb@test"}, true},
		{tuple.Tuple{256, []byte("first")}, tuple.Tuple{256, []byte("second")}, true},
		{tuple.Tuple{1, true, 65_535, "", "acme"}, tuple.Tuple{1, true, 65_535, "", "globex"}, true},
		{tuple.Tuple{1, 4_915_100_000}, tuple.Tuple{1, 4_915_200_000}, true},
		{tuple.Tuple{1, 4_915_100_000}, tuple.Tuple{1, 4_915_100_001}, false},
		{tuple.Tuple{1, 4_915_100_000, "acme"}, tuple.Tuple{1, 4_915_100_000, "globex"}, false},
		{tuple.Tuple{1, "ada@test", "acme"}, tuple.Tuple{1, "ada@test", "globex"}, false},
		{tuple.Tuple{1, "user1"}, tuple.Tuple{1, "user2"}, false},
		{tuple.Tuple{1, "user1x"}, tuple.Tuple{1, "user2"}, false},
		{tuple.Tuple{1, "ada@test"}, tuple.Tuple{1, "ada@test.example"}, false},
	} {
		lower, _ := tuple.EncodeTuple(test.lower)
		upper, _ := tuple.EncodeTuple(test.upper)
		if start, isAllowed := FindStartKey(IndexEntryPrefix+lower, IndexEntryPrefix+upper); isAllowed != test.expectedAllowed {
			t.Errorf("lower=%v upper=%v: start=%q isAllowed=%t, expected %t", test.lower, test.upper, start, isAllowed, test.expectedAllowed)
		}
		if start, isAllowed := FindStartKey("k"+lower, "k"+upper); !isAllowed {
			t.Errorf("start=%q of plain keys is refused", start)
		}
	}
}

func TestSplitCopiesNoCursorOfOtherKeys(t *testing.T) {
	keys := keyrange.Range{Start: "ka", End: "kz"}
	for start, expectedCursor := range map[string]string{"kb": "ksecret", "kt": ""} {
		h := NewHead(keys)
		h.RangeDeletions, h.Purges = RangeDeletions{{DeletedRange: DeletedRange{Keys: keys}, Cursor: "ksecret"}}, []Purge{{Ranges: keyrange.Set{keys}, Cursor: "ksecret"}}
		if h.restrictKeys(keyrange.Range{Start: start, End: keys.End}); h.RangeDeletions[0].Cursor != expectedCursor || h.Purges[0].Cursor != expectedCursor {
			t.Errorf("start=%q: deletions=%+v purges=%+v, expected the cursor %q", start, h.RangeDeletions, h.Purges, expectedCursor)
		}
	}
}
