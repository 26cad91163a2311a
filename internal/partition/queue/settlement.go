package queue

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// settlement precedes the routes that work on a stored revision. It declines the requests whose outcome that does not show.
type settlement struct{ queue *Queue }

// NewSettlement returns the route that finishes the requests whose outcome a stored revision shows.
func (q *Queue) NewSettlement() delivery.Route { return settlement{q} }

func (settlement) ReleaseRequest(*delivery.Pending) {}

func (s settlement) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if view == nil || slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.MinRevision > view.Revision }) {
		_, err := s.queue.table.host.LoadHeadByStart(ctx, s.queue.Start)
		return nil, err
	}
	declined := s.queue.settleRequests(view, requests)
	if s.queue.waitForNextCommits(ctx, requests) {
		return nil, nil
	}
	return declined, nil
}

// settleRequests finishes the requests whose outcome the stored revision shows, and
// returns the others. Resolves come first and blocked requests last, so that one
// PUT can both clear an intent and apply what waits for it. Only a Freeze or a Split follows those.
func (q *Queue) settleRequests(view *delivery.View, requests []*delivery.Pending) []*delivery.Pending {
	var resolves, others, blocked, rangeChanges []*delivery.Pending
	isResolving := func(id tree.TransactionID) bool {
		return slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.Request.Kind == head.KindResolve && p.Request.Status.ID == id })
	}
	for _, p := range requests {
		outcome := view.Head.FindOutcome(p.Request)
		switch {
		case outcome.Code == head.CodeBlocked && (p.IsUnattended || isResolving(outcome.Blocker.ID) || q.keepBlockedCommit(p, &outcome.Blocker)):
			p.HasWaitedForKeys.Store(true)
			blocked = append(blocked, p)
		case outcome.Code != head.CodeNotApplied:
			p.SetOutcome(outcome, view)
		case time.Since(p.EnqueuedAt) > q.table.store.GetDelay(policy.OverloadTimeout) && view.Head.IsOverloaded(p.Request, q.table.store.Settings):
			p.SetOutcome(head.Outcome{Code: head.CodeOverloaded}, view)
		case p.Request.Kind == head.KindResolve:
			resolves = append(resolves, p)
		case p.Request.Kind == head.KindFreeze || p.Request.Kind == head.KindSplit:
			rangeChanges = append(rangeChanges, p)
		default:
			others = append(others, p)
		}
	}
	return slices.Concat(resolves, others, blocked, rangeChanges)
}
