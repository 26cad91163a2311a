package overload

import (
	"math"
	"time"
)

const (
	// A surge is surgeRatio times as many calls in the last recentWindow as the rate of the last usualWindow predicts, and minSurgeCount more.
	recentWindow, usualWindow = 250 * time.Millisecond, 8 * time.Second
	surgeRatio, minSurgeCount = 2, 10
)

// arrivalMeter counts application calls, with weights that decay exponentially.
type arrivalMeter struct {
	recentCount, usualCount float64
	// The counts are those at decayedAt. firstAt is the time of the first call.
	firstAt, decayedAt time.Time
}

func (m *arrivalMeter) recordArrival(now time.Time) {
	if m.firstAt.IsZero() {
		m.firstAt, m.decayedAt = now, now
	}
	if now.Sub(m.decayedAt) >= sampleInterval/4 {
		m.decayCounts(now)
	}
	m.recentCount, m.usualCount = m.recentCount+1, m.usualCount+1
}

func (m *arrivalMeter) decayCounts(now time.Time) {
	elapsed := now.Sub(m.decayedAt)
	m.recentCount, m.usualCount, m.decayedAt = m.recentCount*getDecay(elapsed, recentWindow), m.usualCount*getDecay(elapsed, usualWindow), now
}

func getDecay(elapsed, window time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / window.Seconds())
}

func (m *arrivalMeter) isSurging(now time.Time) bool {
	m.decayCounts(now)
	// The windows of a new instance are not full yet, so its first load is no surge.
	age := max(now.Sub(m.firstAt), time.Millisecond)
	getSeconds := func(window time.Duration) float64 { return window.Seconds() * (1 - getDecay(age, window)) }
	return m.recentCount >= minSurgeCount+surgeRatio*m.usualCount*getSeconds(recentWindow)/getSeconds(usualWindow)
}

// IsSurging reports whether the application's calls have just multiplied. The owners probably get
// that load from all members, and their queues then grow faster than their replies can report.
func (s *State) IsSurging() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.arrivals.isSurging(time.Now())
}
