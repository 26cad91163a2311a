package jobmodel

import (
	"flag"
	"strings"
	"testing"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
)

const defaultSeedCount = 60

var (
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds")
	firstSeed = flag.Uint64("first-seed", 1, "first seed")
)

func TestJobsMatchModel(t *testing.T) {
	counters := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		result := RunSeed(t, seed)
		if result.Violation != "" {
			t.Errorf("seed %d: %s\nreplay it with -args -seeds=1 -first-seed=%[1]d", seed, result.Violation)
		}
		if *seedCount == 1 {
			t.Log("\n" + strings.Join(result.Steps, "\n"))
		}
		for name, count := range result.Counters {
			counters[name] += count
		}
	}
	t.Logf("%d seeds: %v", *seedCount, counters)
	for _, name := range []string{"completed", "canceled", "resumed_call", "parent_changed", "refused_consumer", "raw_import", "retention", "expiry", "delete_in_batches"} {
		if counters[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("counter %s is 0, expected the seeds to reach it", name)
		}
	}
}
