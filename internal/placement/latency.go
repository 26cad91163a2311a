package placement

import (
	"cmp"
	"time"
)

// One probe shows a store connection that is stalled. It does not show one that is a few times slower than those of
// the peers, because the two distributions overlap. That takes a series. See journal/partial-failures.md.
const (
	// minSlowDelay is the duration of a probe below which a member is never slow.
	minSlowDelay = 100 * time.Millisecond
	// A series ends once the slow probes outnumber the others by decisiveLead, or the others them.
	decisiveLead = 3
	// A slow member has recovered after recoveryProbeCount consecutive probes that are not slow.
	recoveryProbeCount = 6
	// minSeriesInterval follows a series. It doubles, up to maxBackoff, while those find the member no slower than its peers.
	minSeriesInterval = 2 * time.Second
)

// LatencyComparison decides whether a member reaches the store storeDelayRatio times more slowly than its peers.
// The zero value is ready for use.
type LatencyComparison struct {
	isSlow bool
	// probeCount is that of the running series, in which the slow probes outnumber the others by lead.
	probeCount, lead int
	// peerDelay is the lowest of that series, or of the one that found the member slow. Some probes reach peers that share the fault.
	peerDelay time.Duration
	// The next series may start interval after endedAt.
	endedAt  time.Time
	interval time.Duration
}

// IsSlow returns the result of the last series.
func (c *LatencyComparison) IsSlow() bool { return c.isSlow }

func isSlowDelay(delay, peerDelay, lag time.Duration) bool {
	return delay > max(minSlowDelay, storeDelayRatio*peerDelay)+lagsPerRequest*lag
}

// NeedsProbe reports whether a member with lag, whose requests usually take usualDelay, should call AddProbe now.
func (c *LatencyComparison) NeedsProbe(usualDelay, lag time.Duration, now time.Time) bool {
	return c.probeCount > 0 || now.Sub(c.endedAt) >= c.interval && (c.isSlow || isSlowDelay(usualDelay, 0, lag))
}

// AddProbe takes the durations of concurrent probes. Without hasPeerDelay, no peer is known to be faster.
func (c *LatencyComparison) AddProbe(ownDelay, peerDelay time.Duration, hasPeerDelay bool, lag time.Duration, now time.Time) {
	if c.probeCount++; c.probeCount == 1 && !c.isSlow {
		c.peerDelay = 0
	}
	if hasPeerDelay {
		c.peerDelay = min(cmp.Or(c.peerDelay, peerDelay), peerDelay)
	}
	// A member whose peers have become as slow as it is has nothing to give up.
	isSlowProbe := hasPeerDelay && isSlowDelay(ownDelay, c.peerDelay, lag) && (!c.isSlow || ownDelay > peerDelay*3/2)
	if c.lead--; isSlowProbe {
		c.lead += 2
	}
	switch {
	case c.isSlow && isSlowProbe, c.lead == decisiveLead:
		c.isSlow, c.interval = true, minSeriesInterval
	case c.isSlow && c.probeCount < recoveryProbeCount, !c.isSlow && c.lead > -decisiveLead && c.probeCount < 4*decisiveLead:
		return
	case now.Sub(c.endedAt) > 2*maxBackoff:
		c.isSlow, c.interval = false, minSeriesInterval
	default:
		c.isSlow, c.interval = false, min(2*c.interval, maxBackoff)
	}
	c.probeCount, c.lead, c.endedAt = 0, 0, now
}
