package policy

import "time"

// The search of a read for a cut. journal/read-barriers.md has the measurements.
const (
	// CutTryCount is how often a read tries sequential rounds, which fail if several heads are changing,
	// and barriers at the owners, which fail if other instances write those heads.
	CutTryCount = 2
	// RecentCommitAge is the age up to which a commit shows that a head or a key is changing. A read samples for as long before it stores barriers.
	RecentCommitAge = Interval(500 * time.Millisecond)
	// MaxRunningRoundCount bounds the overlapping rounds of one read.
	MaxRunningRoundCount = 16

	// BarrierTimeout is that of a read's first barriers. It doubles with each failure, up to MaxExclusiveDuration.
	BarrierTimeout = Timeout(240 * time.Millisecond)
	// MaxBarrierRangeCount bounds the ranges of one barrier. More are replaced by their span.
	MaxBarrierRangeCount = 64
)

// GetSampleInterval returns spacing times the least time between overlapping rounds that each read headCount heads, up to a
// round trip. With many changing heads an instant without a commit is rare, so the rate of requests is bounded instead.
func GetSampleInterval(headCount, spacing int) Interval {
	const densestHeadCount = 3
	return Interval(min(ReferenceRoundTrip/MaxRunningRoundCount*time.Duration(spacing*max(headCount, densestHeadCount))/densestHeadCount, ReferenceRoundTrip))
}

// GetStoredBarrierDelay returns for how long a stored barrier of age delays a write. The age
// comes from another clock, so it cannot shorten the delay below a quarter of timeout.
func GetStoredBarrierDelay(timeout, age time.Duration) time.Duration {
	return min(max(timeout-age, timeout/4), timeout)
}
