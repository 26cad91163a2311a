package sim

import (
	"maps"
	"slices"
	"sync"
	"testing"
)

// baseRemovalSeed is the first seed that runs RunRemovalSeed.
const baseRemovalSeed = 1_000_000_000_000

// TestRemovals is TestSimulation for range deletion, erasure and expiry.
func TestRemovals(t *testing.T) {
	b := &batch{baseSeed: baseRemovalSeed, counters: map[string]uint64{}}
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() { b.runSeeds(t) })
	}
	workers.Wait()
	t.Logf("%d seeds: %d failed", b.completedCount, b.failureCount.Load())
	if t.Failed() || b.completedCount < defaultSeedCount {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(b.counters)) {
		t.Logf("%12d %s", b.counters[name], name)
	}
	for _, name := range []string{
		"removal/write/committed", "removal/expire/committed", "removal/read/ok", "removal/history/ok", "removal/unavailable",
		"removal/stub/ok", "removal/erase/ok", "removal/trim/ok", "fault/pause", "fault/kill", "fault/flip_delay",
		"library/maintenance:compaction", "library/maintenance:split", "library/maintenance:merge",
	} {
		if b.counters[name] < b.completedCount/2 {
			t.Errorf("counter %q is %d after %d seeds, expected at least half as many", name, b.counters[name], b.completedCount)
		}
	}
}
