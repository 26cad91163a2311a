package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// route posts the requests to a head that another instance writes, and polls the head for their results.
type route struct {
	headPoller
	postings map[*delivery.Pending]*Posting
}

// NewRoute returns the route to the head at start, whose queue waits on wake.
func (s *Service) NewRoute(start string, wake chan struct{}) delivery.Route {
	return &route{headPoller{Service: s, start: start, wake: wake}, map[*delivery.Pending]*Posting{}}
}

func (r *route) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if !r.shouldPost(view, requests) {
		return requests, nil
	}
	if time.Since(view.RequestedAt) > policy.MaxWriteBaseAge && slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.IsUnattended && r.postings[p] == nil }) {
		_, err := r.host.LoadHeadByStart(ctx, r.start) // The head may have moved into a group of this instance.
		return nil, err
	}
	if r.finishFailedPostings(requests) || r.shedRequests(view, requests) {
		return nil, nil
	}
	if r.postRequests(view, requests); r.shouldRace(requests) {
		return requests, nil
	}
	return nil, r.waitForResults(ctx, requests, 0)
}

// shouldRace reports whether this instance also tries a PUT of its own, because one of requests belongs to a contended
// transaction. Its rivals wait for it, and a combiner takes four round trips instead of one.
func (r *route) shouldRace(requests []*delivery.Pending) (isRacing bool) {
	for _, p := range requests {
		if posting := r.postings[p]; p.IsContended && len(p.Request.Writes)+len(p.Request.Locks) > 0 && !p.IsUnattended && posting.raceCount < policy.MaxCombinerRaceCount {
			posting.raceCount++
			p.IsLatencyCritical, isRacing = true, true
		}
	}
	return isRacing
}

func (r *route) ReleaseRequest(p *delivery.Pending) {
	if posting := r.postings[p]; posting != nil {
		posting.WithdrawRequest()
		delete(r.postings, p)
	}
}

// shouldPost reports whether requests go to a combiner, and not into a PUT of this
// instance. A former combiner forwards too, instead of racing with its successor.
func (r *route) shouldPost(view *delivery.View, requests []*delivery.Pending) bool {
	if view.Load.Group == 0 || r.Settings.CombineRate == 0 {
		return false
	}
	state := r.getCombinerState(view.Load.Group)
	if state == combinerIsAbsent {
		r.Telemetry.CountEvent(telemetry.CombineBypassed)
	}
	return state == combinerIsRemote && !r.shouldBypass(view, requests, r.extendTimeout(view.Load.Group, policy.GetBypassTimeout(view.IsCongested)))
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
		r.ReleaseRequest(p)
		p.Step.MarkQueued()
		request := *p.Request
		request.IsFromOwner = r.host.IsActingOwner(r.start)
		r.postings[p] = &Posting{entry: entry{request: &request}, hasOtherCopy: p.MayApply, repostCount: repostCount}
		unposted, p.MayApply, p.WasSent = append(unposted, r.postings[p]), true, true
	}
	if len(unposted) > 0 {
		r.postToGroup(view.Load.Group, unposted...)
	}
}

// shedRequests ends the new writes for which the combiner has no room, and reports whether there were any.
func (r *route) shedRequests(view *delivery.View, requests []*delivery.Pending) (hasShed bool) {
	if view.Load.GetRate() < policy.GetMinGroupRate(r.Settings, r.store.GetSlowRoundTrip()) && len(requests) <= policy.MaxSmallCount {
		return false // So few writes are not the cause of a combiner's lag.
	}
	for _, p := range requests {
		if !p.MayApply && !p.WasSent && len(p.Request.Writes) > 0 && r.shouldShed(view.Load.Group, p.GetPriority(), p.Deadline) {
			p.SetError(overload.ErrShed)
			hasShed = true
		}
	}
	return hasShed
}

// finishFailedPostings ends the requests whose outbox cannot be written, and reports whether there were any.
func (r *route) finishFailedPostings(requests []*delivery.Pending) (hasFailed bool) {
	for _, p := range requests {
		if r.postings[p] == nil {
			continue
		}
		if mayBeStored, err := r.postings[p].GetFailure(); err != nil {
			p.MayApply = r.postings[p].hasOtherCopy || mayBeStored
			p.WasSent, hasFailed = p.MayApply, true
			p.SetError(err)
		}
	}
	return hasFailed
}
