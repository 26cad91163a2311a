package storeio

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// maxProbeCount bounds the requests of one probeStoreTime, and probeDivisor is their count per width of the bounds.
const maxProbeCount, probeDivisor = 32, 8

// LoadCappedWallTime returns the wall time, capped at the upper bound of the store's time unless the arbiter selects the clock.
// It first narrows bounds that contain instant: a wall clock that is ahead by less than their width could put instant in the past.
func (c *Client) LoadCappedWallTime(ctx context.Context, names Names, instant time.Time) time.Time {
	if bounds := c.readClocks().bounds; instant.After(bounds.Earliest) && instant.Before(bounds.Latest) {
		c.probeStoreTime(ctx, names)
	}
	reading := c.readClocks()
	if !reading.hasDisagreement() && reading.getWallOffset() > 0 {
		return reading.bounds.Latest
	}
	return reading.getTime(reading.source)
}

// probeStoreTime narrows the bounds to two round trips. A reply reports whole seconds, so it tells something only while the bounds contain one.
func (c *Client) probeStoreTime(ctx context.Context, names Names) {
	for range maxProbeCount {
		reading := c.readClocks()
		width := reading.bounds.Latest.Sub(reading.bounds.Earliest)
		nextSecond := reading.bounds.Earliest.Truncate(time.Second).Add(time.Second)
		delay := max(nextSecond.Sub(reading.bounds.Latest), 0) + width/probeDivisor - c.GetRoundTrip()
		if reading.hasDisagreement() || width > clockTolerance || width <= 2*c.GetRoundTrip() || background.SleepFor(ctx, delay) != nil {
			return
		}
		_, _ = c.loadClockVotes(ctx, names) // Only the time of the reply matters.
	}
}
