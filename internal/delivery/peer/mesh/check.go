package mesh

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxEagerMemberCount is the fleet size above which an instance connects in advance only to the members of the assignment.
const maxEagerMemberCount = 1024

// CheckMember pings the member id in the background.
func (m *Mesh) CheckMember(id MemberID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := m.getPeerLocked(id); p != nil {
		m.requestCheckLocked(p)
	}
}

func (m *Mesh) requestCheckLocked(p *peer) {
	if p.checkRequested != nil {
		background.NotifyChannel(p.checkRequested)
		return
	}
	requested := make(chan struct{}, 1)
	p.checkRequested = requested
	m.Tasks.StartGoroutine(func(ctx context.Context) { m.checkPeer(ctx, p, requested) })
}

// checkPeer pings p until it is healthy or has left the roster.
func (m *Mesh) checkPeer(ctx context.Context, p *peer, requested chan struct{}) {
	for interval := m.getPingTimeout(); ; interval = min(2*interval, policy.MaxPingBackoff) {
		if m.view.Load().hasJoined { // p would refuse the connection, after a handshake and a GET.
			m.pingPeer(ctx, p)
		}
		m.mutex.Lock()
		isFinished := len(requested) == 0 && (p.getHealth() == placement.Healthy || m.peers[p.id] != p)
		switch {
		case isFinished:
			p.checkRequested = nil
		case p.unreachableAt.IsZero():
			interval = m.Settings.AddJitter(policy.ResignedPingInterval)
		case p.isLeaving || p.repliedAt.IsZero() && !p.hasTimedOut:
			// It has probably exited. After a restart of the fleet, that is half of the roster.
			interval = m.Settings.AddJitter(2 * policy.MaxPingBackoff)
		}
		m.mutex.Unlock()
		if isFinished || background.SleepUnless(ctx, interval, requested) != nil {
			return
		}
	}
}

// pingPeer marks p unreachable after the ping timeout, but keeps waiting, so that a late reply ends the backoff.
func (m *Mesh) pingPeer(ctx context.Context, p *peer) {
	ctx, cancel := context.WithTimeout(ctx, m.store.GetDelay(policy.PeerConnectTimeout))
	defer cancel()
	m.mutex.Lock()
	// A ping of an unreachable member waits for the end of its outage, unless it follows a late reply.
	repliedAt, isMeasurement := p.repliedAt, p.unreachableAt.IsZero() || time.Since(p.repliedAt) < policy.MinPingTimeout
	// A member that is only late would pass its load to the next one, with every running Commit in doubt.
	sentAt, timeout := time.Now(), min(m.getPingTimeout()+overload.GetLagTime(p.getRecentLag(time.Now()))/2, policy.MaxPingTimeout)
	m.mutex.Unlock()
	if repliedAt.IsZero() {
		timeout = timeout/2 + policy.FirstPingTimeout + m.store.GetSlowRoundTrip()
	}
	// The timeout has two halves, so that a pause of this process is not attributed to p.
	timer := time.AfterFunc(timeout/2, func() {
		checkedAt := repliedAt
		for interval := min(time.Since(sentAt), policy.MaxPingTimeout); background.SleepFor(ctx, interval) == nil; interval = max(interval, timeout) {
			m.mutex.Lock()
			lastRepliedAt := p.repliedAt
			m.mutex.Unlock()
			if time.Since(sentAt) < min(overload.GetLagTime(m.Overload.GetCurrentLag())/2, policy.MaxPingTimeout) {
				continue // The reply may be waiting for the CPU of this instance.
			}
			if !lastRepliedAt.After(checkedAt) {
				m.markUnreachable(p, errPingTimeout)
				return
			}
			checkedAt = lastRepliedAt // That reply may have preceded a failure.
		}
	})
	defer timer.Stop()
	m.Telemetry.CountEvent(telemetry.PeerPinged)
	if _, err := m.exchangeMessages(ctx, p, message{kind: kindPing}); err == nil && isMeasurement {
		m.recordRoundTrip(p.id, time.Since(sentAt))
	}
}

// CheckSilentMember is CheckMember, unless the member has replied within maxSilence or is being checked.
func (m *Mesh) CheckSilentMember(id MemberID, maxSilence time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := m.getPeerLocked(id); p != nil && p.checkRequested == nil && time.Since(p.repliedAt) >= maxSilence {
		m.requestCheckLocked(p)
	}
}

// monitorMembers pings the next healthy member in order of ID, which finds failures in
// an idle fleet. After a change of the roster it also pings a random one, which spreads the version.
func (m *Mesh) monitorMembers(ctx context.Context) {
	for current := m.view.Load(); background.SleepUnless(ctx, m.Settings.AddJitter(m.getIdlePingInterval()), current.replaced) == nil; {
		previous, maxSilence := current, m.getIdlePingInterval()/2
		if current = m.view.Load(); !current.hasJoined {
			continue
		}
		if current != previous {
			maxSilence = 0
			m.checkRandomPeers(1)
		}
		selfIndex, _ := current.findMember(m.self.ID)
		for id := range m.iteratePeers(current, selfIndex) {
			m.CheckSilentMember(id, maxSilence)
			break
		}
	}
}

// getIdlePingInterval is shorter in an isolated instance, which has no calls to show the state of its network.
func (m *Mesh) getIdlePingInterval() time.Duration {
	if m.IsIsolated() {
		return policy.IdlePingInterval / 4
	}
	return policy.IdlePingInterval
}

// iteratePeers yields the other members that are not down, in order of ID from the one after startIndex.
func (m *Mesh) iteratePeers(current *view, startIndex int) iter.Seq[MemberID] {
	return func(yield func(MemberID) bool) {
		for offset := range current.ids {
			index := (startIndex + 1 + offset) % len(current.ids)
			if current.getHealth(index) != placement.Down && current.ids[index] != m.self.ID && !yield(current.ids[index]) {
				return
			}
		}
	}
}

func (m *Mesh) iterateRandomPeers() iter.Seq[MemberID] {
	current := m.view.Load()
	return m.iteratePeers(current, int(m.Settings.GetRandom()%uint64(max(len(current.ids), 1))))
}

func (m *Mesh) checkRandomPeers(count int) {
	for id := range m.iterateRandomPeers() {
		m.CheckMember(id)
		if count--; count == 0 {
			return
		}
	}
}

// connectNewMembers keeps handshakes out of the latency of calls.
func (m *Mesh) connectNewMembers(ctx context.Context) {
	for {
		select {
		case <-m.tableChanged:
		case <-ctx.Done():
			return
		}
		if current := m.view.Load(); current.hasJoined {
			if m.connectMembers(ctx, current.table.Load().ListMembers()); len(current.ids) <= maxEagerMemberCount {
				m.connectMembers(ctx, current.ids)
			}
		}
	}
}

// connectMembers pings those of ids, which is sorted, that this instance has not contacted. Each instance begins with a
// different one. It pauses for as long as each handshake took, so that a fleet that is short of CPU connects more slowly.
func (m *Mesh) connectMembers(ctx context.Context, ids []MemberID) {
	startIndex, _ := slices.BinarySearch(ids, m.self.ID)
	for _, id := range slices.Concat(ids[startIndex:], ids[:startIndex]) {
		var p *peer
		m.mutex.Lock()
		if m.peers[id] == nil && !id.IsClient() && m.getHealth(id) != placement.Down {
			p = m.getPeerLocked(id)
		}
		m.mutex.Unlock()
		if p == nil {
			continue
		}
		startedAt := time.Now()
		m.pingPeer(ctx, p)
		if background.SleepFor(ctx, min(time.Since(startedAt)+policy.ConnectLagFactor*m.getLag(), policy.MaxPingTimeout)) != nil {
			return
		}
	}
}

// announceState tells the reachable peers that the flags of this instance have changed.
func (m *Mesh) announceState() {
	request := message{kind: kindStateChange, payload: binary.BigEndian.AppendUint64(nil, uint64(m.self.ID))}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range m.view.Load().ids {
		if p := m.peers[id]; p != nil && p.unreachableAt.IsZero() {
			m.Tasks.StartTask(m.getPingTimeout(), func(ctx context.Context) {
				_, _ = m.exchangeMessages(ctx, p, request) // The peer's next call or ping has the same effect.
			})
		}
	}
}
