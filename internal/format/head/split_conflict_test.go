package head

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// The head has no room for its updated values, and each of its 10 requests per second spans two key families.
func TestFullHeadSplitsThroughRequestsOnlyIfTheyCannotConflict(t *testing.T) {
	const requestCount, wallTime = 200, 20_000_000
	for name, test := range map[string]struct {
		changeHead func(*Head)
		isExpected bool
	}{
		"blind writes":       {func(*Head) {}, true},
		"rewrites":           {func(h *Head) { h.Live[0].Flags |= FlagReadModifyWrite }, false},
		"prewritten updates": {func(h *Head) { h.Intents = []Intent{{}} }, false},
		"prewritten inserts": {func(h *Head) { h.Intents, h.Load.InsertCount = []Intent{{}}, requestCount }, true},
	} {
		h := &Head{Keys: keyrange.ForPrefix("k"), Load: Load{ConflictScore: 1, Sampling: Sampling{RequestCount: requestCount}}}
		for index := range requestCount {
			h.Live = append(h.Live, tree.Entry{Key: fmt.Sprintf("ka%03d", index), Value: strings.Repeat("v", 32), Flags: tree.FlagUpdated})
			h.Load.Samples = append(h.Load.Samples, keyrange.Range{Start: h.Live[index].Key, End: fmt.Sprintf("kb%03d", index)})
		}
		test.changeHead(h)
		if separators := h.PlanSplit(config.NewConfig(), wallTime); len(separators) > 0 != test.isExpected {
			t.Errorf("%s: separators=%q, expected a split=%t", name, separators, test.isExpected)
		}
	}
}
