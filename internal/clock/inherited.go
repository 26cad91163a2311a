package clock

import (
	"context"
	"slices"
	"time"
)

// ListLags returns the reports of r that delay retention. They describe timestamps, so they hold in every copy of the database.
func (r Reports) ListLags() []Report {
	return slices.DeleteFunc(slices.Clone(r.reports), func(report Report) bool { return report.isWallClockCorrect })
}

// InheritLags adds the result of ListLags to the database that has names. None becomes a vote, because that database has another store.
func (c *Clock) InheritLags(ctx context.Context, names Names, lags []Report) error {
	_, err := c.environment.OpenReports(names.GetClockLagsName()).UpdateItems(ctx, func(stored []Report) []Report {
		for _, lag := range lags {
			if !slices.Contains(stored, lag) {
				stored = append(stored, lag)
			}
		}
		return stored
	})
	return err
}

// ReportDelay delays the expiry of the timestamps from first to last, whose commits become visible only now.
func (c *Clock) ReportDelay(ctx context.Context, names Names, first, last time.Time) error {
	sample, _ := c.sampleClocks()
	delay := sample.getEarlierTime().Sub(first)
	if delay <= clockTolerance {
		return nil
	}
	return c.InheritLags(ctx, names, []Report{{offset: -delay, start: time.UnixMicro(first.UnixMicro() - 1), end: time.UnixMicro(last.UnixMicro() + 1)}})
}
