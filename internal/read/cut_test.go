package read

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

func newView(start, end string, revision uint64, live ...tree.Entry) *partition.View {
	return &partition.View{Contents: &head.Contents{Keys: keyrange.Range{Start: start, End: end}, Revision: revision, Live: live}}
}

// The cut knows two heads, which have since merged with a third.
func TestCutComparesEachKeyWithItsFormerHead(t *testing.T) {
	known := tree.TransactionID{1}
	c := &cut{earlier: []*partition.View{newView("a", "c", 20), newView("c", "e", 5)}, committed: []tree.TransactionID{known}}
	for name, test := range map[string]struct {
		version tree.Entry
		readEnd string
		isValid bool
	}{
		"earlier version":                 {tree.Entry{Key: "b", Revision: 20}, "e", true},
		"later version in the lower head": {tree.Entry{Key: "b", Revision: 21}, "e", false},
		"later version in the upper head": {tree.Entry{Key: "d", Revision: 6}, "e", false},
		"later resolution of a commit":    {tree.Entry{Key: "d", Revision: 25, Transaction: known}, "e", true},
		"later version outside the read":  {tree.Entry{Key: "d", Revision: 25}, "d", true},
		"keys of the third head":          {tree.Entry{Key: "f", Revision: 1}, "g", false},
	} {
		isValid, err := classifyCheck(c.checkVersions(t.Context(), nil, newView("a", "g", 30, test.version), keyrange.Range{Start: "a", End: test.readEnd}))
		if err != nil || isValid != test.isValid {
			t.Errorf("%s: isValid=%v err=%v, expected %v", name, isValid, err, test.isValid)
		}
	}
}
