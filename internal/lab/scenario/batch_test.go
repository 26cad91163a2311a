package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func claimSlug(index int) closure {
	return joinClosures(insertValue(fmt.Sprintf("b/%03d", index), "taken"), putValues("a/config=1", "a/pointer=1"))
}

// leaveCommittedInsert claims slugs until the intent of the last one awaits a batch, and returns its index.
func (c *cluster) leaveCommittedInsert(writer *instance) int {
	c.t.Helper()
	for index := range 100 {
		writer.commitTransaction(claimSlug(index))
		if time.Sleep(20 * time.Second); c.countIntents() == 1 {
			return index
		}
	}
	c.t.Fatal("every intent was resolved at once")
	return 0
}

func TestInsertsAreResolvedInBatches(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const batchCount = 3
		writer, batchSize := c.openInstance(), policy.GetResolveBatchSize(config.NewConfig())
		last := c.leaveCommittedInsert(writer)
		writer.ClearRequests()
		for index := range batchCount * batchSize {
			writer.commitTransaction(claimSlug(last + 1 + index))
			time.Sleep(10 * time.Second)
		}
		requireEqual(c.t, "putCount", len(writer.GetRequests(c.matchHead(scenario.MethodPut, "b"))), batchCount*(batchSize+1))
		requireEqual(c.t, "intentCount", c.countIntents(), 1)
		for index := range last + 1 + batchCount*batchSize {
			c.requireHistory(fmt.Sprintf("b/%03d", index), "taken")
		}
	})
}

func TestInsertThatAwaitsBatchKeepsItsKeyUnique(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		index := c.leaveCommittedInsert(c.openInstance())
		c.advanceWatermarks()
		requireErrorIs(c.t, getError(c.openInstance().RunTransaction(c.t.Context(), claimSlug(index))), ledger.ErrKeyExists)
		c.requireHistory(fmt.Sprintf("b/%03d", index), "taken")
	})
}

func TestReaderOfKeyResolvesInsertThatAwaitsBatch(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		index, reader := c.leaveCommittedInsert(c.openInstance()), c.openInstance()
		for step, pair := range []string{"b/other=" + absent, fmt.Sprintf("b/%03d=taken", index)} {
			reader.requireValues(pair)
			time.Sleep(5 * time.Second)
			requireEqual(c.t, "intentCount after reading "+pair, c.countIntents(), 1-step)
		}
	})
}

func TestBatchRollsBackAbandonedInsert(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		last := c.leaveCommittedInsert(writer)
		c.openInstance().pauseBeforeFlip(claimSlug(999))
		for index := range policy.GetResolveBatchSize(config.NewConfig()) - 2 {
			time.Sleep(10 * time.Second)
			writer.commitTransaction(claimSlug(last + 1 + index))
		}
		time.Sleep(10 * time.Second)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
		c.requireValues("b/999=" + absent)
	})
}

func TestBatchKeepsIntentOfRunningInsert(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		last := c.leaveCommittedInsert(writer)
		running := c.openInstance(withLongExpiry).pauseBeforeFlip(joinClosures(insertValue("b/999", "taken"), putValues("c/config=1", "c/pointer=1")))
		for index := range policy.GetResolveBatchSize(config.NewConfig()) - 2 {
			writer.commitTransaction(claimSlug(last + 1 + index))
		}
		time.Sleep(time.Second)
		requireEqual(c.t, "intentCount", c.countIntents(), 1)
		running.resumeFlip().requireCommit()
		c.requireValues("b/999=taken", "c/config=1")
	})
}
