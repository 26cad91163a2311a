package background

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestBackoffLeavesTimeForRetry(t *testing.T) {
	for _, test := range []struct{ backoff, timeout, expected time.Duration }{
		{time.Second, time.Minute, time.Second},
		{time.Minute, 4 * time.Second, 2 * time.Second},
		{time.Minute, minBackoff / 2, minBackoff / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			startedAt := time.Now()
			if err := SleepBeforeRetry(ctx, test.backoff); time.Since(startedAt) != test.expected || (err != nil) != (test.expected == test.timeout) {
				t.Errorf("%+v: duration=%v err=%v", test, time.Since(startedAt), err)
			}
		})
	}
}
