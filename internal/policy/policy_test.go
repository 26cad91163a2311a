package policy

import (
	"testing"
	"time"
)

func TestDelaysFollowRoundTrip(t *testing.T) {
	const millisecond, declared = time.Millisecond, 160 * time.Millisecond
	for _, test := range []struct{ roundTrip, expectedInterval, expectedTimeout time.Duration }{
		{0, 8 * millisecond, declared},
		{10 * millisecond, 20 * millisecond, declared},
		{ReferenceRoundTrip, declared, declared},
		{400 * millisecond, 800 * millisecond, 800 * millisecond},
	} {
		interval, timeout := Interval(declared).GetDuration(test.roundTrip), Timeout(declared).GetDuration(test.roundTrip)
		if interval != test.expectedInterval || timeout != test.expectedTimeout {
			t.Errorf("roundTrip=%v: interval=%v timeout=%v, expected %v and %v", test.roundTrip, interval, timeout, test.expectedInterval, test.expectedTimeout)
		}
	}
}
