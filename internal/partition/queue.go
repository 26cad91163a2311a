package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// maxQueuedCount bounds the requests that wait in one instance.
	maxQueuedCount = 16384
)

// queue is an instance's requests to one head. In each round, its goroutine offers them to the routes in order.
type queue struct {
	manager *Manager
	start   string
	wake    chan struct{}
	routes  []delivery.Route
	// answeredAt is when the queue last answered a forwarded Commit, or was created.
	answeredAt time.Time
	// sufficientDelay is the limit of the wait at answeredAt if all callers returned within it, and otherwise 0.
	sufficientDelay time.Duration

	// Manager.mutex guards these fields.
	// view is complete, or nil.
	view     *View
	requests []*delivery.Pending
}

// enqueueRequests queues the deferred Resolves of the head at start, and then requests. view may be nil.
func (m *Manager) enqueueRequests(start string, view *View, requests ...*delivery.Pending) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	q := m.queues[start]
	if q == nil {
		q = &queue{manager: m, start: start, wake: make(chan struct{}, 1), answeredAt: time.Now()}
		q.view, _ = m.views.getValue(start)
		q.routes, m.queues[start] = m.newRoutes(q), q
		m.Tasks.StartGoroutine(q.serveRequests)
	}
	if view != nil && view.Excerpt == nil {
		q.view = delivery.SelectLaterView(q.view, view)
	}
	for _, p := range append(m.deferred.takeRequests(start), requests...) {
		if m.queuedCount >= maxQueuedCount && len(p.Request.Writes) > 0 {
			p.SetOutcome(head.Outcome{Code: head.CodeOverloaded}, view)
			continue
		}
		q.requests = append(q.requests, p)
		m.queuedCount++
		m.turns.NoticeRequest(p, q.view)
	}
	background.NotifyChannel(q.wake)
}

func (q *queue) offerViewLocked(view *View) {
	if q.view == nil || view.Revision > q.view.Revision {
		background.NotifyChannel(q.wake)
	}
	q.view = delivery.SelectLaterView(q.view, view)
}

func (q *queue) serveRequests(ctx context.Context) {
	q.manager.gatherReroutedRequests(ctx, q.start)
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
func (q *queue) takeRequests() (*View, []*delivery.Pending) {
	q.manager.mutex.Lock()
	defer q.manager.mutex.Unlock()
	select {
	case <-q.wake:
	default:
	}
	q.manager.queuedCount -= len(q.requests)
	q.requests = slices.DeleteFunc(q.requests, func(p *delivery.Pending) bool {
		isOver := p.IsFinished || background.IsClosed(p.Cancelled) || p.IsUnattended && time.Since(p.EnqueuedAt) > q.manager.Store.GetDelay(policy.UnattendedRequestTimeout)
		if isOver {
			for _, route := range q.routes {
				route.ReleaseRequest(p)
			}
		}
		return isOver
	})
	q.manager.queuedCount += len(q.requests)
	if len(q.requests) == 0 {
		delete(q.manager.queues, q.start)
	}
	return q.view, slices.Clone(q.requests)
}

func (q *queue) runRound(ctx context.Context, view *View, requests []*delivery.Pending) (err error) {
	for _, route := range q.routes {
		if len(requests) == 0 || err != nil {
			break
		}
		requests, err = route.DeliverRequests(ctx, view, requests)
	}
	return err
}

// settlement precedes the routes that work on a stored revision. It declines the requests whose outcome that does not show.
type settlement struct{ queue *queue }

func (settlement) ReleaseRequest(*delivery.Pending) {}

func (s settlement) DeliverRequests(ctx context.Context, view *View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if view == nil || slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.MinRevision > view.Revision }) {
		_, err := s.queue.manager.LoadHeadByStart(ctx, s.queue.start)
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
func (q *queue) settleRequests(view *View, requests []*delivery.Pending) []*delivery.Pending {
	var resolves, others, blocked, rangeChanges []*delivery.Pending
	isResolving := func(id tree.TransactionID) bool {
		return slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.Request.Kind == head.KindResolve && p.Request.Status.ID == id })
	}
	for _, p := range requests {
		outcome := view.FindOutcome(p.Request)
		switch {
		case outcome.Code == head.CodeBlocked && (p.IsUnattended || isResolving(outcome.Blocker.ID)):
			blocked = append(blocked, p)
		case outcome.Code != head.CodeNotApplied:
			p.SetOutcome(outcome, view)
		case time.Since(p.EnqueuedAt) > q.manager.Store.GetDelay(policy.OverloadTimeout) && view.IsOverloaded(p.Request, q.manager.Settings):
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
