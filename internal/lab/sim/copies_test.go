package sim

import "testing"

// baseCopySeed is the first seed that runs RunCopySeed.
const baseCopySeed = 13 * baseRemovalSeed

// TestCopies is TestTenants beside standbys, backups, promotions and restores. It runs a sixth of the seeds.
func TestCopies(t *testing.T) {
	runRemovalSeeds(t, baseCopySeed, 6, "tenant/erase_secrets", "copy/erasure_in_standby", "copy/backup", "copy/restore", "copy/planned_promotion", "copy/comparison",
		"copy/split_in_standby", "copy/merged_head_in_standby")
}
