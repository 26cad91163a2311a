package clock

import (
	"testing"
	"time"
)

// The fleet's time has moved back by 180 ms at the uptime 0. Another member still uses the previous time.
func TestWaitInTransitionOutlastsFloor(t *testing.T) {
	previousOrigin := time.Unix(1_000_000, 0)
	origin, wallOrigin := previousOrigin.Add(-180*time.Millisecond), previousOrigin.Add(270*time.Millisecond)
	e := &estimate{origin: newExactBounds(origin), wallOrigin: wallOrigin, floor: previousOrigin}
	e.addTransition(newExactBounds(previousOrigin), 3*time.Second)
	newSample := func(uptime time.Duration) (sample clockSample) {
		sample.wallTime, sample.uptime = wallOrigin.Add(uptime), uptime
		return sample
	}
	for uptime := time.Duration(0); uptime < time.Second; uptime += 10 * time.Millisecond {
		lead, _ := e.getMargins(newSample(uptime), false)
		if lag := previousOrigin.Add(uptime).Sub(e.correctWallTime(newSample(uptime+lead), false)); lag > 0 || lead > 180*time.Millisecond {
			t.Errorf("uptime=%v: after a wait of %v the time is %v behind that of the other member at its start, expected at most 180ms and 0", uptime, lead, lag)
		}
	}
}

// A member whose wall clock is wrong knows only bounds of the fleet's time. A PUT can be shorter than any part of them.
func TestWaitsOfCorrectedMemberCoverItsUncertainty(t *testing.T) {
	for _, width := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		earliest := time.Unix(1_000_000, 0)
		local := clockSample{wallTime: earliest.Add(time.Hour)}
		e := newEstimate(timeBounds{Earliest: earliest, Latest: earliest.Add(width)}, local)
		if lead, lag := e.getMargins(local, false); lead != width/2 || lag != width/2 {
			t.Errorf("width=%v: lead=%v lag=%v, expected %v for both", width, lead, lag, width/2)
		}
	}
}
