package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

const (
	// A posted request is rarely applied before resultDelay. From then on its
	// sender polls the head, at a lower rate after slowPollDelay.
	resultDelay      = 90 * time.Millisecond
	slowPollDelay    = 350 * time.Millisecond
	slowPollInterval = 60 * time.Millisecond
	repostDelay      = 700 * time.Millisecond
	// A late Commit polls latePollDivisor times as often.
	latePollDivisor = 4
	// Each poll of a large head costs more CPU than the milliseconds that it saves.
	largeHeadSize   = 128 << 10
	maxPollSlowdown = 2
	// A sender writes the head itself if that has not changed for stallDelay, or if a
	// merge has waited for mergeFunctionTimeout, because the combiner may lack the function.
	stallDelay           = 1200 * time.Millisecond
	mergeFunctionTimeout = 500 * time.Millisecond
)

// route posts the requests to a head that another instance writes, and polls the head for their results.
type route struct {
	*Service
	start    string
	wake     chan struct{}
	postings map[*delivery.Pending]*Posting

	revision             uint64
	progressAt, polledAt time.Time
}

// NewRoute returns the route to the head at start, whose queue waits on wake.
func (s *Service) NewRoute(start string, wake chan struct{}) delivery.Route {
	return &route{Service: s, start: start, wake: wake, postings: map[*delivery.Pending]*Posting{}}
}

func (r *route) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if !r.shouldPost(view, requests) {
		return requests, nil
	}
	return nil, r.postRequests(ctx, view, requests)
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
	if view.Load.Group == 0 || r.Settings.CombineRate == 0 || r.host.IsActingOwner(r.start) {
		return false
	}
	if view.Revision != r.revision {
		r.revision, r.progressAt = view.Revision, time.Now()
	}
	state := r.getCombinerState(view.Load.Group)
	if state == combinerIsSelf {
		return false
	}
	isWaitingMerge := func(p *delivery.Pending) bool {
		return p.Request.HasMerge() && time.Since(p.EnqueuedAt) > r.store.ScaleDelay(mergeFunctionTimeout)
	}
	if state == combinerIsAbsent || view.RequestedAt.Sub(r.progressAt) > r.store.ScaleDelay(stallDelay) || slices.ContainsFunc(requests, isWaitingMerge) {
		r.Telemetry.CountEvent(telemetry.CombineBypassed)
		return false
	}
	return true
}

// postRequests posts the requests that are not in the outbox of view's group, and
// waits for the next poll of the head, a new revision or a new request.
func (r *route) postRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) error {
	if time.Since(view.RequestedAt) > delivery.MaxWriteBaseAge && slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.IsUnattended && r.postings[p] == nil }) {
		_, err := r.host.LoadHeadByStart(ctx, r.start) // The head may have moved into a group of this instance.
		return err
	}
	if r.finishFailedPostings(requests) {
		return nil
	}
	var unposted []*delivery.Pending
	var contents []*head.Request
	for _, p := range requests {
		r.adoptConditionalCommit(view, p)
		if posting := r.postings[p]; posting == nil || !posting.ReachesHead(view) || time.Since(posting.PostedAt) > r.store.ScaleDelay(repostDelay) {
			r.ReleaseRequest(p)
			unposted, contents = append(unposted, p), append(contents, p.Request)
		}
	}
	if len(contents) > 0 {
		for index, posting := range r.postToGroup(view.Load.Group, contents) {
			p := unposted[index]
			r.postings[p], posting.hasOtherCopy, p.MayApply, p.WasSent = posting, p.MayApply, true, true
		}
	}
	slowdown := min(max(float64(view.MemorySize)/largeHeadSize, 1), maxPollSlowdown)
	delay := delivery.RoundTimeout / 2
	for _, p := range requests {
		interval := r.Settings.ResultPollInterval
		if time.Since(p.EnqueuedAt) > slowPollDelay || p.Request.Kind == head.KindResolve {
			interval = slowPollInterval
		} else if p.IsLateCommit(r.store) {
			interval = time.Duration(float64(interval) * slowdown / latePollDivisor)
		}
		delay = min(delay, max(resultDelay-time.Since(p.EnqueuedAt), r.store.ScaleDelay(interval)-time.Since(r.polledAt)))
	}
	if delay > 0 {
		return background.SleepUnless(ctx, delay, r.wake)
	}
	r.polledAt = time.Now()
	r.host.StartReload(r.start)
	return nil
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
