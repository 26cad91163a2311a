package partition

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxDeferredCount bounds the deferred Resolves of one instance.
const maxDeferredCount = 4096

// deferredResolves has the Resolves that wait for the next PUT of their head, so that they need none of their own.
// Losing one costs a status lookup by whoever finds the intent.
type deferredResolves struct {
	mutex sync.Mutex
	// byStart has, for each head, its oldest request first.
	byStart map[string][]*delivery.Pending
	// hastened has the heads of byStart in which a reader has met a deferred intent.
	hastened   map[string]bool
	count      int
	isDraining bool
}

func (h routeHost) DeferResolve(view *View, request *head.Request) {
	d, p := &h.deferred, delivery.NewPending(request)
	p.IsForwarded, p.MinRevision = true, view.Revision
	p.IsDeferrable, p.Extent = true, &head.Extent{Keys: keyrange.ForKey(request.RoutingKey + "\x00")} // For the next owner.
	h.OnFinalStatus(request.Status)
	start := strings.Clone(view.Keys.Start)
	d.mutex.Lock()
	d.byStart[start] = append(d.byStart[start], p)
	d.count++
	isDue := d.count > maxDeferredCount || d.isDraining
	d.mutex.Unlock()
	if isDue || h.queues.IsWaitingForResolve(start) {
		h.queues.EnqueueRequests(view.Keys.Start, view)
	}
}

func (h routeHost) RerouteResolve(view *View, request *head.Request) {
	h.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		submission := h.NewSubmission(request, Freshness{})
		submission.AllowDeferral()
		submission.SendRequest(view)
		_, err := submission.WaitForOutcome(ctx)
		h.Telemetry.ReportFailure(ctx, "resolve intent", err)
	})
}

// HastenResolves ends the delay once a reader has met the intents, because later ones would need a second pass.
// A reader that goes on to write gets half a round trip in which its PUT can carry the Resolves, instead of waiting for theirs.
func (h routeHost) HastenResolves(view *View, intents []head.Intent) (statuses []head.Status) {
	for index := range intents {
		if status, found := h.FindDeferredStatus(view, intents[index].Attempt); found {
			statuses = append(statuses, status)
		}
	}
	if start := view.Keys.Start; len(statuses) > 0 && h.deferred.markHastened(start) {
		h.Tasks.StartGoroutine(func(ctx context.Context) {
			if background.SleepFor(ctx, h.Store.GetRoundTrip()/2) == nil && h.deferred.isHastened(start) {
				h.queues.EnqueueRequests(start, view)
			}
		})
	}
	return statuses
}

// FindDeferredStatus returns the status with which this instance is going to resolve an intent in view's head.
func (m *Manager) FindDeferredStatus(view *View, attempt head.Attempt) (head.Status, bool) {
	m.deferred.mutex.Lock()
	defer m.deferred.mutex.Unlock()
	for _, p := range m.deferred.byStart[view.Keys.Start] {
		if p.Request.Status.Attempt == attempt {
			return p.Request.Status, true
		}
	}
	return head.Status{}, false
}

// markHastened reports whether the mark is new.
func (d *deferredResolves) markHastened(start string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hastened[start] || len(d.byStart[start]) == 0 {
		return false
	}
	d.hastened[start] = true
	return true
}

func (d *deferredResolves) isHastened(start string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.hastened[start]
}

func (d *deferredResolves) takeRequests(start string) []*delivery.Pending {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	requests := d.byStart[start]
	delete(d.byStart, start)
	delete(d.hastened, start)
	d.count -= len(requests)
	return requests
}

// startFlushingResolves queues the Resolves that are MaxResolveDelay old, and during Close all.
func (m *Manager) startFlushingResolves() {
	d := &m.deferred
	d.byStart, d.hastened = map[string][]*delivery.Pending{}, map[string]bool{}
	m.Tasks.BeginTask()
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		defer m.Tasks.EndTask()
		for isDraining := false; !isDraining && background.SleepUnless(ctx, m.Settings.MaxResolveDelay/4, m.Tasks.GetDraining()) == nil; {
			isDraining = m.Tasks.IsDraining()
			d.mutex.Lock()
			due := maps.Clone(d.byStart)
			d.isDraining = isDraining
			maps.DeleteFunc(due, func(_ string, requests []*delivery.Pending) bool {
				return !isDraining && time.Since(requests[0].EnqueuedAt) < m.Settings.MaxResolveDelay
			})
			d.mutex.Unlock()
			for _, start := range slices.Sorted(maps.Keys(due)) {
				m.queues.EnqueueRequests(start, nil)
				m.Tasks.StartTask(policy.RoundTimeout, func(ctx context.Context) {
					_ = background.SleepUnless(ctx, policy.RoundTimeout, due[start][0].Done) // Close waits for the PUT.
				})
			}
		}
	})
}
