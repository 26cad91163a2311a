package scenario_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// The first call has no option besides its key and digest. A minute later, a delayed request that could succeed arrives.
func TestOnlyConditionOrApplicationErrorUsesUpKey(t *testing.T) {
	errApplication := errors.New("the plan has no free seat")
	returnError := func(err error) closure { return func(*ledger.Tx) error { return fmt.Errorf("wrapped: %w", err) } }
	for name, test := range map[string]struct {
		run                    closure
		expected, expectedNext error
	}{
		"failed insert":       {insertValue("a", "1"), ledger.ErrKeyExists, ledger.ErrEarlierCallFailed},
		"failed add":          {incrementValues("a"), ledger.ErrConditionFailed, ledger.ErrEarlierCallFailed},
		"application's error": {returnError(errApplication), errApplication, ledger.ErrEarlierCallFailed},
		"absent key":          {func(tx *ledger.Tx) error { return getError(tx.GetValue("c")) }, ledger.ErrNotFound, ledger.ErrEarlierCallFailed},
		"large value":         {putValues("a=" + strings.Repeat("v", ledger.MaxValueSize+1)), ledger.ErrTooLarge, nil},
		"invalid write":       {putValues("=1"), ledger.ErrInvalidArgument, nil},
		"invalid read":        {func(tx *ledger.Tx) error { return getError(tx.GetValue("")) }, ledger.ErrInvalidArgument, nil},
		"retryable error":     {returnError(ledger.ErrRetryable), ledger.ErrRetryable, nil},
		"unbuilt index":       {returnError(table.ErrIndexNotReady), table.ErrIndexNotReady, nil},
		"schema mismatch":     {returnError(table.ErrSchemaMismatch), table.ErrSchemaMismatch, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				runCall := func(run closure, request string) error {
					return getError(c.openInstance().RunTransaction(c.t.Context(), run,
						ledger.WithIdempotencyKey("key"), ledger.WithRequestDigest([]byte(request))))
				}
				c.operator.commitValues("a=taken")
				requireErrorIs(c.t, runCall(test.run, "request"), test.expected)
				time.Sleep(time.Minute)
				requireErrorIs(c.t, runCall(putValues("b=1"), "request"), test.expectedNext)
				if test.expectedNext == nil {
					c.requireHistory("b", "1")
					return
				}
				requireErrorIs(c.t, runCall(putValues("b=1"), "other request"), ledger.ErrEarlierCallFailed)
				c.requireHistory("b")
			})
		})
	}
}

func TestReusableKeyRequiresKey(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		requireErrorIs(c.t, getError(c.operator.RunTransaction(c.t.Context(), putValues("a=1"), ledger.WithReusableKey())), ledger.ErrInvalidArgument)
	})
}
