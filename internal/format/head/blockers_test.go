package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// newInterleavedRewrites returns a head with an intent, and a request. Each reads and writes keyCount keys of its own.
func newInterleavedRewrites(keyCount int) (*Head, *Request) {
	in, r := Intent{Owner: Owner{Attempt: Attempt{ID: tree.TransactionID{1}}}}, &Request{}
	for index := range keyCount {
		held, requested := fmt.Sprintf("k%04d/held", index), fmt.Sprintf("k%04d/requested", index)
		in.Writes, in.Locks = append(in.Writes, TentativeWrite{Key: held}), append(in.Locks, Lock{Keys: keyrange.ForKey(held)})
		r.Writes, r.Reads = append(r.Writes, Write{Key: requested}), append(r.Reads, Read{Keys: keyrange.ForKey(requested)})
	}
	return &Head{Contents: Contents{Intents: []Intent{in}}}, r
}

func TestUnrelatedItemsDoNotChangeBlockers(t *testing.T) {
	writes := []Write{{Key: "m"}, {Key: "m1"}, {Key: "m", Operation: OperationAppend}, {Key: "m0", End: "n"}, {Key: "m2", End: "m3"}}
	ranges := []keyrange.Range{keyrange.ForKey("m"), keyrange.ForKey("m2"), {Start: "m5", End: "n"}, keyrange.ForKey("z")}
	for pair := range len(writes) * len(writes) {
		for rangePair := range len(ranges) * len(ranges) {
			held, requested, locked, read := writes[pair/len(writes)], writes[pair%len(writes)], ranges[rangePair/len(ranges)], ranges[rangePair%len(ranges)]
			countBlockers := func(unrelatedCount int) int {
				h, r := newInterleavedRewrites(unrelatedCount)
				in := &h.Intents[0]
				in.Writes, in.Locks = append(in.Writes, held.getTarget()), append(in.Locks, Lock{Keys: locked})
				r.Writes, r.Reads = append(r.Writes, requested), append(r.Reads, Read{Keys: read})
				return len(h.FindBlockers(r))
			}
			if count, expected := countBlockers(maxPairwiseCount), countBlockers(0); count != expected {
				t.Errorf("held=%+v locked=%q requested=%+v read=%q: blockerCount=%d, expected %d", held, locked, requested, read, count, expected)
			}
		}
	}
}

func BenchmarkFindBlockers(b *testing.B) {
	for _, keyCount := range []int{1, 300, 4096} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			h, r := newInterleavedRewrites(keyCount)
			for b.Loop() {
				h.FindBlockers(r)
			}
		})
	}
}

func TestOnlyAReadThatCannotBecomeValidIsOverwritten(t *testing.T) {
	h := Contents{Live: []tree.Entry{{Key: "key", Revision: 5, Transaction: tree.TransactionID{2}}}}
	for name, test := range map[string]struct {
		read          Read
		isOverwritten bool
	}{
		"earlier":  {Read{Revision: 4}, true},
		"current":  {Read{Revision: 5}, false},
		"chained":  {Read{Revision: 4, Observed: []tree.TransactionID{{1}}, IsChained: true}, false},
		"observer": {Read{Revision: 4, Observed: []tree.TransactionID{{1}}}, false},
	} {
		test.read.Keys = keyrange.ForKey("key")
		if _, found := h.FindOverwrittenRead(t.Context(), &Request{Reads: []Read{test.read}}); found != test.isOverwritten {
			t.Errorf("%s: found=%t, expected %t", name, found, test.isOverwritten)
		}
	}
}
