package storenode

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// The standard profile.
const (
	minLatency           = 20 * time.Millisecond
	maxLatency           = 80 * time.Millisecond
	lostReplyProbability = 0.002
	// Half of the requests that time out are never evaluated, and half late.
	timeoutProbability = 0.002
	maxLateDelay       = 5 * time.Second
	// processingReserve is the end of the latency interval in which no request
	// starts, so that replication ends before the reply is due. It is the same for
	// reads and writes, so the time between their effects keeps its mean.
	processingReserve = 10 * time.Millisecond
)

// What the realistic profile adds.
const (
	transferTimePerByte = 20 * time.Nanosecond // 50 MB/s
	tailProbability     = 0.01
	meanTailLatency     = 150 * time.Millisecond
	prefixWriteRate     = 3500
	prefixReadRate      = 5500
	maxLimiterCount     = 100_000
)

// schedule is what the profile has drawn for one request.
type schedule struct {
	// The request is evaluated effectDelay after its arrival, unless it is dropped.
	effectDelay time.Duration
	latency     time.Duration
	isDropped   bool
	hasNoReply  bool
	isThrottled bool
	isRealistic bool
}

// getTransferTime returns the latency that a body of size bytes adds.
func (s schedule) getTransferTime(size int) time.Duration {
	if !s.isRealistic {
		return 0
	}
	return time.Duration(size) * transferTimePerByte
}

type limiterKey struct {
	directory string
	isWrite   bool
}

// faultInjector draws schedules from a seeded generator.
type faultInjector struct {
	nodeCount int

	// mutex guards the fields below.
	mutex    sync.Mutex
	profile  control.Profile
	random   *rand.Rand
	limiters *otter.Cache[limiterKey, *rate.Limiter]
}

func newFaultInjector(profile control.Profile, seed uint64, nodeIndex, nodeCount int) *faultInjector {
	return &faultInjector{
		nodeCount: nodeCount,
		profile:   profile,
		random:    rand.New(rand.NewPCG(seed, uint64(nodeIndex))),
		limiters:  otter.Must(&otter.Options[limiterKey, *rate.Limiter]{MaximumSize: maxLimiterCount}),
	}
}

func (f *faultInjector) setProfile(profile control.Profile) error {
	if err := control.ValidateProfile(profile); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.profile = profile
	return nil
}

func (f *faultInjector) getProfile() control.Profile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.profile
}

func (f *faultInjector) drawSchedule(key limiterKey, bodySize int, arrivalTime time.Time) schedule {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.profile == control.ProfileNone {
		return schedule{}
	}
	drawn := schedule{isRealistic: f.profile == control.ProfileRealistic}
	drawn.latency = minLatency + f.drawDuration(maxLatency-minLatency) + drawn.getTransferTime(bodySize)
	if drawn.isRealistic {
		if f.random.Float64() < tailProbability {
			drawn.latency += time.Duration(f.random.ExpFloat64() * float64(meanTailLatency))
		}
		drawn.isThrottled = !f.getLimiter(key).AllowN(arrivalTime, 1)
	}
	drawn.effectDelay = f.drawDuration(drawn.latency - processingReserve)
	switch fault := f.random.Float64(); {
	case fault < timeoutProbability/2:
		drawn.hasNoReply, drawn.isDropped = true, true
	case fault < timeoutProbability:
		drawn.hasNoReply, drawn.effectDelay = true, f.drawDuration(maxLateDelay)
	case fault < timeoutProbability+lostReplyProbability:
		drawn.hasNoReply = true
	}
	return drawn
}

func (f *faultInjector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit)))
}

// getLimiter returns this node's equal share of a directory's request rate, with
// a burst of one second. Clients spread their requests over all nodes.
func (f *faultInjector) getLimiter(key limiterKey) *rate.Limiter {
	limiter, _ := f.limiters.ComputeIfAbsent(key, func() (*rate.Limiter, bool) {
		share := prefixReadRate / f.nodeCount
		if key.isWrite {
			share = prefixWriteRate / f.nodeCount
		}
		return rate.NewLimiter(rate.Limit(share), share), false
	})
	return limiter
}
