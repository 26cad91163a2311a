package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// waitForOutcome returns the outcome of submission, which has been sent with the items of p. It clears each intent that blocks it.
func (a *attempt) waitForOutcome(ctx context.Context, submission *partition.Submission, p *part) (partition.Result, error) {
	for {
		result, err := submission.WaitForOutcome(ctx)
		if err != nil || result.Code != head.CodeBlocked {
			return result, err
		}
		status, err := a.waitForBlocker(ctx, &result.Blocker)
		if err != nil {
			return result, err
		}
		view := result.View
		for _, read := range p.reads {
			if a.repair != nil && status.State == head.StateCommitted && view.FindIntent(status.ID).InvalidatesRead(read, view.Revision, status.Timestamp) {
				// No copy of the request can succeed. The repair's PUT resolves the blocker's intent.
				result.Outcome = head.Outcome{Code: head.CodeDone, Rejection: head.Rejection{Reason: head.ReasonStaleRead, Key: read.Keys.Start}}
				return result, nil
			}
		}
		a.resolver.StartResolving(view, keyrange.ForKey(view.Keys.Start), status)
		submission.SendRequest(view)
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
