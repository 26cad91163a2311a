package partition

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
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
	// merge has waited for mergeDelay, because the combiner may lack the function.
	stallDelay = 1200 * time.Millisecond
	mergeDelay = 500 * time.Millisecond
)

// combinerWait is a queue's state while another instance writes its head.
type combinerWait struct {
	revision             uint64
	progressAt, polledAt time.Time
}

// IsCombiner reports whether this instance writes hot heads for others.
func (m *Manager) IsCombiner() bool { return m.combiner.IsCombiner() }

// receiveRequests queues the requests of an outbox.
func (m *Manager) receiveRequests(ctx context.Context, requests []*head.Request, roleStartedAt time.Time) {
	for _, request := range requests {
		view, err := m.LoadHead(ctx, request.RoutingKey, Freshness{MaxAge: time.Since(roleStartedAt) + 1})
		if err != nil {
			m.Telemetry.ReportFailure(ctx, "receive posted request", err)
			return // The sender meets the same error, or posts again.
		}
		if request.Prerequisite.RequestID == 0 {
			m.enqueueRemoteRequest(view, request)
		} else if code := view.FindOutcome(request).Code; code == head.CodeNotApplied || code == head.CodeBlocked {
			m.Tasks.StartGoroutine(func(ctx context.Context) { m.completeEarlyCommit(ctx, view, *request) })
		}
	}
}

func (m *Manager) enqueueRemoteRequest(view *View, request *head.Request) {
	t := newTicket(request)
	t.isRemote, t.mayApply = true, true
	m.enqueueTicket(view, t)
}

func (m *Manager) wakeQueues() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, q := range m.queues {
		background.NotifyChannel(q.wake)
	}
}

// shouldPost reports whether tickets go to a combiner, and not into a PUT of this
// instance. A former combiner forwards too, instead of racing with its successor.
func (q *queue) shouldPost(view *View, tickets []*ticket) bool {
	if view.Load.Group == 0 || q.Settings.CombineRate == 0 {
		return false
	}
	if view.Revision != q.wait.revision {
		q.wait.revision, q.wait.progressAt = view.Revision, time.Now()
	}
	route := q.combiner.GetRoute(view.Load.Group)
	if route == outbox.RouteCombiner {
		return false
	}
	isWaitingMerge := func(t *ticket) bool {
		return t.request.HasMerge() && time.Since(t.enqueuedAt) > q.Store.ScaleDelay(mergeDelay)
	}
	if route == outbox.RouteUnserved || view.RequestedAt.Sub(q.wait.progressAt) > q.Store.ScaleDelay(stallDelay) || slices.ContainsFunc(tickets, isWaitingMerge) {
		q.Telemetry.CountEvent(telemetry.CombineBypassed)
		return false
	}
	return true
}

// postTickets posts the tickets that are not in the outbox of view's group, and
// waits for the next poll of the head, a new revision or a new ticket.
func (q *queue) postTickets(ctx context.Context, view *View, tickets []*ticket) error {
	if time.Since(view.RequestedAt) > maxWriteBaseAge && slices.ContainsFunc(tickets, func(t *ticket) bool { return t.isRemote && t.posting == nil }) {
		return q.reloadView(ctx, q.start) // The head may have moved into a group of this instance.
	}
	if finishFailedPostings(tickets) {
		return nil
	}
	var unposted []*ticket
	var requests []*head.Request
	for _, t := range tickets {
		if t.posting == nil || t.posting.GetGroup() != view.Load.Group || time.Since(t.posting.PostedAt) > q.Store.ScaleDelay(repostDelay) {
			t.withdrawPosting()
			t.hasOtherCopy, t.mayApply, t.wasSent = t.mayApply, true, true
			unposted, requests = append(unposted, t), append(requests, t.request)
		}
	}
	if len(requests) > 0 {
		for index, posting := range q.combiner.PostRequests(view.Load.Group, requests) {
			unposted[index].posting = posting
		}
	}
	slowdown := min(max(float64(view.memorySize)/largeHeadSize, 1), maxPollSlowdown)
	delay := roundTimeout / 2
	for _, t := range tickets {
		interval := q.Settings.ResultPollInterval
		if time.Since(t.enqueuedAt) > slowPollDelay || t.request.Kind == head.KindResolve {
			interval = slowPollInterval
		} else if q.isLate(t) {
			interval = time.Duration(float64(interval) * slowdown / latePollDivisor)
		}
		delay = min(delay, max(resultDelay-time.Since(t.enqueuedAt), q.Store.ScaleDelay(interval)-time.Since(q.wait.polledAt)))
	}
	if delay > 0 {
		return background.SleepUnless(ctx, delay, q.wake)
	}
	q.wait.polledAt = time.Now()
	q.startReload(q.start)
	return nil
}

// finishFailedPostings ends the tickets whose outbox cannot be written, and reports whether there were any.
func finishFailedPostings(tickets []*ticket) (hasFailed bool) {
	for _, t := range tickets {
		if t.posting == nil {
			continue
		}
		if mayBeStored, err := t.posting.GetFailure(); err != nil {
			t.mayApply = t.hasOtherCopy || mayBeStored
			t.wasSent, hasFailed = t.mayApply, true
			t.finishTicket(Result{}, err)
		}
	}
	return hasFailed
}

func (t *ticket) withdrawPosting() {
	if t.posting != nil {
		t.posting.WithdrawRequest()
		t.posting = nil
	}
}

// PrepareWrite announces a request to view's head that follows in about one round
// trip. With reload, it reloads the head, so that the PUT is less likely to lose a race.
func (m *Manager) PrepareWrite(view *View, reload bool) {
	switch {
	case view.Load.Group != 0 && m.Settings.CombineRate != 0:
		m.combiner.PrepareOutbox(view.Load.Group)
	case reload:
		m.startReload(view.Keys.Start)
	}
}
