package head

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestHeadSplitsBehindLongPrefixes(t *testing.T) {
	for _, prefixSize := range []int{127, 128, 400, 2000} {
		for _, prefixCount := range []int{1, 2} {
			p := newPartitions(t)
			p.environment.Settings.MaxHeadSize = 1 << 30 // The heads are never flushed.
			p.commitAtRate(300, 4*time.Second, func() []string {
				return []string{strings.Repeat(string(rune('a'+p.random.IntN(prefixCount))), prefixSize) + p.drawKey()[0]}
			})
			if len(p.heads) < 4 {
				t.Errorf("prefixSize=%d prefixCount=%d: partitionCount=%d, expected at least 4", prefixSize, prefixCount, len(p.heads))
			}
		}
	}
}

func TestSamplesOfLongKeysHaveBoundedSize(t *testing.T) {
	p, maxSize := newPartitions(t), 0
	p.operation = OperationPut
	p.commitAtRate(1000, time.Second, func() []string {
		size := 0
		for _, span := range p.heads[0].Load.Samples {
			size += len(span.Start) + len(span.End)
		}
		maxSize = max(maxSize, size)
		return []string{strings.Repeat("k", 1000)}
	})
	if maxSize == 0 || maxSize > 32<<10 {
		t.Errorf("the samples had up to %d bytes, expected 1 to 32 KiB", maxSize)
	}
}

func TestUncontendedHeadSplitsOnlyForFlushBacklog(t *testing.T) {
	for _, test := range []struct{ valueSize, minCount, maxCount int }{{10, 1, 1}, {1000, 4, 8}} {
		p := newPartitions(t)
		p.isUncontended = true
		for range 500 {
			p.heads[0].Live = append(p.heads[0].Live, tree.Entry{Key: p.drawKey()[0], Value: strings.Repeat("v", test.valueSize)})
		}
		SortEntries(p.heads[0].Live)
		p.commitAtRate(300, 3*time.Second, p.drawKey)
		p.requireCount(test.minCount, test.maxCount)
	}
}
