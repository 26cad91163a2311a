package clock

import "time"

const (
	// clockTolerance is how far a wall clock may be outside the store's time bounds and still agree
	// with them. Synchronized wall clocks agree better than estimates of the store's
	// time do, and a server may round or cache the time that it reports.
	clockTolerance = 2 * time.Second
	// clockDriftDivisor bounds the drift between two working clocks, at 200 ppm.
	clockDriftDivisor = 5000
	// agreementInterval is how often the arbiter sees a sample while the clocks agree.
	agreementInterval = 100 * time.Millisecond
	// maxPlausibleIdleTime keeps timestamps that an import left ahead from supporting a clock that is years ahead.
	maxPlausibleIdleTime = 7 * 24 * time.Hour
)

// clockSource names the wall clock or the store's clock.
type clockSource byte

const (
	sourceUndecided clockSource = iota
	sourceWall
	sourceStore
)

// clockSample is one simultaneous reading of the wall clock, the store's clock and the monotonic clock.
type clockSample struct {
	wallTime time.Time
	bounds   timeBounds
	uptime   time.Duration
}

func (s clockSample) getWallOffset() time.Duration { return getOffset(s.wallTime, s.bounds) }

func (s clockSample) hasDisagreement() bool { return s.getWallOffset().Abs() > clockTolerance }

func (s clockSample) sortSources() (earlier, later clockSource) {
	if s.getWallOffset() < 0 {
		return sourceWall, sourceStore
	}
	return sourceStore, sourceWall
}

// getTime returns the lower bound for sourceStore, so that no timestamp is ahead of the store.
func (s clockSample) getTime(source clockSource) time.Time {
	if source == sourceStore {
		return s.bounds.Earliest
	}
	return s.wallTime
}

func (s clockSample) getEarlierTime() time.Time {
	earlier, _ := s.sortSources()
	return s.getTime(earlier)
}

// clockArbiter selects the wall clock or the store's clock. Either can be the wrong one, so
// a disagreement needs a third source. Until there is one, it selects the earlier clock: a
// timestamp that is ahead would break timestamp order until the real time has passed it.
//
// It does no I/O, and is not safe for concurrent use.
type clockArbiter struct {
	// lastAgreement is the last sample without a disagreement, or zero.
	lastAgreement clockSample
	// verdict is the correct clock, for as long as the offset stays within clockTolerance of verdictOffset.
	verdict       clockSource
	verdictOffset time.Duration
}

// selectSource returns the clock to use. storedTime is the highest wall time that the instance has seen in a head.
func (a *clockArbiter) selectSource(sample clockSample, storedTime time.Time) (source clockSource, isDecided bool) {
	if !sample.hasDisagreement() {
		a.lastAgreement, a.verdict = sample, sourceUndecided
		return sourceWall, true
	}
	if a.verdict == sourceUndecided || (sample.getWallOffset()-a.verdictOffset).Abs() > clockTolerance {
		a.setVerdict(sample, a.findContinuousSource(sample))
	}
	earlier, later := sample.sortSources()
	if a.verdict == sourceUndecided {
		lag, idleTime := storedTime.Sub(sample.getTime(earlier)), sample.getTime(later).Sub(storedTime)
		if lag <= 2*clockTolerance || idleTime < -clockTolerance || idleTime > max(lag, maxPlausibleIdleTime) {
			return earlier, false
		}
		a.setVerdict(sample, later) // Another clock has already passed the earlier one.
	}
	return a.verdict, true
}

func (a *clockArbiter) setVerdict(sample clockSample, verdict clockSource) {
	a.verdict, a.verdictOffset = verdict, sample.getWallOffset()
}

// findContinuousSource returns the clock that has followed the monotonic clock since the last
// agreement, if the other has stepped. Drift decides nothing: the monotonic clock drifts with the wall clock.
func (a *clockArbiter) findContinuousSource(sample clockSample) clockSource {
	if a.lastAgreement.wallTime.IsZero() {
		return sourceUndecided
	}
	elapsed := sample.uptime - a.lastAgreement.uptime
	expected, maxDrift := a.lastAgreement.wallTime.Add(elapsed), elapsed/clockDriftDivisor
	hasWallStep := sample.wallTime.Sub(expected).Abs() > clockTolerance/2
	hasStoreStep := getOffset(expected, sample.bounds).Abs() > a.lastAgreement.getWallOffset().Abs()+clockTolerance+maxDrift
	switch {
	case hasWallStep == hasStoreStep:
		return sourceUndecided
	case hasWallStep:
		return sourceStore
	}
	return sourceWall
}
