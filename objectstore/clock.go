package objectstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// TimeBounds is an interval that contains the current time of a store's clock.
type TimeBounds struct{ Earliest, Latest time.Time }

// Clock is an optional interface of a Store whose replies report its time. Ledger
// uses it to detect a wrong clock. A Store that wraps another one should
// implement it by calling GetTimeBounds on the inner Store.
type Clock interface {
	// GetTimeBounds sends no request. isKnown is false until a reply has reported a time.
	GetTimeBounds() (bounds TimeBounds, isKnown bool)
}

// GetTimeBounds returns the time of store. isKnown is false if store is not a Clock.
func GetTimeBounds(store Store) (bounds TimeBounds, isKnown bool) {
	if clock, isClock := store.(Clock); isClock {
		return clock.GetTimeBounds()
	}
	return TimeBounds{}, false
}

const (
	// driftDivisor bounds the drift between the monotonic clock and a server's clock, at 200 ppm.
	driftDivisor = 5000
	// estimateLifetime is the count of consecutive contradicting replies that discards an estimate.
	estimateLifetime = 32
)

// ClockEstimator implements Clock from the times in replies. It intersects the
// intervals that agree, so its bounds become narrower than the resolution of one
// reply. If recent replies contradict each other, the bounds span all of them: one
// server with a wrong clock widens the bounds and does not move them.
//
// It uses only the monotonic clock. The zero value is ready, and safe for concurrent use.
type ClockEstimator struct {
	// estimates is replaced by each reply. mutex serializes those.
	estimates  atomic.Pointer[[]clockEstimate]
	mutex      sync.Mutex
	replyCount uint64
}

// clockEstimate holds the bounds at updatedAt, when reply number replyIndex confirmed them.
type clockEstimate struct {
	bounds     TimeBounds
	updatedAt  time.Time
	replyIndex uint64
}

func (e *clockEstimate) extrapolateBounds(now time.Time) TimeBounds {
	elapsed := now.Sub(e.updatedAt)
	drift := elapsed / driftDivisor
	return TimeBounds{e.bounds.Earliest.Add(elapsed - drift), e.bounds.Latest.Add(elapsed + drift)}
}

// RecordReply records the reply, just received, to a request that was sent at
// sentAt, a result of time.Now. storeTime is the reply's time, rounded down to a
// multiple of resolution, which is one second for an HTTP Date header.
func (c *ClockEstimator) RecordReply(sentAt, storeTime time.Time, resolution time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replyCount++
	now := time.Now()
	storeTime = storeTime.Round(0) // Comparisons with the bounds must not use a monotonic reading.
	bounds := TimeBounds{storeTime, storeTime.Add(resolution + now.Sub(sentAt))}
	var estimates []clockEstimate
	if earlier := c.estimates.Load(); earlier != nil {
		estimates = slices.Clone(*earlier)
	}
	for index := range estimates {
		known := estimates[index].extrapolateBounds(now)
		overlap := TimeBounds{getLaterTime(known.Earliest, bounds.Earliest), getEarlierTime(known.Latest, bounds.Latest)}
		if !overlap.Earliest.After(overlap.Latest) {
			bounds, estimates = overlap, slices.Delete(estimates, index, index+1)
			break
		}
	}
	estimates = slices.DeleteFunc(estimates, func(e clockEstimate) bool { return c.replyCount-e.replyIndex >= estimateLifetime })
	c.estimates.Store(new(append(estimates, clockEstimate{bounds, now, c.replyCount})))
}

// GetTimeBounds implements Clock.
func (c *ClockEstimator) GetTimeBounds() (bounds TimeBounds, isKnown bool) {
	estimates := c.estimates.Load()
	if estimates == nil {
		return TimeBounds{}, false
	}
	now := time.Now()
	bounds = (*estimates)[0].extrapolateBounds(now)
	for _, estimate := range (*estimates)[1:] {
		other := estimate.extrapolateBounds(now)
		bounds = TimeBounds{getEarlierTime(bounds.Earliest, other.Earliest), getLaterTime(bounds.Latest, other.Latest)}
	}
	return bounds, true
}

func getEarlierTime(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }
func getLaterTime(times ...time.Time) time.Time   { return slices.MaxFunc(times, time.Time.Compare) }
