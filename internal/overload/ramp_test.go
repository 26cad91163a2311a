package overload

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsReturnOverQuarterOfIsolation(t *testing.T) {
	for _, test := range []struct {
		isolation, elapsed time.Duration
		priority           Priority
		expectedPercent    int
	}{
		{20 * time.Second, 0, PriorityRead, 4},
		{20 * time.Second, 0, PriorityNewCommit, 100},
		{20 * time.Second, 3 * time.Second, PriorityRead, 25},
		{time.Minute, 5 * time.Second, PriorityRead, 100},
		{time.Second, time.Second / 4, PriorityRead, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			var ramp ReadRamp
			ramp.RecordRefusal()
			for range 100 {
				time.Sleep(test.isolation / 100)
				ramp.RecordRefusal()
			}
			time.Sleep(test.elapsed)
			ctx, cancel := context.WithTimeout(WithPriority(t.Context(), test.priority), time.Second)
			defer cancel()
			percent := 0
			for index := range 100 {
				if !ramp.ShouldShed(ctx, func() float64 { return (float64(index) + 0.1) / 100 }) {
					percent++
				}
			}
			if percent != test.expectedPercent {
				t.Errorf("test=%+v: %d%% of the calls were admitted", test, percent)
			}
		})
	}
}
