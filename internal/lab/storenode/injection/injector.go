// Package injection draws the latency and faults of a store profile, for the
// storage nodes and for benchmarks in virtual time.
package injection

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// The standard profile.
const (
	lostReplyProbability = 0.002
	// Half of the requests that time out are never evaluated, and half late.
	timeoutProbability = 0.002
	maxLateDelay       = 5 * time.Second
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

// Schedule is what the profile has drawn for one request.
type Schedule struct {
	// The request is evaluated EffectDelay after its arrival, unless it is dropped or throttled.
	EffectDelay time.Duration
	Latency     time.Duration
	IsDropped   bool
	HasNoReply  bool
	IsThrottled bool
	IsRealistic bool
}

// GetTransferTime returns the latency that a body of size bytes adds.
func (s Schedule) GetTransferTime(size int) time.Duration {
	if !s.IsRealistic {
		return 0
	}
	return time.Duration(size) * transferTimePerByte
}

// LimiterKey selects the request budget of a request.
type LimiterKey struct {
	Directory string
	IsWrite   bool
	isBucket  bool
}

// Options configures an Injector.
type Options struct {
	Seed                 uint64
	NodeIndex, NodeCount int
	// ProcessingReserve is the end of the latency interval in which no request
	// starts, so that replication ends before the reply is due. It is the same for
	// reads and writes, so the time between their effects keeps its mean. It takes
	// at most half of the interval.
	ProcessingReserve time.Duration
}

// Injector draws schedules from a seeded generator. It is safe for concurrent use.
type Injector struct {
	options Options

	// mutex guards the fields below.
	mutex    sync.Mutex
	profile  control.Profile
	settings control.ProfileSettings
	random   *rand.Rand
	limiters *otter.Cache[LimiterKey, *rate.Limiter]
}

// NewInjector returns an Injector with control.ProfileNone.
func NewInjector(options Options) *Injector {
	return &Injector{
		options:  options,
		profile:  control.ProfileNone,
		random:   rand.New(rand.NewPCG(options.Seed, uint64(options.NodeIndex))),
		limiters: otter.Must(&otter.Options[LimiterKey, *rate.Limiter]{MaximumSize: maxLimiterCount}),
	}
}

// SetProfile replaces the profile and refills all request budgets.
func (f *Injector) SetProfile(profile control.Profile) error {
	settings, err := control.ParseProfile(profile)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.profile, f.settings = profile, settings
	f.limiters.InvalidateAll()
	return nil
}

// GetProfile returns the current profile.
func (f *Injector) GetProfile() control.Profile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.profile
}

// DrawSchedule returns the schedule of a request with a body of bodySize bytes.
func (f *Injector) DrawSchedule(key LimiterKey, bodySize int, arrivalTime time.Time) Schedule {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.profile == control.ProfileNone {
		return Schedule{}
	}
	settings := &f.settings
	drawn := Schedule{IsRealistic: settings.Base == control.ProfileRealistic}
	drawn.Latency = settings.MinLatency + f.drawDuration(settings.MaxLatency-settings.MinLatency) + drawn.GetTransferTime(bodySize)
	if drawn.IsRealistic {
		if f.random.Float64() < tailProbability {
			drawn.Latency += time.Duration(f.random.ExpFloat64() * float64(meanTailLatency))
		}
		drawn.IsThrottled = !f.getLimiter(key, 1).AllowN(arrivalTime, 1)
	}
	if settings.BucketFactor > 0 && !drawn.IsThrottled {
		drawn.IsThrottled = !f.getLimiter(LimiterKey{IsWrite: key.IsWrite, isBucket: true}, settings.BucketFactor).AllowN(arrivalTime, 1)
	}
	drawn.IsThrottled = drawn.IsThrottled || settings.RefusedShare > 0 && f.random.Float64() < settings.RefusedShare
	drawn.EffectDelay = drawn.Latency - min(f.options.ProcessingReserve, drawn.Latency/2)
	if !key.IsWrite || !settings.HasLatePuts {
		drawn.EffectDelay = f.drawDuration(drawn.EffectDelay)
	}
	switch fault := f.random.Float64(); {
	case fault < timeoutProbability/2:
		drawn.HasNoReply, drawn.IsDropped = true, true
	case fault < timeoutProbability:
		drawn.HasNoReply, drawn.EffectDelay = true, f.drawDuration(maxLateDelay)
	case fault < timeoutProbability+lostReplyProbability:
		drawn.HasNoReply = true
	}
	return drawn
}

func (f *Injector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(max(limit, 1))))
}

// getLimiter returns this node's equal share of factor times a prefix's request rate,
// with a burst of one second. Clients spread their requests over all nodes.
func (f *Injector) getLimiter(key LimiterKey, factor float64) *rate.Limiter {
	limiter, _ := f.limiters.ComputeIfAbsent(key, func() (*rate.Limiter, bool) {
		share := factor * prefixReadRate / float64(f.options.NodeCount)
		if key.IsWrite {
			share = factor * prefixWriteRate / float64(f.options.NodeCount)
		}
		return rate.NewLimiter(rate.Limit(share), int(math.Ceil(share))), false
	})
	return limiter
}
