package overload

import (
	"cmp"
	"math"
	"time"
)

const (
	// Below sparePressure, the store has capacity to spare.
	sparePressure = 0.5
	// overloadedShare is the share of refused requests from which the store, or one object, is overloaded.
	overloadedShare = 0.25
	// Below sporadicShare, refusals say nothing about the load.
	sporadicShare = overloadedShare / 4
	// An estimate of the latency counts for one to two baselinePeriods. Pacing drains a queue sooner, so what remains is a slower store.
	baselinePeriod = 10 * time.Second
	// storeSampleCount is about how many operations the store's share weights.
	storeSampleCount = 64
	// A median latency is inflated from inflationFactor times the lowest. minInflatedLatency keeps the variation of a fast store from counting.
	inflationFactor, minInflatedLatency = 4, 250 * time.Millisecond
)

// storeLoad is what an instance's requests show about the store as a whole.
//
// An inflated latency alone is no overload. A slow store stays at its new level, whereas a queue keeps growing: its
// median soon exceeds the slowest requests of the time at which the inflation began.
type storeLoad struct {
	// refusedShare is the share of the answered operations that were refused before their answer.
	refusedShare float64
	// refusedRequestShare is that of the requests. It rises before any operation has its answer.
	refusedRequestShare float64
	// refusedAt is the time of the last refusal, and overloadedAt that of the last one that was not sporadic.
	refusedAt, overloadedAt time.Time
	median, minMedian       time.Duration
	// maxSlowMedian is the highest median that a slow store explains, or 0 while the latency is not inflated.
	maxSlowMedian time.Duration
	isQueueing    bool
	// loadedAt is the last time at which the limit on calls was above its minimum.
	loadedAt time.Time
	// unqueuedLatencies has the lowest bound on the GETs' latency in the period since periodStart, and in the one before it.
	unqueuedLatencies [2]time.Duration
	periodStart       time.Time
}

func (l *storeLoad) updateBaseline(median, tail time.Duration, now time.Time) {
	bound := max(2*median, tail*5/4, 1)
	if now.Sub(l.periodStart) >= baselinePeriod {
		l.unqueuedLatencies, l.periodStart = [2]time.Duration{bound, cmp.Or(l.unqueuedLatencies[0], bound)}, now
	}
	l.unqueuedLatencies[0] = min(l.unqueuedLatencies[0], bound)
}

func (l *storeLoad) getInflation() float64 {
	return float64(l.median) / float64(max(inflationFactor*l.minMedian, minInflatedLatency))
}

func (l *storeLoad) getQueuePressure() float64 {
	if l.isQueueing {
		return l.getInflation()
	}
	return 0
}

func (l *storeLoad) getPressure() float64 {
	return max(l.refusedShare/overloadedShare, l.getQueuePressure())
}

// isRefusing needs a recent refusal, because the share of an instance with few requests falls slowly.
func (l *storeLoad) isRefusing() bool {
	return l.refusedShare >= sporadicShare && time.Since(l.refusedAt) < objectMemory
}

// hasRefusedLately outlasts the short gaps in the refusals that pacing causes.
func (l *storeLoad) hasRefusedLately() bool {
	return l.isRefusing() || time.Since(l.overloadedAt) < objectMemory
}

func (l *storeLoad) addLatency(median, tail time.Duration, isLimited bool) {
	l.median, l.minMedian = median, min(cmp.Or(l.minMedian, math.MaxInt64), max(median, 1))
	switch inflation := l.getInflation(); {
	case inflation < sparePressure && (!l.isQueueing || !isLimited):
		l.maxSlowMedian, l.isQueueing = 0, false
	case l.maxSlowMedian == 0 && inflation >= 1:
		l.maxSlowMedian = max(tail, median) * 3 / 2
	case l.maxSlowMedian != 0 && median > l.maxSlowMedian:
		l.isQueueing = true
	}
}

// applyLimit accepts a latency that the lowest limit on calls has had the time to reduce, and has not.
func (l *storeLoad) applyLimit(limit float64, now time.Time) {
	if limit > minStoreLimit || !l.isQueueing {
		l.loadedAt = now
	} else if now.Sub(l.loadedAt) > 2*(signalMemory+l.median) {
		l.maxSlowMedian, l.isQueueing = 2*l.median, false
	}
}

// addToShare returns the moving average of about sampleCount samples that follows share.
func addToShare(share float64, isCounted bool, sampleCount float64) float64 {
	if isCounted {
		return share + (1-share)/sampleCount
	}
	return share - share/sampleCount
}

// RecordStoreLatency takes a new estimate of the median GET and of the slowest percents.
func (s *State) RecordStoreLatency(median, tail time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store.addLatency(median, tail, s.limit.isActive())
	s.store.updateBaseline(median, tail, time.Now())
}

// RecordStoreAnswer counts an answered operation. The caller leaves out an object that is congested
// or never answers: fewer calls would not help that object, and would fail on the others.
func (s *State) RecordStoreAnswer(wasRefused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store.refusedShare = addToShare(s.store.refusedShare, wasRefused, storeSampleCount); wasRefused {
		s.store.refusedAt = time.Now()
	}
	s.store.refusedRequestShare = addToShare(s.store.refusedRequestShare, false, storeSampleCount)
}

// RecordStoreRefusal counts a refused request of an operation for which RecordStoreAnswer will follow.
func (s *State) RecordStoreRefusal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store.refusedRequestShare = addToShare(s.store.refusedRequestShare, true, storeSampleCount); s.store.refusedRequestShare >= 2*sporadicShare {
		s.store.overloadedAt = time.Now()
	}
}

// IsStoreRefusing reports whether the store refuses more than sporadic requests. Each request
// that only saves time then displaces one that a call needs.
func (s *State) IsStoreRefusing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.store.hasRefusedLately()
}

// IsQueuedReply reports whether a GET of name with latency has probably waited in a queue of the store. That needs
// more than sporadic refusals, of the store or for that object, and a latency that the store has lately not had.
func (s *State) IsQueuedReply(name string, latency time.Duration) bool {
	s.mutex.Lock()
	bound, isRefusing := min(s.store.unqueuedLatencies[0], s.store.unqueuedLatencies[1]), s.store.isRefusing()
	s.mutex.Unlock()
	return bound > 0 && latency > bound && (isRefusing || s.Objects.GetInterval(name) > 0)
}
