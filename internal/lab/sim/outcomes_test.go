package sim

import "testing"

// baseOutcomeSeed is the first seed that runs RunOutcomeSeed.
const baseOutcomeSeed = 3 * baseRemovalSeed

// TestOutcomes is TestSimulation for reads of absent keys beside range deletions, writes of appended keys and refusals on one route.
func TestOutcomes(t *testing.T) {
	runRemovalSeeds(t, baseOutcomeSeed, 1, "outcome/absent_read/ok", "outcome/range_deletion/ok", "outcome/appended_key_write/ok",
		"fault/outbox_rejection", "fault/unanswered_head")
}
