package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

func TestClosureAboveLongestLeaseTimesOutBesideWriter(t *testing.T) {
	const duration, maxRunCount = 25 * time.Second, 10
	runScenario(t, threePartitions, func(c *cluster) {
		slow, adder, result := c.openInstance(), c.openInstance(), make(chan error, 1)
		go func() {
			ctx, cancel := context.WithTimeout(c.t.Context(), maxRunCount*duration)
			defer cancel()
			_, err := slow.RunTransaction(ctx, joinClosures(copyValue("b", "a"), func(*ledger.Tx) error {
				time.Sleep(duration)
				return nil
			}))
			result <- err
		}()
		for ; len(result) == 0; time.Sleep(time.Second) {
			adder.commitTransaction(incrementValues("b"))
		}
		requireErrorIs(c.t, <-result, ledger.ErrRetryable)
		c.operator.requireValues("a=" + absent)
	})
}
