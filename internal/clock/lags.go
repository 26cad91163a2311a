package clock

import (
	"context"
	"slices"
	"time"
)

// Retention computes ages from timestamps, so a timestamp from a clock that is behind would expire a value early.
// An instance cannot tell which of its clocks is right, so its lag is the distance from its time to each of them.
// Reports.AdjustCutoff allows for getLagAllowance in every timestamp. An instance with more lag stores a report before it commits.
// These reports have their own object, because they are no votes for a wall clock.

func (s clockSample) getLatestTime() time.Time { return getLaterTime(s.wallTime, s.bounds.Latest) }

// getLagAllowance is the lag that needs no report. If the store's time is an estimate, a correct wall clock is below its upper bound too.
func (s clockSample) getLagAllowance() time.Duration {
	if getWidth(s.bounds) == 0 {
		return 0
	}
	return clockTolerance
}

// ReadReportedMicros returns the instance's time for a value's timestamp, once a report covers any lag of that very reading.
// A clock can step at any instruction, so the check of an earlier reading does not suffice. With correct clocks it sends no request.
func (c *Clock) ReadReportedMicros(ctx context.Context, names Names) (uint64, error) {
	reading := c.readClocks()
	return uint64(max(reading.getSelectedTime().UnixMicro(), 1)), c.storeClockLags(ctx, names, reading)
}

// storeClockLags reports the lag behind each clock separately, because retention ignores the report of a clock that is far ahead.
func (c *Clock) storeClockLags(ctx context.Context, names Names, reading clockReading) error {
	if err := c.storeClockLag(ctx, names, reading, reading.wallTime); err != nil {
		return err
	}
	return c.storeClockLag(ctx, names, reading, reading.bounds.Latest)
}

// storeClockLag makes a stored report cover the next half of clockReportLifetime, if the lag of reading behind clockTime needs one.
func (c *Clock) storeClockLag(ctx context.Context, names Names, reading clockReading, clockTime time.Time) error {
	now := reading.getSelectedTime()
	lag := clockTime.Sub(now)
	if lag <= reading.getLagAllowance() {
		return nil
	}
	coversLag := func(report Report) bool {
		return (report.offset.Abs()-lag).Abs() <= clockTolerance && !now.Before(report.start) && now.Before(report.end)
	}
	outlastsReading := func(report Report) bool { return coversLag(report) && report.end.Sub(now) > clockReportLifetime/2 }
	if stored := c.storedLags.Load(); stored != nil && slices.ContainsFunc(*stored, outlastsReading) {
		return nil
	}
	stored, err := c.environment.OpenReports(names.GetClockLagsName()).UpdateItems(ctx, func(reports []Report) []Report {
		return addReport(reports, newReport(c.getClockID(), -lag, now), coversLag)
	})
	if err == nil {
		c.storedLags.Store(&stored)
	}
	return err
}

// LoadClockReports reads all reports by which retention adjusts its cutoffs, of the database that has names.
func (c *Clock) LoadClockReports(ctx context.Context, names Names) (Reports, error) {
	stored, err := c.loadClockVotes(ctx, names)
	if err != nil {
		return Reports{}, err
	}
	lags, err := c.environment.OpenReports(names.GetClockLagsName()).ReadItems(ctx)
	sample, _ := c.sampleClocks()
	return Reports{append(stored.reports, lags...), sample}, err
}
