package outbox

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// rejectStaleCommits ends this instance's Commits of which no copy can succeed any more, and reports whether there were any.
// view must show that requests have not applied. A PUT of their rejections would race with the Commits that can succeed.
func rejectStaleCommits(ctx context.Context, view *delivery.View, requests []*delivery.Pending) (hasRejected bool) {
	for _, p := range requests {
		if p.Request.Kind != head.KindCommit || p.IsForwarded || p.IsUnattended {
			continue
		}
		if key, found := view.FindOverwrittenRead(ctx, p.Request); found {
			rejection := head.Rejection{Reason: head.ReasonStaleRead, Key: key}
			status := head.Status{Attempt: p.Request.Owner.Attempt, State: head.StateAborted, Rejection: rejection}
			p.SetOutcome(head.Outcome{Code: head.CodeDone, Status: status, Rejection: rejection}, view)
			hasRejected = true
		}
	}
	return hasRejected
}
