package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// The first head gets four times its capacity. The instances must still split it,
// and then divide the empty index, whose lookups alone exceed the capacity of a head.
func TestEmptyDatabaseSplitsUnderLoadBeyondCapacity(t *testing.T) {
	for _, exemptsPuts := range []bool{false, true} {
		t.Run(fmt.Sprintf("exemptsPuts=%t", exemptsPuts), func(t *testing.T) {
			t.Parallel()
			options := *NewOptions()
			options.Workload, options.Scale, options.IsEmpty = "fleet", 0.01, true
			options.Phases, options.WarmUp = parsePhases(t, "9s", "3s"), time.Second
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
				c.profiled.tick, c.getCapacity = time.Millisecond, newCapacityModel(4, options.Scale, exemptsPuts)
			})
			checkNoViolations(t, result)
			for name, operation := range result.Phases[1].Operations {
				if operation.SuccessRatio < 1 || operation.P50 > 500 {
					t.Errorf("%s after 10 s: successRatio=%g p50=%g ms, expected 1 and at most 500 ms", name, operation.SuccessRatio, operation.P50)
				}
			}
		})
	}
}

// The store has a quarter more capacity than the normal load needs, and gets three times its capacity.
func TestOverloadedStoreGivesRetryableErrorsAndRecovers(t *testing.T) {
	const requestRate, normalPublishRate = 1150, 30
	for name, maxQueueDelay := range map[string]time.Duration{"refusing": 100 * time.Millisecond, "queueing": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := *NewOptions()
			options.Workload, options.Scale, options.RecordCount = "fleet", 0.005, 1
			options.Phases, options.WarmUp = parsePhases(t, "4s,load=3.75", "8s,load=3.75", "12s", "3s"), 4*time.Second
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
				c.profiled.tick, c.getCapacity = time.Millisecond, newServerModel(1, requestRate, maxQueueDelay)
			})
			checkNoViolations(t, result)
			publish := result.Phases[1].Operations["publish"]
			if errors := publish.Errors; publish.RatePerS < normalPublishRate || errors[classRetryable] < 10*(errors[classTimeout]+errors[classUnknownOutcome]) {
				t.Errorf("publish in the overload: rate=%g errors=%v, expected at least %d and mostly retryable errors", publish.RatePerS, errors, normalPublishRate)
			}
			if poll := result.Phases[1].Operations["poll"]; poll.SuccessRatio < 0.5 {
				t.Errorf("poll in the overload: successRatio=%g, expected at least 0.5, since waiting reads share GETs", poll.SuccessRatio)
			}
			var retryableCount, lateCount int64
			for _, operation := range result.Phases[1].Operations {
				retryableCount += operation.Errors[classRetryable]
				lateCount += operation.Errors[classTimeout] + operation.Errors[classUnknownOutcome]
			}
			if retryableCount < 10*max(lateCount, 1) {
				t.Errorf("the overload had %d retryable errors and %d timeouts or unknown outcomes, expected a ratio of at least 10", retryableCount, lateCount)
			}
			if publish = result.Phases[3].Operations["publish"]; publish.SuccessRatio < 1 || publish.P50 > 250 {
				t.Errorf("publish after the overload: successRatio=%g p50=%g ms, expected 1 and at most 250 ms", publish.SuccessRatio, publish.P50)
			}
		})
	}
}

// runWithoutSpareCPU runs phases on instances that have the CPU for their normal load, and the busiest for less than half of four times that.
func runWithoutSpareCPU(t *testing.T, instanceCount int, usesPeers bool, phases ...string) *report.Report {
	t.Helper()
	options := *NewOptions()
	options.Workload, options.Scale, options.TopOrgCount, options.RecordCount, options.InstanceCount = "fleet", 0.1, 1, 1, instanceCount
	options.UsesPeers, options.ReadFactor, options.WarmUp = usesPeers, 0.25, 4*time.Second
	options.Phases = parsePhases(t, phases...)
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.profiled.tick, c.coreCount = time.Millisecond, 0.07 })
	checkNoViolations(t, result)
	return result
}

// Each of 16 callers has too few calls to notice the surge in time. A fleet may avoid a failover by chance, so many must stay without one.
func TestSuddenOverloadCausesNoFailover(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "overload-causes-failover")
	for range 40 {
		overload := runWithoutSpareCPU(t, 16, true, "1s", "2s,load=12", "1s").Phases[1]
		if count := overload.Counters["peer.health:unreachable"]; count > 0 {
			bug.Errorf("running members were marked as unreachable %g times, expected 0", count)
			return
		}
	}
}

func TestInstancesWithoutSpareCPUKeepCommittingAndRecover(t *testing.T) {
	for name, test := range map[string]struct {
		usesPeers bool
		phases    []string
	}{
		"store-only":      {false, []string{"2s", "6s,load=12", "15s", "2s"}},
		"peers":           {true, []string{"2s", "6s,load=12", "15s", "2s"}},
		"peers,two-steps": {true, []string{"2s", "6s,load=6", "6s,load=12", "15s", "2s"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			phases := test.phases
			result := runWithoutSpareCPU(t, 8, test.usesPeers, phases...)
			normal, overloaded := result.Phases[0].Operations["publish"], result.Phases[1].Operations["publish"]
			var retryableCount, unknownCount int64
			for _, phase := range result.Phases[1 : len(phases)-2] {
				retryableCount += phase.Operations["publish"].Errors[classRetryable]
				unknownCount += phase.Operations["publish"].Errors[classUnknownOutcome]
			}
			if overloaded.RatePerS < normal.RatePerS || retryableCount < 10*max(unknownCount, 1) {
				t.Errorf("publish in the overload: rate=%g retryableCount=%d unknownCount=%d, expected at least %g and mostly retryable errors", overloaded.RatePerS, retryableCount, unknownCount, normal.RatePerS)
			}
			requireAllAnswered(t, result.Phases[len(phases)-1].Operations)
		})
	}
}

func requireAllAnswered(t *testing.T, operations map[string]report.Operation) {
	t.Helper()
	for name, operation := range operations {
		if operation.SuccessRatio < 1 {
			t.Errorf("%s: successRatio=%g errors=%v, expected 1", name, operation.SuccessRatio, operation.Errors)
		}
	}
}

func TestCutOfAllPeerTrafficKeepsCommitsAndLayout(t *testing.T) {
	t.Parallel()
	options := *NewOptions()
	options.Workload, options.Scale, options.RecordCount, options.InstanceCount = "fleet", 0.008, 1, 16
	options.UsesPeers, options.ReadFactor, options.WarmUp = true, 0.05, 4*time.Second
	options.Phases = parsePhases(t, "2s", "5s,peer-cut", "15s,peer-cut", "5s", "2s")
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.profiled.tick = time.Millisecond })
	checkNoViolations(t, result)
	requireAllAnswered(t, result.Phases[2].Operations)
	if before, after := result.Phases[0].RequestsPerCommit.Put, result.Phases[4].RequestsPerCommit.Put; after > 1.5*before {
		t.Errorf("PUTs per commit: %g before the cut and %g after it, expected at most 1.5 times as many", before, after)
	}
}
