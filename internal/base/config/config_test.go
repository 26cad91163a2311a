package config

import (
	"reflect"
	"testing"
	"time"
)

// shiftMonotonicReading changes only that reading of moment. Package time has no call for it.
func shiftMonotonicReading(moment time.Time, shift time.Duration) time.Time {
	*(*int64)(reflect.ValueOf(&moment).Elem().FieldByName("ext").Addr().UnsafePointer()) += int64(shift)
	return moment
}

func TestElapsedTimeCountsSuspensionAndIgnoresBackwardStep(t *testing.T) {
	for name, since := range map[string]time.Time{
		"only the wall clock has advanced":      shiftMonotonicReading(time.Now().Add(-time.Minute), time.Minute),
		"only the monotonic clock has advanced": shiftMonotonicReading(time.Now(), -time.Minute),
	} {
		if elapsed := getElapsedTime(since); elapsed < time.Minute {
			t.Errorf("%s: elapsed=%v, expected at least %v", name, elapsed, time.Minute)
		}
	}
}
