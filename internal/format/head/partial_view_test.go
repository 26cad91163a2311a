package head

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// drawPartialViewKey returns keys before, among and after the appends of a few prefixes.
func drawPartialViewKey(random *rand.Rand) string {
	suffixes := []string{"", "\x00", "@", appendMarker, appendMarker + "0", appendMarker + "00000000000005", "@01", "x"}
	return string(rune('a'+random.IntN(4))) + suffixes[random.IntN(len(suffixes))]
}

func drawPartialViewRange(random *rand.Rand) keyrange.Range {
	for {
		key := drawPartialViewKey(random)
		choices := []keyrange.Range{keyrange.ForKey(key), keyrange.ForPrefix(key), {Start: key}, {Start: key, End: drawPartialViewKey(random)}}
		if keys := choices[random.IntN(len(choices))]; !keys.IsEmpty() {
			return keys
		}
	}
}

// drawBusyHead returns a head in which each of attempts may have an intent and a status.
func drawBusyHead(random *rand.Rand) (h *Head, attempts []Attempt) {
	h = NewHead(keyrange.Range{})
	for index := range byte(5) {
		attempt := Attempt{ID: tree.TransactionID{index + 1}, BaseRevision: 1}
		if attempts = append(attempts, attempt); random.IntN(2) == 0 {
			h.Statuses = append(h.Statuses, Status{Attempt: attempt, State: StateCommitted})
		}
		in := Intent{Owner: Owner{Attempt: attempt}, MinTimestamp: random.Uint64N(10)}
		for range random.IntN(3) {
			switch key := drawPartialViewKey(random); random.IntN(5) {
			case 0:
				in.Writes = append(in.Writes, TentativeWrite{Key: key[:1], IsAppend: true})
			case 1:
				in.Locks = append(in.Locks, Lock{Keys: keyrange.ForKey(key)})
			case 2:
				in.Writes = append(in.Writes, TentativeWrite{Key: key, End: max(key+"x", drawPartialViewKey(random))})
			default:
				in.Writes = append(in.Writes, TentativeWrite{Key: key})
			}
		}
		if len(in.Writes)+len(in.Locks) > 0 {
			h.Intents = append(h.Intents, in)
		}
	}
	return h, attempts
}

// A partial view has all that its extent asks for. Any other answer is that of the head, or is declined.
func TestPartialViewMatchesItsHead(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, attempts := drawBusyHead(random)
		extent := Extent{Keys: drawPartialViewRange(random), Attempt: []Attempt{{}, attempts[0]}[random.IntN(2)], HasReadLocks: seed%2 == 0}
		if seed%3 == 0 {
			extent.BatchKeys = EncodeKeys([]string{drawPartialViewKey(random), drawPartialViewKey(random)})
		}
		partialView := new(NewSlice(h)).MakePartialView(&extent)
		if !partialView.HasIntentsIn(extent.Keys) || slices.ContainsFunc(extent.BatchKeys.DecodeKeys(), func(key string) bool { return !partialView.HasIntentsIn(keyrange.ForKey(key)) }) {
			t.Fatalf("seed=%d: IntentKeys=%q, expected to contain %q", seed, partialView.IntentKeys, extent.Keys)
		}
		for _, in := range h.Intents {
			keys := drawPartialViewRange(random)
			isRequired := in.Attempt == extent.Attempt || extent.HasReadLocks && in.HasLockIn(extent.Keys) || in.HasWriteIn(extent.Keys) || in.HasWriteIn(keys) && partialView.HasIntentsIn(keys)
			if isRequired && partialView.FindIntent(in.ID) == nil {
				t.Fatalf("seed=%d extent=%q IntentKeys=%q: the partial view omits %+v", seed, extent.Keys, partialView.IntentKeys, in)
			}
		}
		for _, attempt := range attempts {
			expected, _ := h.GetStatus(t.Context(), nil, attempt) // A complete head above its watermark reads no node.
			status, err := partialView.GetStatus(t.Context(), nil, attempt)
			isDeclined := errors.Is(err, failure.ErrNotInPartialView) && attempt != extent.Attempt && partialView.FindIntent(attempt.ID) == nil
			if !isDeclined && (err != nil || status != expected) {
				t.Fatalf("seed=%d: status=%+v err=%v, expected %+v", seed, status, err, expected)
			}
		}
	}
}
