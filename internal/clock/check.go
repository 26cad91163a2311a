package clock

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// clockCheckInterval is the time between the background checks of an instance whose clocks disagree.
const clockCheckInterval = time.Minute

// PrepareCommitClock must precede each transaction. While all clocks are correct, it does nothing.
// Otherwise it looks for a third source, and stores what other instances and retention need to know.
// readHeads fetches current heads, which report their wall times to ObserveStoredWallMicros.
func (c *Clock) PrepareCommitClock(ctx context.Context, names Names, readHeads func(context.Context) error) error {
	if err := c.waitForFleet(ctx); err != nil {
		return err
	}
	first := c.readClocks()
	if !first.hasDisagreement() {
		return c.storeClockLags(ctx, names, first)
	}
	if c.startClockCheck(names, readHeads); !first.isDecided {
		select {
		case <-c.firstSearchDone:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := c.exchangeClockReports(ctx, names); err != nil {
		return err
	}
	if err := c.storeClockLags(ctx, names, c.readClocks()); err != nil {
		return err
	}
	return c.waitForUncertainty(ctx, names, first)
}

// WaitForPresent returns once the instance's time is at or above every commit that was acknowledged before the call. It waits only on the store's time.
func (c *Clock) WaitForPresent(ctx context.Context, names Names) error {
	if first := c.readClocks(); first.source == sourceStore {
		return c.waitForUncertainty(ctx, names, first)
	}
	return nil
}

// waitForUncertainty lets an instance that uses the store's time pass the upper bound of first.
func (c *Clock) waitForUncertainty(ctx context.Context, names Names, first clockReading) error {
	if c.readClocks().source != sourceStore {
		return nil
	}
	c.startNarrowing(names)
	// A timestamp is the lower bound of the store's time. An acknowledged commit can be as late as the upper bound.
	uncertainty := min(first.bounds.Latest.Sub(first.bounds.Earliest), clockTolerance)
	return background.SleepFor(ctx, first.uptime+uncertainty-c.environment.GetUptime())
}

// PrepareReadClock selects the time of a new instance. It writes nothing.
func (c *Clock) PrepareReadClock(ctx context.Context, names Names, readHeads func(context.Context) error) error {
	if c.environment.Settings.Peers != nil {
		c.waitForFirstEstimate(ctx, names)
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, selectionRequestTimeout)
		defer cancel()
	}
	if c.readClocks().isDecided {
		return nil
	}
	stored, err := c.loadClockVotes(ctx, names)
	if c.adoptVerdict(stored); err != nil || c.readClocks().isDecided {
		return err
	}
	return readHeads(ctx)
}

func (c *Clock) getClockID() uint64 {
	return cmp.Or(c.environment.Settings.ClockID, getMachineClockID())
}

func (c *Clock) adoptVerdict(stored Reports) {
	if reading := c.readClocks(); c.fleet.isConfirmed() || stored.supportsWallClock(reading.clockSample, c.getClockID()) {
		c.decideClock(reading, sourceWall)
	}
}

// startIfDue runs check unless it has begun within clockCheckInterval, which dueUptime records.
// It outlives the call, so that calls with short deadlines make progress.
func (c *Clock) startIfDue(dueUptime *atomic.Int64, check func(ctx context.Context, isFirst bool)) {
	due, uptime := dueUptime.Load(), c.environment.GetUptime()
	if int64(uptime) < due || !dueUptime.CompareAndSwap(due, int64(uptime+clockCheckInterval)) {
		return
	}
	c.environment.Tasks.StartGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, clockCheckInterval)
		defer cancel()
		check(ctx, due == 0)
	})
}

// startClockCheck looks for a third source, if the instance is undecided.
func (c *Clock) startClockCheck(names Names, readHeads func(context.Context) error) {
	c.startIfDue(&c.nextCheckUptime, func(ctx context.Context, isFirst bool) {
		if !c.readClocks().isDecided {
			c.environment.Telemetry.ReportFailure(ctx, "select clock", c.searchStoredTimes(ctx, names, readHeads))
		}
		if isFirst {
			close(c.firstSearchDone)
		}
		c.startNarrowing(names)
	})
}

// startNarrowing has its own interval, because an instance can change to the store's time between two checks.
func (c *Clock) startNarrowing(names Names) {
	if reading := c.readClocks(); reading.source == sourceStore && c.isWide(reading.bounds) {
		c.startIfDue(&c.nextNarrowingUptime, func(ctx context.Context, _ bool) {
			if c.narrowTimeBounds(ctx, names); !c.isWide(c.readClocks().bounds) {
				c.nextNarrowingUptime.Store(0) // The bounds count as wide again if the round trip falls.
			}
		})
	}
}

// isWide reports whether a further reply can narrow bounds.
func (c *Clock) isWide(bounds timeBounds) bool {
	return getWidth(bounds) > 2*c.environment.GetRoundTrip()
}

// narrowTimeBounds shortens the wait of an instance that uses the store's time. A reply reports whole
// seconds, so a request that arrives when the middle of the bounds is at a whole second halves them.
func (c *Clock) narrowTimeBounds(ctx context.Context, names Names) {
	const maxRequestCount = 8
	for range maxRequestCount {
		bounds := c.readClocks().bounds
		arrival := getMidpoint(bounds).Add(c.environment.GetRoundTrip() / 2)
		if !c.isWide(bounds) || background.SleepFor(ctx, time.Second-time.Duration(arrival.Nanosecond())) != nil {
			return
		}
		_, _ = c.loadClockVotes(ctx, names) // Only the time of the reply matters.
	}
}

// searchStoredTimes lets the arbiter decide for the later clock if a head has passed the earlier one.
// It decides for the earlier clock if that is the time of a running writer that is not undecided too.
func (c *Clock) searchStoredTimes(ctx context.Context, names Names, readHeads func(context.Context) error) error {
	if hasWriter, err := c.findWriterAtEarlierTime(ctx, readHeads); err != nil || !hasWriter {
		return err
	}
	stored, err := c.loadClockVotes(ctx, names)
	reading := c.readClocks()
	if err == nil && !slices.ContainsFunc(stored.reports, func(report Report) bool { return report.matchesSample(reading.clockSample) }) {
		c.decideClock(reading, reading.source)
	}
	return err
}

// findWriterAtEarlierTime reports whether the stored wall time is near the earlier clock, and is advancing.
func (c *Clock) findWriterAtEarlierTime(ctx context.Context, readHeads func(context.Context) error) (bool, error) {
	if err := readHeads(ctx); err != nil {
		return false, err
	}
	reading, storedMicros := c.readClocks(), c.GetStoredWallMicros()
	if reading.isDecided || reading.getEarlierTime().Sub(time.UnixMicro(int64(storedMicros))).Abs() > clockTolerance {
		return false, nil
	}
	if err := background.SleepFor(ctx, 4*c.environment.GetRoundTrip()); err != nil {
		return false, err
	}
	err := readHeads(ctx)
	return c.GetStoredWallMicros() > storedMicros, err
}

// decideClock sets the verdict, unless reading has one.
func (c *Clock) decideClock(reading clockReading, verdict clockSource) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !reading.isDecided {
		c.arbiter.setVerdict(reading.clockSample, verdict)
	}
}

// exchangeClockReports adopts the verdict that the stored reports support, and keeps the instance's own report current.
func (c *Clock) exchangeClockReports(ctx context.Context, names Names) error {
	if !c.needsClockReport(c.readClocks()) {
		return nil
	}
	var reading clockReading
	_, err := c.environment.OpenReports(names.GetClockReportsName()).UpdateItems(ctx, func(reports []Report) []Report {
		c.adoptVerdict(Reports{reports: reports})
		if reading = c.readClocks(); !c.needsClockReport(reading) {
			return reports
		}
		added := newReport(c.getClockID(), reading.getWallOffset(), reading.getEarlierTime())
		added.isWallClockCorrect = reading.isDecided
		return addReport(reports, added, func(report Report) bool {
			return report.matchesSample(reading.clockSample) && report.isWallClockCorrect == reading.isDecided
		})
	})
	if err == nil {
		c.recordClockReport(reading)
	}
	return err
}

// needsClockReport is always true for an undecided instance, which must not miss the verdict of another.
func (c *Clock) needsClockReport(reading clockReading) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !reading.isDecided || reading.hasDisagreement() && reading.source == sourceWall && reading.uptime >= c.nextReportUptime
}

func (c *Clock) recordClockReport(reading clockReading) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reading.isDecided {
		c.nextReportUptime = reading.uptime + clockReportLifetime/2
	}
}
