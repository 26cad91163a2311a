package clock

import (
	"context"
	"slices"
)

// A verdict for the earlier of two clocks can be wrong, and commits then look older than they are. An instance
// with such a verdict stores a report before it commits, by which Reports.AdjustCutoff delays retention.
// These reports have their own object, because they are no votes for a wall clock.

// storeClockLag makes a stored report cover the next half of clockReportLifetime, if the verdict is for the earlier clock.
func (c *Clock) storeClockLag(ctx context.Context, names Names) error {
	reading := c.readClocks()
	if earlier, _ := reading.sortSources(); !reading.isDecided || !reading.hasDisagreement() || reading.source != earlier {
		return nil
	}
	coversReading := func(report Report) bool { return report.outlastsSample(reading.clockSample) }
	if stored := c.storedLags.Load(); stored != nil && slices.ContainsFunc(*stored, coversReading) {
		return nil
	}
	stored, err := c.environment.OpenReports(names.GetClockLagsName()).UpdateItems(ctx, func(reports []Report) []Report {
		return Reports{reports: reports}.addReport(clockReading{clockSample: reading.clockSample}, c.getClockID())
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
	_, later := sample.sortSources()
	return Reports{append(stored.reports, lags...), sample.getTime(later)}, err
}
