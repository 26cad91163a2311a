package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// The sender of an early Commit, or one with a cached head, has not seen the intent.
func TestCommitBesideRemoteAppendIsRejectedUnlessOrdered(t *testing.T) {
	for isOrdered, expected := range map[bool]Reason{false: ReasonAppendOrder, true: ReasonNone} {
		h := NewHead(keyrange.Range{Start: "a", End: "b"}).MakeNextRevision()
		h.placeIntent(Owner{Attempt: Attempt{ID: tree.TransactionID{1}, PrimaryKey: "c"}}, []TentativeWrite{{Key: "a/log", IsAppend: true}}, nil)
		write := Write{Operation: OperationAppend, Key: "a/log"}
		outcome, _ := h.ApplyRequest(t.Context(), &Request{
			Kind: KindCommit, RoutingKey: "a", Span: keyrange.ForKey(write.GetRoutingKey()), Writes: []Write{write},
			Owner: Owner{Attempt: Attempt{ID: tree.TransactionID{2}, PrimaryKey: "a"}}, MaxTimestamp: MaxTimestamp, IsAppendOrdered: isOrdered,
		}, &Environment{Settings: config.NewConfig()})
		if outcome.Code != CodeDone || outcome.Rejection.Reason != expected {
			t.Errorf("isOrdered=%v: code=%d reason=%d, expected reason %d", isOrdered, outcome.Code, outcome.Rejection.Reason, expected)
		}
	}
}
