package clock

import "time"

// estimate is an instance's knowledge of the fleet's time. It is immutable once published. A nil estimate corrects nothing.
type estimate struct {
	origin timeBounds
	// wallOrigin is that of the local wall clock at the uptime selectedAt.
	wallOrigin time.Time
	selectedAt time.Duration
	// isConfirmed means that the wall clocks of two machines are within clockTolerance of origin.
	isConfirmed bool
	// floor keeps the time from going back in a transition, under the transactions that have begun before it.
	floor      time.Time
	transition transition
}

func newEstimate(origin timeBounds, local clockSample) *estimate {
	return &estimate{origin: origin, wallOrigin: local.getWallOrigin(), selectedAt: local.uptime}
}

// transition is a change of the fleet's time, which the members notice at different instants.
// Until the uptime endsAt, some of them may use any origin within origins. The zero value is no transition.
type transition struct {
	origins timeBounds
	endsAt  time.Duration
}

func (s clockSample) getWallOrigin() time.Time { return s.wallTime.Add(-s.uptime) }

func (s clockSample) hasSteppedFrom(wallOrigin time.Time) bool {
	return s.getWallOrigin().Sub(wallOrigin).Abs() > fleetTolerance
}

func (e *estimate) acceptsWallClock(local clockSample) bool {
	return getOffset(local.getWallOrigin(), e.origin).Abs() <= fleetTolerance
}

// correctWallTime returns the wall time of local if that agrees with the fleet's time, and otherwise the fleet's time.
// The monotonic clock carries that time, so a step of the wall clock has no effect.
func (e *estimate) correctWallTime(local clockSample, hasStoreTime bool) time.Time {
	if e == nil {
		return local.wallTime
	}
	corrected := local
	if !e.acceptsWallClock(local) {
		corrected.wallTime = getMidpoint(e.origin).Add(local.uptime)
	}
	if hasStoreTime && local.hasSteppedFrom(e.wallOrigin) && corrected.hasDisagreement() && !local.hasDisagreement() {
		return local.wallTime // The store's clock has made the same step: the monotonic clock has stopped, as in a suspended machine.
	}
	return getLaterTime(corrected.wallTime, e.floor)
}

// addTransition records that a member may use origin until the uptime endsAt. It reports whether commits wait for that.
func (e *estimate) addTransition(origin timeBounds, endsAt time.Duration) bool {
	if distance := getDistance(origin, e.origin); distance <= 2*fleetTolerance || distance > MaxLead || endsAt <= e.selectedAt {
		return false
	}
	t, used := &e.transition, getMidpoint(origin)
	if t.endsAt == 0 {
		t.origins = newExactBounds(used)
	}
	t.origins, t.endsAt = timeBounds{Earliest: getEarlierTime(t.origins.Earliest, used), Latest: getLaterTime(t.origins.Latest, used)}, max(t.endsAt, endsAt)
	return true
}

// getMargins returns how long this instance's time needs to reach that of any other member, and how far that may be behind.
// They omit the offsets of the wall clocks that acceptsWallClock accepts.
func (e *estimate) getMargins(local clockSample, hasStoreTime bool) (lead, lag time.Duration) {
	now := e.correctWallTime(local, hasStoreTime)
	if !now.Equal(local.wallTime) {
		fleetTime := shiftBounds(e.origin, local.uptime)
		lead, lag = fleetTime.Latest.Sub(now), now.Sub(fleetTime.Earliest)
	}
	if t := e.transition; t.endsAt != 0 {
		lead = max(lead, t.origins.Latest.Add(min(local.uptime, t.endsAt)).Sub(now))
		lag = max(lag, min(now.Sub(t.origins.Earliest.Add(local.uptime)), t.endsAt-local.uptime))
	}
	if lead > 0 { // The time stays at e.floor until the fleet's time reaches that, so a wait gains nothing before then.
		lead += max(e.floor.Sub(getMidpoint(e.origin).Add(local.uptime)), 0)
	}
	return min(max(lead, 0), MaxLead), min(max(lag, 0), MaxLead)
}
