package scenario_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// Close or a cancellation interrupts a failing call at each of its steps.
func TestInterruptedCallReportsFailureThatUsedUpItsKey(t *testing.T) {
	for _, expectedClass := range []error{ledger.ErrClosed, ledger.ErrRetryable} {
		unconfirmedCount := 0
		for delay := time.Millisecond; delay < 8*scenario.RoundTrip; delay += scenario.RoundTrip / 4 {
			runScenario(t, nil, func(c *cluster) {
				c.operator.commitValues("a=taken")
				caller := c.openInstance()
				ctx, cancel := context.WithTimeout(c.t.Context(), delay)
				defer cancel()
				callContext := ctx
				if errors.Is(expectedClass, ledger.ErrClosed) {
					callContext = c.t.Context()
					context.AfterFunc(ctx, func() { _ = caller.Close(ctx) }) // The call's error shows the interruption.
				}
				_, err := caller.RunTransaction(callContext, insertValue("a", "1"), ledger.WithIdempotencyKey("key"))
				time.Sleep(time.Minute)
				_, nextErr := c.operator.RunTransaction(c.t.Context(), putValues("b=1"), ledger.WithIdempotencyKey("key"))
				if nextErr == nil {
					requireErrorIs(c.t, err, expectedClass)
					requireEqual(c.t, "a failure that is not final matches ErrKeyExists", errors.Is(err, ledger.ErrKeyExists), false)
					return
				}
				requireErrorIs(c.t, nextErr, ledger.ErrEarlierCallFailed)
				requireEqual(c.t, "the repetition names the failure", strings.HasSuffix(nextErr.Error(), ledger.ErrKeyExists.Error()), true)
				if unconfirmed, isUnconfirmed := errors.AsType[*ledger.UnconfirmedFailureError](err); isUnconfirmed {
					requireErrorIs(c.t, err, expectedClass)
					err, unconfirmedCount = unconfirmed.Failure, unconfirmedCount+1
				}
				if condition, isCondition := errors.AsType[*ledger.ConditionError](err); !isCondition || condition.Key != "a" {
					c.t.Errorf("delay=%v: err=%v, expected the failed insert of key a", delay, err)
				}
			})
		}
		if unconfirmedCount == 0 {
			t.Errorf("class=%v: no call was interrupted while it stored its failure", expectedClass)
		}
	}
}
