package partition

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/direct"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/partition/queue"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func (h routeHost) NewRoutes(q *queue.Queue) (routes []delivery.Route) {
	m := h.Manager
	if m.Peers != nil {
		routes = append(routes, m.Peers.NewRoute(q.Start, q.Wake))
	}
	return append(routes, m.newStarvationRoute(), q.NewSettlement(), isolation{m, q.Wake, map[*delivery.Pending]chan struct{}{}},
		m.turns.NewRoute(q.Wake), m.outboxes.NewRoute(q.Start, q.Wake), m.outboxes.NewInboxRoute(q.Start, q.Wake),
		m.barriers.NewRoute(m.Store, m, q.Start, q.Wake, direct.NewRoute(m.Store, routeHost{m}, m.Objects, q.Start, q.Wake)))
}

// PrepareWrite announces a request to view's head that follows in about one round
// trip. With reload, it reloads the head, so that the PUT is less likely to lose a race.
func (m *Manager) PrepareWrite(view *View, reload bool) {
	switch {
	case view.IsPartial():
	case m.IsIndirect(view):
		m.outboxes.PrepareOutbox(view.Load.Group)
	case reload:
		m.StartReload(view.Keys.Start)
	}
}

// IsIndirect reports whether requests to view's head travel through the store to another instance.
func (m *Manager) IsIndirect(view *View) bool {
	return !view.IsPartial() && view.Load.Group != 0 && m.Settings.CombineRate != 0
}

// EstimatePostingDelay returns how long a write to view's head will probably wait for a combiner.
func (m *Manager) EstimatePostingDelay(view *View) time.Duration {
	if !m.IsIndirect(view) {
		return 0
	}
	return m.outboxes.EstimateDelay(view.Load.Group)
}

// FindIndirectHead returns the head of key if that is probably indirect, or nil. It reads no head.
func (m *Manager) FindIndirectHead(ctx context.Context, key string) delivery.IndirectHead {
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if combined, found := m.outboxes.FindCombinedHead(start); err == nil && found && combined.GetKeys().ContainsKey(key) {
		return combined
	}
	return nil
}

// routeHost has the methods of a Manager that only its caches, queues and routes may call.
type routeHost struct{ *Manager }

func (h routeHost) EnqueueRequest(view *View, p *delivery.Pending) {
	h.queues.EnqueueRequests(view.Keys.Start, view, p)
}

func (h routeHost) IsActingOwner(start string) bool {
	return h.Peers != nil && h.Peers.IsActingOwner(start)
}

func (h routeHost) WakeQueues() { h.queues.WakeQueues() }

func (h routeHost) GetCachedView(start string) *View { return h.heads.GetView(start) }

func (h routeHost) TakeDeferredRequests(start string) []*delivery.Pending {
	return h.deferred.takeRequests(start)
}

func (h routeHost) NoticeQueuedRequest(p *delivery.Pending, view *View) {
	h.turns.NoticeRequest(p, view)
}

func (h routeHost) WaitForFirstRound(ctx context.Context, start string) {
	h.Maintenance.WaitForReroutedRequests(ctx, start)
}

func (h routeHost) GetCombineRate(next *head.Head) float64 { return h.outboxes.GetCombineRate(next) }

func (h routeHost) PrepareRevision(next *head.Head) {
	h.relieveStarvation(next)
	next.MaxWallTime = max(next.MaxWallTime, h.GetMaxWallMicros())
	next.Load.ClaimTimeout = policy.Timeout(head.MinClaimTimeout).GetDuration(h.Store.GetUsualRoundTrip())
	if h.Maintenance.IsRunning(next.Keys.Start) {
		next.RenewClaim(h.Store.GetConvergentMicros())
	} else if h.outboxes.HasInheritedClaim(next) {
		next.Load.ClaimedAt = 0
	}
	h.Maintenance.Layout.UpdateRevision(next)
	if h.IsActingOwner(next.Keys.Start) {
		next.Load.RecordOwnerPut(h.outboxes.SelectInboxCount(next))
		next.UpdateShape(h.Settings)
	} else if next.Load.RecordForeignPut(); next.Load.Group != 0 {
		h.outboxes.AssignGroup(next)
	}
}

func (h routeHost) WatchPut(base *View) func() { return h.barriers.WatchPut(base) }

func (h routeHost) NoticeOwnRevision(view *View) {
	if !h.IsActingOwner(view.Keys.Start) {
		h.checkForStarvation(view)
	}
	if len(view.Intents) > 0 && h.OnHeadLoaded != nil && (view.Load.Group != 0 || h.IsActingOwner(view.Keys.Start)) {
		h.OnHeadLoaded(view, true)
	}
}

func (h routeHost) StartMaintenance(view *View) { h.Maintenance.StartMaintenance(view) }

func (h routeHost) RecordRevision(object objectstore.Object, earlier *View, sent Freshness, sentAt time.Time) (*View, error) {
	return h.heads.RecordRevision(object, earlier, sent, sentAt)
}

func (h routeHost) WaitForLayoutChange(ctx context.Context, headHash uint64) {
	h.Maintenance.Layout.WaitForLayoutChange(ctx, headHash)
}

func (h routeHost) LoadSuccessor(ctx context.Context, view *View) (*View, error) {
	return h.findSuccessor(ctx, view, demand{Freshness: h.RequireFresh()})
}
