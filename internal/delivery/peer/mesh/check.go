package mesh

import (
	"context"
	"iter"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxFanOut bounds the members that get a message from one instance for a common cause. Pings then do not grow with the square of the fleet.
const maxFanOut = 2 * policy.ComparedPeerCount

// CheckMember pings the member id in the background.
func (m *Mesh) CheckMember(id MemberID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := m.getPeerLocked(id); p != nil {
		m.requestCheckLocked(p)
	}
}

func (m *Mesh) requestCheckLocked(p *peer) {
	m.startCheckLocked(p)
	p.isPingRequested = true
	background.NotifyChannel(p.checkRequested)
}

func (m *Mesh) startCheckLocked(p *peer) {
	if p.checkRequested == nil {
		requested := make(chan struct{}, 1)
		p.checkRequested = requested
		m.checkCount++
		m.Tasks.StartGoroutine(func(ctx context.Context) { m.checkPeer(ctx, p, requested) })
	}
}

// checkPeer sends the requested pings, and repeats them until p is healthy or has left the roster.
func (m *Mesh) checkPeer(ctx context.Context, p *peer, requested chan struct{}) {
	for backoff, pingedAt := m.getPingTimeout(), time.Now(); ; {
		delay, isFinished := m.planPing(p, backoff)
		if isFinished || background.SleepUnless(ctx, delay, requested) != nil {
			return
		}
		if delay > 0 {
			backoff = min(2*backoff, policy.MaxPingBackoff)
		}
		if m.shouldPing(p, pingedAt) && m.isMember() { // p would close the connection of an instance outside the roster.
			pingedAt = time.Now()
			m.pingPeer(ctx, p)
		}
	}
}

// planPing returns the time until the next ping of p, or ends its check.
func (m *Mesh) planPing(p *peer, backoff time.Duration) (delay time.Duration, isFinished bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.peers[p.id] != p || !p.isPingRequested && p.getHealth() == placement.Healthy:
		p.checkRequested = nil
		m.checkCount--
		return 0, true
	case p.isPingRequested:
		return 0, false
	case p.flags&flagLeaving != 0 || !p.unreachableAt.IsZero() && p.repliedAt.IsZero() && !p.hasTimedOut:
		// It has probably exited. After a restart of the fleet, that is half of the roster.
		return m.Settings.AddJitter(2 * policy.MaxPingBackoff), false
	case p.unreachableAt.IsZero():
		// It announces its recovery. In case that is lost, it gets a few pings per second from the whole fleet.
		return m.Settings.AddJitter(policy.IdlePingInterval * time.Duration(max(m.GetRosterSize()/policy.ComparedPeerCount, policy.ComparedPeerCount))), false
	}
	return backoff, false
}

// shouldPing repeats the pings of only a sample of many members that are down, until one of them recovers. p was last pinged at pingedAt.
func (m *Mesh) shouldPing(p *peer, pingedAt time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isRequested := p.isPingRequested
	if p.isPingRequested = false; len(p.checkRequested) > 0 {
		<-p.checkRequested
	}
	return m.peers[p.id] == p && (isRequested || m.recoveredAt.After(pingedAt) || m.Settings.GetRandom()%uint64(m.checkCount) < maxFanOut)
}

// pingPeer marks p unreachable after the ping timeout, but keeps waiting, so that a late reply ends the backoff.
func (m *Mesh) pingPeer(ctx context.Context, p *peer) {
	ctx, cancel := context.WithTimeout(ctx, m.getReplyTimeout())
	defer cancel()
	m.mutex.Lock()
	// A ping of an unreachable member waits for the end of its outage, unless it follows a late reply.
	repliedAt, isMeasurement := p.repliedAt, p.unreachableAt.IsZero() || time.Since(p.repliedAt) < policy.MinPingTimeout
	hasLateCall := p.hasLateCall
	p.hasLateCall = false
	// A member that is only late would pass its load to the next one, with every running Commit in doubt.
	sentAt, timeout := time.Now(), min(m.getPingTimeout()+overload.GetLagTime(p.getRecentLag(time.Now()))/2, policy.MaxPingTimeout)
	m.mutex.Unlock()
	if repliedAt.IsZero() {
		timeout = timeout/2 + policy.MaxPingTimeout + m.store.GetSlowRoundTrip()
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
				p.cancelFailedPing.Store(&cancel)
				m.markUnreachable(p, errPingTimeout)
				return
			}
			checkedAt = lastRepliedAt // That reply may have preceded a failure.
		}
	})
	defer timer.Stop()
	m.Telemetry.CountEvent(telemetry.PeerPinged)
	if _, err := m.exchangeMessages(ctx, p, message{kind: kindPing}); err == nil && isMeasurement {
		if m.recordRoundTrip(p.id, time.Since(sentAt)); hasLateCall {
			m.falseAlarms.addFalseAlarm(m.store.GetUptime())
		}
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

// monitorMembers pings the next healthy member in order of ID, which finds failures in an idle fleet.
// An instance without calls also pings a random one after a change of the roster, which spreads the version.
func (m *Mesh) monitorMembers(ctx context.Context) {
	for current := m.view.Load(); background.SleepUnless(ctx, m.Settings.AddJitter(m.getIdlePingInterval()), current.replaced) == nil; {
		previous, maxSilence := current, m.getIdlePingInterval()/2
		if current = m.view.Load(); !current.hasJoined {
			continue
		}
		if current != previous && !m.hasRecentCall() {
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

func (m *Mesh) hasRecentCall() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.calledAt) < policy.MinPingTimeout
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

// checkAfterLostMember follows the timeout of a member that has never replied. The roster may have many such members, and a call
// must not wait for each in turn. The replies of the others also show that this instance is not isolated.
func (m *Mesh) checkAfterLostMember() {
	const maxCheckCount = 32
	if m.getLag() >= m.Settings.MaxSchedulingDelay || m.IsIsolated() {
		return // Further handshakes would only be late too.
	}
	count := 0
	for id := range m.iterateRandomPeers() {
		m.CheckSilentMember(id, 0)
		if count++; count == maxCheckCount {
			return
		}
	}
}

func (m *Mesh) checkRandomPeers(count int) {
	for id := range m.iterateRandomPeers() {
		m.CheckMember(id)
		if count--; count == 0 {
			return
		}
	}
}
