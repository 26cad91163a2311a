package scenario_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestClosureAboveLongestLeaseCommitsBesideWriter(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "closure-outlasts-longest-lease")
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
		if err := <-result; errors.Is(err, ledger.ErrRetryable) {
			bug.Errorf("err=%v, expected a commit within the time of %d runs", err, maxRunCount)
			c.operator.requireValues("a=" + absent)
		} else {
			requireNoError(c.t, err)
		}
	})
}
