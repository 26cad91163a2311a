package head

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// 20 intents of 60 KB are about 5 MB/s of transactions that span several heads.
func TestCoarseHeadHasSpaceForConcurrentMediumIntents(t *testing.T) {
	for _, test := range []struct {
		isCoarse, expectedBlocked bool
		requestSize               int
	}{{false, true, 60_000}, {true, false, 60_000}, {true, true, 400_000}} {
		h := NewHead(keyrange.ForPrefix("k"))
		h.Load.IsCoarse = test.isCoarse
		for index := range 20 {
			in := Intent{Writes: []TentativeWrite{{Key: fmt.Sprint("k", index), Value: strings.Repeat("v", 60_000)}}}
			in.ID[0] = byte(index + 1)
			h.Intents = append(h.Intents, in)
		}
		blockers := h.FindBlockers(&Request{Kind: KindPrewrite, Writes: []Write{{Operation: OperationPut, Key: "kz", Value: strings.Repeat("v", test.requestSize)}}})
		if len(blockers) > 0 != test.expectedBlocked {
			t.Errorf("%+v: blockerCount=%d", test, len(blockers))
		}
	}
}
