package scenario_test

import (
	"testing"
)

// A page of a range needs locks while the commits in it have two status objects.
func TestOverlappingTransactionsKeepTheirStatusObject(t *testing.T) {
	for pendingCount, expectedIntentCount := range map[int]int{1: 1, 2: 0} {
		runScenario(t, threePartitions, func(c *cluster) {
			for _, suffix := range formatKeys("%d=pending", pendingCount) {
				c.openInstance().pauseBeforeFlip(putValues("a"+suffix, "b"+suffix))
			}
			c.markHot("b")
			c.openInstance(withCombining).pauseBeforeFlip(putValues("a=next", "b=next"))
			requireEqual(c.t, "intents in the first partition", len(c.loadHead("a").Intents), expectedIntentCount)
		}, withLongExpiry)
	}
}
