package clock

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// maxProbeCount bounds the requests of one ProbeStoreTime, and probeDivisor is their count per width of the bounds.
const maxProbeCount, probeDivisor = 32, 8

// GetClockSkew returns how far Settings.GetWallTime may be ahead of the store's clock, and behind it. Either is negative if the
// bounds exclude that direction. Both are 0 if the store reports no time, or if the arbiter selects the wall clock against it.
func (c *Clock) GetClockSkew() (maxLead, maxLag time.Duration) {
	reading := c.readClocks()
	if reading.hasDisagreement() && reading.source == sourceWall {
		return 0, 0
	}
	now := reading.getTime(reading.source)
	return now.Sub(reading.bounds.Earliest), reading.bounds.Latest.Sub(now)
}

// ProbeStoreTime narrows the bounds to two round trips. A reply reports whole seconds, so it tells something only while the bounds contain one.
func (c *Clock) ProbeStoreTime(ctx context.Context, names Names) {
	for range maxProbeCount {
		reading := c.readClocks()
		width := reading.bounds.Latest.Sub(reading.bounds.Earliest)
		nextSecond := reading.bounds.Earliest.Truncate(time.Second).Add(time.Second)
		delay := max(nextSecond.Sub(reading.bounds.Latest), 0) + width/probeDivisor - c.environment.GetRoundTrip()
		if reading.hasDisagreement() || width > clockTolerance || width <= 2*c.environment.GetRoundTrip() || background.SleepFor(ctx, delay) != nil {
			return
		}
		_, _ = c.loadClockVotes(ctx, names) // Only the time of the reply matters.
	}
}
