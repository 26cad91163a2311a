package storeio

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// uploadRate is the highest rate that one recent PUT has reached. The link to the store is at least that fast.
type uploadRate struct{ fastest atomic.Pointer[uploadSample] }

type uploadSample struct {
	bytesPerSecond int64
	endedAt        time.Time
}

func (r *uploadRate) recordPut(size int, latency time.Duration) {
	if rate := int64(float64(size) / max(latency, time.Millisecond).Seconds()); rate > r.getRate() {
		r.fastest.Store(&uploadSample{rate, time.Now()})
	}
}

// getRate returns the bytes per second, or 0.
func (r *uploadRate) getRate() int64 {
	if sample := r.fastest.Load(); sample != nil && time.Since(sample.endedAt) < policy.MaxHedgeDelay {
		return sample.bytesPerSecond
	}
	return 0
}
