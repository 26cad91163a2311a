package policy

import "time"

// The search of a read for a cut. journal/read-barriers.md has the measurements.
const (
	// SequentialRoundCount is the count of rounds of samples that a read sends one after the other. It suffices if only one head is changing.
	SequentialRoundCount = 2
	// RecentCommitAge is the age up to which a commit shows that a head is changing.
	RecentCommitAge = Interval(400 * time.Millisecond)
	// OwnerBarrierCount is how often a read tries barriers at the owners. They fail if other instances write those heads.
	OwnerBarrierCount = 2
	// SamplingDuration is for how long a read sends overlapping rounds before it stores barriers.
	SamplingDuration = Interval(320 * time.Millisecond)
	// MaxRunningRoundCount bounds the overlapping rounds of one read.
	MaxRunningRoundCount = 8

	// BarrierTimeout is that of a read's first barriers. It doubles with each failure, up to MaxBarrierTimeout.
	BarrierTimeout    = Timeout(240 * time.Millisecond)
	MaxBarrierTimeout = Timeout(time.Second)
	// MaxBarrierRangeCount bounds the ranges of one barrier. More are replaced by their span.
	MaxBarrierRangeCount = 64
)

// GetSampleInterval returns spacing times the least time between overlapping rounds that each read headCount heads, up to a
// round trip. With many changing heads an instant without a commit is rare, so the rate of requests is bounded instead.
func GetSampleInterval(headCount, spacing int) Interval {
	const densestHeadCount = 6
	return Interval(min(ReferenceRoundTrip/MaxRunningRoundCount*time.Duration(spacing*max(headCount, densestHeadCount))/densestHeadCount, ReferenceRoundTrip))
}

// GetStoredBarrierDelay returns for how long a stored barrier of age delays a write. The age
// comes from another clock, so it cannot shorten the delay below a quarter of timeout.
func GetStoredBarrierDelay(timeout, age time.Duration) time.Duration {
	return min(max(timeout-age, timeout/4), timeout)
}
