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
	bug := knownbug.ExpectFailure(t, "store-only-overload")
	const peerRequestRate, storeOnlyRequestRate = 400, 1000
	runLoad := func(usesPeers bool, requestRate float64, laterPhases ...string) []report.PhaseReport {
		options := *NewOptions()
		options.Workload, options.Scale, options.RecordCount, options.UsesPeers = "fleet", 0.1, 1, usesPeers
		options.TopOrgCount, options.InstanceCount = 1, 24
		options.Phases, options.WarmUp = parsePhases(t, append([]string{"4s", "4s"}, laterPhases...)...), 4*time.Second
		result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
			c.profiled.tick, c.getCapacity = time.Millisecond, newServerModel(1, requestRate, 100*time.Millisecond)
		})
		checkNoViolations(t, result)
		return result.Phases[1:]
	}
	requireAllAnswered(t, runLoad(true, peerRequestRate)[0].Operations)
	requireAllAnswered(t, runLoad(false, storeOnlyRequestRate)[0].Operations)
	// The calls in flight fail together, so the ratio of a few seconds has a long tail: see journal/continuous-integration.md.
	phases := runLoad(false, peerRequestRate, "20s")
	first, later := phases[0].Operations["publish"], phases[1].Operations["publish"]
	if first.SuccessRatio < 0.999 {
		bug.Errorf("publish: successRatio=%g errors=%v, expected at least 0.999", first.SuccessRatio, first.Errors)
	}
	if first.SuccessRatio < 0.4 {
		t.Errorf("publish beyond the capacity, for 4 s: successRatio=%g errors=%v, expected at least 0.4", first.SuccessRatio, first.Errors)
	}
	if ratio := (first.SuccessRatio*float64(first.Count) + later.SuccessRatio*float64(later.Count)) / float64(first.Count+later.Count); ratio < 0.55 {
		t.Errorf("publish beyond the capacity, for 24 s: successRatio=%g errors=%v and %v, expected at least 0.55", ratio, first.Errors, later.Errors)
	}
}
