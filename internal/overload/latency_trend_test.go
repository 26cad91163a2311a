package overload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOverlapIsReducedOnlyWhileHighLatencyChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trend LatencyTrend
		for index, step := range []struct {
			latency, duration time.Duration
			isReduced         bool
		}{
			{50 * time.Millisecond, time.Second, false},
			{500 * time.Millisecond, time.Second, true},
			{500 * time.Millisecond, 8 * time.Second, false}, // The store is slow.
			{time.Second, time.Second, true},
			{200 * time.Millisecond, 20 * time.Second, true}, // It has a queue.
			{50 * time.Millisecond, time.Second, false},
		} {
			for startedAt := time.Now(); time.Since(startedAt) < step.duration; time.Sleep(50 * time.Millisecond) {
				trend.AddSample(step.latency)
			}
			if share := trend.GetSpareShare(); (share < 1.0/8) != step.isReduced || (share == 1) == step.isReduced {
				t.Errorf("index=%d step=%+v: share=%g", index, step, share)
			}
		}
	})
}

func TestFailedCommitReducesOverlapAtSteadyHighLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trend LatencyTrend
		for index, step := range []struct {
			latency, duration    time.Duration
			hasFailed, isReduced bool
		}{
			{50 * time.Millisecond, time.Second, false, false},
			{50 * time.Millisecond, time.Second, true, false},
			{time.Second, 20 * time.Second, false, false},
			{time.Second, time.Second, true, true},
			{time.Second, probeTime, false, false},
		} {
			if step.hasFailed {
				trend.RecordFailure()
			}
			for startedAt := time.Now(); time.Since(startedAt) < step.duration; time.Sleep(50 * time.Millisecond) {
				trend.AddSample(step.latency)
			}
			if share := trend.GetSpareShare(); (share < 1) != step.isReduced {
				t.Errorf("index=%d step=%+v: share=%g", index, step, share)
			}
		}
	})
}
