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
