package bench

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// For the busiest org, peer mode needs about 200 requests per second, and store-only mode about 1,000.
func TestStoreOnlyModeHoldsLoadOfPeerMode(t *testing.T) {
	t.Parallel()
	const requestRate = 400
	runLoad := func(usesPeers bool) map[string]report.Operation {
		options := *NewOptions()
		options.Workload, options.Scale, options.RecordCount, options.UsesPeers = "fleet", 0.1, 1, usesPeers
		options.TopOrgCount, options.InstanceCount = 1, 24
		options.Phases, options.WarmUp = parsePhases(t, "4s", "4s"), 4*time.Second
		result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
			c.profiled.tick, c.getCapacity = time.Millisecond, newServerModel(1, requestRate, 100*time.Millisecond)
		})
		checkNoViolations(t, result)
		return result.Phases[1].Operations
	}
	bug := knownbug.ExpectFailure(t, "store-only-overload")
	requireAllAnswered(t, runLoad(true))
	if publish := runLoad(false)["publish"]; publish.SuccessRatio < 0.999 {
		bug.Errorf("publish: successRatio=%g errors=%v, expected at least 0.999", publish.SuccessRatio, publish.Errors)
	}
}
