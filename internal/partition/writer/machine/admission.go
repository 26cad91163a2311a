package machine

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxQueuedCount bounds the requests that wait in one instance.
const maxQueuedCount = 16384

// maxForwardedCount bounds the forwarded writes among those, each of which keeps a goroutine. One tenant can fill three quarters of that.
const maxForwardedCount, maxTenantDemand = 4096, 3072 * head.DemandUnitSize

// overload.GetWriteShare lowers maxForwardedCount and maxViewSize for a head. One whose revision needs
// more memory than that queues minForwardedCount writes, which keep its revisions and so its watermark advancing.
const maxViewSize, minForwardedCount = 32 << 20, 64

// minLargeWriteSize is the size from which a write gives way to the others of its head.
const minLargeWriteSize = 32 << 10

// EnqueueRequests queues the deferred Resolves, and then requests. view is the submitter's, and may be partial.
func (m *Machine) EnqueueRequests(now time.Time, view *delivery.View, requests ...*delivery.Pending) {
	if requests = append(m.takeDeferredResolves(), requests...); len(requests) == 0 {
		return
	}
	if len(m.queue) == 0 {
		m.beginBusyPeriod(now)
	}
	if view != nil && !view.IsPartial() {
		m.view = delivery.SelectLaterView(m.view, view)
	}
	for _, p := range requests {
		m.admitRequest(now, view, p)
	}
	m.hasNewInput = true
}

func (m *Machine) beginBusyPeriod(now time.Time) {
	m.view, m.group.answeredAt = m.env.Host.GetCachedView(m.start), now
	if m.env.Host.TakeCreationMark(m.start) {
		m.reroutedAt = now
	}
	// Each step of the transactions that a split has rerouted arrives in a burst. All requests but the first would otherwise miss the PUT.
	if now.Sub(m.reroutedAt) < m.env.getDelay(policy.ReroutePeriod) {
		m.wait = wait{waitForRerouting, now.Add(m.env.getDelay(policy.RerouteDelay))}
	}
}

// admitRequest queues p or refuses it. It refuses only writes, so that every transaction can end.
func (m *Machine) admitRequest(now time.Time, view *delivery.View, p *delivery.Pending) {
	switch isWrite, inject := len(p.Request.Writes) > 0, m.env.Settings.InjectBacklog; {
	case isForwardedWrite(p) && m.isBehindLargeWrites(p):
		p.SetOutcome(head.NewTenantRefusal(p.Request), view)
	case isWrite && m.env.queuedCount.Load() >= maxQueuedCount:
		p.SetOutcome(head.Outcome{Code: head.CodeOverloaded}, view)
	case isForwardedWrite(p) && (m.env.forwardedCount.Load() >= maxForwardedCount || inject != nil && inject()):
		p.SetError(overload.ErrBacklog)
	case isForwardedWrite(p) && m.exceedsTenantDemand(p), isWrite && m.isBehindBacklog(now, p) && !m.mayPassBacklog(now, p):
		m.refuseForBacklog(view, p)
	case isForwardedWrite(p) && m.exceedsCPUShare(p) && !m.mayPassBacklog(now, p):
		m.shedCount++
		m.refuseForBacklog(view, p)
	default:
		m.queue = append(m.queue, p)
		m.env.forwardedCount.Add(m.forwarded.addRequest(p))
		m.env.queuedCount.Add(1)
		m.env.Turns.NoticeRequest(p, m.view)
	}
}

// refuseForBacklog refuses the write p. Callers answer overload.ErrBacklog by throttling all their
// writes to the head, so a tenant that dominates others gets an outcome instead, which takes it an Abort.
func (m *Machine) refuseForBacklog(view *delivery.View, p *delivery.Pending) {
	if dominant, found := m.forwarded.findDominantTenant(); found && len(m.forwarded.byTenant) > 1 && dominant == p.Request.GetTenant() {
		p.SetOutcome(head.NewTenantRefusal(p.Request), view)
	} else {
		p.SetError(overload.ErrBacklog)
	}
}

// isBehindLargeWrites reports whether p is a large write that would wait for a flush, behind enough of its tenant to fill the head again.
func (m *Machine) isBehindLargeWrites(p *delivery.Pending) bool {
	return p.Request.GetSize() >= minLargeWriteSize && m.forwarded.byTenant[p.Request.GetTenant()].largeSize >= m.env.Settings.MaxHeadSize &&
		m.view != nil && m.view.Head.IsOverloaded(p.Request, m.env.Settings)
}

// exceedsTenantDemand reports whether the other writes of p's tenant, large ones apart, have reached maxTenantDemand.
func (m *Machine) exceedsTenantDemand(p *delivery.Pending) bool {
	queued := m.forwarded.byTenant[p.Request.GetTenant()]
	return queued.demand-queued.largeSize >= maxTenantDemand
}

// exceedsCPUShare reports whether the owner lacks the CPU time for the forwarded write p. See journal/bug-empty-database-collapses.md.
func (m *Machine) exceedsCPUShare(p *delivery.Pending) bool {
	if m.forwarded.count < minForwardedCount || p.Priority >= overload.PriorityMaintenance {
		return false
	}
	share := overload.GetWriteShare(m.env.GetLag(), m.env.Settings.MaxSchedulingDelay, m.buildTime)
	return share < 1 && (float64(m.forwarded.count) >= share*maxForwardedCount || m.view != nil && float64(m.view.MemorySize) >= share*maxViewSize)
}

// mayPassBacklog reports whether most of the queue belongs to another tenant than the write p, and the head still serves writes.
func (m *Machine) mayPassBacklog(now time.Time, p *delivery.Pending) bool {
	dominant, found := m.forwarded.findDominantTenant()
	return found && dominant != p.Request.GetTenant() && now.Sub(m.forwarded.servedAt) < m.env.getDelay(policy.OverloadTimeout)/2
}

// isBehindBacklog reports whether the new write p would wait too long behind the queue.
func (m *Machine) isBehindBacklog(now time.Time, p *delivery.Pending) bool {
	if p.Deadline.IsZero() || p.Priority >= overload.PriorityMaintenance || p.MayApply() && !p.IsForwarded {
		return false
	}
	// Refusals of other kinds already answer the waits for an owner or a combiner, and those for this instance's CPU.
	for _, median := range m.queue[len(m.queue)/2:] {
		if median.HasTurn || median.HasWaitedForKeys {
			continue // It waits for its keys, and not for the head.
		}
		return (median.IsForwarded || m.usesStore && m.env.HasPeers) &&
			overload.IsBacklogTooLong(len(m.queue), now.Sub(median.EnqueuedAt)-overload.GetLagTime(m.env.GetLag()), m.env.Timing.GetRoundTrip(), p.Deadline.Sub(now))
	}
	return false
}

// removeEndedRequests removes the requests that are finished or that nobody waits for any more.
func (m *Machine) removeEndedRequests(now time.Time) {
	var ended []*delivery.Pending
	m.queue = slices.DeleteFunc(m.queue, func(p *delivery.Pending) bool {
		hasExpired := p.IsUnattended && now.Sub(p.EnqueuedAt) > m.env.getDelay(policy.UnattendedRequestTimeout)
		if !p.IsFinished && !background.IsClosed(p.Cancelled) && !hasExpired {
			return false
		}
		if p.IsDeferrable && p.IsForwarded && p.Result.Code == head.CodeWrongRange { // Its sender has been answered already.
			m.effects = append(m.effects, RerouteResolve{p.Result.View, p.Request})
		}
		delete(m.states, p)
		ended = append(ended, p)
		return true
	})
	if m.recountForwardedWrites(); len(ended) > 0 {
		m.env.queuedCount.Add(-int64(len(ended)))
		m.effects = append(m.effects, ReleaseRequests{ended})
	}
}
