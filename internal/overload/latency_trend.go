package overload

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// Overlapping GETs of one head only save time. Their count in flight does not fall as the latency rises, so they keep a
// store's queue full, at a level that looks like a slow store and at which commits time out. An instance therefore reduces them
// for a while after each change of a high latency. A queue answers with another change, and a slow store does not. No call is refused.
// A queue that outlasts the reduction shows no change, so a commit that fails at a high latency starts another.
// See journal/bug-store-only-overload.md.
const (
	// Up to maxSpareLatencyRatio times its lowest median, or minSpareLatency, the store has capacity to spare.
	maxSpareLatencyRatio, minSpareLatency = 1.6, 80 * time.Millisecond
	// spareExponent makes the share fall to an eighth at 1.7 times that latency.
	spareExponent = 4
	// The median of trendSampleCount samples has changed once it differs by changeRatio.
	trendSampleCount, changeRatio = 15, 1.5
	// After a rise, a reduction lasts for probeTime plus probeRoundTripCount round trips. A fall shows a queue, so it then lasts for drainTime.
	probeTime, probeRoundTripCount, drainTime = 6 * time.Second, 4, 30 * time.Second
)

// LatencyTrend follows the median of the last few latencies. The zero value is ready for use. Calls of AddSample must not overlap.
type LatencyTrend struct {
	lowestMedian float64
	samples      [trendSampleCount]time.Duration
	sampleCount  int
	// level is the median at its last change, or 0 while it is low.
	level float64
	// reduction is nil unless the median is high.
	reduction atomic.Pointer[reduction]
	// failedAt is the time of the last RecordFailure at a high median, or nil.
	failedAt atomic.Pointer[time.Time]
}

type reduction struct {
	share  float64
	endsAt time.Time
}

// AddSample records the latency of a request.
func (t *LatencyTrend) AddSample(latency time.Duration) {
	t.samples[t.sampleCount%trendSampleCount] = latency
	if t.sampleCount++; t.sampleCount < trendSampleCount {
		return
	}
	sorted := t.samples
	slices.Sort(sorted[:])
	median := float64(sorted[trendSampleCount/2])
	t.lowestMedian = min(cmp.Or(t.lowestMedian, median), median)
	limit, current := max(maxSpareLatencyRatio*t.lowestMedian, float64(minSpareLatency)), t.reduction.Load()
	if median <= limit {
		t.level = 0
		t.reduction.Store(nil)
		return
	}
	next := reduction{share: math.Pow(limit/median, spareExponent)}
	if current != nil {
		next.endsAt = current.endsAt
	}
	var duration time.Duration
	if median > t.level*changeRatio {
		t.level, duration = median, probeTime+time.Duration(probeRoundTripCount*median)
	} else if median < t.level/changeRatio {
		t.level, duration = median, drainTime
	}
	if time.Until(next.endsAt) < duration {
		next.endsAt = time.Now().Add(duration)
	}
	t.reduction.Store(&next)
}

// RecordFailure records that a commit has ended with a retryable error.
func (t *LatencyTrend) RecordFailure() {
	if t.reduction.Load() != nil {
		t.failedAt.Store(new(time.Now()))
	}
}

// GetSpareShare returns the part of its usual overlapping GETs that the instance sends.
func (t *LatencyTrend) GetSpareShare() float64 {
	current, failedAt := t.reduction.Load(), t.failedAt.Load()
	if current != nil && (time.Now().Before(current.endsAt) || failedAt != nil && time.Since(*failedAt) < probeTime) {
		return current.share
	}
	return 1
}
