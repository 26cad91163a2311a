package sim

import "testing"

// baseDeletionSeed is the first seed that runs RunDeletionSeed.
const baseDeletionSeed = 11 * baseRemovalSeed

// TestDeletions is TestSimulation for the expiry of single records, the range deletions of tables and leases. It runs a sixth of the seeds.
func TestDeletions(t *testing.T) {
	runRemovalSeeds(t, baseDeletionSeed, 6, "deletion/write", "deletion/renew", "deletion/expired", "deletion/complete_expiry",
		"deletion/delete_indexed_range", "deletion/delete_in_batches", "deletion/delete_unread_range", "deletion/restore_parent", "deletion/erase_parent", "deletion/erase_record",
		"deletion/export", "deletion/backup", "deletion/acquisition", "deletion/fenced_write", "deletion/refused_fenced_write")
}
