package storeio

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// wallClock is the state behind the corrected Settings.GetWallTime.
type wallClock struct {
	// getLocalTime is the wall clock without its correction.
	getLocalTime func() time.Time
	// storedMicros is the highest reading of any instance's clock that a head has shown.
	storedMicros atomicmax.Uint64
	// firstSearchDone is closed after the first search for the readings of other clocks.
	firstSearchDone chan struct{}
	nextCheckUptime atomic.Int64
	// storedLags is the last result of storeClockLag, or nil.
	storedLags atomic.Pointer[[]clockReport]

	mutex   sync.Mutex // Guards the fields below.
	arbiter clockArbiter
	// nextReportUptime is when a verdict for the wall clock has to be stored again.
	nextReportUptime time.Duration
	// loggedSource is the source of the last warning.
	loggedSource clockSource
}

// clockReading is a sample and the arbiter's selection.
type clockReading struct {
	clockSample
	source    clockSource
	isDecided bool
}

// installClockCorrection makes Settings.GetWallTime return the time of the clock that the arbiter selects.
func (c *Client) installClockCorrection() {
	c.wallClock.getLocalTime, c.wallClock.firstSearchDone = c.Settings.GetWallTime, make(chan struct{})
	c.Settings.GetWallTime = func() time.Time {
		reading := c.readClocks()
		return reading.getTime(reading.source)
	}
}

// sampleClocks uses the wall time as the bounds of a store that reports no time.
func (c *Client) sampleClocks() (sample clockSample, hasStoreTime bool) {
	sample = clockSample{wallTime: c.wallClock.getLocalTime().Round(0), uptime: c.GetUptime()}
	if sample.bounds, hasStoreTime = objectstore.GetTimeBounds(c.store); !hasStoreTime {
		sample.bounds = objectstore.TimeBounds{Earliest: sample.wallTime, Latest: sample.wallTime}
	}
	return sample, hasStoreTime
}

func (c *Client) readClocks() clockReading {
	sample, hasStoreTime := c.sampleClocks()
	if !hasStoreTime {
		return clockReading{sample, sourceWall, true}
	}
	if sample.hasDisagreement() {
		sample, _ = c.sampleClocks() // The process may have been paused between two of the clocks.
	}
	clock := &c.wallClock
	clock.mutex.Lock()
	source, isDecided := clock.arbiter.selectSource(sample, time.UnixMicro(int64(clock.storedMicros.GetValue())))
	needsWarning := sample.hasDisagreement() && source != clock.loggedSource
	if needsWarning {
		clock.loggedSource = source
	}
	clock.mutex.Unlock()
	if needsWarning {
		c.Settings.Logger.Warn("the wall clock differs from the store's time", "offset", sample.getWallOffset(), "uses_store_time", source == sourceStore)
	}
	return clockReading{sample, source, isDecided}
}

// ObserveStoredWallMicros records the MaxWallTime of a head.
func (c *Client) ObserveStoredWallMicros(wallMicros uint64) {
	c.wallClock.storedMicros.RaiseValue(wallMicros)
}

// GetStoredWallMicros returns the highest argument of ObserveStoredWallMicros.
func (c *Client) GetStoredWallMicros() uint64 { return c.wallClock.storedMicros.GetValue() }

// GetConfirmedTime returns a time that neither the wall clock nor the store's clock can
// advance alone. isKnown is false if the store reports no time.
func (c *Client) GetConfirmedTime() (confirmedTime time.Time, isKnown bool) {
	sample, isKnown := c.sampleClocks()
	return sample.getEarlierTime(), isKnown
}

// WaitForStoreTime returns once the store's clock has reached the lower of timestamp and the current wall time. It waits
// only if the wall clock is certainly ahead of the store's, and by at most clockTolerance, beyond which the arbiter corrects it.
func (c *Client) WaitForStoreTime(ctx context.Context, timestamp uint64) error {
	sample, _ := c.sampleClocks()
	if sample.getWallOffset() <= 0 || sample.hasDisagreement() {
		return nil
	}
	target := time.UnixMicro(min(int64(timestamp), sample.wallTime.UnixMicro()))
	return background.SleepFor(ctx, min(target.Sub(sample.bounds.Earliest), clockTolerance))
}
