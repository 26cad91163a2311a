package storenode

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

func requireNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > expected*relativeTolerance {
		t.Errorf("%s=%g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestStandardProfileHasSpecifiedDistribution(t *testing.T) {
	const drawCount = 500_000
	injector := newFaultInjector(control.ProfileStandard, 1, 0, 1)
	var latencySum, lateDelaySum time.Duration
	var silentCount, droppedCount, lateCount float64
	for range drawCount {
		drawn := injector.drawSchedule(limiterKey{}, 1<<20, time.Time{})
		isLate := drawn.effectDelay > drawn.latency
		if drawn.latency < 20*time.Millisecond || drawn.latency > 80*time.Millisecond || drawn.effectDelay > 5*time.Second ||
			drawn.isThrottled || (isLate || drawn.isDropped) && !drawn.hasNoReply {
			t.Fatalf("schedule=%+v is outside the standard profile", drawn)
		}
		latencySum += drawn.latency
		if drawn.hasNoReply {
			silentCount++
		}
		if drawn.isDropped {
			droppedCount++
		}
		if isLate {
			lateCount++
			lateDelaySum += drawn.effectDelay
		}
	}
	requireNear(t, "mean latency", latencySum.Seconds()/drawCount, 0.05, 0.01)
	requireNear(t, "fraction without a reply", silentCount/drawCount, 0.004, 0.1)
	requireNear(t, "fraction never applied", droppedCount/drawCount, 0.001, 0.15)
	requireNear(t, "fraction applied late", lateCount/drawCount, 0.001, 0.15)
	requireNear(t, "mean delay of late requests", lateDelaySum.Seconds()/lateCount, 2.5, 0.1)
}

func TestSeedSelectsSchedules(t *testing.T) {
	drawFirst := func(seed uint64, nodeIndex int) schedule {
		return newFaultInjector(control.ProfileStandard, seed, nodeIndex, 3).drawSchedule(limiterKey{}, 0, time.Time{})
	}
	if first := drawFirst(1, 0); first != drawFirst(1, 0) || first == drawFirst(2, 0) || first == drawFirst(1, 1) {
		t.Error("expected the schedule to be a function of the seed and the node index")
	}
}

func TestRealisticProfileAddsTransferTimeTailAndThrottling(t *testing.T) {
	const nodeCount, drawCount, bodySize = 5, 100_000, 5_000_000
	injector := newFaultInjector(control.ProfileRealistic, 1, 0, nodeCount)
	start := time.Now()
	var acceptedCount, slowCount float64
	for index := range drawCount {
		arrivalTime := start.Add(time.Duration(index) * 100 * time.Microsecond)
		drawn := injector.drawSchedule(limiterKey{directory: "hot/", isWrite: true}, bodySize, arrivalTime)
		if drawn.latency < 120*time.Millisecond {
			t.Fatalf("latency=%v for %d bytes, expected at least 120ms", drawn.latency, bodySize)
		}
		if !drawn.isThrottled {
			acceptedCount++
		}
		if drawn.latency > 180*time.Millisecond {
			slowCount++
		}
	}
	requireNear(t, "writes accepted in 10 s, with a burst of 1 s", acceptedCount*nodeCount, 11*3500, 0.01)
	requireNear(t, "fraction in the tail", slowCount/drawCount, 0.008, 0.2)
	if injector.drawSchedule(limiterKey{directory: "other/", isWrite: true}, 0, start).isThrottled {
		t.Error("a write to another directory was throttled")
	}
}

func TestVerifyRequestRefusesOldSignature(t *testing.T) {
	request, err := control.NewSignedRequest(t.Context(), LoopbackCredentials, http.MethodGet, "http://127.0.0.1:1/ledger/a", nil)
	if err != nil {
		t.Fatal(err)
	}
	verifier := &signatureVerifier{credentials: LoopbackCredentials}
	if failure := verifier.verifyRequest(request, time.Now()); failure != nil {
		t.Fatalf("failure=%+v, expected none", failure)
	}
	if failure := verifier.verifyRequest(request, time.Now().Add(16*time.Minute)); failure == nil || failure.code != "RequestTimeTooSkewed" {
		t.Fatalf("failure=%+v, expected RequestTimeTooSkewed", failure)
	}
}
