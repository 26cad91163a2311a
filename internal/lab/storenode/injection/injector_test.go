package injection

import (
	"math"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

func newTestInjector(t *testing.T, profile control.Profile, seed uint64, nodeIndex, nodeCount int) *Injector {
	t.Helper()
	injector := NewInjector(Options{Seed: seed, NodeIndex: nodeIndex, NodeCount: nodeCount, ProcessingReserve: 10 * time.Millisecond})
	if err := injector.SetProfile(profile); err != nil {
		t.Fatal(err)
	}
	return injector
}

func requireNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > expected*relativeTolerance {
		t.Errorf("%s=%g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestStandardProfileHasSpecifiedDistribution(t *testing.T) {
	const drawCount = 500_000
	injector := newTestInjector(t, control.ProfileStandard, 1, 0, 1)
	var latencySum, lateDelaySum time.Duration
	var silentCount, droppedCount, lateCount float64
	for range drawCount {
		drawn := injector.DrawSchedule(LimiterKey{}, 1<<20, time.Time{})
		isLate := drawn.EffectDelay > drawn.Latency
		if drawn.Latency < 20*time.Millisecond || drawn.Latency > 80*time.Millisecond || drawn.EffectDelay > 5*time.Second ||
			drawn.IsThrottled || (isLate || drawn.IsDropped) && !drawn.HasNoReply {
			t.Fatalf("schedule=%+v is outside the standard profile", drawn)
		}
		latencySum += drawn.Latency
		if drawn.HasNoReply {
			silentCount++
		}
		if drawn.IsDropped {
			droppedCount++
		}
		if isLate {
			lateCount++
			lateDelaySum += drawn.EffectDelay
		}
	}
	requireNear(t, "mean latency", latencySum.Seconds()/drawCount, 0.05, 0.01)
	requireNear(t, "fraction without a reply", silentCount/drawCount, 0.004, 0.1)
	requireNear(t, "fraction never applied", droppedCount/drawCount, 0.001, 0.15)
	requireNear(t, "fraction applied late", lateCount/drawCount, 0.001, 0.15)
	requireNear(t, "mean delay of late requests", lateDelaySum.Seconds()/lateCount, 2.5, 0.1)
}

func TestSeedSelectsSchedules(t *testing.T) {
	drawFirst := func(seed uint64, nodeIndex int) Schedule {
		return newTestInjector(t, control.ProfileStandard, seed, nodeIndex, 3).DrawSchedule(LimiterKey{}, 0, time.Time{})
	}
	if first := drawFirst(1, 0); first != drawFirst(1, 0) || first == drawFirst(2, 0) || first == drawFirst(1, 1) {
		t.Error("expected the schedule to be a function of the seed and the node index")
	}
}

func TestRealisticProfileAddsTransferTimeTailAndThrottling(t *testing.T) {
	const nodeCount, drawCount, bodySize = 5, 100_000, 5_000_000
	injector := newTestInjector(t, control.ProfileRealistic, 1, 0, nodeCount)
	start := time.Now()
	var acceptedCount, slowCount float64
	for index := range drawCount {
		arrivalTime := start.Add(time.Duration(index) * 100 * time.Microsecond)
		drawn := injector.DrawSchedule(LimiterKey{Directory: "hot/", IsWrite: true}, bodySize, arrivalTime)
		if drawn.Latency < 120*time.Millisecond {
			t.Fatalf("latency=%v for %d bytes, expected at least 120ms", drawn.Latency, bodySize)
		}
		if !drawn.IsThrottled {
			acceptedCount++
		}
		if drawn.Latency > 180*time.Millisecond {
			slowCount++
		}
	}
	requireNear(t, "writes accepted in 10 s, with a burst of 1 s", acceptedCount*nodeCount, 11*3500, 0.01)
	requireNear(t, "fraction in the tail", slowCount/drawCount, 0.008, 0.2)
	if injector.DrawSchedule(LimiterKey{Directory: "other/", IsWrite: true}, 0, start).IsThrottled {
		t.Error("a write to another directory was throttled")
	}
}

func TestModifiersSetLatencyAndEffectOfPuts(t *testing.T) {
	injector := newTestInjector(t, "standard, latency=1ms-3ms, late-puts", 1, 0, 1)
	for index := range 1000 {
		isWrite := index%2 == 0
		drawn := injector.DrawSchedule(LimiterKey{IsWrite: isWrite}, 0, time.Time{})
		if drawn.Latency < time.Millisecond || drawn.Latency > 3*time.Millisecond ||
			!drawn.HasNoReply && (drawn.EffectDelay == drawn.Latency-drawn.Latency/2) != isWrite {
			t.Fatalf("isWrite=%t: schedule=%+v, expected 1-3 ms and the latest effect only for a write", isWrite, drawn)
		}
	}
}

func TestSetProfileRefusesInvalidModifiers(t *testing.T) {
	injector := newTestInjector(t, control.ProfileStandard, 1, 0, 1)
	for _, profile := range []control.Profile{
		"", "none,late-puts", "standard,", "standard,latency=5ms", "standard,latency=9ms-2ms", "standard,latency=1ms-1s", "realistic,bucket-limit=NaN",
	} {
		if err := injector.SetProfile(profile); err == nil || injector.GetProfile() != control.ProfileStandard {
			t.Errorf("profile=%q: err=%v, expected an error and no change", profile, err)
		}
	}
}
