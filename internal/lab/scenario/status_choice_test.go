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

func TestWritersOfOnePartitionShareTheirDedicatedStatusObject(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const writerCount = 8
		for _, suffix := range formatKeys("%d=pending", writerCount) {
			c.openInstance(withDedicatedStatus).pauseBeforeFlip(putValues("a"+suffix, "b/first"+suffix, "b/second"+suffix))
		}
		intents := c.loadHead("b").Intents
		requireEqual(c.t, "intentCount", len(intents), writerCount)
		for _, intent := range intents {
			requireEqual(c.t, "primary key", intent.PrimaryKey, intents[0].PrimaryKey)
		}
		c.openInstance(withDedicatedStatus).pauseBeforeFlip(putValues("c=pending"))
		requireEqual(c.t, "another partition has that primary key", c.loadHead("c").Intents[0].PrimaryKey == intents[0].PrimaryKey, false)
	}, withLongExpiry)
}
