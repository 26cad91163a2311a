package clock

import (
	"testing"
	"time"
)

func TestLaterReportsEvictNoLag(t *testing.T) {
	start := time.Unix(1_000_000, 0)
	var stored []Report
	for index := range 2 * maxClockReportCount {
		added := newReport(uint64(index), -time.Minute-time.Duration(index)*time.Millisecond, start.Add(time.Duration(index)*time.Hour))
		stored = addReport(stored, added, func(Report) bool { return false })
	}
	reports := Reports{reports: stored, sample: clockSample{wallTime: start.AddDate(1, 0, 0)}}
	if cutoff := reports.AdjustCutoff(start.Add(30 * time.Second)); len(stored) != maxClockReportCount || !cutoff.Before(start) {
		t.Errorf("reportCount=%d cutoff=%v, expected %d reports and a cutoff before the first, at %v", len(stored), cutoff, maxClockReportCount, start)
	}
}
