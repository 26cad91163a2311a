package overload

import (
	"math"
	"time"
)

// Overlapping GETs of one head only save time. Their count in flight does not fall as the latency rises, so they keep
// a store's queue full, at a level that looks like a slow store and at which commits time out. An instance
// therefore reduces them as soon as the latency rises, whatever the cause. That refuses no call.
// See journal/bug-store-only-overload.md.
const (
	// Up to maxSpareLatencyRatio times its lowest median, or minSpareLatency, the store has capacity to spare.
	maxSpareLatencyRatio, minSpareLatency = 1.6, 80 * time.Millisecond
	// spareExponent makes the share fall to an eighth at 1.7 times that latency.
	spareExponent = 4
)

// GetSpareShare returns the part of its usual overlapping GETs that an instance sends while GETs have the median recentLatency.
func (s *State) GetSpareShare(recentLatency time.Duration) float64 {
	lowest := s.lowestMedian.Load()
	limit := max(maxSpareLatencyRatio*float64(lowest), float64(minSpareLatency))
	if lowest == 0 || float64(recentLatency) <= limit {
		return 1
	}
	return math.Pow(limit/float64(recentLatency), spareExponent)
}
