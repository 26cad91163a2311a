package mesh

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxEagerMemberCount is the fleet size above which a connection is opened by its first call.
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
		m.pingPeer(ctx, p)
		m.mutex.Lock()
		isFinished := len(requested) == 0 && (!p.isDown() && !p.isCPULimited || m.peers[p.id] != p)
		if isFinished {
			p.checkRequested = nil
		} else if p.unreachableAt.IsZero() {
			interval = m.Settings.AddJitter(policy.ResignedPingInterval)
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
	repliedAt, wasReachable := p.repliedAt, p.unreachableAt.IsZero()
	m.mutex.Unlock()
	sentAt, timeout := time.Now(), m.getPingTimeout()
	if repliedAt.IsZero() {
		// The member may have to read the roster before it accepts the connection.
		timeout += policy.MinRosterRefreshInterval + m.store.GetSlowRoundTrip()
	}
	// The timeout has two halves, so that a pause of this process is not attributed to p.
	timer := time.AfterFunc(timeout/2, func() {
		checkedAt := repliedAt
		for interval := min(time.Since(sentAt), policy.MaxPingTimeout); background.SleepFor(ctx, interval) == nil; interval = max(interval, timeout) {
			m.mutex.Lock()
			lastRepliedAt := p.repliedAt
			m.mutex.Unlock()
			if !lastRepliedAt.After(checkedAt) {
				m.markUnreachable(p, errPingTimeout)
				return
			}
			checkedAt = lastRepliedAt // That reply may have preceded a failure.
		}
	})
	defer timer.Stop()
	m.Telemetry.CountEvent(telemetry.PeerPinged)
	if _, err := m.exchangeMessages(ctx, p, message{kind: kindPing}); err == nil && wasReachable && !repliedAt.IsZero() {
		m.pingTime.addSample(min(time.Since(sentAt), timeout))
	}
}

// monitorMembers pings the next healthy member in order of ID,
// which finds failures in an idle fleet, and a random one, which spreads the roster version.
func (m *Mesh) monitorMembers(ctx context.Context) {
	for current := m.view.Load(); background.SleepUnless(ctx, m.Settings.AddJitter(policy.IdlePingInterval), current.replaced) == nil; {
		if current = m.view.Load(); !current.hasJoined {
			continue
		}
		selfIndex, _ := current.findMember(m.self.ID)
		m.checkPeersAfter(current, selfIndex, 1)
		m.checkRandomPeers(1)
	}
}

// checkPeersAfter pings the first count peers after startIndex that are not down.
func (m *Mesh) checkPeersAfter(current *view, startIndex, count int) {
	for offset := 1; offset <= len(current.ids) && count > 0; offset++ {
		if index := (startIndex + offset) % len(current.ids); !current.isDown[index].Load() && current.ids[index] != m.self.ID {
			m.CheckMember(current.ids[index])
			count--
		}
	}
}

func (m *Mesh) checkRandomPeers(count int) {
	current := m.view.Load()
	m.checkPeersAfter(current, int(m.Settings.GetRandom()%uint64(max(len(current.ids), 1))), count)
}

// connectNewMembers keeps handshakes out of the latency of calls.
func (m *Mesh) connectNewMembers(ctx context.Context) {
	for {
		current := m.view.Load()
		if current.hasJoined && len(current.ids) <= maxEagerMemberCount {
			m.connectMembers(ctx, current)
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// connectMembers pings the members that this instance has not contacted. Each instance begins with a different
// one. It pauses for as long as each handshake took, so that a fleet that is short of CPU connects more slowly.
func (m *Mesh) connectMembers(ctx context.Context, current *view) {
	selfIndex, _ := current.findMember(m.self.ID)
	for _, id := range slices.Concat(current.ids[selfIndex+1:], current.ids[:selfIndex]) {
		m.mutex.Lock()
		isNew := m.peers[id] == nil
		p := m.getPeerLocked(id)
		m.mutex.Unlock()
		if !isNew || p == nil {
			continue
		}
		startedAt := time.Now()
		m.pingPeer(ctx, p)
		if background.SleepFor(ctx, min(time.Since(startedAt)+policy.ConnectLagFactor*time.Duration(m.service.lag.Load()), policy.MaxPingTimeout)) != nil {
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
