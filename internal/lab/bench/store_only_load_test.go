package bench

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// For the busiest org, peer mode needs about 200 requests per second, and store-only mode about 1,000. docs/limits.md states that.
func TestStoreOnlyModeNeedsMoreStoreCapacityThanPeerMode(t *testing.T) {
	t.Parallel()
	const peerRequestRate, storeOnlyRequestRate = 400, 1000
	runLoad := func(usesPeers bool, requestRate float64, duration string) map[string]report.Operation {
		options := *NewOptions()
		options.Workload, options.Scale, options.RecordCount, options.UsesPeers = "fleet", 0.1, 1, usesPeers
		options.TopOrgCount, options.InstanceCount = 1, 24
		options.Phases, options.WarmUp = parsePhases(t, "4s", duration), 4*time.Second
		result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
			c.profiled.tick, c.getCapacity = time.Millisecond, newServerModel(1, requestRate, 100*time.Millisecond)
		})
		checkNoViolations(t, result)
		return result.Phases[1].Operations
	}
	requireAllAnswered(t, runLoad(true, peerRequestRate, "4s"))
	requireAllAnswered(t, runLoad(false, storeOnlyRequestRate, "4s"))
	// The calls in flight fail together, so the ratio of a few seconds has a long tail: see journal/continuous-integration.md.
	if publish := runLoad(false, peerRequestRate, "24s")["publish"]; publish.SuccessRatio < 0.55 || publish.SuccessRatio >= 0.999 {
		t.Errorf("publish beyond the capacity: successRatio=%g errors=%v, expected at least 0.55 and less than 0.999", publish.SuccessRatio, publish.Errors)
	}
}
