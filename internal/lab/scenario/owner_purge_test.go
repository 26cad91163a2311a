package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// A slow writer can presume an abort after the intent was resolved and its commit record was purged. The owner has cached that intent.
func TestOwnerDoesNotAdoptPresumedAbort(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		c.commitWithoutResolving(putValues("a=1"), withDedicatedStatus, withLongExpiry)
		view := owner.loadView(makeInternalKey("a"))
		presumed := head.Status{Attempt: view.Intents[0].Attempt, State: head.StateAborted, IsPresumed: true}
		requireNoError(c.t, c.operator.getResolver().ClearIntent(c.t.Context(), view, &view.Intents[0].Owner))
		caller.getResolver().StartResolving(view, view.Keys, presumed)
		time.Sleep(time.Second)
		status, err := owner.getResolver().DecideAttempt(c.t.Context(), presumed.Attempt)
		requireNoError(c.t, err)
		requireEqual(c.t, "state", status.State, head.StateCommitted)
	})
}
