package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestOwnerSelectsFewRepeatedMissesPerPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var misses recentMisses
		countSelected := func() (count int) {
			for index := range uint64(100) {
				if misses.recordMiss(tree.ObjectID{BaseRevision: index}) {
					count++
				}
			}
			return count
		}
		for period := range 2 {
			for pass, expected := range []int{0, 5, 5} {
				if count := countSelected(); count != expected {
					t.Errorf("period=%d, pass=%d: %d nodes are selected, expected %d", period, pass, count, expected)
				}
			}
			time.Sleep(250 * time.Millisecond)
		}
	})
}
