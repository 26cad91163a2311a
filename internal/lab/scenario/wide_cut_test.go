package scenario_test

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
)

// Allocations measure the work of the search, because it takes no virtual time.
func TestSearchForWideCutDoesNotCheckAllHeadsForEachCandidate(t *testing.T) {
	const partitionCount, maxFactor = 300, 30
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, partitionCount)
		measureAllocatedBytes := func(changedIndexes ...int) uint64 {
			var before, after runtime.MemStats
			reader := c.openInstance()
			runtime.ReadMemStats(&before)
			requireNoError(t, reader.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
				entries, err := tx.GetRange(ledger.Query{})
				for ; len(changedIndexes) > 0; changedIndexes = changedIndexes[1:] {
					c.operator.commitValues(formatOrgKey(changedIndexes[0]) + "=1")
				}
				requireEqual(t, "entries", len(entries), partitionCount)
				return err
			}))
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		unchanged, changed := measureAllocatedBytes(), measureAllocatedBytes(1, 50)
		t.Logf("allocated bytes: %d without a change, %d with two", unchanged, changed)
		if changed > maxFactor*unchanged {
			t.Errorf("two changes multiply the allocated bytes by %d, expected at most %d", changed/unchanged, maxFactor)
		}
	})
}
