package head

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestStartKeyContainsNoElementOfRecordKeyOrIndexEntry(t *testing.T) {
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
		parent, _ := tuple.EncodeTuple(tuple.Tuple{"orgs", 2, "acme@test", 4_915_100_000})
		for _, prefix := range []string{IndexEntryPrefix, "tr", "tc", "tg" + parent + "r", "tg" + parent + "l"} {
			if start, isAllowed := FindStartKey(prefix+lower, prefix+upper); isAllowed != test.expectedAllowed {
				t.Errorf("lower=%v upper=%v: start=%q isAllowed=%t, expected %t", test.lower, test.upper, start, isAllowed, test.expectedAllowed)
			}
		}
	}
}

func TestStartKeyContainsNoRecognizableIdentifierOfUnstructuredKey(t *testing.T) {
	parent, _ := tuple.EncodeTuple(tuple.Tuple{"orgs", 1, "acme"})
	for commonPrefix, expectedAllowed := range map[string]bool{
		"user/ada@acme.test/device/": false,
		"phone/+4915100000/call/":    false,
		"015100000000:":              false,
		"user/ada.":                  true,
		"org/37a1b2c3/config/":       true,
		"org/000000000042/config/":   true,
		"day/20270108/":              true,
		"order/17000000000":          true,
		"@":                          true,
	} {
		for _, prefix := range []string{"k" + commonPrefix, "tg" + parent + "i" + commonPrefix} {
			if start, isAllowed := FindStartKey(prefix+"1x", prefix+"7x"); isAllowed != expectedAllowed {
				t.Errorf("start=%q isAllowed=%t, expected %t", start, isAllowed, expectedAllowed)
			}
		}
	}
}

func TestIsolationOfLargeRequestLeavesNoIdentifierInStartKeys(t *testing.T) {
	record, _ := tuple.EncodeTuple(tuple.Tuple{"devices", "secret"})
	h, settings := NewHead(keyrange.Range{Start: "t"}), config.NewConfig()
	h.Load.IsCoarse, h.Load.MeanInterval = true, 1
	r := &Request{Span: keyrange.ForPrefix("tr" + record), Writes: []Write{{Value: strings.Repeat("v", 2*settings.MaxHeadSize)}}}
	if separators := h.PlanIsolation(r, settings); len(separators) != 2 || strings.Contains(strings.Join(separators, ""), "secret") {
		t.Errorf("separators=%q, expected 2 without the record key", separators)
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
