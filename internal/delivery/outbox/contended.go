package outbox

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// getMaxRaceCount returns how many PUTs a contended request tries beside the combiner. In a head with a queue, those go
// to its first member, and in proportion to the attempts that wait for it. A lock that joins the queue has time to be combined.
func getMaxRaceCount(view *delivery.View, request *head.Request) int {
	queuedCount := 0
	for index := range view.Intents {
		if slices.ContainsFunc(view.Intents[index].Locks, func(lock head.Lock) bool { return lock.IsAdvisory }) {
			queuedCount++
		}
	}
	switch {
	case queuedCount > 1 && len(request.Locks) > 0:
		return 0
	case queuedCount > 1 && view.FindIntent(request.Owner.ID) != nil:
		return queuedCount * policy.MaxCombinerRaceCount
	}
	return policy.MaxCombinerRaceCount
}

// rejectStaleCommits ends this instance's Commits that have a stale read and no copy, and reports whether there were any.
// view must show that requests have not applied. A PUT of their rejections would race with the Commits that can succeed.
func rejectStaleCommits(ctx context.Context, view *delivery.View, requests []*delivery.Pending) (hasRejected bool) {
	for _, p := range requests {
		if p.Request.Kind != head.KindCommit || p.MayApply() {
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
