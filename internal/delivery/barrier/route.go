package barrier

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// route keeps the requests that barriers select from the route that writes the head.
//
// A request is delayed once, and at most until the barriers that it first met have expired. All delayed requests then pass together.
type route struct {
	table  *Table
	store  *storeio.Client
	heads  delivery.Heads
	writer delivery.Route
	start  string
	wake   chan struct{}
	// deadlines has the end of each request's delay, or the zero time once it has passed.
	deadlines map[*delivery.Pending]time.Time
}

// NewRoute returns writer behind the barriers of the head at start, whose queue waits on wake. writer must decline no request.
func (t *Table) NewRoute(store *storeio.Client, heads delivery.Heads, start string, wake chan struct{}, writer delivery.Route) delivery.Route {
	return &route{table: t, store: store, heads: heads, writer: writer, start: start, wake: wake}
}

func (r *route) ReleaseRequest(p *delivery.Pending) {
	delete(r.deadlines, p)
	r.writer.ReleaseRequest(p)
}

func (r *route) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	var delay time.Duration
	r.table.updateState(r.start, func(s *headState) {
		if requests, delay = r.selectRequests(s, view, requests); len(requests) == 0 {
			return
		}
		s.batch = &batch{requests: make([]*head.Request, len(requests)), clock: view.Clock, done: make(chan struct{})}
		for index, p := range requests {
			s.batch.requests[index] = p.Request
		}
	})
	if len(requests) == 0 {
		return nil, r.waitForRelease(ctx, view, delay)
	}
	if delay > 0 {
		defer time.AfterFunc(delay, func() { background.NotifyChannel(r.wake) }).Stop()
	}
	defer r.table.updateState(r.start, func(s *headState) {
		s.finishClaimed(false)
		close(s.batch.done)
		s.batch = nil
	})
	return r.writer.DeliverRequests(ctx, view, requests)
}

// selectRequests returns the requests that may be written now, and the time until the others may, or 0.
func (r *route) selectRequests(s *headState, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, time.Duration) {
	var firstDeadline time.Time
	for _, p := range requests {
		deadline, wasDelayed := r.deadlines[p]
		switch delay := r.getDelay(s, view, p.Request); {
		case wasDelayed && delay <= 0:
			deadline = time.Time{}
			r.deadlines[p] = deadline
		case !wasDelayed && delay > 0:
			p.HasWaitedForKeys.Store(true)
			if deadline = time.Now().Add(delay); r.deadlines == nil {
				r.deadlines = map[*delivery.Pending]time.Time{}
			}
			r.deadlines[p] = deadline
		}
		if !deadline.IsZero() && (firstDeadline.IsZero() || deadline.Before(firstDeadline)) {
			firstDeadline = deadline
		}
	}
	if !time.Now().Before(firstDeadline) {
		for p := range r.deadlines {
			r.deadlines[p] = time.Time{}
		}
		return requests, 0
	}
	isTurnDelayed := false
	return slices.DeleteFunc(slices.Clone(requests), func(p *delivery.Pending) bool {
		isDelayed := !r.deadlines[p].IsZero() || p.HasTurn && isTurnDelayed
		isTurnDelayed = isTurnDelayed || isDelayed && p.HasTurn
		return isDelayed
	}), time.Until(firstDeadline)
}

// getDelay returns the time until all barriers that select request have expired.
func (r *route) getDelay(s *headState, view *delivery.View, request *head.Request) (delay time.Duration) {
	for index := range s.barriers {
		if b := &s.barriers[index]; b.delaysRequest(request, view.Clock) {
			delay = max(delay, time.Until(b.expiresAt))
		}
	}
	for index := range view.Intents {
		if in := &view.Intents[index]; in.DelaysRequest(request, view.Clock) {
			age := time.Duration(r.store.GetConvergentMicros()-in.CreatedAt) * time.Microsecond
			delay = max(delay, policy.GetStoredBarrierDelay(time.Duration(in.Expiry)*time.Microsecond, age))
		}
	}
	if delay > 0 {
		delay = min(delay, r.store.GetDelay(policy.MaxExclusiveDuration))
	}
	return delay
}

// waitForRelease sleeps for at most delay. Only a GET shows the release of a stored barrier.
func (r *route) waitForRelease(ctx context.Context, view *delivery.View, delay time.Duration) error {
	if slices.ContainsFunc(view.Intents, func(in head.Intent) bool { return in.IsBarrier() }) {
		interval := r.store.GetDelay(policy.HeadRecheckInterval)
		if delay = min(delay, interval); time.Since(view.RequestedAt) >= interval {
			r.heads.StartReload(r.start)
		}
	}
	return background.SleepUnless(ctx, delay, r.wake)
}
