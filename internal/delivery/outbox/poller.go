package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// headPoller waits for another instance to apply requests to the head at start, whose queue waits on wake.
type headPoller struct {
	*Service
	start string
	wake  chan struct{}

	revision             uint64
	progressAt, polledAt time.Time
}

// isStalled reports whether the head has been unchanged for timeout.
func (r *headPoller) isStalled(view *delivery.View, timeout time.Duration) bool {
	if view.Revision != r.revision {
		r.revision, r.progressAt = view.Revision, time.Now()
	}
	return view.RequestedAt.Sub(r.progressAt) > timeout
}

// shouldBypass reports whether the head is stalled, or its writer seems to lack a merge function.
func (r *headPoller) shouldBypass(view *delivery.View, requests []*delivery.Pending, timeout time.Duration) bool {
	isWaitingMerge := func(p *delivery.Pending) bool {
		return p.Request.HasMerge() && time.Since(p.EnqueuedAt) > r.store.GetDelay(policy.DeliveryTimeout)
	}
	if !r.isStalled(view, timeout) && !slices.ContainsFunc(requests, isWaitingMerge) {
		return false
	}
	r.Telemetry.CountEvent(telemetry.CombineBypassed)
	return true
}

// waitForResults waits for the next poll of the head, a new revision or a new request.
func (r *headPoller) waitForResults(ctx context.Context, requests []*delivery.Pending, minInterval time.Duration) error {
	delay := policy.RoundTimeout / 2
	for _, p := range requests {
		elapsed := time.Since(p.EnqueuedAt) + p.PostingLead
		interval := max(policy.GetResultPollInterval(elapsed, r.store.GetUsualRoundTrip()), minInterval)
		if !p.Deadline.IsZero() { // A result that is not read by then is an unknown outcome.
			interval = min(interval, max(p.Deadline.Sub(r.polledAt)/2, minInterval, r.store.GetDelay(policy.HeadRecheckInterval)))
		}
		firstDelay := r.getInterval(policy.FirstPollDelay)
		switch request := p.Request; {
		case request.Kind == head.KindAdvanceClock: // Any commit may advance the clock far enough.
			firstDelay = 0
		case request.Kind == head.KindResolve || request.Kind == head.KindHold || request.Kind == head.KindAbort: // A caller seldom waits for it.
			interval = max(interval, r.store.GetDelay(policy.HeadRecheckInterval))
		case request.Kind == head.KindPrewrite && len(request.Locks)+len(request.Owner.Participants) > 0:
			interval = max(interval, r.store.GetDelay(policy.PrewritePollInterval))
		}
		delay = min(delay, max(firstDelay-elapsed, interval-time.Since(r.polledAt)))
	}
	if delay > 0 {
		return background.SleepUnless(ctx, delay, r.wake)
	}
	r.polledAt = time.Now()
	r.host.StartReload(r.start)
	return nil
}
