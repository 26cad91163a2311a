package sim

import (
	"maps"
	"slices"
	"sync"
	"testing"
)

// baseRemovalSeed is the first seed that runs RunRemovalSeed.
const baseRemovalSeed = 1_000_000_000_000

// baseTenantSeed is the first seed that runs RunTenantSeed.
const baseTenantSeed = 5 * baseRemovalSeed

// baseLifecycleSeed is the first seed that runs RunLifecycleSeed.
const baseLifecycleSeed = 7 * baseRemovalSeed

// TestRemovals is TestSimulation for range deletion, erasure and expiry.
func TestRemovals(t *testing.T) {
	runRemovalSeeds(t, baseRemovalSeed, 1, "removal/write/committed", "removal/expire/committed", "removal/read/ok", "removal/history/ok",
		"removal/unavailable", "removal/stub/ok", "removal/erase/ok", "removal/trim/ok")
}

// TestTenants is TestSimulation for the erasure and expiry of indexed records, and the operations on parents.
// It runs a third of the seeds.
func TestTenants(t *testing.T) {
	runRemovalSeeds(t, baseTenantSeed, 3, "tenant/write", "tenant/erase_record", "tenant/erase_history", "tenant/delete_parent", "tenant/erase_parent",
		"tenant/restore", "tenant/import", "tenant/expired", "tenant/uniqueness_error", "tenant/resumed_call")
}

// TestLifecycle is TestTenants beside exports, increments, restores, feeds, waits and a wrong store clock.
func TestLifecycle(t *testing.T) {
	requiredNames := []string{
		"tenant/erase_record", "tenant/erase_history", "tenant/delete_parent", "tenant/erase_parent", "tenant/restore", "tenant/expired", "fault/store_clock",
		"tenant/export_database", "tenant/increment", "tenant/export_beside_erasure", "tenant/feed_change", "tenant/feed_gap", "tenant/wait",
	}
	if *fleetName == "" {
		requiredNames = append(requiredNames, "fleet/store-only", "fleet/peers")
	}
	runRemovalSeeds(t, baseLifecycleSeed, 6, requiredNames...)
}

// runRemovalSeeds is runSeedBatch that also requires compactions.
func runRemovalSeeds(t *testing.T, baseSeed, seedCost uint64, requiredNames ...string) {
	runSeedBatch(t, baseSeed, seedCost, append(requiredNames, "library/maintenance:compaction")...)
}

// runSeedBatch also requires that the counters with requiredNames have risen.
func runSeedBatch(t *testing.T, baseSeed, seedCost uint64, requiredNames ...string) {
	b := &batch{baseSeed: baseSeed, seedCost: seedCost, counters: map[string]uint64{}}
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() { b.runSeeds(t) })
	}
	workers.Wait()
	t.Logf("%d seeds: %d failed", b.completedCount, b.failureCount.Load())
	if t.Failed() || b.completedCount*seedCost < defaultSeedCount {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(b.counters)) {
		t.Logf("%12d %s", b.counters[name], name)
	}
	for _, name := range append(requiredNames, "fault/pause", "fault/kill", "fault/flip_delay", "library/maintenance:split", "library/maintenance:merge") {
		if minCount := max(b.completedCount/2/seedCost, 2); b.counters[name] < minCount {
			t.Errorf("counter %q is %d after %d seeds, expected at least %d", name, b.counters[name], b.completedCount, minCount)
		}
	}
}
