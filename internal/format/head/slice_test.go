package head

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func drawSliceEntries(random *rand.Rand, makeKey func(string) string) (entries []tree.Entry) {
	for range random.IntN(20) {
		entries = append(entries, tree.Entry{Key: makeKey(drawPartialViewKey(random)), Value: fmt.Sprint(random.IntN(2))})
	}
	SortEntries(entries)
	return slices.CompactFunc(entries, func(first, second tree.Entry) bool { return first.Key == second.Key })
}

// A follower applies the changes of unrelated revisions in turn.
func TestSliceMatchesItsHeadAfterEachChange(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		bounds := drawPartialViewRange(random)
		var senderBase, receiverBase *Slice
		for range 4 {
			h, _ := drawBusyHead(random)
			h.Live = drawSliceEntries(random, strings.Clone)
			h.History = drawSliceEntries(random, func(key string) string { return GetVersionKey(key, 1) })
			h.TreeVersion = random.Uint64N(2)
			h.LiveRoot = tree.Root{{ID: tree.ObjectID{BaseRevision: h.TreeVersion}}}
			current := NewSlice(h)
			var e codec.Encoder
			PutSlice(&e, &current, senderBase, bounds)
			d := codec.TakeBytes(e.Bytes)
			received := GetSlice(d, "", receiverBase, bounds)
			if err := d.FinishDecoding(); err != nil || !slices.Equal(received.Live, tree.SelectEntries(h.Live, bounds)) ||
				!slices.Equal(received.History, tree.SelectEntries(h.History, GetHistoryRange(bounds))) ||
				!slices.Equal(received.LiveRoot, h.LiveRoot) || received.Summaries != current.Summaries {
				t.Fatalf("seed=%d bounds=%q: received %+v with err=%v, expected a slice of %+v", seed, bounds, received.Contents, err, h)
			}
			extent := Extent{Keys: drawPartialViewRange(random)}
			if !received.CanAnswer(&extent) && bounds.ContainsRange(extent.Keys) {
				t.Fatalf("seed=%d: the slice %q cannot answer %q", seed, bounds, extent.Keys)
			}
			if received.CanAnswer(&extent) {
				part, keys := received.MakePartialView(&extent), drawPartialViewRange(random)
				for _, in := range h.Intents {
					if (in.HasWriteIn(extent.Keys) || in.HasWriteIn(keys) && part.HasIntentsIn(keys)) && part.FindIntent(in.ID) == nil {
						t.Fatalf("seed=%d bounds=%q extent=%q: the partial view omits %+v", seed, bounds, extent.Keys, in)
					}
				}
			}
			senderBase, receiverBase = &current, &received
		}
	}
}

func TestSliceOmitsRetainedEntries(t *testing.T) {
	const valueSize = 1000
	h := NewHead(keyrange.Range{})
	h.Live = []tree.Entry{{Key: "a", Value: strings.Repeat("x", valueSize)}}
	current := NewSlice(h)
	var e codec.Encoder
	if PutSlice(&e, &current, &current, keyrange.ForKey("a")); len(e.Bytes) >= valueSize {
		t.Errorf("an unchanged slice takes %d bytes, expected fewer than its value's %d", len(e.Bytes), valueSize)
	}
}
