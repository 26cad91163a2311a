package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// submitRequest sends submission, clearing each intent that blocks it. onQueued
// runs after the first SendRequest. repairableReads has the reads of a prewrite that can be repaired.
func (a *attempt) submitRequest(
	ctx context.Context, submission *partition.Submission, view *partition.View, repairableReads []head.Read, onQueued func(),
) (partition.Result, error) {
	if a.owner.IsWide() {
		submission.MarkLatencyCritical()
	}
	submission.SendRequest(view)
	for onQueued(); ; submission.SendRequest(view) {
		result, err := submission.WaitForOutcome(ctx)
		if err != nil || result.Code != head.CodeBlocked {
			return result, err
		}
		status, err := a.waitForBlocker(ctx, &result.Blocker)
		if err != nil {
			return result, err
		}
		view = result.View
		for _, read := range repairableReads {
			if status.State == head.StateCommitted && view.FindIntent(status.ID).InvalidatesRead(read, view.Revision, status.Timestamp) {
				// No copy of the request can succeed. The repair's PUT resolves the blocker's intent.
				result.Outcome = head.Outcome{Code: head.CodeDone, Rejection: head.Rejection{Reason: head.ReasonStaleRead, Key: read.Keys.Start}}
				return result, nil
			}
		}
		a.resolver.StartResolving(view, keyrange.ForKey(view.Keys.Start), status)
	}
}

// waitForBlocker returns the final status of blocker. A wide or repairable attempt
// that waits for an older one records a hold, which tells its own older waiters to wound it.
func (a *attempt) waitForBlocker(ctx context.Context, blocker *head.Owner) (head.Status, error) {
	if (a.owner.IsWide() || a.repair != nil) && blocker.HasPriorityOver(&a.owner) && !a.resolver.IsKnownFinal(blocker.Attempt) && !a.hasWaitHold.Swap(true) {
		a.Telemetry.CountEvent(telemetry.CommitWaiting)
		a.startStatusRequest(head.KindHold)
	}
	return a.resolver.WaitForBlocker(ctx, &a.owner, blocker)
}

// waitForWritersAhead clears the intents in view that precede the advisory locks of p.
func (a *attempt) waitForWritersAhead(ctx context.Context, view *partition.View, p *part) error {
	for _, writer := range view.GetWritersAhead(a.owner.ID, p.locks) {
		status, err := a.waitForBlocker(ctx, &writer)
		if err != nil {
			return err
		}
		a.resolver.StartResolving(view, keyrange.ForKey(view.Keys.Start), status)
	}
	return nil
}
