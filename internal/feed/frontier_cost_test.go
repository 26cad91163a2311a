package feed

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A cursor that listed and sorted all later keys made the delivery of a large transaction quadratic.
func TestFrontierInsideLargeTransactionCollectsOnlyNextKey(t *testing.T) {
	const timestamp, batchSize, wholeKey = 1000, 10, "key-000004a"
	large, keys := tree.TransactionID{1}, keyrange.ForPrefix("key-")
	f := &follower{
		largeCommits: map[commitID]bool{getCommitID(&tree.Entry{Timestamp: timestamp, Transaction: large}): true},
		scanned:      frontier{{keys, timestamp}}, delivered: frontier{{keys, timestamp - 1}},
	}
	countAllocations := func(restCount int) float64 {
		changes := []tree.Entry{{Key: wholeKey, Timestamp: timestamp, Transaction: tree.TransactionID{2}}}
		for index := range batchSize + restCount {
			changes = append(changes, tree.Entry{Key: fmt.Sprintf("key-%06d", index), Timestamp: timestamp, Transaction: large})
		}
		f.sortForDelivery(changes)
		next := f.computeFrontier(changes[:batchSize], changes[batchSize:])
		for index, change := range changes {
			if isDelivered := next.selectRange(keyrange.ForKey(change.Key)).getMinTimestamp() == timestamp; isDelivered != (index < batchSize) {
				t.Fatalf("restCount=%d key=%q isDelivered=%t, expected only the first %d changes", restCount, change.Key, isDelivered, batchSize)
			}
		}
		return testing.AllocsPerRun(20, func() { f.computeFrontier(changes[:batchSize], changes[batchSize:]) })
	}
	// Collecting 50,000 keys grows a slice over 20 times.
	if shortCount, longCount := countAllocations(1), countAllocations(50_000); longCount > shortCount+5 {
		t.Errorf("allocationCount=%v with 50,000 later changes, expected about %v as with one", longCount, shortCount)
	}
}
