package machine

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxDeferredCount bounds the deferred Resolves of one instance.
const maxDeferredCount = 4096

// deferredResolves has the Resolves that wait for the head's next PUT, so that they need none of their own.
// Losing one costs a status lookup by whoever finds the intent.
type deferredResolves struct {
	// requests has the oldest first. They join the queue with any other request, and at dueAt at the latest.
	requests []*delivery.Pending
	dueAt    time.Time
}

// DeferResolve keeps a Resolve, which view does not show, for the next PUT. Its sender is not waiting.
func (m *Machine) DeferResolve(now time.Time, view *delivery.View, request *head.Request) {
	p := delivery.NewPending(request)
	p.EnqueuedAt, p.IsForwarded, p.MinRevision = now, true, view.Revision
	p.IsDeferrable, p.Extent = true, &head.Extent{Keys: keyrange.ForKey(request.RoutingKey + "\x00")} // For the next owner.
	m.deferred.requests = append(m.deferred.requests, p)
	m.limitDeferral(now.Add(m.env.Settings.MaxResolveDelay))
	if m.env.deferredCount.Add(1) > maxDeferredCount || now.Before(m.blockedUntil) {
		m.EnqueueRequests(now, view)
	}
}

// ListDeferredAttempts returns the attempts of the deferred Resolves.
func (m *Machine) ListDeferredAttempts() (attempts []head.Attempt) {
	for _, p := range m.deferred.requests {
		attempts = append(attempts, p.Request.Status.Attempt)
	}
	return attempts
}

// NoticeIntentRead returns the statuses in the deferred Resolves of intents, and ends their delay, because later readers would need a
// second pass. A reader that goes on to write gets half a round trip in which its PUT can carry the Resolves, instead of waiting for theirs.
func (m *Machine) NoticeIntentRead(now time.Time, intents []head.Intent) (statuses []head.Status) {
	for index := range intents {
		isResolve := func(p *delivery.Pending) bool { return p.Request.Status.Attempt == intents[index].Attempt }
		if found := slices.IndexFunc(m.deferred.requests, isResolve); found >= 0 {
			statuses = append(statuses, m.deferred.requests[found].Request.Status)
		}
	}
	if len(statuses) > 0 {
		m.limitDeferral(now.Add(m.env.Timing.GetRoundTrip() / 2))
	}
	return statuses
}

// QueueDeferredResolves ends the delay of all Resolves, and returns them.
func (m *Machine) QueueDeferredResolves(now time.Time) []*delivery.Pending {
	requests := m.deferred.requests
	m.EnqueueRequests(now, nil)
	return requests
}

func (m *Machine) limitDeferral(dueAt time.Time) {
	if m.deferred.dueAt.IsZero() || dueAt.Before(m.deferred.dueAt) {
		m.deferred.dueAt, m.hasNewInput = dueAt, m.hasNewInput || dueAt.Before(m.wait.deadline)
	}
}

func (m *Machine) queueDueResolves(now time.Time) {
	if !now.Before(m.deferred.dueAt) {
		m.QueueDeferredResolves(now)
	}
}

func (m *Machine) takeDeferredResolves() (requests []*delivery.Pending) {
	if requests, m.deferred = m.deferred.requests, (deferredResolves{}); len(requests) > 0 {
		m.env.deferredCount.Add(-int64(len(requests)))
	}
	return requests
}
