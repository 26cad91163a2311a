package mesh

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxFanOut bounds the members that get a message from one instance for a common cause. Pings then do not grow with the square of the fleet.
const maxFanOut = 2 * policy.ComparedPeerCount

// pingMonitor sends the pings that find failed and recovered members.
type pingMonitor struct {
	*Topology
	table  *peerTable
	caller *Caller

	// pingTime is measured over all members.
	pingTime    durationEstimator
	falseAlarms falseAlarms
}

// CheckMember pings the member id in the background.
func (m *pingMonitor) CheckMember(id MemberID) {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	if p := m.table.getPeerLocked(id); p != nil {
		m.requestCheckLocked(p)
	}
}

func (m *pingMonitor) requestCheckLocked(p *peer) {
	m.startCheckLocked(p)
	p.isPingRequested = true
	background.NotifyChannel(p.checkRequested)
}

func (m *pingMonitor) startCheckLocked(p *peer) {
	if p.checkRequested == nil {
		requested := make(chan struct{}, 1)
		p.checkRequested = requested
		m.table.checkCount++
		m.Tasks.StartGoroutine(func(ctx context.Context) { m.checkPeer(ctx, p, requested) })
	}
}

// checkPeer sends the requested pings, and repeats them until p is healthy or has left the roster.
func (m *pingMonitor) checkPeer(ctx context.Context, p *peer, requested chan struct{}) {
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

// hasProbablyExited reports whether p is leaving, or has refused the connection without ever having replied.
func (p *peer) hasProbablyExited() bool {
	return p.flags&flagLeaving != 0 || !p.unreachableAt.IsZero() && p.repliedAt.IsZero() && !p.hasTimedOut
}

// planPing returns the time until the next ping of p, or ends its check.
func (m *pingMonitor) planPing(p *peer, backoff time.Duration) (delay time.Duration, isFinished bool) {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	switch {
	case m.table.peers[p.id] != p || !p.isPingRequested && p.getHealth() == placement.Healthy:
		p.checkRequested = nil
		m.table.checkCount--
		return 0, true
	case p.isPingRequested:
		return 0, false
	case p.hasProbablyExited():
		// After a restart of the fleet, that is half of the roster.
		return m.Settings.AddJitter(2 * policy.MaxPingBackoff), false
	case p.unreachableAt.IsZero():
		// It announces its recovery. In case that is lost, it gets a few pings per second from the whole fleet.
		return m.Settings.AddJitter(policy.IdlePingInterval * time.Duration(max(m.GetRosterSize()/policy.ComparedPeerCount, policy.ComparedPeerCount))), false
	}
	return backoff, false
}

// shouldPing repeats the pings of only a sample of many members that are down, until one of them recovers. p was last pinged at pingedAt.
func (m *pingMonitor) shouldPing(p *peer, pingedAt time.Time) bool {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	isRequested := p.isPingRequested
	if p.isPingRequested = false; len(p.checkRequested) > 0 {
		<-p.checkRequested
	}
	return m.table.peers[p.id] == p && (isRequested || m.table.recoveredAt.After(pingedAt) || m.Settings.GetRandom()%uint64(m.table.checkCount) < maxFanOut)
}

// pingPeer marks p unreachable after the ping timeout, but keeps waiting, so that a late reply ends the backoff.
func (m *pingMonitor) pingPeer(ctx context.Context, p *peer) {
	ctx, cancel := context.WithTimeout(ctx, m.getReplyTimeout())
	defer cancel()
	m.table.mutex.Lock()
	// A ping of an unreachable member waits for the end of its outage, unless it follows a late reply.
	repliedAt, isMeasurement := p.repliedAt, p.unreachableAt.IsZero() || time.Since(p.repliedAt) < policy.MinPingTimeout
	hasLateCall := p.hasLateCall
	p.hasLateCall = false
	// A member that is only late would pass its load to the next one, with every running Commit in doubt.
	sentAt, timeout := time.Now(), min(m.getPingTimeout()+overload.GetLagTime(p.getRecentLag(time.Now()))/2, policy.MaxPingTimeout)
	m.table.mutex.Unlock()
	if repliedAt.IsZero() {
		timeout = timeout/2 + policy.MaxPingTimeout + m.store.GetSlowRoundTrip()
	}
	// The timeout has two halves, so that a pause of this process is not attributed to p.
	timer := time.AfterFunc(timeout/2, func() {
		checkedAt := repliedAt
		for interval := min(time.Since(sentAt), policy.MaxPingTimeout); background.SleepFor(ctx, interval) == nil; interval = max(interval, timeout) {
			m.table.mutex.Lock()
			lastRepliedAt := p.repliedAt
			m.table.mutex.Unlock()
			if time.Since(sentAt) < min(overload.GetLagTime(m.Overload.GetCurrentLag())/2, policy.MaxPingTimeout) {
				continue // The reply may be waiting for the CPU of this instance.
			}
			if time.Since(sentAt) < policy.MaxPingTimeout && m.Overload.IsSurging() {
				continue // The ping may be waiting behind a load that p has not reported yet.
			}
			if !lastRepliedAt.After(checkedAt) {
				p.cancelFailedPing.Store(&cancel)
				m.table.markUnreachable(p, errPingTimeout)
				return
			}
			checkedAt = lastRepliedAt // That reply may have preceded a failure.
		}
	})
	defer timer.Stop()
	m.Telemetry.CountEvent(telemetry.PeerPinged)
	if _, err := m.caller.exchangeMessages(ctx, p, message{kind: kindPing}); err == nil && isMeasurement {
		if m.recordRoundTrip(p.id, time.Since(sentAt)); hasLateCall {
			m.falseAlarms.addFalseAlarm(m.store.GetUptime())
		}
	}
}

// CheckSilentMember is CheckMember, unless the member has replied within maxSilence or is being checked.
func (m *pingMonitor) CheckSilentMember(id MemberID, maxSilence time.Duration) {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	if p := m.table.getPeerLocked(id); p != nil && p.checkRequested == nil && time.Since(p.repliedAt) >= maxSilence {
		m.requestCheckLocked(p)
	}
}

// monitorMembers pings the next healthy member in order of ID, which finds failures in an idle fleet.
// An instance without calls also pings a random one after a change of the roster, which spreads the version.
func (m *pingMonitor) monitorMembers(ctx context.Context) {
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

func (m *pingMonitor) hasRecentCall() bool {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	return time.Since(m.table.calledAt) < policy.MinPingTimeout
}

// getIdlePingInterval is shorter in an isolated instance, which has no calls to show the state of its network.
func (m *pingMonitor) getIdlePingInterval() time.Duration {
	if m.IsIsolated() {
		return policy.IdlePingInterval / 4
	}
	return policy.IdlePingInterval
}

// checkAfterLostMember follows the timeout of a member that has never replied. The roster may have many such members, and a call
// must not wait for each in turn. The replies of the others also show that this instance is not isolated.
func (m *pingMonitor) checkAfterLostMember() {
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

func (m *pingMonitor) checkRandomPeers(count int) {
	for id := range m.iterateRandomPeers() {
		m.CheckMember(id)
		if count--; count == 0 {
			return
		}
	}
}
