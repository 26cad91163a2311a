package mesh

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

var errPingTimeout = errors.New("no reply to a ping")

// peer is what this instance knows about the health of one member.
type peer struct {
	id       MemberID
	endpoint transport.Endpoint

	// repliedAt is the time of the last reply, which proves that both directions work.
	repliedAt time.Time
	// unreachableAt is zero while the member is reachable.
	unreachableAt time.Time
	// hasTimedOut means that it became unreachable by a timeout, and not by a failed connection.
	hasTimedOut bool
	// suspectedAt is when a roster with the member as a suspect was last installed.
	suspectedAt time.Time
	// flags has the member's flagResigned, flagCPULimited and flagLeaving. One was last added at flaggedAt.
	flags     messageFlags
	flaggedAt time.Time
	lag       time.Duration
	// calledAt is when a request of the member last caused a ping.
	calledAt time.Time
	// roundTrip is that of the last ping or report, which ended at measuredAt.
	roundTrip  time.Duration
	measuredAt time.Time

	calls map[*pendingCall]struct{}
	// watchdog runs checkCalls at watchdogAt while there are calls.
	watchdog   *time.Timer
	watchdogAt time.Time
	// checkRequested is not nil while checkPeer runs.
	checkRequested chan struct{}
	// hasLateCall is the cause of isPingRequested, if it is set.
	isPingRequested, hasLateCall bool
	// cancelFailedPing ends the wait for a late reply to the last ping that has timed out.
	cancelFailedPing atomic.Pointer[context.CancelFunc]
}

type pendingCall struct {
	startedAt time.Time
	pingDelay time.Duration
	peerLag   time.Duration
	cancel    context.CancelFunc
	// isControl means that a member serves the call even after it has resigned.
	isControl bool
}

func (p *peer) getHealth() placement.Health {
	if !p.unreachableAt.IsZero() {
		return placement.Down
	}
	return p.flags.getHealth()
}

// getPeerLocked returns nil unless id is another member of the roster.
func (m *Mesh) getPeerLocked(id MemberID) *peer {
	if p := m.peers[id]; p != nil {
		return p
	}
	current := m.view.Load()
	index, isFound := slices.BinarySearch(current.ids, id)
	if !isFound || id == m.self.ID {
		return nil
	}
	p := &peer{id: id, endpoint: current.members[index].Endpoint}
	p.endpoint.Address = strings.Clone(p.endpoint.Address) // It would keep the whole roster in memory.
	m.peers[id] = p
	return p
}

func (m *Mesh) isUnreachable(id MemberID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peers[id] != nil && !m.peers[id].unreachableAt.IsZero()
}

func (m *Mesh) isLeaving(member Member) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peers[member.ID] != nil && m.peers[member.ID].flags&flagLeaving != 0
}

// beginCall returns nil if the member is unknown or down.
func (m *Mesh) beginCall(id MemberID, call *pendingCall) *peer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.getPeerLocked(id)
	if p == nil || !p.unreachableAt.IsZero() || p.flags&flagResigned != 0 && !call.isControl {
		return nil
	}
	if p.watchdog == nil {
		p.calls = map[*pendingCall]struct{}{}
		p.watchdog = time.AfterFunc(call.pingDelay, func() { m.checkCalls(p) })
	}
	if len(p.calls) == 0 || call.startedAt.Add(call.pingDelay).Before(p.watchdogAt) {
		p.resetWatchdog(call.startedAt, call.pingDelay)
	}
	p.calls[call], call.peerLag = struct{}{}, p.getRecentLag(call.startedAt)
	m.calledAt = call.startedAt
	return p
}

// getRecentLag returns the lag in the last reply of p, unless that is outdated.
func (p *peer) getRecentLag(now time.Time) time.Duration {
	if now.Sub(p.repliedAt) > policy.MaxPingBackoff {
		return 0
	}
	return p.lag
}

func (m *Mesh) endCall(p *peer, call *pendingCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delete(p.calls, call); len(p.calls) == 0 {
		p.watchdog.Stop()
	}
}

// checkCalls pings a member that has sent no reply during the ping delay of one of its calls.
func (m *Mesh) checkCalls(p *peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(p.calls) == 0 {
		return
	}
	delay, isLate := time.Duration(math.MaxInt64), false
	for call := range p.calls {
		remaining := call.pingDelay - min(time.Since(call.startedAt), time.Since(p.repliedAt))
		if remaining <= 0 {
			remaining, isLate = call.pingDelay, true
		}
		delay = min(delay, remaining)
	}
	if isLate {
		if cancel := p.cancelFailedPing.Swap(nil); cancel != nil {
			(*cancel)() // That failure has been forgotten, and the next ping would wait for it.
		}
		p.hasLateCall = true
		m.requestCheckLocked(p)
	}
	p.resetWatchdog(time.Now(), delay)
}

func (p *peer) resetWatchdog(now time.Time, delay time.Duration) {
	p.watchdogAt = now.Add(delay)
	p.watchdog.Reset(delay)
}

func (m *Mesh) recordReply(p *peer, reply message, sentAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endIsolationLocked()
	previousHealth, isFirstReply := p.getHealth(), p.repliedAt.IsZero()
	p.repliedAt, p.lag = time.Now(), reply.lag
	if !p.addFlags(reply.flags) && !sentAt.Before(p.flaggedAt) {
		p.flags &= reply.flags
	}
	if sentAt.Before(p.unreachableAt) {
		m.requestCheckLocked(p) // The reply may have been sent before the failure.
	} else if !p.unreachableAt.IsZero() {
		if time.Since(p.unreachableAt) > policy.MaxPingTimeout {
			m.recoveredAt = p.repliedAt
		}
		p.unreachableAt = time.Time{}
	}
	if p.getHealth() != previousHealth || isFirstReply {
		m.publishHealthLocked(p)
	}
}

// markUnreachable fails the calls to p.
func (m *Mesh) markUnreachable(p *peer, cause error) {
	m.mutex.Lock()
	wasReachable := p.unreachableAt.IsZero()
	if wasReachable {
		isReset := p.checkRequested == nil && !p.repliedAt.IsZero()
		p.unreachableAt, p.hasTimedOut = time.Now(), errors.Is(cause, errPingTimeout)
		if m.publishHealthLocked(p); isReset {
			m.requestCheckLocked(p)
		}
		for call := range p.calls {
			call.cancel()
		}
	}
	isFirstTimeout := wasReachable && p.hasTimedOut && m.recordTimeoutLocked() // Any other failure costs a caller no time.
	isLost := wasReachable && p.hasTimedOut && p.repliedAt.IsZero()
	m.mutex.Unlock()
	if isLost {
		m.checkAfterLostMember()
	}
	if isFirstTimeout {
		m.checkRandomPeers(policy.ProbedPeerCount - 1)
	}
	if wasReachable {
		m.Telemetry.CountEvent(telemetry.PeerUnreachable)
		m.Settings.Logger.Debug("ledger: peer is unreachable", "address", p.endpoint.Address, "error", cause)
	}
}

// publishHealthLocked passes the state of p to FindOwner.
func (m *Mesh) publishHealthLocked(p *peer) {
	current := m.view.Load()
	if index, isFound := slices.BinarySearch(current.ids, p.id); isFound && m.peers[p.id] == p {
		current.setHealth(index, p.getHealth())
	}
	if p.getHealth() != placement.Healthy {
		m.startCheckLocked(p)
	}
}
