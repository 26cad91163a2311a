package storeio

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// clockCheckInterval is the time between the background checks of an instance whose clocks disagree.
const clockCheckInterval = time.Minute

// PrepareCommitClock must precede each transaction. It returns the lowest timestamp of that, or 0 if the store reports no time.
// readHeads fetches current heads, which report their wall times to ObserveStoredWallMicros.
func (c *Client) PrepareCommitClock(ctx context.Context, names Names, readHeads func(context.Context) error) (minTimestamp uint64, err error) {
	startUptime := c.GetUptime()
	if err := c.refreshTimeBounds(ctx, names); err != nil {
		return 0, err
	}
	if err := c.resolveDisagreement(ctx, names, readHeads); err != nil {
		return 0, err
	}
	return c.selectMinTimestamp(ctx, names, startUptime)
}

// resolveDisagreement does nothing while the wall clock and the store's clock agree. Otherwise
// it looks for a third source, and stores what other instances and retention need to know.
func (c *Client) resolveDisagreement(ctx context.Context, names Names, readHeads func(context.Context) error) error {
	first := c.readClocks()
	if !first.hasDisagreement() {
		return nil
	}
	c.startNarrowing(first, names)
	if c.startClockCheck(names, readHeads); !first.isDecided {
		select {
		case <-c.wallClock.firstSearchDone:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := c.exchangeClockReports(ctx, names); err != nil {
		return err
	}
	reading := c.readClocks()
	if earlier, _ := reading.sortSources(); !reading.isDecided || !reading.hasDisagreement() || reading.source != earlier {
		return nil
	}
	return c.storeClockLag(ctx, names, reading.clockSample)
}

// PrepareReadClock is the part of PrepareCommitClock that neither writes nor waits.
func (c *Client) PrepareReadClock(ctx context.Context, names Names, readHeads func(context.Context) error) error {
	if c.readClocks().isDecided {
		return nil
	}
	stored, err := c.loadClockVotes(ctx, names)
	if c.adoptVerdict(stored); err != nil || c.readClocks().isDecided {
		return err
	}
	return readHeads(ctx)
}

func (c *Client) getClockID() uint64 { return cmp.Or(c.Settings.ClockID, getMachineClockID()) }

func (c *Client) adoptVerdict(stored ClockReports) {
	if reading := c.readClocks(); stored.supportsWallClock(reading.clockSample, c.getClockID()) {
		c.decideClock(reading, sourceWall)
	}
}

// startClockCheck runs at most once per clockCheckInterval. Its work outlives the call, so that calls with short deadlines make progress.
func (c *Client) startClockCheck(names Names, readHeads func(context.Context) error) {
	due, uptime := c.wallClock.nextCheckUptime.Load(), c.GetUptime()
	if int64(uptime) < due || !c.wallClock.nextCheckUptime.CompareAndSwap(due, int64(uptime+clockCheckInterval)) {
		return
	}
	c.Tasks.StartGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, clockCheckInterval)
		defer cancel()
		if !c.readClocks().isDecided {
			c.Telemetry.ReportFailure(ctx, "select clock", c.searchStoredTimes(ctx, names, readHeads))
		}
		if due == 0 {
			close(c.wallClock.firstSearchDone)
		}
	})
}

// searchStoredTimes lets the arbiter decide for the later clock if a head has passed the earlier one.
// It decides for the earlier clock if that is the time of a running writer that is not undecided too.
func (c *Client) searchStoredTimes(ctx context.Context, names Names, readHeads func(context.Context) error) error {
	if hasWriter, err := c.findWriterAtEarlierTime(ctx, readHeads); err != nil || !hasWriter {
		return err
	}
	stored, err := c.loadClockVotes(ctx, names)
	reading := c.readClocks()
	if err == nil && !slices.ContainsFunc(stored.reports, func(report clockReport) bool { return report.matchesSample(reading.clockSample) }) {
		c.decideClock(reading, reading.source)
	}
	return err
}

// findWriterAtEarlierTime reports whether the stored wall time is near the earlier clock, and is advancing.
func (c *Client) findWriterAtEarlierTime(ctx context.Context, readHeads func(context.Context) error) (bool, error) {
	if err := readHeads(ctx); err != nil {
		return false, err
	}
	reading, storedMicros := c.readClocks(), c.GetStoredWallMicros()
	if reading.isDecided || reading.getEarlierTime().Sub(time.UnixMicro(int64(storedMicros))).Abs() > clockTolerance {
		return false, nil
	}
	if err := background.SleepFor(ctx, 4*c.GetRoundTrip()); err != nil {
		return false, err
	}
	err := readHeads(ctx)
	return c.GetStoredWallMicros() > storedMicros, err
}

// decideClock sets the verdict, unless reading has one.
func (c *Client) decideClock(reading clockReading, verdict clockSource) {
	c.wallClock.mutex.Lock()
	defer c.wallClock.mutex.Unlock()
	if !reading.isDecided {
		c.wallClock.arbiter.setVerdict(reading.clockSample, verdict)
	}
}

// exchangeClockReports adopts the verdict that the stored reports support, and keeps the instance's own report current.
func (c *Client) exchangeClockReports(ctx context.Context, names Names) error {
	if !c.needsClockReport(c.readClocks()) {
		return nil
	}
	var reading clockReading
	_, err := c.getClockReportsObject(names).UpdateItems(ctx, func(reports []clockReport) []clockReport {
		stored := ClockReports{reports: reports}
		c.adoptVerdict(stored)
		if reading = c.readClocks(); !c.needsClockReport(reading) {
			return reports
		}
		return stored.addReport(reading, c.getClockID())
	})
	if err == nil {
		c.recordClockReport(reading)
	}
	return err
}

// needsClockReport is always true for an undecided instance, which must not miss the verdict of another.
func (c *Client) needsClockReport(reading clockReading) bool {
	c.wallClock.mutex.Lock()
	defer c.wallClock.mutex.Unlock()
	return !reading.isDecided || reading.hasDisagreement() && reading.source == sourceWall && reading.uptime >= c.wallClock.nextReportUptime
}

func (c *Client) recordClockReport(reading clockReading) {
	c.wallClock.mutex.Lock()
	defer c.wallClock.mutex.Unlock()
	if reading.isDecided {
		c.wallClock.nextReportUptime = reading.uptime + clockReportLifetime/2
	}
}
