package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// resolveAttempt resolves the attempt's intents in the background. After an abort,
// they are queued before it returns, so they precede the requests of the next attempt.
func (a *attempt) resolveAttempt() {
	if a.statusView == nil {
		return
	}
	if a.isInDoubt {
		a.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
			status, _, err := a.resolver.AbortAttempt(ctx, a.owner.Attempt)
			if a.Telemetry.ReportFailure(ctx, "abort attempt", err); err == nil {
				a.resolveParts(status)
			}
		})
		return
	}
	status := a.status
	if status.State != head.StateCommitted {
		status = head.Status{Attempt: a.owner.Attempt, State: head.StateAborted}
		if a.hasHold || a.hasWaitHold.Load() || a.owner.IsWide() { // Others may be polling the status.
			a.startStatusRequest(head.KindAbort)
		}
	}
	a.resolveParts(status)
}

// startStatusRequest queues the attempt's Hold or Abort. If that fails, the attempt's intents and hold still expire.
func (a *attempt) startStatusRequest(kind head.RequestKind) {
	request := &head.Request{Kind: kind, RoutingKey: a.owner.PrimaryKey, BaseRevision: a.owner.BaseRevision, Owner: a.owner}
	submission := a.newSubmission(request)
	submission.SendRequest(a.statusView)
	a.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
		_, err := submission.WaitForOutcome(ctx)
		a.Telemetry.ReportFailure(ctx, "update status", err)
	})
}

func (a *attempt) resolveParts(status head.Status) {
	if len(a.prewritten) > 0 {
		a.resolver.RememberStatus(status)
	}
	for _, p := range a.prewritten {
		keys := p.span
		keys.Start = max(keys.Start, p.view.Keys.Start)
		if a.repair != nil && status.State == head.StateCommitted {
			a.resolver.StartResolvingLater(keys, status)
		} else {
			a.resolver.StartResolving(p.view, keys, status)
		}
	}
	if status.State == head.StateAborted && len(a.uploads) > 0 {
		// Nobody reads the values of an aborted attempt. A sweep finds those that are missed here.
		a.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
			a.Telemetry.ReportFailure(ctx, "reclaim values", a.partitions.Objects.ReclaimObjects(ctx, a.uploads))
		})
	}
}
