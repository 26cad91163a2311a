package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// A move of the head between the first answers of two instances makes both report that they own it, or neither.
func TestOwnerKillTakesOneInstanceWhileHeadMoves(t *testing.T) {
	for _, firstAnswer := range []bool{false, true} {
		t.Run(fmt.Sprint("firstAnswer=", firstAnswer), func(t *testing.T) {
			t.Parallel()
			options := newClusterOptions(t, "1s", "1s,kill-owner")
			options.UsesPeers = true
			var askedServers sync.Map
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
				c.wrapOperation = replaceOperation(func(ctx context.Context, s *server, response *Response, o ownerCheckOperation) error {
					if _, wasAsked := askedServers.LoadOrStore(s, true); wasAsked {
						return o.executeOperation(ctx, s, response)
					}
					response.IsOwner = firstAnswer
					return nil
				})
			})
			checkNoViolations(t, result)
			if count := result.Totals[report.SumKilledInstances]; count != 1 {
				t.Errorf("%v instances were killed, expected 1", count)
			}
		})
	}
}

func TestPhaseGrowsFleetOnRefusingStore(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.InstanceCount, options.ReadFactor, options.Phases = 6, 0.1, parsePhases(t, "1s", "2s,grow,latency=200ms-300ms", "2s,refusals=20")
	var servers sync.Map
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
		c.wrapOperation = replaceOperation(func(ctx context.Context, s *server, response *Response, o firstReadOperation) error {
			servers.Store(s, time.Now())
			return o.executeOperation(ctx, s, response)
		})
	})
	checkNoViolations(t, result)
	lateCount := 0
	for _, startedAt := range servers.Range {
		if startedAt.(time.Time).After(result.StartTime) {
			lateCount++
		}
	}
	if lateCount != 4 {
		t.Errorf("%d instances started during the run, expected 4", lateCount)
	}
	if slow := result.Phases[1]; slow.WorstSecond.P99 < 200 || slow.WorstSecond.P99 < slow.Operations["publish"].P50 {
		t.Errorf("worstSecond=%+v, expected a p99 of at least 200 ms and the median of its phase", slow.WorstSecond)
	}
	if errorCount := result.Phases[2].Counters["store.events:error"]; errorCount < 5 {
		t.Errorf("errorCount=%g on a store that refuses 20%% of the requests, expected at least 5", errorCount)
	}
}

func TestRandomPhasesFollowFromSeed(t *testing.T) {
	drawPhases := func(seed uint64) Phases {
		options := newTestOptions("fleet")
		options.Seed, options.UsesPeers, options.RandomPhaseCount = seed, true, 100
		if _, err := selectWorkload(&options); err != nil {
			t.Fatal(err)
		}
		return options.Phases
	}
	if first := drawPhases(1); len(first) != 200 || !slices.Equal(first, drawPhases(1)) || slices.Equal(first, drawPhases(2)) {
		t.Errorf("phaseCount=%d, expected 200 phases that differ exactly between seeds", len(first))
	}
}
