// This test takes about 20 s of CPU time, and ten times that under the race detector.

//go:build !race

package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// The store queues requests for up to 10 s. If it refuses them after 100 ms instead, the same fleet has recovered in that time.
func TestStoreOnlyModeRecoversFromOverloadOfQueueingStore(t *testing.T) {
	t.Parallel()
	const requestRate, minSuccessRatio, fleetCount = 800, 0.9, 8
	measureRecovery := func(maxQueueDelay time.Duration) report.Operation {
		options := *NewOptions()
		options.Workload, options.Scale, options.RecordCount, options.TopOrgCount, options.InstanceCount = "fleet", 0.1, 1, 1, 24
		options.Phases, options.WarmUp = parsePhases(t, "8s,load=4", "15s", "5s"), 4*time.Second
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
	bug := knownbug.ExpectFailure(t, "store-only-overload")
	if publish := measureRecovery(100 * time.Millisecond); publish.SuccessRatio < minSuccessRatio {
		t.Errorf("publish on the refusing store: successRatio=%g errors=%v, expected at least %g", publish.SuccessRatio, publish.Errors, minSuccessRatio)
	}
	// Every fleet must recover. The order of goroutines varies, and a single one sometimes recovers despite the bug.
	for fleetIndex := range fleetCount {
		if publish := measureRecovery(10 * time.Second); publish.SuccessRatio < minSuccessRatio {
			bug.Errorf("fleetIndex=%d: publish 15 s after the overload: successRatio=%g errors=%v, expected at least %g", fleetIndex, publish.SuccessRatio, publish.Errors, minSuccessRatio)
			return
		}
	}
}
