package mesh

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// durationEstimator smooths samples as TCP does (RFC 6298). Concurrent samples may overwrite each other.
type durationEstimator struct{ mean, deviation atomic.Int64 }

func (e *durationEstimator) addSample(sample time.Duration) {
	mean, deviation := e.mean.Load(), e.deviation.Load()
	if mean == 0 {
		mean, deviation = int64(sample), int64(sample/2)
	}
	difference := int64(sample) - mean
	e.mean.Store(mean + difference/8)
	e.deviation.Store(deviation + (max(difference, -difference)-deviation)/4)
}

func (e *durationEstimator) getBound(deviationCount int64) time.Duration {
	return time.Duration(e.mean.Load() + deviationCount*e.deviation.Load())
}

// getPingDelay returns how long request waits without any reply before a ping. Nearly all end sooner:
// in a large fleet no other reply of that member arrives meanwhile, and a ping costs it almost as much as the call.
func (c *Caller) getPingDelay(request message) time.Duration {
	delay := 3*c.store.GetSlowRoundTrip() + 2*c.pings.pingTime.getBound(4)
	if request.kind == kindCall {
		delay = min(delay, c.callTimes[request.method].getBound(4))
	}
	return max(delay, policy.MinPingTimeout) + c.pings.falseAlarms.getExtraDelay(c.store.GetUptime())
}

// falseAlarms limits the pings that late calls cause and that live members answer. Each adds policy.MinPingTimeout to the ping delay,
// and falseAlarmInterval takes as much away. Their rate therefore does not depend on the load or on the distribution of the call times.
type falseAlarms struct {
	// expiresAt is the uptime at which the extra delay is 0 again. Concurrent updates may overwrite each other.
	expiresAt atomic.Int64
}

const (
	falseAlarmInterval = policy.IdlePingInterval / 2
	falseAlarmRatio    = int64(falseAlarmInterval / policy.MinPingTimeout)
)

func (a *falseAlarms) addFalseAlarm(uptime time.Duration) {
	a.expiresAt.Store(int64(uptime) + falseAlarmRatio*int64(min(a.getExtraDelay(uptime)+policy.MinPingTimeout, policy.MaxPingTimeout/2)))
}

func (a *falseAlarms) getExtraDelay(uptime time.Duration) time.Duration {
	return time.Duration(max(a.expiresAt.Load()-int64(uptime), 0) / falseAlarmRatio)
}

// getPingTimeout returns how long a healthy member may take to answer a ping.
func (m *pingMonitor) getPingTimeout() time.Duration {
	return min(policy.MinPingTimeout+2*m.pingTime.getBound(4), policy.MaxPingTimeout)
}

// recordRoundTrip adapts the ping timeout to a message that the member id has answered without any wait. A sudden rise
// counts only if another ping confirms it. A reply that an outage has held back would otherwise hide the next outage.
func (m *pingMonitor) recordRoundTrip(id MemberID, roundTrip time.Duration) {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	p := m.table.peers[id]
	if p == nil || roundTrip > time.Since(p.measuredAt) { // Concurrent messages share one delay.
		return
	}
	confirmed := min(roundTrip, p.roundTrip+policy.MinPingTimeout)
	if !p.measuredAt.IsZero() { // The first message may have included a handshake.
		m.pingTime.addSample(min(confirmed, policy.MaxPingTimeout))
	}
	if p.roundTrip, p.measuredAt = roundTrip, time.Now(); roundTrip > max(confirmed, m.getPingTimeout()) && p.flags == 0 {
		m.requestCheckLocked(p)
	} else if p.flags != 0 || time.Since(m.isolation.reconnectedAt) < roundTrip {
		p.roundTrip = confirmed // No ping follows. If either network flaps, the next outage may delay the next sample too.
	}
}

// GetLateDelay returns a time within which nearly all recent calls of method have ended, or 0 before the first.
func (c *Caller) GetLateDelay(method Method) time.Duration { return c.callTimes[method].getBound(4) }
