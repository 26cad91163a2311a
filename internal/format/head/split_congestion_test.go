package head

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestCongestedHeadSplitsBetweenFamiliesOfFewEntities(t *testing.T) {
	for name, test := range map[string]struct {
		keys                    keyrange.Range
		firstFormat, lastPrefix string
		startCount              int
		expectedCount           int
	}{
		"five orgs and their slugs": {keyrange.Range{Start: "kindex/8", End: "l"}, "korg/%d/audit", "kslug/", 5, 2},
		"one org and its slugs":     {keyrange.Range{Start: "kindex/8", End: "l"}, "korg/%d/audit", "kslug/", 1, 1},
		"five tables of one org":    {keyrange.Range{Start: "korg/3", End: "korg/4"}, "korg/37/audit%d", "korg/37/config/", 5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartitions(t)
			p.operation, p.heads[0].Keys, p.heads[0].OriginalEnd = OperationPut, test.keys, test.keys.End
			for count := 0; count < 200 && len(p.heads) == 1; count++ {
				p.heads[0].Load.RecordCongestion()
				p.commitAtRate(100, 10*time.Millisecond, func() []string {
					return []string{fmt.Sprintf(test.firstFormat, p.random.IntN(test.startCount)), test.lastPrefix + p.drawKey()[0]}
				})
			}
			p.requireCount(test.expectedCount, test.expectedCount)
		})
	}
}

// No PUT has succeeded for 20 s, and the last flush has left one of the keys of a transaction in the buffer.
func TestReadsDoNotSplitEntityWhoseWritesAreStalled(t *testing.T) {
	p := newPartitions(t)
	h := p.heads[0]
	h.Live = []tree.Entry{{Key: "org/channel"}}
	h.Load = Load{UpdatedAt: 1, MeanInterval: maxInterval, Sampling: Sampling{Samples: []keyrange.Range{{Start: "org/audit/", End: "org/config/z"}}}}
	var keys []string
	for range 32 {
		keys = append(keys, "org/config/"+p.drawKey()[0])
	}
	if separators := h.PlanReadSplit(keys, 2*maxInterval); len(separators) > 0 {
		t.Errorf("separators=%q inside the span of the writes, expected none", separators)
	}
}
