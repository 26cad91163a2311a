package clock

import (
	"cmp"
	"context"
	"hash/crc64"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

const (
	// clockReportLifetime is how far ahead of its last renewal a report ends.
	clockReportLifetime = 10 * time.Minute
	maxClockReportCount = 1024
)

// Report states that one wall clock disagreed with the store's clock.
type Report struct {
	clockID uint64
	// offset is the wall time minus the store's time.
	offset time.Duration
	// start and end are times of the earlier of the two clocks.
	start, end time.Time
	// isWallClockCorrect is a verdict for the wall clock. Without it, the reporter took its timestamps from the earlier clock.
	isWallClockCorrect bool
}

// matchesSample reports whether r is current and has the offset of sample.
func (r Report) matchesSample(sample clockSample) bool {
	now := sample.getEarlierTime()
	return (r.offset-sample.getWallOffset()).Abs() <= clockTolerance && !now.Before(r.start) && now.Before(r.end)
}

// newReport returns a report that begins shortly before now.
func newReport(clockID uint64, offset time.Duration, now time.Time) Report {
	return Report{clockID: clockID, offset: offset, start: now.Add(-clockTolerance), end: now.Add(clockReportLifetime)}
}

// Reports is a list of stored reports.
type Reports struct {
	reports []Report
	// sample has the clocks of the reader.
	sample clockSample
}

// Names has the names of a database's reports.
type Names interface {
	GetClockReportsName() string
	GetClockLagsName() string
}

// ReportList is one stored object of reports.
type ReportList interface {
	ReadItems(ctx context.Context) ([]Report, error)
	// UpdateItems returns the stored result of edit, which must be idempotent.
	UpdateItems(ctx context.Context, edit func([]Report) []Report) ([]Report, error)
}

// AdjustCutoff returns the highest timestamp up to which every commit was made by the real time cutoff. That is
// below cutoff if an instance may have taken timestamps from a clock that was behind.
func (r Reports) AdjustCutoff(cutoff time.Time) time.Time {
	cutoffs := []time.Time{cutoff.Add(-r.sample.getLagAllowance())}
	for _, report := range r.reports {
		// If the time of the reporter's later clock has still not come, that clock was the wrong one.
		isRefuted := r.sample.getLatestTime().Before(report.start.Add(report.offset.Abs()))
		if lagging := cutoff.Add(-report.offset.Abs()).Add(-clockTolerance); !report.isWallClockCorrect && !isRefuted && lagging.Before(report.end) {
			cutoffs = append(cutoffs, getLaterTime(lagging, report.start))
		}
	}
	return slices.MinFunc(cutoffs, time.Time.Compare)
}

// supportsWallClock reports whether another wall clock has the offset of sample, or an instance has decided for that offset.
func (r Reports) supportsWallClock(sample clockSample, clockID uint64) bool {
	return slices.ContainsFunc(r.reports, func(report Report) bool {
		return report.matchesSample(sample) && (report.isWallClockCorrect || report.clockID != clockID)
	})
}

// addReport returns stored with added, which extends the reports that isEquivalent accepts. It
// returns stored itself if one of those already lasts for half of clockReportLifetime.
func addReport(stored []Report, added Report, isEquivalent func(Report) bool) (reports []Report) {
	for _, report := range stored {
		switch {
		case !isEquivalent(report):
			reports = append(reports, report)
		case added.end.Sub(report.end) < clockReportLifetime/2:
			return stored
		case report.offset.Abs() > added.offset.Abs() && !added.isWallClockCorrect:
			added.start, added.offset = getEarlierTime(added.start, report.start), report.offset
		default:
			added.start = getEarlierTime(added.start, report.start)
		}
	}
	for len(reports) >= maxClockReportCount {
		reports = joinOldestReport(reports)
	}
	return append(reports, added)
}

// joinOldestReport removes the first of reports. The one with the nearest offset then covers its period too, so no cutoff rises.
func joinOldestReport(reports []Report) []Report {
	oldest, rest := reports[0], reports[1:]
	if oldest.isWallClockCorrect {
		return rest
	}
	getDistance := func(report Report) time.Duration { return (report.offset.Abs() - oldest.offset.Abs()).Abs() }
	nearest := &rest[slices.Index(rest, slices.MinFunc(rest, func(first, second Report) int { return cmp.Compare(getDistance(first), getDistance(second)) }))]
	nearest.start, nearest.end, nearest.isWallClockCorrect = getEarlierTime(nearest.start, oldest.start), getLaterTime(nearest.end, oldest.end), false
	if oldest.offset.Abs() > nearest.offset.Abs() {
		nearest.offset = oldest.offset
	}
	return rest
}

// loadClockVotes reads the reports that can support a wall clock.
func (c *Clock) loadClockVotes(ctx context.Context, names Names) (Reports, error) {
	reports, err := c.environment.OpenReports(names.GetClockReportsName()).ReadItems(ctx)
	return Reports{reports: reports}, err
}

// PutReport encodes report.
func PutReport(e *codec.Encoder, report Report) {
	e.PutUint(report.clockID)
	e.PutInt(int64(report.offset))
	e.PutInt(report.start.UnixMicro())
	e.PutInt(report.end.UnixMicro())
	e.PutBool(report.isWallClockCorrect)
}

// GetReport is the inverse of PutReport.
func GetReport(d *codec.Decoder) Report {
	return Report{d.GetUint(), time.Duration(d.GetInt()), time.UnixMicro(d.GetInt()), time.UnixMicro(d.GetInt()), d.GetBool()}
}

// getMachineClockID is equal in the processes that share a wall clock. Containers have their own host names, but one boot ID.
var getMachineClockID = sync.OnceValue(func() uint64 {
	identity, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		hostName, _ := os.Hostname() // All machines without a name count as one clock.
		identity = []byte(hostName)
	}
	return crc64.Checksum(identity, crc64.MakeTable(crc64.ECMA))
})
