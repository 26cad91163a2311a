package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// reportsNoSuccess reports whether violation only says that every call of one operation has failed.
func reportsNoSuccess(violation string) bool {
	return strings.HasSuffix(violation, "so the checks prove nothing")
}

// Each instance has 1,500 agents, which must all have a current answer 8 s after the load.
func TestWaitsAreCurrentOnInstancesWithoutSpareCPU(t *testing.T) {
	t.Parallel()
	runAgents := func(coreCount float64) *report.Report {
		options := *NewOptions()
		options.Workload, options.Scale, options.RecordCount, options.InstanceCount, options.UsesPeers = "watch", 0.005, 20_000, 3, true
		options.LoadFactor, options.ReadFactor, options.Phases, options.WarmUp = 0.13, 0.3, parsePhases(t, "5s"), 4*time.Second
		return runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.profiled.tick, c.coreCount = time.Millisecond, coreCount })
	}
	bug := knownbug.ExpectFailure(t, "stale-waits")
	checkNoViolations(t, runAgents(0.1))
	for _, violation := range runAgents(0.004).ViolationSamples {
		if strings.HasPrefix(violation, "an agent of ") {
			bug.Errorf("%s", violation)
		} else if !reportsNoSuccess(violation) {
			t.Error(violation)
		}
	}
}
