package bench

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

func findTarget(t *testing.T, targets []report.TargetResult, name string) report.TargetResult {
	t.Helper()
	index := slices.IndexFunc(targets, func(target report.TargetResult) bool { return target.Name == name })
	if index < 0 {
		t.Fatalf("targets=%v, expected one named %q", targets, name)
	}
	return targets[index]
}

// The publishes of the second busiest org fail for a while, and nothing else does.
func TestReportShowsStallOfOneOrg(t *testing.T) {
	t.Parallel()
	for stall, isExpectedMet := range map[time.Duration]bool{10 * time.Second: true, 24 * time.Second: false, time.Hour: false} {
		options := newTestOptions("fleet")
		options.Scale, options.TopOrgCount, options.ReadFactor = 0.02, 4, 0.1
		options.Phases = parsePhases(t, "1s,name=double,load=2", "25s")
		result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
			startTime := time.Now()
			c.wrapOperation = replaceOperation(func(ctx context.Context, s *server, response *Response, o publishOperation) error {
				if o.Org == 1 && time.UnixMicro(int64(o.ID.Time)).Sub(startTime) < stall {
					return ledger.ErrRetryable
				}
				return o.executeOperation(ctx, s, response)
			})
		})
		checkNoViolations(t, result)
		if target := findTarget(t, result.Targets, "recovery_s after the load of double"); target.IsMet != isExpectedMet || target.Value == 0 {
			t.Errorf("stall=%v: target=%+v, expected a positive value and IsMet=%t", stall, target, isExpectedMet)
		}
		for _, rank := range []string{"1", "2", "3", "4-10"} {
			if publish := result.Phases[1].OrgRanks[rank]["publish"]; publish.Count == 0 || (publish.RetryableCount > 0) != (rank == "2") {
				t.Errorf("stall=%v rank=%s: publish=%+v, expected retryable failures only at rank 2", stall, rank, publish)
			}
		}
		// The busiest of 800 orgs has 6.85% of 120 publishes per second.
		if count := result.Phases[1].OrgRanks["1"]["publish"].Count; math.Abs(float64(count)-205) > 50 {
			t.Errorf("rank 1 has %d publishes in 25 s, expected about 205", count)
		}
	}
}

// Store-only instances do not depend on each other, so only the calls at the faulty ones suffer.
func TestInstanceFaultsAffectOnlyTheirInstances(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t, "3s,slow-store=33", "4s,freeze=33", "7s,no-put=33", "7s,isolate=33", "6s", "3s,roll", "1s")
	result := runVirtual(t, options, silentReporter{}, nil)
	checkNoViolations(t, result)
	for index, phase := range result.Phases[:4] {
		healthy, faulty := phase.Operations["publish"], phase.Operations["publish"+faultySuffix]
		if healthy.SuccessRatio < 1 || healthy.P50 > 400 || faulty.Count == 0 || faulty.Count > healthy.Count || faulty.P99 < 900 && faulty.SuccessRatio == 1 {
			t.Errorf("fault=%s: healthy=%+v faulty=%+v, expected only a third of the publishes to be slow or to fail", options.Phases[index].Fault, healthy, faulty)
		}
	}
	if rollout := result.Phases[5]; rollout.Operations["publish"].SuccessRatio < 1 || result.Totals[report.SumKilledInstances] != 6 {
		t.Errorf("rollout=%+v, expected 6 replaced instances and no failure", rollout)
	}
	findTarget(t, result.Targets, "recovery_s after the isolate of 4")
}

func TestFaultsSelectOwnersAndReportRecovery(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t, "3s", "2s,kill-owner", "2s,roll=33", "6s,store-cut=33", "1s,skew=3m", "1s")
	options.UsesPeers = true
	result := runVirtual(t, options, silentReporter{}, nil)
	checkNoViolations(t, result)
	if count := result.Totals[report.SumKilledInstances]; count != 3 {
		t.Errorf("%v instances were killed or replaced, expected the owner and 2 others", count)
	}
	for _, event := range []string{"kill-owner in 2", "roll in 3", "store-cut in 4", "skew in 5", "skew of 5"} {
		findTarget(t, result.Targets, "recovery_s after the "+event)
	}
}

func TestEachFaultTakesOtherInstances(t *testing.T) {
	options := newClusterOptions(t, "1s,freeze=20", "1s,freeze=20", "1s,no-put=20", "1s,store-cut=30", "1s,flap=20")
	expected := [][][]int{{{0}, {1}, nil, nil}, {{0}, nil, nil, {1}}, {nil, {0}, {0, 1}, {1}}}
	for options.MachineIndex = range options.MachineCount {
		var slotIndexes [][]int
		for _, span := range (&driver{options: &options, instanceCount: 6, pool: &pool{slots: make([]*slot, 2)}}).planFaultSpans() {
			slotIndexes = append(slotIndexes, *span.slotIndexes.Load())
		}
		if !slices.EqualFunc(slotIndexes, expected[options.MachineIndex], slices.Equal) {
			t.Errorf("machineIndex=%d: slotIndexes=%v, expected %v", options.MachineIndex, slotIndexes, expected[options.MachineIndex])
		}
	}
}
