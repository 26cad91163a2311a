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

// getPingDelay returns how long a call of method waits without any reply before a ping. Nearly all end sooner:
// in a large fleet no other reply of that member arrives meanwhile, and a ping costs it almost as much as the call.
func (m *Mesh) getPingDelay(method Method) time.Duration {
	return max(min(m.callTimes[method].getBound(3), 2*m.store.GetSlowRoundTrip()+2*m.pingTime.getBound(4)), policy.MinPingTimeout)
}

// getPingTimeout returns how long a healthy member may take to answer a ping.
func (m *Mesh) getPingTimeout() time.Duration {
	return min(policy.MinPingTimeout+2*m.pingTime.getBound(4), policy.MaxPingTimeout)
}
