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
