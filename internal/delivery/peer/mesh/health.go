package mesh

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

var errPingTimeout = errors.New("no reply to a ping")

// peerTable has the health of each member that this instance has contacted, and installs each new view.
type peerTable struct {
	*Topology
	pings  *pingMonitor
	caller *Caller

	// tableChanged has a value after a new roster or assignment.
	tableChanged chan struct{}
	// reportRequested has a value after a rise of the lag, or after a member has become unreachable.
	reportRequested chan struct{}

	// mutex guards the fields below, those of the peers, and changes to view.
	mutex sync.Mutex
	peers map[MemberID]*peer
	// checkCount counts the running calls of checkPeer.
	checkCount int
	// calledAt is the start of the last call, and recoveredAt the end of the last long outage of a member.
	calledAt, recoveredAt time.Time
}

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

	calls []*pendingCall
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
	// checkDelay is the time until checkCalls is due. That resumes the waits of scope.
	pingDelay, checkDelay time.Duration
	peerLag               time.Duration
	scope                 background.Scope
	// index is in peer.calls.
	index int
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
func (t *peerTable) getPeerLocked(id MemberID) *peer {
	if p := t.peers[id]; p != nil {
		return p
	}
	current := t.view.Load()
	index, isFound := slices.BinarySearch(current.ids, id)
	if !isFound || id == t.self.ID {
		return nil
	}
	p := &peer{id: id, endpoint: current.members[index].Endpoint}
	p.endpoint.Address = strings.Clone(p.endpoint.Address) // It would keep the whole roster in memory.
	t.peers[id] = p
	return p
}

func (t *peerTable) isUnreachable(id MemberID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[id] != nil && !t.peers[id].unreachableAt.IsZero()
}

func (t *peerTable) isLeaving(member Member) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[member.ID] != nil && t.peers[member.ID].flags&flagLeaving != 0
}

// beginCall returns nil if the member is unknown or down.
func (t *peerTable) beginCall(id MemberID, call *pendingCall) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeerLocked(id)
	if p == nil || !p.unreachableAt.IsZero() || p.flags&flagResigned != 0 && !call.isControl {
		return nil
	}
	if p.watchdog == nil {
		p.watchdog = time.AfterFunc(call.checkDelay, func() { t.checkCalls(p) })
	}
	if len(p.calls) == 0 || call.startedAt.Add(call.checkDelay).Before(p.watchdogAt) {
		p.resetWatchdog(call.startedAt, call.checkDelay)
	}
	p.calls, call.index, call.peerLag = append(p.calls, call), len(p.calls), p.getRecentLag(call.startedAt)
	t.calledAt = call.startedAt
	return p
}

// getRecentLag returns the lag in the last reply of p, unless that is outdated.
func (p *peer) getRecentLag(now time.Time) time.Duration {
	if now.Sub(p.repliedAt) > policy.MaxPingBackoff {
		return 0
	}
	return p.lag
}

func (t *peerTable) endCall(p *peer, call *pendingCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lastIndex := len(p.calls) - 1
	last := p.calls[lastIndex]
	p.calls[call.index], last.index = last, call.index
	if p.calls = slices.Delete(p.calls, lastIndex, lastIndex+1); lastIndex == 0 {
		p.watchdog.Stop()
	}
}

// checkCalls pings a member that has sent no reply during the ping delay of one of its calls.
func (t *peerTable) checkCalls(p *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(p.calls) == 0 {
		return
	}
	delay, isLate := time.Duration(math.MaxInt64), false
	for _, call := range p.calls {
		call.scope.ResumeWaits()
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
		t.pings.requestCheckLocked(p)
	}
	p.resetWatchdog(time.Now(), delay)
}

func (p *peer) resetWatchdog(now time.Time, delay time.Duration) {
	p.watchdogAt = now.Add(delay)
	p.watchdog.Reset(delay)
}

func (t *peerTable) recordReply(p *peer, reply message, sentAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endIsolationLocked(p, sentAt)
	previousHealth, isFirstReply := p.getHealth(), p.repliedAt.IsZero()
	p.repliedAt, p.lag = time.Now(), reply.lag
	if !p.addFlags(reply.flags) && !sentAt.Before(p.flaggedAt) {
		p.flags &= reply.flags
	}
	if sentAt.Before(p.unreachableAt) {
		t.pings.requestCheckLocked(p) // The reply may have been sent before the failure.
	} else if !p.unreachableAt.IsZero() {
		if time.Since(p.unreachableAt) > policy.MaxPingTimeout {
			t.recoveredAt = p.repliedAt
		}
		p.unreachableAt = time.Time{}
	}
	if p.getHealth() != previousHealth || isFirstReply {
		t.publishHealthLocked(p)
	}
}

// markUnreachable fails the calls to p.
func (t *peerTable) markUnreachable(p *peer, cause error) {
	t.mutex.Lock()
	wasReachable := p.unreachableAt.IsZero()
	if wasReachable {
		isReset := p.checkRequested == nil && !p.repliedAt.IsZero()
		p.unreachableAt, p.hasTimedOut = time.Now(), errors.Is(cause, errPingTimeout)
		if t.publishHealthLocked(p); isReset {
			t.pings.requestCheckLocked(p)
		}
		for _, call := range p.calls {
			call.scope.Cancel()
		}
	}
	isFirstTimeout := wasReachable && p.hasTimedOut && t.recordTimeoutLocked() // Any other failure costs a caller no time.
	isLost := wasReachable && p.hasTimedOut && p.repliedAt.IsZero()
	t.mutex.Unlock()
	if isLost {
		t.pings.checkAfterLostMember()
	}
	if isFirstTimeout {
		t.pings.checkRandomPeers(policy.ProbedPeerCount - 1)
	}
	if wasReachable {
		if !t.IsIsolated() {
			background.NotifyChannel(t.reportRequested)
		}
		t.Telemetry.CountEvent(telemetry.PeerUnreachable)
		t.Settings.Logger.Debug("ledger: peer is unreachable", "address", p.endpoint.Address, "error", cause)
	}
}

// publishHealthLocked passes the state of p to FindOwner.
func (t *peerTable) publishHealthLocked(p *peer) {
	current := t.view.Load()
	if index, isFound := slices.BinarySearch(current.ids, p.id); isFound && t.peers[p.id] == p {
		current.setHealth(index, p.getHealth())
	}
	if p.getHealth() != placement.Healthy {
		t.pings.startCheckLocked(p)
	}
}
