package storeio

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// The store's clock orders the commits of instances whose wall clocks differ. A commit's timestamp is above the store's
// time at the start of its call, and is acknowledged only once the store's time has passed it. The same two rules apply
// to the wall clock, so that a wrong store clock cannot break the order among wall clocks that agree. Only a call whose
// deadline is too near to wait for the offset between the two follows the store's clock alone: it could otherwise never commit.

const (
	// maxStoreWait bounds either wait. It covers a slow wall clock up to the offset at which a head refutes that.
	maxStoreWait = 3 * clockTolerance
	// minLoggedOffset is the offset from which an instance warns that it delays its commits.
	minLoggedOffset = 200 * time.Millisecond
	// maxProbeCount bounds the requests of one narrowTimeBounds, and probeDivisor is their count per width of the bounds.
	maxProbeCount, probeDivisor = 32, 8
)

func (s clockSample) getWidth() time.Duration { return s.bounds.Latest.Sub(s.bounds.Earliest) }

// followsStoreClock reports whether the two rules apply. Wide bounds mean that the store's servers contradict each other.
func (r clockReading) followsStoreClock() bool {
	isPlausible := !r.hasDisagreement() || r.source == sourceStore || !r.isDecided && r.getWallOffset().Abs() <= maxStoreWait
	return r.hasStoreTime && isPlausible && r.getWidth() <= clockTolerance
}

// getCorrectedTime keeps the offset of a wall clock out of the heads, where it would delay the commits of other instances.
func (r clockReading) getCorrectedTime() time.Time {
	selected := r.getTime(r.source)
	if !r.followsStoreClock() {
		return selected
	}
	return selected.Add(-getOffset(selected, r.bounds))
}

// hasTimeToWait reports whether at least half of the time until the deadline of ctx remains after delay.
func hasTimeToWait(ctx context.Context, delay time.Duration) bool {
	deadline, hasDeadline := ctx.Deadline()
	return !hasDeadline || 2*delay <= time.Until(deadline)
}

// refreshTimeBounds corrects bounds that drift or slow replies have made too wide to show a disagreement.
func (c *Client) refreshTimeBounds(ctx context.Context, names Names) error {
	for isSlow := true; isSlow; {
		reading := c.readClocks()
		if reading.getWidth() <= clockTolerance {
			break
		}
		if _, err := c.loadClockVotes(ctx, names); err != nil {
			return err
		}
		isSlow = c.GetUptime()-reading.uptime > max(clockTolerance/2, 2*c.GetRoundTrip())
	}
	return nil
}

// selectMinTimestamp returns the result of PrepareCommitClock for a call that began at startUptime, once that is at most one round trip ahead.
func (c *Client) selectMinTimestamp(ctx context.Context, names Names, startUptime time.Duration) (timestamp uint64, err error) {
	reading := c.readClocks()
	if !reading.hasStoreTime {
		return 0, nil
	}
	minTime := reading.getTime(reading.source)
	if reading.followsStoreClock() {
		c.startNarrowing(reading, names)
		if lead := minTime.Sub(reading.bounds.Latest); lead > 0 && !hasTimeToWait(ctx, lead) {
			if err := c.storeClockLag(ctx, names, reading.clockSample); err != nil {
				return 0, err
			}
			minTime = reading.bounds.Latest
		}
		if latestStart := reading.bounds.Latest.Add(startUptime - reading.uptime); latestStart.After(minTime) {
			minTime = latestStart
		}
		if offset := reading.getWallOffset(); reading.source == sourceWall && offset.Abs() >= minLoggedOffset && !c.wallClock.hasLoggedDelay.Swap(true) {
			c.Settings.Logger.Warn("commits wait for the offset between the wall clock and the store's time", "offset", offset)
		}
	}
	if delay := minTime.Sub(reading.getCorrectedTime()) - c.GetRoundTrip(); delay > 0 {
		err = background.SleepFor(ctx, delay)
	}
	return uint64(max(minTime.UnixMicro(), 0)), err
}

// WaitForStoreTime returns once the store's clock and a slower wall clock have passed timestamp, unless that is more than maxStoreWait ahead.
func (c *Client) WaitForStoreTime(ctx context.Context, timestamp uint64) error {
	reading := c.readClocks()
	lead := time.UnixMicro(int64(timestamp) + 1).Sub(reading.bounds.Earliest)
	if lead > maxStoreWait || !reading.followsStoreClock() {
		return nil
	}
	if lag := reading.bounds.Earliest.Sub(reading.getTime(reading.source)); lag > 0 && hasTimeToWait(ctx, lead+lag) {
		lead += lag
	}
	if lead <= 0 {
		return nil
	}
	return background.SleepFor(ctx, lead+lead/clockDriftDivisor)
}

// PrepareComparison narrows the bounds of the store's time if they contain instant. A wall
// clock that is ahead by less than their width could otherwise put instant in the past.
func (c *Client) PrepareComparison(ctx context.Context, names Names, instant time.Time) {
	if reading := c.readClocks(); instant.After(reading.bounds.Earliest) && instant.Before(reading.bounds.Latest) {
		c.narrowTimeBounds(ctx, names)
	}
}

func (c *Client) needsNarrowing(reading clockReading) bool {
	return reading.followsStoreClock() && reading.getWidth() > 2*c.GetRoundTrip()
}

// startNarrowing runs narrowTimeBounds in the background, so that calls with short deadlines make progress.
func (c *Client) startNarrowing(reading clockReading, names Names) {
	if !c.needsNarrowing(reading) || c.wallClock.isNarrowing.Swap(true) {
		return
	}
	c.Tasks.StartGoroutine(func(ctx context.Context) {
		defer c.wallClock.isNarrowing.Store(false)
		ctx, cancel := context.WithTimeout(ctx, clockCheckInterval)
		defer cancel()
		c.narrowTimeBounds(ctx, names)
	})
}

// narrowTimeBounds shortens both waits. A reply reports whole seconds, so it tells something only while the bounds contain one.
func (c *Client) narrowTimeBounds(ctx context.Context, names Names) {
	for range maxProbeCount {
		reading := c.readClocks()
		nextSecond := reading.bounds.Earliest.Truncate(time.Second).Add(time.Second)
		delay := max(nextSecond.Sub(reading.bounds.Latest), 0) + reading.getWidth()/probeDivisor - c.GetRoundTrip()
		if !c.needsNarrowing(reading) || background.SleepFor(ctx, delay) != nil {
			return
		}
		_, _ = c.loadClockVotes(ctx, names) // Only the time of the reply matters.
	}
}
