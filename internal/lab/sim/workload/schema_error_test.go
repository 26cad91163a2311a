package workload

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

func TestOnlyCursorOfOnlineIndexMayLoseItsHistory(t *testing.T) {
	for _, test := range []struct {
		query        checker.Query
		continuation string
		isExpected   bool
	}{{checker.Query{Index: checker.IndexOnlineGroup}, "cursor", true}, {checker.Query{Index: checker.IndexOnlineGroup}, "", false}, {checker.Query{}, "cursor", false}} {
		e := &execution{request: &checker.Request{Kind: checker.KindListPage, Continuation: test.continuation, Steps: []checker.Step{{Query: test.query}}}}
		if isExpected := e.isLostIndexHistory(ledger.ErrHistoryUnavailable); isExpected != test.isExpected {
			t.Errorf("test=%+v: isExpected=%t", test, isExpected)
		}
	}
}
