package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// route posts the requests to a head that another instance writes, and polls the head for their results.
type route struct {
	headPoller
	postings map[*delivery.Pending]*Posting
	// bypassRank is this sender's random position in policy.GetBypassSpread, or 0 before the first posting.
	bypassRank float64
}

// NewRoute returns the route to the head at start, whose queue waits on wake.
func (s *Service) NewRoute(start string, wake chan struct{}) delivery.Route {
	return &route{headPoller: headPoller{Service: s, start: start, wake: wake}, postings: map[*delivery.Pending]*Posting{}}
}

func (r *route) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if !r.shouldPost(view, requests) {
		return requests, nil
	}
	if slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.IsUnattended }) {
		return nil, r.dropReceivedRequests(ctx, view, requests)
	}
	if rejectStaleCommits(ctx, view, requests) || r.finishFailedPostings(requests) {
		return nil, nil
	}
	if r.postRequests(view, requests); r.shouldRace(view, requests) {
		return requests, nil
	}
	return nil, r.waitForResults(ctx, requests, 0)
}

// dropReceivedRequests ends the requests that were posted to this instance as a former combiner of the head. Their
// senders see the new group with their next poll, and a successor in the same group reads the outboxes again.
func (r *route) dropReceivedRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) error {
	for _, p := range requests {
		if p.IsUnattended && view.RequestedAt.Before(p.EnqueuedAt) {
			_, err := r.host.LoadHeadByStart(ctx, r.start) // The head may have moved into a group of this instance.
			return err
		} else if p.IsUnattended {
			p.SetOutcome(head.Outcome{}, view)
		}
	}
	return nil
}

// shouldRace reports whether this instance also tries a PUT of its own, because one of requests belongs to a contended
// transaction. Its rivals wait for it, and a combiner takes four round trips instead of one. It spares a combiner
// that is late, because a lost race would cost that one its whole backlog.
func (r *route) shouldRace(view *delivery.View, requests []*delivery.Pending) (isRacing bool) {
	for _, p := range requests {
		if posting := r.postings[p]; p.IsContended && len(p.Request.Writes)+len(p.Request.Locks) > 0 && posting.raceCount < getMaxRaceCount(view, p.Request) {
			posting.raceCount++
			p.IsLatencyCritical, isRacing = true, true
		}
	}
	return isRacing && !view.IsCongested && r.EstimateDelay(view.Load.Group) == 0
}

func (r *route) ReleaseRequest(p *delivery.Pending) {
	if posting := r.postings[p]; posting != nil {
		posting.WithdrawRequest()
		r.updateState(posting.recordDelayLocked)
		delete(r.postings, p)
	}
}

// shouldPost reports whether requests go to a combiner, and not into a PUT of this instance.
func (r *route) shouldPost(view *delivery.View, requests []*delivery.Pending) bool {
	if view.Load.Group == 0 || r.Settings.CombineRate == 0 {
		return false
	}
	state := r.getCombinerState(view.Load.Group)
	if state == combinerIsAbsent {
		r.Telemetry.CountEvent(telemetry.CombineBypassed)
	}
	if state != combinerIsRemote {
		return false
	}
	timeout := r.extendTimeout(view.Load.Group, policy.GetBypassTimeout(view.IsCongested))
	if r.bypassRank == 0 {
		r.bypassRank = r.Settings.GetRandomFraction()
	}
	timeout += time.Duration(r.bypassRank * float64(policy.GetBypassSpread(view.Load.GetRate(), view.MemorySize-r.Settings.FlushSize)))
	if r.isStalled(view, timeout) {
		r.updateState(func() { r.getGroupLocked(view.Load.Group).stalledAt = time.Now() })
	}
	return !r.shouldBypass(view, requests, timeout)
}

// postRequests posts the requests that are not in the outbox of view's group.
func (r *route) postRequests(view *delivery.View, requests []*delivery.Pending) {
	var unposted []*Posting
	for _, p := range requests {
		r.adoptConditionalCommit(view, p)
		posting, repostCount := r.postings[p], 0
		if posting != nil && posting.ReachesHead(view) {
			// Only a head that was read after the timeout shows a loss. A slow poll does not.
			if view.RequestedAt.Sub(posting.PostedAt) < r.extendTimeout(view.Load.Group, policy.GetRepostTimeout(posting.repostCount)) {
				continue
			}
			repostCount = posting.repostCount + 1
		}
		var firstPostedAt time.Time
		if posting != nil {
			posting.WithdrawRequest()
			firstPostedAt = posting.firstPostedAt
		}
		p.Step.MarkQueued()
		request := *p.Request
		request.IsFromOwner = r.host.IsActingOwner(r.start)
		r.postings[p] = &Posting{entry: entry{request: &request}, repostCount: repostCount, firstPostedAt: firstPostedAt}
		unposted, p.WasSent = append(unposted, r.postings[p]), true
		p.AddCopy()
	}
	if len(unposted) > 0 {
		r.postToGroup(view.Load.Group, unposted...)
	}
}

// finishFailedPostings ends the requests whose outbox cannot be written, and reports whether there were any.
func (r *route) finishFailedPostings(requests []*delivery.Pending) (hasFailed bool) {
	for _, p := range requests {
		if r.postings[p] == nil {
			continue
		}
		if mayBeStored, err := r.postings[p].GetFailure(); err != nil {
			if !mayBeStored {
				p.RetractCopy()
			}
			p.WasSent, hasFailed = p.MayApply(), true
			p.SetError(err)
		}
	}
	return hasFailed
}
