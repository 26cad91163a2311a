package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The listings alone start at many keys.
func TestOwnedSplitKeepsTransactionsOfOneEntityWhole(t *testing.T) {
	var spans []keyrange.Range
	for _, listed := range []string{"b", "f", "c", "e", "g", "d", "f", "b"} {
		spans = append(spans, keyrange.Range{Start: "korg/a", End: "korg/z"}, keyrange.ForPrefix("korg/"+listed))
	}
	if separators := NewHead(keyrange.Range{Start: "k"}).PlanOwnedSplit(spans, 2); len(separators) > 0 {
		t.Errorf("separators=%q, expected none", separators)
	}
}
