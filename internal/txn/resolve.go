package txn

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// resolveAttempt resolves the attempt's intents in the background. After an abort,
// they are queued before it returns, so they precede the requests of the next attempt.
func (a *attempt) resolveAttempt() {
	if a.statusView == nil {
		return
	}
	if a.state == stateInDoubt {
		a.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
			status, err := a.resolver.DecideAttempt(ctx, a.owner.Attempt)
			if a.Telemetry.ReportFailure(ctx, "abort attempt", err); err == nil {
				a.resolveParts(status)
			}
		})
		return
	}
	status := a.status
	if a.state != stateCommitted {
		status = head.Status{Attempt: a.owner.Attempt, State: head.StateAborted}
		if a.lease.holdTime != 0 || slices.ContainsFunc(a.prewritten, a.mayHaveWaiters) {
			a.aborted = a.startStatusRequest(head.KindAbort, a.owner.Attempt, a.statusView)
		}
	}
	a.resolveParts(status)
}

// mayHaveWaiters reports whether others may be polling the attempt's status for the intent of p. Without an Abort, they would do so until its lease expires.
// The Abort of an attempt that has lost a race joins that race, so it is omitted for new keys, which others seldom need.
func (a *attempt) mayHaveWaiters(p *part) bool {
	return !p.isRejected && (a.retained == nil || slices.ContainsFunc(p.writes, func(write head.Write) bool { return !write.IsAbsenceCheck() && !isAppend(write) }))
}

// newStatusRequest returns a Hold or an Abort.
func (d *dependencies) newStatusRequest(kind head.RequestKind, attempt head.Attempt) *head.Request {
	request := attempt.NewStatusRequest(kind)
	request.MinTimestamp = d.store.GetConvergentMicros()
	return request
}

// startStatusRequest queues a Hold or an Abort. If that fails, the attempt's intents and hold still expire.
func (d *dependencies) startStatusRequest(kind head.RequestKind, attempt head.Attempt, view *partition.View) (done <-chan struct{}) {
	finished := make(chan struct{})
	submission := d.partitions.NewAttemptSubmission(d.newStatusRequest(kind, attempt), partition.Freshness{}, view)
	submission.SendRequest(view)
	d.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		defer close(finished)
		_, err := submission.WaitForOutcome(ctx)
		d.Telemetry.ReportFailure(ctx, "update status", err)
	})
	return finished
}

func (a *attempt) resolveParts(status head.Status) {
	if len(a.prewritten) > 0 {
		a.resolver.RememberStatus(status)
	}
	for _, p := range a.prewritten {
		if status.State == head.StateCommitted && len(selectAbsenceChecks(p.writes)) == 1 && a.resolver.ResolveInBatch(p.view, status) {
			continue
		}
		keys := p.span
		keys.Start = max(keys.Start, p.view.Keys.Start)
		// A queue for a key probably has a next call, whose Prewrite carries the Resolve.
		if status.State == head.StateCommitted && (a.repair != nil || len(a.listConflictingAttempts(p)) > 1) {
			a.resolver.StartResolvingLater(p.view, keys, status)
		} else {
			a.resolver.StartResolving(p.view, keys, status)
		}
	}
	if status.State == head.StateAborted {
		a.startReclaiming(a.uploads)
	}
}
