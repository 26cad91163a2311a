package scenario_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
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

func TestDedicatedStatusPlacesNoIntentOnBusyKey(t *testing.T) {
	for idleTime, expectedIntentCount := range map[time.Duration]int{0: 0, time.Second: 1} {
		runScenario(t, nil, func(c *cluster) {
			writer := c.openInstance(withDedicatedStatus)
			writer.commitValues("b=1")
			c.operator.commitTransaction(incrementValues("a"))
			c.operator.commitTransaction(incrementValues("a"))
			time.Sleep(idleTime)
			writer.pauseBeforeFlip(incrementValues("a"))
			requireEqual(c.t, "intentCount", c.countIntents(), expectedIntentCount)
		})
	}
}

func TestDedicatedStatusMovesToKeyAtFirstBlock(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withDedicatedStatus)
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		second := writer.startTransaction(incrementValues("a"))
		c.waitForMatch(prewrite)
		first := c.openInstance(withDedicatedStatus).pauseBeforeFlip(incrementValues("a"))
		prewrite.ReleaseRequests()
		time.Sleep(4 * scenario.RoundTrip)
		first.resumeFlip().requireCommit()
		id := second.requireCommit().TransactionID
		isColocated := slices.ContainsFunc(c.loadHead("a").Statuses, func(status head.Status) bool { return ledger.TransactionID(status.ID) == id })
		requireEqual(c.t, "isColocated", isColocated, true)
	}, withLongExpiry)
}

// Two younger attempts block the Commit, one after the other.
func TestBlockedCommitWithoutReadsTakesLocksOnlyAgainstReaders(t *testing.T) {
	for expectedIntentCount, run := range map[int]closure{1: incrementValues("a"), 2: appendSuffix("a", "0")} {
		runScenario(t, nil, func(c *cluster) {
			c.operator.commitValues("a=1")
			writer := c.openInstance()
			oldest := writer.pauseBeforeFlip(incrementValues("a"))
			first := c.openInstance(withDedicatedStatus).pauseBeforeFlip(incrementValues("a"))
			oldest.resumeFlip()
			time.Sleep(time.Second)
			retry := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
			first.resumeFlip().requireCommit()
			c.waitForMatch(retry)
			c.openInstance(withDedicatedStatus).pauseBeforeFlip(run)
			retry.ReleaseRequests()
			time.Sleep(10 * scenario.RoundTrip)
			requireEqual(c.t, "intentCount", c.countIntents(), expectedIntentCount)
		}, withLongExpiry)
	}
}
