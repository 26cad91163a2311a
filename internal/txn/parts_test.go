package txn

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

func TestPartWhoseViewWasSplitIsPlannedAgain(t *testing.T) {
	for end, expected := range map[string]bool{"kb": true, "kc": false} {
		p := &part{view: &partition.View{Contents: &head.NewHead(keyrange.Range{Start: "k", End: end}).Contents}, span: keyrange.ForKey("kb")}
		if isStale := hasLostKeys([]*part{p}); isStale != expected {
			t.Errorf("end=%q: hasLostKeys=%t, expected %t", end, isStale, expected)
		}
	}
}
