package storeio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestLatencyEstimateIsBoundedAfterProcessWasFrozen(t *testing.T) {
	const latency, freezeDuration = 50 * time.Millisecond, 3 * time.Minute
	for frozenCount, expectedLimit := range map[int]time.Duration{10: policy.MaxMedianRatio * latency, sampleWindow: policy.MaxRoundTrip} {
		var tracker latencyTracker
		for index := range sampleWindow {
			if index < frozenCount {
				tracker.addSample(freezeDuration)
			} else {
				tracker.addSample(latency)
			}
		}
		if quantile := tracker.getQuantile(); quantile < latency || quantile > expectedLimit {
			t.Errorf("frozenCount=%d: quantile=%v, expected %v to %v", frozenCount, quantile, latency, expectedLimit)
		}
	}
}

func TestWriteEstimateRecoversThroughGetsAfterProcessWasFrozen(t *testing.T) {
	const latency, freezeDuration = 50 * time.Millisecond, 3 * time.Minute
	client := newOfflineClient()
	for _, test := range []struct{ getLatency, expected time.Duration }{{freezeDuration, policy.MaxRoundTrip}, {latency, latency}} {
		for range sampleWindow {
			client.putLatency.addSample(freezeDuration)
			client.getLatency.addSample(test.getLatency)
		}
		if estimate := client.EstimateWriteTime("object", false); estimate != test.expected {
			t.Errorf("getLatency=%v: estimate=%v, expected %v", test.getLatency, estimate, test.expected)
		}
	}
}

// A member that owns no head sends few GETs and hardly any PUT, and its Commits still take a round trip.
func TestOverloadedInstanceWithFewRequestsHasWriteEstimate(t *testing.T) {
	const latency = 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		for _, getCount := range []int{policy.MinGuessSampleCount, sampleWindow} {
			for _, putCount := range []int{0, 1, policy.EstimateInterval - 1} {
				client := newOfflineClient()
				for range getCount {
					client.getLatency.addSample(latency)
				}
				for range putCount {
					client.putLatency.addSample(latency)
				}
				client.Overload.ReserveHandler(overload.PriorityRead, overload.MaxHandlerMemory) // Its refusal is an overload.
				if estimate := client.EstimateWriteTime("object", false); estimate != 6*latency {
					t.Errorf("getCount=%d putCount=%d: estimate=%v, expected %v", getCount, putCount, estimate, 6*latency)
				}
			}
		}
	})
}

// A few slow samples, as those of new connections, must refuse no commit. A full set of samples applies without an overload too.
func TestWriteEstimateWithoutOverloadNeedsFullSamples(t *testing.T) {
	const latency, fewCount, fullCount = 50 * time.Millisecond, policy.EstimateInterval - 1, policy.EstimateInterval
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			getCount, putCount int
			expected           time.Duration
		}{
			{policy.MinGuessSampleCount, 0, 0}, {fewCount, fewCount, 0}, {sampleWindow, 0, 0}, {sampleWindow, fewCount, 0}, {fewCount, fullCount, 0},
			{fullCount, fullCount, latency},
		} {
			client := newOfflineClient()
			for range test.getCount {
				client.getLatency.addSample(latency)
			}
			for range test.putCount {
				client.putLatency.addSample(latency)
			}
			if estimate := client.EstimateWriteTime("object", false); estimate != test.expected {
				t.Errorf("test=%+v: estimate=%v", test, estimate)
			}
		}
	})
}

func TestStoreOnlySwapHasNoPollOrCopyWhileOverlapIsReduced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newOfflineClient()
		client.Settings = config.NewConfig()
		for index, step := range []struct {
			latency, duration time.Duration
			isReduced         bool
		}{
			{50 * time.Millisecond, time.Second, false},
			{100 * time.Millisecond, time.Second, false},
			{500 * time.Millisecond, time.Second, true},
			{500 * time.Millisecond, 8 * time.Second, false}, // The store is slow.
			{time.Second, time.Second, true},
			{50 * time.Millisecond, time.Second, false},
		} {
			for startedAt := time.Now(); time.Since(startedAt) < step.duration; time.Sleep(50 * time.Millisecond) {
				client.getLatency.addSample(step.latency)
			}
			plan, _ := client.planSwap(&Swap{Name: "head", PollsObject: true, DuplicatesPut: true})
			if (plan.PollCount == 0) != step.isReduced || (plan.CopyCount == 1) != step.isReduced {
				t.Errorf("index=%d step=%+v: plan=%+v", index, step, plan)
			}
		}
	})
}

func TestWriteEstimateOfMemberThatReachesOwnersStaysBelowUsualDeadlines(t *testing.T) {
	for name, test := range map[string]struct {
		hasPeers, isFallingBack bool
		expected                time.Duration
	}{
		"connected member": {true, false, 2 * time.Second},
		"isolated member":  {true, true, 6 * time.Second},
		"store-only":       {false, false, 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{Services: instance.Services{Overload: overload.NewState(overload.Environment{MaxLag: time.Hour, HasPeers: test.hasPeers})}}
			for range sampleWindow {
				client.putLatency.addSample(time.Second)
				client.getLatency.addSample(time.Second)
			}
			if test.isFallingBack {
				client.Overload.RecordFallback()
			}
			client.Overload.ReserveHandler(overload.PriorityRead, overload.MaxHandlerMemory) // Its refusal is an overload.
			if estimate := client.EstimateWriteTime("object", false); estimate != test.expected {
				t.Errorf("%s: estimate=%v, expected %v", name, estimate, test.expected)
			}
		})
	}
}

func TestLatencyEstimateForgetsExpiredSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 5 * time.Millisecond
		var tracker latencyTracker
		for range sampleWindow {
			tracker.addSample(time.Second)
		}
		for range policy.EstimateInterval {
			time.Sleep(time.Second)
			tracker.addSample(latency)
		}
		if quantile := tracker.getQuantile(); quantile != latency {
			t.Errorf("quantile=%v, expected %v", quantile, latency)
		}
	})
}

// An instance in peer mode sends few store requests, and may send no PUT at all.
func TestEstimatesRecoverFromSlowPeriodWithOneGet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, expectedLimit = 5 * time.Millisecond, 20 * time.Millisecond
		client := newOfflineClient()
		for range sampleWindow {
			client.putLatency.addSample(time.Second)
			client.getLatency.addSample(time.Second)
		}
		time.Sleep(policy.LatencySampleLifetime + time.Second)
		client.getLatency.addSample(latency)
		if roundTrip, writeTime := client.GetSlowRoundTrip(), client.EstimateWriteTime("object", false); max(roundTrip, writeTime) > expectedLimit {
			t.Errorf("roundTrip=%v writeTime=%v, expected at most %v", roundTrip, writeTime, expectedLimit)
		}
	})
}

func TestNewInstanceFollowsItsStoreAfterThreeGets(t *testing.T) {
	const millisecond = time.Millisecond
	for latency, expected := range map[time.Duration]time.Duration{2 * millisecond: 8 * millisecond, 50 * millisecond: 80 * millisecond, 300 * millisecond: 600 * millisecond} {
		client := newOfflineClient()
		for _, sample := range []time.Duration{latency + time.Second, latency, latency} { // The first includes a dial.
			client.getLatency.addSample(sample)
		}
		if roundTrip := client.GetSlowRoundTrip(); roundTrip != expected {
			t.Errorf("latency=%v: roundTrip=%v, expected %v", latency, roundTrip, expected)
		}
	}
}

func newOfflineClient() *Client {
	return &Client{Services: instance.Services{Overload: overload.NewState(overload.Environment{MaxLag: time.Hour})}}
}
