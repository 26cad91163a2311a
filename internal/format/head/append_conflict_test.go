package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A closure in a turn can learn the ID and the timestamp of a transaction before that has sent its append.
func TestAppendIsBlockedByTentativeWriteOfItsKey(t *testing.T) {
	w, appenderID := newWriter(t), tree.TransactionID{0xff}
	add := w.makeRequest(KindPrewrite, GetAppendKey("log", 100, appenderID, 0))
	w.storeRequest(add)
	commit := w.makeRequest(KindCommit, "log")
	commit.Owner.ID, commit.Timestamp, commit.Span = appenderID, 100, keyrange.ForPrefix("log")
	commit.Writes = []Write{{Operation: OperationAppend, Key: "log", Value: "5"}}
	if outcome := w.storeRequest(commit); outcome.Code != CodeBlocked || outcome.Blocker.ID != add.Owner.ID {
		t.Errorf("outcome=%+v, expected that the add blocks the append", outcome)
	}
}
