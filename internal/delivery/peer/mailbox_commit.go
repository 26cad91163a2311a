package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// A mailbox may repeat a Commit, so only a stored status ends the doubt about one. Its caller would need further
// calls for that, each of half a second or more. The owner therefore decides the attempt, and replies with its status.

// applyMailboxCommit is applyRequest for a Commit from a mailbox. It aborts an attempt that the head refuses, or
// has not applied while a reply can still arrive. If the outcome is not head.CodeDone, its Status may be final.
func (o *Owner) applyMailboxCommit(ctx context.Context, view *delivery.View, f *forwardedRequest) (delivery.Result, error) {
	attempt, searchContext := f.request.Owner.Attempt, ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		timeout := max(remaining-o.mailboxes.GetUsualCallTime(), remaining/2)
		// The Abort follows the Commit in the queue, and ends it if that is still waiting for space or nodes.
		timer := time.AfterFunc(timeout, func() { _, _ = o.abortAttempt(ctx, view, attempt) })
		defer timer.Stop()
		var cancel context.CancelFunc
		searchContext, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if f.request.AbsenceRevision == 0 {
		f.request.AbsenceRevision = o.searchAbsence(searchContext, view, f.request)
	}
	result, err := o.applyRequest(ctx, view, f)
	if err != nil || result.Code == head.CodeDone || result.Code == head.CodeBlocked || result.Code == head.CodeUnsupported || !hasStatus(result.View, attempt) {
		return result, err // The caller sends the Commit again.
	}
	if result.Code != head.CodeBelowWatermark { // serveRequest adds the status to that.
		if decided, err := o.abortAttempt(ctx, result.View, attempt); err == nil {
			result.Status = o.findStatus(ctx, decided.View, attempt)
		}
	}
	return result, nil // Without a status, the caller decides the attempt.
}

func (o *Owner) abortAttempt(ctx context.Context, view *delivery.View, attempt head.Attempt) (delivery.Result, error) {
	request := attempt.NewStatusRequest(head.KindAbort)
	request.ID = o.Settings.GetRandom() | 1
	return o.applyRequest(ctx, view, &forwardedRequest{request: request})
}

func hasStatus(view *delivery.View, attempt head.Attempt) bool {
	return view.IsActive() && view.OwnsStatusOf(attempt)
}
