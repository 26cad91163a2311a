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
	// A batch must reach each counter once it has so many seeds that it expects at least 12 of that.
	for name, minSeedCount := range map[string]uint64{
		"completed": defaultSeedCount, "canceled": defaultSeedCount, "resumed_call": defaultSeedCount, "raw_import": defaultSeedCount, "retention": defaultSeedCount,
		"expiry": defaultSeedCount, "delete_in_batches": defaultSeedCount, "parent_changed": 300, "refused_consumer": 2000, "unreverted": 2000,
	} {
		if counters[name] == 0 && *seedCount >= minSeedCount {
			t.Errorf("counter %s is 0, expected the seeds to reach it", name)
		}
	}
}
