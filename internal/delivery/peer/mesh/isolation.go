package mesh

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// minOutageTime is the time without any reply from which the timeouts of policy.ProbedPeerCount members show a fault of this instance's network.
// A cut of a second may end before IsIsolated, because the timeouts that precede that grow with the latency of the store and of the peers.
const minOutageTime = policy.MaxPingTimeout / 2

// isolation detects that this instance reaches no member, so that its calls need not try them one by one.
type isolation struct {
	period atomic.Pointer[isolatedPeriod]
	// flappingUntil is policy.FlapMemory after the end of the last repeated isolation, or nil.
	flappingUntil atomic.Pointer[time.Time]
	// shouldPingCaller follows a timeout. An owner makes few calls, so only its callers can show that its network works.
	shouldPingCaller atomic.Bool

	// peerTable.mutex guards the other fields. lostCount members have timed out since the last reply of any, the first at firstLostAt.
	lostCount   int
	firstLostAt time.Time
	// repliedAt is the time of the last reply, and reconnectedAt that of the one that ended the last isolation.
	repliedAt, reconnectedAt time.Time
}

// isolatedPeriod may start in the future. endsAt is zero until a member replies.
type isolatedPeriod struct{ startsAt, endsAt time.Time }

// isRepeatedLocked reports whether period, which has no endsAt, follows the previous one within policy.FlapMemory.
func (i *isolation) isRepeatedLocked(period *isolatedPeriod) bool {
	return period.startsAt.Sub(i.reconnectedAt) < policy.FlapMemory
}

func (i *isolation) resetIsolation() {
	i.flappingUntil.Store(nil)
	if i.lostCount = 0; i.period.Swap(nil) != nil {
		i.reconnectedAt = time.Now()
	}
}

// getIsolatedTime returns for how long IsIsolated has been true, or 0.
func (t *Topology) getIsolatedTime() time.Duration {
	if period := t.isolation.period.Load(); period != nil && period.endsAt.IsZero() {
		return max(time.Since(period.startsAt), 0)
	}
	return 0
}

// isFlapping reports whether this instance has been isolated repeatedly. It then counts as degraded.
// The coordinator cannot be relied on to notice that, as it may be this instance.
func (t *Topology) isFlapping() bool {
	flappingUntil := t.isolation.flappingUntil.Load()
	return flappingUntil != nil && time.Since(*flappingUntil) < t.getIsolatedTime()
}

// IsIsolated reports whether this instance reaches no other member.
func (t *Topology) IsIsolated() bool {
	period := t.isolation.period.Load()
	return period != nil && time.Since(period.startsAt) >= 0 && (period.endsAt.IsZero() || time.Since(period.endsAt) < 0)
}

// recordTimeoutLocked reports whether a member is the first to time out since the last reply of any.
func (t *peerTable) recordTimeoutLocked() (isFirst bool) {
	i := &t.isolation
	i.shouldPingCaller.Store(true)
	if i.lostCount++; i.lostCount == 1 {
		i.firstLostAt = time.Now()
	}
	if t.IsIsolated() { // It sends few messages then, so one timeout has to suffice.
		i.period.Store(&isolatedPeriod{startsAt: i.firstLostAt})
	} else if i.lostCount == policy.ProbedPeerCount {
		i.period.Store(&isolatedPeriod{startsAt: i.firstLostAt.Add(t.store.GetDelay(policy.PeerSilenceTimeout))})
	}
	return i.lostCount == 1
}

// endIsolationLocked follows each reply of p to a request of sentAt. If the network flaps, the instance stays on the store for a
// while, as each further cut would delay its calls by the time that it takes to notice it.
func (t *peerTable) endIsolationLocked(p *peer, sentAt time.Time) {
	i, now := &t.isolation, time.Now()
	// An idle or new instance also meets timeouts and no reply if other members are lost. Only an outage delays p too.
	wasDelayed := !i.repliedAt.IsZero() && (now.Sub(sentAt) >= policy.MinPingTimeout || p.unreachableAt.After(i.repliedAt))
	if wasDelayed && i.lostCount >= policy.ProbedPeerCount && now.Sub(i.repliedAt) >= minOutageTime && !t.IsIsolated() {
		i.period.Store(&isolatedPeriod{startsAt: i.firstLostAt})
	}
	i.lostCount, i.repliedAt = 0, now
	i.shouldPingCaller.Store(false)
	switch period := i.period.Load(); {
	case period == nil:
	case !t.IsIsolated():
		i.period.Store(nil)
	case period.endsAt.IsZero():
		t.forgetFailuresLocked(i.firstLostAt)
		if i.isRepeatedLocked(period) {
			i.flappingUntil.Store(new(now.Add(policy.FlapMemory)))
			i.period.Store(&isolatedPeriod{period.startsAt, now.Add(policy.FlapMemory)})
		} else {
			i.period.Store(nil)
		}
		i.reconnectedAt = now
	}
}

// WaitUntilReconnected is for a call that the store cannot serve in place of the members. If the network of this isolated instance
// flaps, it waits up to timeout for a reply, and then ends the isolation at once. It reports whether the members can be called again.
func (m *Mesh) WaitUntilReconnected(ctx context.Context, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		isConnected, isFlapping := m.table.resumePeerCalls()
		if isConnected || !isFlapping || time.Until(deadline) < policy.MinPingTimeout || background.SleepFor(ctx, policy.MinPingTimeout) != nil {
			return isConnected
		}
	}
}

// resumePeerCalls ends an isolation that only endIsolationLocked has extended. Without isConnected, isFlapping means that a reply is likely soon.
func (t *peerTable) resumePeerCalls() (isConnected, isFlapping bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	period := t.isolation.period.Load()
	if period != nil && !period.endsAt.IsZero() {
		t.isolation.period.Store(nil)
	}
	if !t.IsIsolated() {
		return true, false
	}
	return false, t.isolation.isRepeatedLocked(period) && t.getIsolatedTime() < policy.FlapMemory
}

// forgetFailuresLocked treats the members that have become unreachable since the start of this instance's own
// outage as reachable. The first member to reply would otherwise be the owner of everything.
func (t *peerTable) forgetFailuresLocked(since time.Time) {
	for _, p := range t.peers {
		if !p.unreachableAt.Before(since) {
			if p.unreachableAt = (time.Time{}); time.Since(since) > policy.MaxPingBackoff {
				p.repliedAt = time.Time{} // The next ping needs time for a handshake.
			}
			t.publishHealthLocked(p)
		}
	}
}
