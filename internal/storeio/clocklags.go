package storeio

import (
	"context"
	"slices"
)

// A verdict for the earlier of two clocks can be wrong, and commits then look older than they are. An instance
// with such a verdict stores a report before it commits, by which ClockReports.AdjustCutoff delays retention.
// These reports have their own object, because they are no votes for a wall clock.

// GetClockLagsName returns the name of the object with these reports.
func (n Names) GetClockLagsName() string { return n.prefix + "clock-lags" }

func (c *Client) getClockLagsObject(names Names) ListObject[clockReport] {
	object := c.getClockReportsObject(names)
	object.Name = names.GetClockLagsName()
	return object
}

// storeClockLag makes a stored report cover the next half of clockReportLifetime, if the verdict is for the earlier clock.
func (c *Client) storeClockLag(ctx context.Context, names Names) error {
	reading := c.readClocks()
	if earlier, _ := reading.sortSources(); !reading.isDecided || !reading.hasDisagreement() || reading.source != earlier {
		return nil
	}
	coversReading := func(report clockReport) bool { return report.outlastsSample(reading.clockSample) }
	if stored := c.wallClock.storedLags.Load(); stored != nil && slices.ContainsFunc(*stored, coversReading) {
		return nil
	}
	stored, err := c.getClockLagsObject(names).UpdateItems(ctx, func(reports []clockReport) []clockReport {
		return ClockReports{reports: reports}.addReport(clockReading{clockSample: reading.clockSample}, c.getClockID())
	})
	if err == nil {
		c.wallClock.storedLags.Store(&stored)
	}
	return err
}

// LoadClockReports reads all reports by which retention adjusts its cutoffs, of the database that has names.
func (c *Client) LoadClockReports(ctx context.Context, names Names) (ClockReports, error) {
	stored, err := c.loadClockVotes(ctx, names)
	if err != nil {
		return ClockReports{}, err
	}
	lags, err := c.getClockLagsObject(names).ReadItems(ctx)
	sample, _ := c.sampleClocks()
	_, later := sample.sortSources()
	return ClockReports{append(stored.reports, lags...), sample.getTime(later)}, err
}
