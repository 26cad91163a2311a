package machine

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// A batch forms during the previous PUT, so a store of a few milliseconds would get a PUT for every few writes, at the usual price.
const (
	// minPutInterval is between the PUTs of a busy owner, unless they carry fullBatchCount requests. No PUT to S3 is quicker.
	minPutInterval = 20 * time.Millisecond
	fullBatchCount = 16
	// Below minPacedWriteCount writes per PUT, a head probably has a single caller.
	minPacedWriteCount = 1.5
)

func (m *Machine) hasFastStore() bool { return m.env.Timing.GetRoundTrip() < minPutInterval*3/4 }

// getBatchDelay returns how long an owner waits for more requests. It stops once none has arrived
// for a round trip, because its callers may all be waiting.
func (m *Machine) getBatchDelay(now time.Time, requests []*delivery.Pending) time.Duration {
	remaining := m.lastPutAt.Add(minPutInterval).Sub(now)
	if remaining <= 0 || !m.hasFastStore() || m.meanWriteCount < minPacedWriteCount || len(requests) >= fullBatchCount || len(m.confirmations) > 0 || m.hasLostRace ||
		slices.ContainsFunc(requests, isUrgent) || !slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.IsForwarded }) {
		return 0
	}
	return min(remaining, m.queue[len(m.queue)-1].EnqueuedAt.Add(m.env.Timing.GetRoundTrip()).Sub(now))
}

// isUrgent reports whether a read or another transaction probably waits for p.
func isUrgent(p *delivery.Pending) bool {
	return p.HasTurn || p.HasWaitedForKeys || len(p.Request.Writes) == 0 && p.Request.Kind != head.KindResolve
}
