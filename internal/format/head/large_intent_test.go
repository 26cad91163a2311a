package head

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestPartialViewOfLargeIntentHasEveryWriteInIntentKeys(t *testing.T) {
	const keyCount = 90
	getKey := func(index int) string { return fmt.Sprintf("k%03d", index) }
	var in Intent
	for index := 0; index < keyCount; index += 9 {
		in.Writes = append(in.Writes, TentativeWrite{Key: getKey(index), Value: strings.Repeat("x", 4000)},
			TentativeWrite{Key: getKey(index + 2), IsAppend: true}, TentativeWrite{Key: getKey(index + 4), End: getKey(index + 7)})
		in.Locks = append(in.Locks, Lock{Keys: keyrange.ForKey(getKey(index + 1)), IsExclusive: true})
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(in.Writes), func(first, second int) { in.Writes[first], in.Writes[second] = in.Writes[second], in.Writes[first] })
	in.ID[0] = 1
	slice := NewSlice(&Head{Contents: Contents{Intents: []Intent{in}}})
	for start := range keyCount {
		for _, keys := range []keyrange.Range{keyrange.ForKey(getKey(start)), keyrange.ForPrefix(getKey(start) + appendMarker), {Start: getKey(start), End: getKey(start + 12)}} {
			view := slice.MakePartialView(&Extent{Keys: keys, Attempt: in.Attempt})
			trimmed := view.FindIntent(in.ID)
			if !view.HasIntentsIn(keys) || len(trimmed.Writes) == 0 || len(trimmed.Writes) > len(in.Writes)/3 {
				t.Fatalf("keys=%q: IntentKeys=%q writeCount=%d, expected a range with keys and 1 to %d writes", keys, view.IntentKeys, len(trimmed.Writes), len(in.Writes)/3)
			}
			for _, write := range in.Writes {
				if write.overlapsRange(view.IntentKeys, 0) && !slices.Contains(trimmed.Writes, write) {
					t.Errorf("keys=%q IntentKeys=%q: the write of %q is missing", keys, view.IntentKeys, write.Key)
				}
			}
			if in.HasLockIn(keys) != trimmed.HasLockIn(keys) {
				t.Errorf("keys=%q: locks=%v, expected those in keys", keys, trimmed.Locks)
			}
		}
	}
}
