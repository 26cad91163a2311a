package bench

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

var generatedSeedCount = flag.Uint64("seeds", 0, "TestGeneratedSeeds runs this many seeds from -seed, instead of its fixed ones")

func runGenerated(t *testing.T, seed uint64, wrapOperation func(operation) operation) *report.Report {
	t.Helper()
	options := *virtualOptions
	options.Workload, options.Seed = "generated", seed
	return runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.wrapOperation = wrapOperation })
}

// TestGeneratedSeeds prints one line for each seed that misses a property or has a violation:
//
//	go test ./internal/lab/bench -timeout 0 -run TestGeneratedSeeds -args -seed=1000 -seeds=200
func TestGeneratedSeeds(t *testing.T) {
	seeds := []uint64{1}
	if *generatedSeedCount > 0 {
		seeds = nil
		for offset := range *generatedSeedCount {
			seeds = append(seeds, virtualOptions.Seed+offset)
		}
	}
	var mutex sync.Mutex
	failureCounts := map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(failureCounts)) {
			fmt.Printf("%s: %d of %d seeds fail\n", name, failureCounts[name], len(seeds))
		}
	})
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runGenerated(t, seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			var failures []string
			if result.Violations > 0 {
				failures = append(failures, fmt.Sprintf("VIOLATION %.300q", result.ViolationSamples[0]))
				failureCounts["violations"]++
			}
			for _, target := range result.Targets {
				if !target.IsMet {
					failures = append(failures, fmt.Sprintf("%s=%.3g", target.Name, target.Value))
					failureCounts[target.Name]++
				}
			}
			if len(failures) > 0 {
				failureCounts["any property"]++
				fmt.Printf("seed %d: %s | past capacity at %.1f/s, peak goodput %.1f/s | %s\n",
					seed, strings.Join(failures, " "), result.Totals[figureSaturatingRate], result.Totals[figurePeakGoodput], result.Application)
				t.Fail()
			}
		})
	}
}
