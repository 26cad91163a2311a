package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The writes and the Freeze notice the frozen head at the same instant, in any order.
func TestMergerDoesNotWaitForItselfBesideItsOwnWrites(t *testing.T) {
	for range 10 {
		runScenario(t, threePartitions, func(c *cluster) {
			merger := c.openInstance()
			view := merger.loadView(makeInternalKey("b"))
			var writes []*call
			for _, pair := range formatKeys("b%d=1", 8) {
				writes = append(writes, merger.pauseBeforeFlip(putValues(pair)))
			}
			time.AfterFunc(scenario.RoundTrip/5, func() {
				for _, write := range writes {
					write.resumeFlip()
				}
			})
			roundTripCount := measureRoundTrips(func() {
				requireNoError(c.t, merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), view))
			})
			requireAtMost(c.t, "roundTripCount", roundTripCount, 8)
			for _, write := range writes {
				write.requireCommit()
			}
		})
	}
}
