package overload

import (
	"testing"
	"time"
)

func TestOnlyRecentRiseOfArrivalsIsSurge(t *testing.T) {
	var meter arrivalMeter
	now := time.Unix(1, 0)
	for _, step := range []struct {
		name               string
		interval, duration time.Duration
		expectsSurge       bool
	}{
		{"first load", 5 * time.Millisecond, 300 * time.Millisecond, false},
		{"steady load", 5 * time.Millisecond, 20 * time.Second, false},
		{"a quarter more", 4 * time.Millisecond, time.Second, false},
		{"four times the load", 1250 * time.Microsecond, 250 * time.Millisecond, true},
		{"the same later", 1250 * time.Microsecond, 5 * time.Second, false},
		{"nearly idle", 10 * time.Second, time.Minute, false},
		{"a few calls at once", time.Millisecond, 10 * time.Millisecond, false},
	} {
		for endAt := now.Add(step.duration); now.Before(endAt); now = now.Add(step.interval) {
			meter.recordArrival(now)
		}
		if isSurging := meter.isSurging(now); isSurging != step.expectsSurge {
			t.Errorf("%s: isSurging=%t, expected %t", step.name, isSurging, step.expectsSurge)
		}
	}
}

// A detection after 200 ms usually follows the first timeout of a ping: see journal/bug-overload-causes-failover.md.
func TestSurgeOfFewCallsIsDetectedBeforeFirstPingTimeout(t *testing.T) {
	var meter arrivalMeter
	now := time.Unix(1, 0)
	for endAt := now.Add(20 * time.Second); now.Before(endAt); now = now.Add(time.Second / 15) {
		meter.recordArrival(now)
	}
	startedAt := now
	for ; !meter.isSurging(now) && now.Sub(startedAt) < time.Second; now = now.Add(time.Second / 180) {
		meter.recordArrival(now)
	}
	if delay := now.Sub(startedAt); delay > 125*time.Millisecond {
		t.Errorf("delay=%v after a rise from 15 to 180 calls per second, expected at most 125 ms", delay)
	} else {
		t.Logf("delay=%v", delay)
	}
}
