package head

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// decodeWithIndex returns h as its owner has it, and a copy without any filter.
func decodeWithIndex(t *testing.T, h *Head) (indexed, plain *Head) {
	t.Helper()
	indexed, _, err := DecodeHead(h.Keys.Start, EncodeHead(h))
	if err != nil {
		t.Fatal(err)
	}
	plain = new(*indexed)
	plain.index, plain.Intents = nil, slices.Clone(plain.Intents)
	for index := range plain.Intents {
		plain.Intents[index].keys = 0
	}
	return indexed, plain
}

// drawIndexedRequest returns a Prewrite, Commit, barrier or Resolve of a new attempt, or repeats one of earlier.
func drawIndexedRequest(random *rand.Rand, earlier []*Request) *Request {
	if len(earlier) > 0 && random.IntN(4) == 0 {
		previous := earlier[len(earlier)-1-random.IntN(min(len(earlier), 40))]
		if random.IntN(3) == 0 {
			return &Request{Kind: KindResolve, RoutingKey: "k", Status: Status{Attempt: previous.Owner.Attempt, State: StateAborted}}
		}
		return previous
	}
	id, prefix := len(earlier)+1, fmt.Sprint("k", random.IntN(60))
	owner := Owner{Attempt: Attempt{ID: tree.TransactionID{4: byte(id), 5: byte(id >> 8)}, PrimaryKey: "k", BaseRevision: 1}}
	r := &Request{Kind: KindPrewrite, ID: uint64(id), BaseRevision: 1, RoutingKey: "k", Span: keyrange.ForPrefix("k"), Owner: owner, MaxTimestamp: MaxTimestamp, IsAppendOrdered: true}
	for range 1 + random.IntN(2) {
		switch key := prefix + drawPartialViewKey(random); random.IntN(16) {
		case 0, 1:
			r.Writes = append(r.Writes, Write{Operation: OperationAppend, Key: key[:len(prefix)+1], Sequence: uint64(len(r.Writes))})
		case 2, 3:
			r.Reads = append(r.Reads, Read{Keys: keyrange.ForKey(key), Revision: MaxTimestamp})
		case 4:
			r.Reads = append(r.Reads, Read{Keys: keyrange.ForPrefix(key), Revision: MaxTimestamp})
		case 5:
			r.Writes = append(r.Writes, Write{Operation: OperationDeleteRange, Key: key, End: key + "y"})
		case 6:
			barrier := NewBarrierRequest(owner, keyrange.NewKeySet(key))
			barrier.ID = r.ID
			return barrier
		default:
			r.Writes = append(r.Writes, Write{Key: key, Value: strings.Repeat("v", 100<<10*(random.IntN(25)/24))})
		}
	}
	if random.IntN(4) == 0 {
		r.Kind = KindCommit
	}
	return r
}

func TestLookupIndexChangesNoOutcome(t *testing.T) {
	settings, blockedCount, maxIntentCount := config.NewConfig(), 0, 0
	for seed := range uint64(6) {
		random, stored := rand.New(rand.NewPCG(seed, 0)), NewHead(keyrange.Range{})
		var requests []*Request
		for wallTime := range uint64(12) {
			indexed, plain := decodeWithIndex(t, stored)
			requireEqualSelection(t, indexed, plain, drawIndexedRequest(random, requests))
			indexed, plain = indexed.MakeNextRevision(), plain.MakeNextRevision()
			for range 40 {
				r := drawIndexedRequest(random, requests)
				requests = append(requests, r)
				expected, _ := plain.ApplyRequest(t.Context(), r, &Environment{Settings: settings, WallTime: wallTime})
				if outcome, _ := indexed.ApplyRequest(t.Context(), r, &Environment{Settings: settings, WallTime: wallTime}); !reflect.DeepEqual(outcome, expected) {
					t.Fatalf("seed=%d request=%d: outcome=%+v, expected %+v", seed, r.ID, outcome, expected)
				}
				if requireEqualSelection(t, indexed, plain, r); expected.Code == CodeBlocked {
					blockedCount++
				}
			}
			if stored, maxIntentCount = indexed, max(maxIntentCount, len(plain.Intents)); !bytes.Equal(EncodeHead(indexed), EncodeHead(plain)) {
				t.Fatalf("seed=%d revision=%d: the heads differ", seed, plain.Revision)
			}
		}
	}
	if blockedCount == 0 || maxIntentCount < minSkippedIntentCount {
		t.Errorf("blockedCount=%d maxIntentCount=%d, expected conflicts among at least %d intents", blockedCount, maxIntentCount, minSkippedIntentCount)
	}
}

// requireEqualSelection checks that the reply to r has the same intents with and without filters, and every blocker on its keys.
func requireEqualSelection(t *testing.T, indexed, plain *Head, r *Request) {
	t.Helper()
	extent := &Extent{Keys: keyrange.ForPrefix("k"), Attempt: r.Owner.Attempt, HasReadLocks: true, Request: r}
	part, expected := new(NewSlice(indexed)).MakePartialView(extent), new(NewSlice(plain)).MakePartialView(extent)
	if !slices.EqualFunc(part.Intents, expected.Intents, func(first, second Intent) bool { return first.ID == second.ID }) {
		t.Fatalf("request=%d: the reply has %d intents, expected the same %d as without filters", r.ID, len(part.Intents), len(expected.Intents))
	}
	for index := range plain.Intents {
		if in := &plain.Intents[index]; part.FindIntent(in.ID) == nil && (in.HasWriteIn(part.IntentKeys) || in.conflictsWith(r, plain.Clock+1)) {
			t.Fatalf("request=%d IntentKeys=%q: the reply lacks intent %x", r.ID, part.IntentKeys, in.ID)
		}
	}
}

func TestReplyToPrewriteOmitsIntentsBetweenItsKeys(t *testing.T) {
	h := NewHead(keyrange.Range{})
	for index, key := range []string{"a", "m", "z"} {
		h.placeIntent(Owner{Attempt: Attempt{ID: tree.TransactionID{byte(index + 1)}}}, []TentativeWrite{{Key: key}}, nil)
	}
	r := &Request{Kind: KindPrewrite, RoutingKey: "a", Span: keyrange.Range{Start: "a", End: "z\x00"}, Writes: []Write{{Key: "a"}, {Key: "z"}}}
	part := new(NewSlice(h)).MakePartialView(&Extent{Keys: r.Span, Request: r})
	if len(part.Intents) != 2 || part.HasIntentsIn(keyrange.ForKey("m")) {
		t.Errorf("intentCount=%d IntentKeys=%q, expected 2 intents and a range without m", len(part.Intents), part.IntentKeys)
	}
}

func TestMergedHeadFindsRecordsOfAbsorbedOne(t *testing.T) {
	lower, upper := NewHead(keyrange.Range{End: "m"}), NewHead(keyrange.Range{Start: "m"})
	owner := Owner{Attempt: Attempt{ID: tree.TransactionID{1}, PrimaryKey: "n", BaseRevision: 1}}
	for id := range uint64(minIndexedCount) {
		lower.addResult(Result{RequestID: id, BaseRevision: 1})
	}
	lower.placeIntent(owner, []TentativeWrite{{Key: "a"}}, nil)
	upper.placeIntent(owner, []TentativeWrite{{Key: "n"}}, nil)
	upper.setStatus(Status{Attempt: owner.Attempt, State: StateCommitted})
	merged, _ := decodeWithIndex(t, lower)
	merged = merged.MakeNextRevision()
	merged.absorbNeighbor(upper, 0)
	if merged.findStatus(owner.Attempt) == nil {
		t.Error("the merged head lacks the status of the upper one")
	}
	if merged.FindIntent(owner.ID).keys.excludesKeys(keyProbes{hashKey("n")}) {
		t.Error("the filter of the united intent excludes a key of the upper head")
	}
}
