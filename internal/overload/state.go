// Package overload has the one overload state of an instance, and every decision that follows from it: which
// application calls and peer calls start, and which requests are repeated. See journal/overload-state.md.
//
// The state is two pressures, of the CPU and of the store. A pressure of 1 or more is an overload. The layers
// above report measurements and ask for decisions. They keep no signal and no budget of their own.
package overload

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// sampleInterval is between two measurements of the lag, and two steps of the limit on calls.
	sampleInterval = 50 * time.Millisecond
	// lagSampleCount is about how many samples the lag weights.
	lagSampleCount = 4
	// signalMemory is for how long a sign of overload counts.
	signalMemory = time.Second
)

// State is safe for concurrent use.
type State struct {
	Budget
	// Objects paces the requests for single objects.
	Objects Pacer
	// Units throttles the calls to overloaded members.
	Units Throttle
	Reads ReadRamp

	environment Environment

	lag, handlerMemory, replyMemory atomic.Int64
	// sampleDueAt is relative to the origin of the signals, and 0 between samples.
	sampleDueAt atomic.Int64
	// refusal is raised when this instance refuses work, and peerRefusal when a peer refuses it a call.
	refusal, peerRefusal signal
	fallback             fallbackBudget

	// mutex guards the fields below.
	mutex    sync.Mutex
	store    storeLoad
	limit    callLimit
	calls    callQueue
	fetches  fetchQueue
	arrivals arrivalMeter
	// watcherCount counts the callers of WatchLag.
	watcherCount int
	isSampling   bool
}

// signal remembers when something last happened.
type signal struct {
	origin time.Time
	// expiry is relative to origin.
	expiry atomic.Int64
}

func (s *signal) raiseSignal()   { s.expiry.Store(int64(time.Since(s.origin) + signalMemory)) }
func (s *signal) isRaised() bool { return int64(time.Since(s.origin)) < s.expiry.Load() }

// Environment is what a State needs of its instance.
type Environment struct {
	Tasks *background.Group
	// MeasureLag sleeps for interval, and returns how much longer that took. From MaxLag, the instance is short of CPU.
	MeasureLag func(ctx context.Context, interval time.Duration) time.Duration
	MaxLag     time.Duration
	AddJitter  func(mean time.Duration) time.Duration
	HasPeers   bool
}

// NewState returns a State. Without an overload or WatchLag, it has no goroutine below minCPULimit calls.
func NewState(environment Environment) *State {
	environment.MaxLag = min(environment.MaxLag, time.Hour)
	s := &State{environment: environment, limit: newCallLimit()}
	s.Objects = Pacer{addJitter: environment.AddJitter, objects: map[string]*objectLoad{}, deadlines: map[string][]time.Time{}}
	s.fetches.byName = map[string]*list.Element{}
	now := time.Now()
	s.refusal.origin, s.peerRefusal.origin, s.fallback.use.origin, s.calls.groups = now, now, now, map[string]*group{}
	return s
}

// WatchLag keeps GetLag current until stop is called.
func (s *State) WatchLag() (stop func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watcherCount++
	s.startSamplingLocked()
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.watcherCount--
	}
}

// GetLag returns how long goroutines have lately waited for a CPU.
func (s *State) GetLag() time.Duration { return time.Duration(s.lag.Load()) }

// GetCurrentLag is GetLag, or the lateness of the running sample if that is higher. It follows a burst at once.
func (s *State) GetCurrentLag() time.Duration {
	if dueAt := time.Duration(s.sampleDueAt.Load()); dueAt != 0 {
		return max(s.GetLag(), time.Since(s.refusal.origin)-dueAt)
	}
	return s.GetLag()
}

func (s *State) getPressureOf(lag time.Duration) float64 {
	return float64(lag+1) / float64(s.environment.MaxLag+1)
}

// IsShortOfCPU reports whether the pressure of the CPU is an overload.
func (s *State) IsShortOfCPU() bool { return s.getPressureOf(s.GetLag()) >= 1 }

// IsOverloaded reports whether the CPU or the store has no capacity to spare, or the instance has just
// refused work. It then sends no request that only saves time.
func (s *State) IsOverloaded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isOverloadedLocked()
}

func (s *State) isOverloadedLocked() bool {
	return s.store.getPressure() >= sparePressure || s.IsShortOfCPU() || s.refusal.isRaised()
}

// HasMetOverload is IsOverloaded that also counts the overload of a peer, and one that only the limit on calls holds off. A commit then needs more time.
func (s *State) HasMetOverload() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.limit.isActive() || s.peerRefusal.isRaised() || s.isOverloadedLocked()
}

// ReachesOwners reports whether this instance is a member whose calls have lately gone to the owners over the network.
func (s *State) ReachesOwners() bool { return s.environment.HasPeers && !s.IsFallingBack() }

// getOwnStorePressureLocked returns the pressure that fewer calls of this instance would lower.
// A member that reaches the owners sends its store requests for the calls of the whole fleet, and its own commits need none.
func (s *State) getOwnStorePressureLocked() float64 {
	if s.ReachesOwners() {
		return s.store.getQueuePressure()
	}
	return s.store.getPressure()
}

func (s *State) needsSamplesLocked() bool {
	return s.watcherCount > 0 || s.limit.needsSamples(s.calls.runningCount, s.store.getPressure())
}

func (s *State) startSamplingLocked() {
	if !s.isSampling && s.needsSamplesLocked() {
		s.isSampling, s.calls.progressAt = true, time.Now()
		s.environment.Tasks.StartGoroutine(func(ctx context.Context) {
			for isSampling := true; isSampling && ctx.Err() == nil; {
				s.sampleDueAt.Store(int64(time.Since(s.refusal.origin) + sampleInterval))
				isSampling = s.applySample(s.environment.MeasureLag(ctx, sampleInterval))
			}
		})
	}
}

// applySample reports whether another sample is needed.
func (s *State) applySample(lag time.Duration) bool {
	s.sampleDueAt.Store(0)
	// One long pause is over by now, and says little about the next second.
	s.lag.Add(int64(min(lag, lagSampleCount*max(s.GetLag(), s.environment.MaxLag))-s.GetLag()) / lagSampleCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.limit.applySample(limitSample{
		cpuPressure: s.getPressureOf(s.GetLag()), storePressure: s.getOwnStorePressureLocked(), idleTime: now.Sub(s.calls.progressAt),
		runningCount: s.calls.runningCount, waitingCount: s.calls.countWaiters(), hasPeers: s.environment.HasPeers,
	}, now)
	s.store.applyLimit(s.limit.value, now)
	s.admitWaitersLocked()
	if s.isSampling = s.needsSamplesLocked(); !s.isSampling {
		s.lag.Store(0)
	}
	return s.isSampling
}
