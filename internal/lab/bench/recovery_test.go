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
