// Package queue has an instance's requests to each head, and offers them to that head's routes.
package queue

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/keyed"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// maxQueuedCount bounds the requests that wait in one instance.
const maxQueuedCount = 16384

// Host is the instance that the queues work for. Its first five methods are called under the lock of a queue.
type Host interface {
	// NewRoutes returns the routes of a new queue, in the order in which they are offered its requests.
	NewRoutes(q *Queue) []delivery.Route
	// GetCachedView returns the cached view of the head at start, or nil.
	GetCachedView(start string) *delivery.View
	// TakeDeferredRequests returns the requests that wait for another request to the head at start.
	TakeDeferredRequests(start string) []*delivery.Pending
	// NoticeQueuedRequest sees the requests to a head in queue order. view may be nil.
	NoticeQueuedRequest(p *delivery.Pending, view *delivery.View)
	// RerouteResolve sends a deferred Resolve, which view's head refuses, to the head that has its routing key now.
	RerouteResolve(view *delivery.View, request *head.Request)
	// WaitForFirstRound may delay a new queue, so that more requests share its first PUT.
	WaitForFirstRound(ctx context.Context, start string)
	// LoadHeadByStart returns a fresh view of the head that starts at start, in any phase.
	LoadHeadByStart(ctx context.Context, start string) (*delivery.View, error)
}

// Table has the queue of each head that has open requests.
type Table struct {
	store       *storeio.Client
	host        Host
	states      keyed.Map[state]
	queuedCount atomic.Int64
}

// state is the part of a queue that its lock guards.
type state struct {
	// queue is nil if no goroutine serves the head.
	queue *Queue
	// view is complete, or nil.
	view     *delivery.View
	requests []*delivery.Pending
	// usesStore means that, at the start of the last round, some request had been sent through the store.
	usesStore bool
}

// Queue is an instance's requests to one head. In each round, its goroutine offers them to the routes in order.
type Queue struct {
	// Start is the start key of the head.
	Start string
	// Wake signals a new request or a new revision.
	Wake chan struct{}

	table  *Table
	routes []delivery.Route
	// answeredAt is when the queue last answered a forwarded Commit, or was created.
	answeredAt time.Time
	// sufficientDelay is the limit of the wait at answeredAt if all callers returned within it, and otherwise 0.
	sufficientDelay time.Duration
	// blockedUntil is when the wait of the last blocked Commit ends, or nil.
	blockedUntil atomic.Pointer[time.Time]
}

// NewTable returns a Table without queues.
func NewTable(store *storeio.Client, host Host) *Table { return &Table{store: store, host: host} }

func (t *Table) updateState(start string, update func(*state)) {
	t.states.UpdateState(start, func(s *state) bool {
		update(s)
		return s.queue != nil
	})
}

// EnqueueRequests queues the deferred requests of the head at start, and then requests. view may be nil.
func (t *Table) EnqueueRequests(start string, view *delivery.View, requests ...*delivery.Pending) {
	t.updateState(start, func(s *state) {
		if s.queue == nil {
			s.queue = &Queue{table: t, Start: start, Wake: make(chan struct{}, 1), answeredAt: time.Now()}
			s.view, s.queue.routes = t.host.GetCachedView(start), t.host.NewRoutes(s.queue)
			t.store.Tasks.StartGoroutine(s.queue.serveRequests)
		}
		if view != nil && !view.IsPartial() {
			s.view = delivery.SelectLaterView(s.view, view)
		}
		for _, p := range append(t.host.TakeDeferredRequests(start), requests...) {
			if t.queuedCount.Load() >= maxQueuedCount && len(p.Request.Writes) > 0 {
				p.SetOutcome(head.Outcome{Code: head.CodeOverloaded}, view)
				continue
			}
			if inject := t.store.Settings.InjectBacklog; t.isBehindBacklog(p, s) || inject != nil && p.IsForwarded && len(p.Request.Writes) > 0 && inject() {
				p.SetError(overload.ErrBacklog)
				continue
			}
			s.requests = append(s.requests, p)
			t.queuedCount.Add(1)
			t.host.NoticeQueuedRequest(p, s.view)
		}
		background.NotifyChannel(s.queue.Wake)
	})
}

// OfferView gives a complete view to the queue of its head, if there is one.
func (t *Table) OfferView(view *delivery.View) {
	t.updateState(view.Keys.Start, func(s *state) {
		if s.queue != nil && (s.view == nil || view.Revision > s.view.Revision) {
			background.NotifyChannel(s.queue.Wake)
		}
		s.view = delivery.SelectLaterView(s.view, view)
	})
}

// WakeQueues starts the next round of every queue that is waiting.
func (t *Table) WakeQueues() {
	for _, start := range t.states.ListKeys() {
		t.WakeQueue(start)
	}
}

// WakeQueue is WakeQueues for the head at start.
func (t *Table) WakeQueue(start string) {
	t.updateState(start, func(s *state) {
		if s.queue != nil {
			background.NotifyChannel(s.queue.Wake)
		}
	})
}

func (q *Queue) serveRequests(ctx context.Context) {
	q.table.host.WaitForFirstRound(ctx, q.Start)
	for {
		view, requests := q.takeRequests()
		if len(requests) == 0 {
			return
		}
		roundContext, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
		err := q.runRound(roundContext, view, requests)
		cancel()
		if ctx.Err() != nil {
			err = failure.ErrClosed
		}
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			for _, p := range requests {
				if !p.IsFinished {
					p.SetError(err)
				}
			}
		}
	}
}

// takeRequests returns the open requests, or removes the queue if there are none.
func (q *Queue) takeRequests() (view *delivery.View, requests []*delivery.Pending) {
	q.table.updateState(q.Start, func(s *state) {
		select {
		case <-q.Wake:
		default:
		}
		earlierCount := len(s.requests)
		s.requests = slices.DeleteFunc(s.requests, q.releaseEndedRequest)
		q.table.queuedCount.Add(int64(len(s.requests) - earlierCount))
		if len(s.requests) == 0 {
			s.queue = nil
		}
		s.usesStore = slices.ContainsFunc(s.requests, func(p *delivery.Pending) bool { return p.WasSent })
		view, requests = s.view, slices.Clone(s.requests)
	})
	return view, requests
}

// releaseEndedRequest reports whether p has ended. The routes have then dropped it.
func (q *Queue) releaseEndedRequest(p *delivery.Pending) bool {
	hasEnded := p.IsFinished || background.IsClosed(p.Cancelled) || p.IsUnattended && time.Since(p.EnqueuedAt) > q.table.store.GetDelay(policy.UnattendedRequestTimeout)
	if hasEnded {
		for _, route := range q.routes {
			route.ReleaseRequest(p)
		}
		if p.IsDeferrable && p.IsForwarded && p.Result.Code == head.CodeWrongRange { // Its sender has been answered already.
			q.table.host.RerouteResolve(p.Result.View, p.Request)
		}
	}
	return hasEnded
}

func (q *Queue) runRound(ctx context.Context, view *delivery.View, requests []*delivery.Pending) (err error) {
	for _, route := range q.routes {
		if len(requests) == 0 || err != nil {
			break
		}
		requests, err = route.DeliverRequests(ctx, view, requests)
	}
	return err
}
