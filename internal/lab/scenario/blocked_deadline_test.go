package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// The writer has an intent on "m" and waits for "z". Its process exits as soon as the call has timed out.
func TestBlockedWriterLeavesNoIntentAtItsDeadline(t *testing.T) {
	runScenario(t, []string{"g", "t"}, func(c *cluster) {
		blocker := c.openInstance().pauseBeforeFlip(putValues("a=1", "b=1", "z=1"))
		writer := c.openInstance()
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		_, err := writer.RunTransaction(ctx, putValues("m=2", "y=2", "z=2"))
		writer.killProcess()
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		requireEqual(c.t, "intentCount", len(c.loadHead("m").Intents), 0)
		blocker.resumeFlip().requireCommit()
		c.requireValues("z=1", "m="+absent, "y="+absent)
	}, withLongExpiry)
}
