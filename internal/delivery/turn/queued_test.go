package turn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
)

func TestOnlyResolveOfCommitPassesTurnWithItsVersion(t *testing.T) {
	for state, expectedValue := range map[head.State]string{head.StateCommitted: "tentative", head.StateAborted: "stored"} {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			acquireTurn := func(transaction tree.TransactionID) Grant {
				request := Request{Key: "key", Transaction: transaction, WaitTimeout: time.Hour, HoldTimeout: time.Second}
				return table.AcquireTurn(t.Context(), request, 0, func() *tree.Entry { return &tree.Entry{Value: "stored"} })
			}
			attempt, startedAt := head.Attempt{ID: tree.TransactionID{1}}, time.Now()
			acquireTurn(attempt.ID)
			intent := head.Intent{Owner: head.Owner{Attempt: attempt}, Writes: []head.TentativeWrite{{Key: "key", Value: "tentative"}}}
			resolve := &head.Request{Kind: head.KindResolve, Status: head.Status{Attempt: attempt, State: state, Timestamp: 1}}
			table.NoticeRequest(delivery.NewPending(resolve), &delivery.View{Head: &head.Head{Intents: []head.Intent{intent}}})
			grant := acquireTurn(tree.TransactionID{2})
			if waitTime := time.Since(startedAt); grant.Entry.Value != expectedValue || (waitTime == 0) != (state == head.StateCommitted) {
				t.Errorf("state=%d: value %q after %v, expected %q", state, grant.Entry.Value, waitTime, expectedValue)
			}
		})
	}
}
