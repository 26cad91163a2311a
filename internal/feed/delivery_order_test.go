package feed

import (
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// The append of the large transaction must follow that of the small one, so it cannot span batches as its put may.
func TestChangesThatMaySpanBatchesPrecedeTheAppendsOfTheirTransaction(t *testing.T) {
	const timestamp = 1000
	small, large := tree.TransactionID{1}, tree.TransactionID{2}
	expected := []tree.Entry{
		{Key: "z", Timestamp: timestamp, Transaction: large},
		{Key: head.GetAppendKey("log/", timestamp, small, 0), Timestamp: timestamp, Transaction: small},
		{Key: head.GetAppendKey("log/", timestamp, large, 0), Timestamp: timestamp, Transaction: large},
	}
	f := &follower{largeCommits: map[commitID]bool{getCommitID(&expected[0]): true}}
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		changes := []tree.Entry{expected[order[0]], expected[order[1]], expected[order[2]]}
		if f.sortForDelivery(changes); !slices.EqualFunc(changes, expected, func(first, second tree.Entry) bool { return first.Key == second.Key }) {
			t.Errorf("order=%v: keys are %q, %q and %q, expected the put and then the appends", order, changes[0].Key, changes[1].Key, changes[2].Key)
		}
	}
}
