package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func TestIdempotencyRecordEndsNoWait(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, waiter := c.openInstance(), c.openInstance(ledger.WithPollInterval(scenario.RoundTrip/4))
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- waiter.WaitForChange(ctx, ledger.Query{Prefix: "a/"}) }()
		time.Sleep(time.Second / 2)
		_, err := writer.RunTransaction(ctx, putValues("c1=1", "c2=1"), ledger.WithIdempotencyPrefix("a/"), ledger.WithIdempotencyKey("key"))
		requireNoError(c.t, err)
		requireErrorIs(c.t, <-result, context.DeadlineExceeded)
	})
}
