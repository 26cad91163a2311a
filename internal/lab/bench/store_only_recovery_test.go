// This test takes about 90 s of CPU time, and ten times that under the race detector.

//go:build !race

package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// measureRecovery runs the busiest org on 24 store-only instances, which use 1,000 requests per second if the store has
// them. It returns the publishes of the 5 s that begin 15 s after the phase disturbance.
func measureRecovery(t *testing.T, disturbance string, requestRate float64, maxQueueDelay time.Duration) report.Operation {
	options := *NewOptions()
	options.Workload, options.Scale, options.RecordCount, options.TopOrgCount, options.InstanceCount = "fleet", 0.1, 1, 1, 24
	options.Phases, options.WarmUp = parsePhases(t, disturbance, "15s", "5s"), 4*time.Second
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
		c.profiled.tick, c.getCapacity = time.Millisecond, newServerModel(1, requestRate, maxQueueDelay)
	})
	if violations := slices.DeleteFunc(result.ViolationSamples, reportsNoSuccess); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
	publish := result.Phases[2].Operations["publish"]
	t.Logf("maxQueueDelay=%v successRatio=%g", maxQueueDelay, publish.SuccessRatio)
	return publish
}

// One store refuses requests after 100 ms, and the other queues them for up to 10 s.
func TestStoreOnlyModeRecoversFromOverloadOfQueueingStore(t *testing.T) {
	t.Parallel()
	const requestRate, minSuccessRatio, fleetCount = 800, 0.9, 8
	if publish := measureRecovery(t, "8s,load=4", requestRate, 100*time.Millisecond); publish.SuccessRatio < minSuccessRatio {
		t.Errorf("publish on the refusing store: successRatio=%g errors=%v, expected at least %g", publish.SuccessRatio, publish.Errors, minSuccessRatio)
	}
	for fleetIndex := range fleetCount { // The order of goroutines varies.
		if publish := measureRecovery(t, "8s,load=4", requestRate, 10*time.Second); publish.SuccessRatio < minSuccessRatio {
			t.Errorf("fleetIndex=%d: publish 15 s after the overload: successRatio=%g errors=%v, expected at least %g", fleetIndex, publish.SuccessRatio, publish.Errors, minSuccessRatio)
		}
	}
}

func TestStoreOnlyModeRecoversFromStallOfQueueingStore(t *testing.T) {
	t.Parallel()
	const requestRate, minSuccessRatio = 900, 0.95
	if publish := measureRecovery(t, "15s,store-cut=100", requestRate, 10*time.Second); publish.SuccessRatio < minSuccessRatio {
		t.Errorf("publish 15 s after the stall: successRatio=%g errors=%v, expected at least %g", publish.SuccessRatio, publish.Errors, minSuccessRatio)
	}
}
