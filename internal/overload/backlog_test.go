package overload

import (
	"testing"
	"time"
)

func TestFirstSlowPutsAreNoBacklogForWriteWithEnoughTime(t *testing.T) {
	const queuedCount, outdatedRoundTrip = 200, 50 * time.Millisecond
	for _, test := range []struct {
		medianAge, remaining time.Duration
		expectsRefusal       bool
	}{
		{600 * time.Millisecond, 5 * time.Second, false},
		{600 * time.Millisecond, time.Second, true},
		{1200 * time.Millisecond, 5 * time.Second, true},
	} {
		if isRefused := IsBacklogTooLong(queuedCount, test.medianAge, outdatedRoundTrip, test.remaining); isRefused != test.expectsRefusal {
			t.Errorf("%+v: isRefused=%t", test, isRefused)
		}
	}
}
