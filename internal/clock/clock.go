// Package clock selects the time from which an instance takes its timestamps, and keeps those in real-time order.
//
// The machine's wall clock passes two corrections:
//  1. In peer mode, the median of the fleet's clocks replaces a wall clock that differs from it (fleet.go).
//  2. If the result is seconds away from the store's time, a third source decides between the two (arbiter.go).
//
// order.go has the waits that cover the offsets that remain.
package clock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Environment is what a Clock needs from its instance.
type Environment struct {
	instance.Services
	// Store is asked only for its time.
	Store objectstore.Store
	// GetUptime is the monotonic clock. GetRoundTrip is the usual duration of a GET.
	GetUptime, GetRoundTrip func() time.Duration
	// OpenReports returns the stored list that has name. It sends no request.
	OpenReports func(name string) ReportList
}

// Clock is the time of one instance. It is safe for concurrent use.
type Clock struct {
	environment Environment
	// getLocalTime is the wall clock without any correction.
	getLocalTime func() time.Time
	// storedMicros is the highest reading of any instance's clock that a head has shown.
	storedMicros atomicmax.Uint64
	// maxOffsetVersion is the highest argument of ObserveMaxOffsetVersion.
	maxOffsetVersion atomicmax.Uint64
	convergentClock  convergentClock
	fleet            Fleet
	// firstSearchDone is closed after the first search for the readings of other clocks.
	firstSearchDone chan struct{}
	// nextCheckUptime and nextNarrowingUptime are arguments of startIfDue.
	nextCheckUptime, nextNarrowingUptime atomic.Int64
	// storedLags is the last result of storeClockLag, or nil.
	storedLags atomic.Pointer[[]Report]

	mutex   sync.Mutex // Guards the fields below.
	arbiter clockArbiter
	// agreementExpiry is the uptime until which arbiter needs no further sample without a disagreement.
	agreementExpiry atomic.Int64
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

func (r clockReading) getSelectedTime() time.Time { return r.getTime(r.source) }

// NewClock returns a Clock, and makes Settings.GetWallTime return its corrected time.
func NewClock(environment Environment) *Clock {
	c := &Clock{environment: environment, getLocalTime: environment.Settings.GetWallTime, firstSearchDone: make(chan struct{})}
	c.fleet.clock, c.fleet.updateRequested = c, make(chan struct{}, 1)
	c.fleet.firstSelection, c.fleet.endFirstWait = context.WithCancel(context.Background())
	environment.Settings.GetWallTime = func() time.Time { return c.readClocks().getSelectedTime() }
	return c
}

// GetFleetClock returns the measurements of the other members' clocks.
func (c *Clock) GetFleetClock() *Fleet { return &c.fleet }

// sampleLocalClocks uses the wall time as the bounds of a store that reports no time.
func (c *Clock) sampleLocalClocks() (sample clockSample, hasStoreTime bool) {
	sample.bounds, hasStoreTime = objectstore.GetTimeBounds(c.environment.Store) // First, so that a store with the machine's clock is not ahead.
	if sample.wallTime, sample.uptime = c.getLocalTime().Round(0), c.environment.GetUptime(); !hasStoreTime {
		sample.bounds = newExactBounds(sample.wallTime)
	}
	return sample, hasStoreTime
}

// sampleClocks is sampleLocalClocks with the fleet's correction of the wall time.
func (c *Clock) sampleClocks() (sample clockSample, hasStoreTime bool) {
	sample, hasStoreTime = c.sampleLocalClocks()
	if sample.wallTime = c.fleet.estimate.Load().correctWallTime(sample, hasStoreTime); !hasStoreTime {
		sample.bounds = newExactBounds(sample.wallTime)
	}
	return sample, hasStoreTime
}

func (c *Clock) readClocks() clockReading {
	sample, hasStoreTime := c.sampleClocks()
	if !hasStoreTime {
		return clockReading{sample, sourceWall, true}
	}
	if sample.hasDisagreement() {
		sample, _ = c.sampleClocks() // The process may have been paused between two of the clocks.
	} else if sample.uptime < time.Duration(c.agreementExpiry.Load()) {
		return clockReading{sample, sourceWall, true}
	}
	c.mutex.Lock()
	if c.agreementExpiry.Store(0); !sample.hasDisagreement() {
		c.agreementExpiry.Store(int64(sample.uptime + agreementInterval))
	}
	source, isDecided := c.arbiter.selectSource(sample, time.UnixMicro(int64(c.storedMicros.GetValue())))
	needsWarning := sample.hasDisagreement() && source != c.loggedSource
	if needsWarning {
		c.loggedSource = source
	}
	c.mutex.Unlock()
	if needsWarning {
		c.environment.Settings.Logger.Warn("the wall clock differs from the store's time", "offset", sample.getWallOffset(), "uses_store_time", source == sourceStore)
	}
	return clockReading{sample, source, isDecided}
}

// resetArbiter keeps the arbiter from taking a new correction by the fleet for a step of the wall clock.
func (c *Clock) resetArbiter() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.arbiter = clockArbiter{}
	c.agreementExpiry.Store(0)
}

// ObserveStoredWallMicros records the MaxWallTime of a head.
func (c *Clock) ObserveStoredWallMicros(wallMicros uint64) { c.storedMicros.RaiseValue(wallMicros) }

// GetStoredWallMicros returns the highest argument of ObserveStoredWallMicros.
func (c *Clock) GetStoredWallMicros() uint64 { return c.storedMicros.GetValue() }

// GetConfirmedTime returns a time that neither the wall clock nor the store's clock can
// advance alone. isKnown is false if the store reports no time.
func (c *Clock) GetConfirmedTime() (confirmedTime time.Time, isKnown bool) {
	sample, isKnown := c.sampleClocks()
	return sample.getEarlierTime(), isKnown
}

// GetLatestTime returns a time that neither the wall clock nor the store's clock can lower alone. It ignores the arbiter, whose verdict can be wrong.
func (c *Clock) GetLatestTime() time.Time {
	sample, _ := c.sampleClocks()
	return sample.getLatestTime()
}
