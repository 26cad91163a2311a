package storeio

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	sampleWindow    = 128
	initialQuantile = policy.ReferenceRoundTrip
)

// latencyTracker estimates the 97th percentile of a request type's latency, from its latest samples.
type latencyTracker struct {
	// quantile is 0 at first, and then a guess until the first estimate.
	quantile atomic.Int64
	// median is 0 until the first estimate. earlyMedian is that of the samples from which quantile was guessed.
	median, earlyMedian atomic.Int64
	// estimatedAt is nil until the first estimate.
	estimatedAt atomic.Pointer[time.Time]

	mutex       sync.Mutex
	samples     [sampleWindow]time.Duration
	sampledAt   [sampleWindow]time.Time
	sampleCount int
	trend       overload.LatencyTrend
}

func (t *latencyTracker) getQuantile() time.Duration {
	return cmp.Or(time.Duration(t.quantile.Load()), initialQuantile)
}

// getMedian returns 0 below policy.MinGuessSampleCount samples.
func (t *latencyTracker) getMedian() time.Duration {
	return time.Duration(cmp.Or(t.median.Load(), t.earlyMedian.Load()))
}

func (t *latencyTracker) getEstimateAge() time.Duration {
	if estimatedAt := t.estimatedAt.Load(); estimatedAt != nil {
		return time.Since(*estimatedAt)
	}
	return math.MaxInt64
}

// addSample reports whether it has renewed the estimate.
func (t *latencyTracker) addSample(latency time.Duration) (isRenewed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples[t.sampleCount%sampleWindow], t.sampledAt[t.sampleCount%sampleWindow] = latency, time.Now()
	t.sampleCount++
	t.trend.AddSample(latency)
	if t.sampleCount >= policy.MinGuessSampleCount && t.sampleCount < policy.EstimateInterval {
		median := slices.Sorted(slices.Values(t.samples[:t.sampleCount]))[t.sampleCount/2]
		t.earlyMedian.Store(int64(median))
		t.quantile.Store(int64(policy.GuessRoundTrip(median)))
	}
	if t.sampleCount%policy.EstimateInterval == 0 || t.sampleCount > policy.EstimateInterval && t.getEstimateAge() > policy.MaxEstimateAge {
		sorted, expiredAt := make([]time.Duration, 0, sampleWindow), time.Now().Add(-policy.LatencySampleLifetime)
		for age := range min(t.sampleCount, sampleWindow) {
			if index := (t.sampleCount - 1 - age) % sampleWindow; t.sampledAt[index].After(expiredAt) {
				sorted = append(sorted, t.samples[index])
			} else if age < policy.EstimateInterval { // Too few samples would underestimate the quantile.
				sorted = append(sorted, min(t.samples[index], policy.MaxMedianRatio*latency))
			}
		}
		t.estimatedAt.Store(new(time.Now()))
		slices.Sort(sorted)
		tail, median := sorted[len(sorted)-1-len(sorted)/32], sorted[len(sorted)/2]
		t.median.Store(int64(median))
		t.quantile.Store(int64(max(min(tail, policy.MaxMedianRatio*median, policy.MaxRoundTrip), 1)))
		return true
	}
	return false
}

// getHedgeDelay returns how long to wait for a reply before sending another request.
func (t *latencyTracker) getHedgeDelay(bodySize int) time.Duration {
	return policy.GetHedgeDelay(t.getQuantile(), bodySize)
}
