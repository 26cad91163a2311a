package policy

import (
	"testing"
	"time"
)

func TestLeaseGrowsWithAgeUpToItsLimits(t *testing.T) {
	for _, test := range []struct{ expiry, age, expected time.Duration }{
		{time.Second, 0, time.Second},
		{time.Second, 3 * time.Second, 3 * time.Second},
		{time.Second, time.Minute, 4 * time.Second},
		{8 * time.Second, time.Minute, 16 * time.Second},
	} {
		if duration := GetLeaseDuration(test.expiry, test.age); duration != test.expected {
			t.Errorf("expiry=%v age=%v: duration=%v, expected %v", test.expiry, test.age, duration, test.expected)
		}
	}
}
