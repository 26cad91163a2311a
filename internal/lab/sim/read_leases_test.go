package sim

import "testing"

// TestReadLeases is TestSimulation with read leases.
func TestReadLeases(t *testing.T) {
	runSeedBatch(t, readLeaseSeedFlag, 1, "library/read_lease:used", "library/read_lease:waited", "library/read_lease:invalidated", "library/read_lease:revoked")
}

// TestRemovalsWithReadLeases is TestRemovals with read leases. It runs half of the seeds.
func TestRemovalsWithReadLeases(t *testing.T) {
	runRemovalSeeds(t, readLeaseSeedFlag+baseRemovalSeed, 2, "library/read_lease:used", "removal/erase/ok")
}
