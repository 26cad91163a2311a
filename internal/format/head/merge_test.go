package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The attempt has committed in the upper head without writing there, and its append is still an intent in the lower.
func TestCommittedAppendStaysVisibleToAppendersAfterAbsorb(t *testing.T) {
	const prefix, timestamp = "ka/", 1000
	lower, upper := NewHead(keyrange.Range{Start: "k", End: "kb"}), NewHead(keyrange.Range{Start: "kb"})
	owner := Owner{Attempt: Attempt{ID: [12]byte{1}, PrimaryKey: "kb"}}
	lower.placeIntent(owner, []TentativeWrite{{Key: prefix, IsAppend: true}}, nil)
	status := Status{Attempt: owner.Attempt, State: StateCommitted, Timestamp: timestamp}
	upper.addVersions(nil, status)
	upper.setStatus(status)

	lower.absorbNeighbor(upper, 1)
	if len(lower.GetRemoteAppenders(prefix, [12]byte{})) == 0 && lower.MaxCommitTimestamp < timestamp {
		t.Errorf("MaxCommitTimestamp=%d and no remote appender, expected a bound of at least %d", lower.MaxCommitTimestamp, timestamp)
	}
}

// With a and c in one intent, validation would take b, from a third Prewrite, as read.
func TestSecondPrewriteWithWritesIsRejected(t *testing.T) {
	h, environment := NewHead(keyrange.Range{Start: "k"}), &Environment{Settings: config.NewConfig()}
	for index, expected := range []Reason{ReasonNone, ReasonSecondPrewrite} {
		key := []string{"ka", "kc"}[index]
		request := &Request{ID: uint64(index + 1), RoutingKey: key, Span: keyrange.ForKey(key), Writes: []Write{{Key: key}}}
		if outcome, _ := h.ApplyRequest(t.Context(), request, environment); outcome.Code != CodeDone || outcome.Rejection.Reason != expected {
			t.Errorf("key=%q: outcome=%+v, expected reason %d", key, outcome, expected)
		}
	}
}

func absorbInto(lower, upper *Head) *Head {
	merged := lower.MakeNextRevision()
	merged.absorbNeighbor(upper, 1)
	return merged
}

func TestCommittedAppendOfFrozenHeadStaysVisibleToAppenders(t *testing.T) {
	lower, upper := NewHead(keyrange.Range{Start: "k", End: "kb"}), NewHead(keyrange.Range{Start: "kb"})
	upper.placeIntent(Owner{Attempt: Attempt{PrimaryKey: "ka"}}, []TentativeWrite{{Key: "kb/", IsAppend: true}}, nil)
	lower.Clock = 1000
	if merged := absorbInto(lower, upper); merged.MaxCommitTimestamp < lower.Clock {
		t.Errorf("MaxCommitTimestamp=%d, expected at least %d", merged.MaxCommitTimestamp, lower.Clock)
	}
}

// The Purge applied after a split had taken half of its keys. Its result must not stand for those once they have returned.
func TestPurgeFromBeforeMergeIsSentAgain(t *testing.T) {
	lower, upper := NewHead(keyrange.Range{Start: "k", End: "kb"}), NewHead(keyrange.Range{Start: "kb"})
	request := &Request{Kind: KindPurge, ID: 1, BaseRevision: 1, RoutingKey: "k", Edit: &Edit{Purge: Purge{Ranges: keyrange.Set{{Start: "k"}}}}}
	lower.ApplyRequest(t.Context(), request, &Environment{Settings: config.NewConfig()})
	if outcome := absorbInto(lower, upper).FindOutcome(request); outcome.Code != CodeBelowWatermark {
		t.Errorf("code=%d, expected CodeBelowWatermark", outcome.Code)
	}
}

func TestAbsorbLowersNoReclaimHorizon(t *testing.T) {
	lower, upper := NewHead(keyrange.Range{Start: "k", End: "kb"}), NewHead(keyrange.Range{Start: "kb"})
	lower.setStatus(Status{Attempt: Attempt{PrimaryKey: "ka", BaseRevision: 1}, Timestamp: 1})
	upper.Revision, upper.LowWatermark = 100, 90
	if horizon := absorbInto(lower, upper).GetReclaimHorizon(); horizon != upper.LowWatermark {
		t.Errorf("horizon=%d, expected %d", horizon, upper.LowWatermark)
	}
}

// A Commit or a Resolve finds one intent per attempt, and would leave the writes of a second one behind.
func TestAbsorbUnitesIntentsOfOneAttempt(t *testing.T) {
	lower, upper := NewHead(keyrange.Range{Start: "k", End: "kb"}), NewHead(keyrange.Range{Start: "kb"})
	owner := Owner{Attempt: Attempt{ID: [12]byte{1}, PrimaryKey: "ka"}}
	lower.placeIntent(owner, []TentativeWrite{{Key: "ka"}}, nil)
	upper.placeIntent(owner, []TentativeWrite{{Key: "kb"}}, nil)
	if merged := absorbInto(lower, upper); len(merged.Intents) != 1 || len(merged.FindIntent(owner.ID).Writes) != 2 {
		t.Errorf("intents=%+v, expected one with both writes", merged.Intents)
	}
}
