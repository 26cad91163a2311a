package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// runWithRepair is runInBothPlacements with a=0, b=0 and c=0, and a writer that repairs its attempts.
func runWithRepair(t *testing.T, script func(c *cluster, writer *instance)) {
	t.Helper()
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0", "b=0", "c=0")
		script(c, c.openInstance(func(settings *config.Config) { settings.RepairPartitionCount = 2 }))
	})
}

// commitWithStaleRead commits run. Another instance commits b=x before the first prewrite on b arrives.
func (c *cluster) commitWithStaleRead(writer *instance, run closure) {
	c.t.Helper()
	prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
	started := writer.startTransaction(run)
	c.waitForMatch(prewrite)
	c.operator.commitValues("b=x")
	prewrite.ReleaseRequests()
	started.requireCommit()
}

// branchOnValue returns a closure that reads a and b, and runs ifChanged if b is x, else otherwise.
func branchOnValue(ifChanged, otherwise closure) closure {
	return func(tx *ledger.Tx) error {
		entries, err := tx.GetEntries("a", "b")
		if err != nil {
			return err
		}
		if string(entries[1].Value) == "x" {
			return ifChanged(tx)
		}
		return otherwise(tx)
	}
}

func TestRepairPrewritesOnlyStalePartition(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		c.commitWithStaleRead(writer, joinClosures(appendSuffix("a", "1"), appendSuffix("b", "1"), appendSuffix("c", "1")))
		requireEqual(c.t, "repair count", writer.getCounter("attempts:repaired"), 1)
		requireEqual(c.t, "retry count", writer.getCounter("retries:stale_read")+writer.getCounter("retries:aborted"), 0)
		c.requireHistory("a", "0", "01")
		c.requireHistory("b", "0", "x", "x1")
		c.requireHistory("c", "0", "01")
	})
}

func TestRerunWithOtherWritesStartsNewAttempt(t *testing.T) {
	for _, secondWrites := range [][]string{
		{"a=2", "c=1"},
		{"a=1", "a1=2", "c=1"},
		{"a=1", "b=2"},
	} {
		runWithRepair(t, func(c *cluster, writer *instance) {
			c.commitWithStaleRead(writer, branchOnValue(putValues(secondWrites...), putValues("a=1", "c=1")))
			requireEqual(c.t, "repair count", writer.getCounter("attempts:repaired"), 0)
			c.requireValues(secondWrites...)
			if secondWrites[1] == "b=2" {
				c.requireHistory("c", "0")
			}
		})
	}
}

func TestRerunWithOtherReadsStartsNewAttempt(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		readUnlockedKey := func(tx *ledger.Tx) error { return getError(tx.GetValue("c")) }
		c.commitWithStaleRead(writer, joinClosures(branchOnValue(readUnlockedKey, putValues()), putValues("a=1")))
		requireEqual(c.t, "repair count", writer.getCounter("attempts:repaired"), 0)
		c.requireHistory("a", "0", "1")
	})
}

func TestAbortedAttemptIsNotRepaired(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		started := writer.startTransaction(joinClosures(appendSuffix("a", "1"), appendSuffix("b", "1")))
		c.waitForMatch(prewrite)
		time.Sleep(2 * scenario.RoundTrip)
		c.operator.commitValues("a=y", "b=x")
		prewrite.ReleaseRequests()
		started.requireCommit()
		c.requireHistory("a", "0", "y", "y1")
		c.requireHistory("b", "0", "x", "x1")
	})
}

// commitBehindBlocker rewrites a and b. Its prewrite on b is blocked by a transaction
// that runs blockingRun, commits, and leaves its intent.
func (c *cluster) commitBehindBlocker(writer *instance, blockingRun closure) {
	c.t.Helper()
	prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
	started := writer.startTransaction(joinClosures(appendSuffix("a", "1"), appendSuffix("b", "1")))
	c.waitForMatch(prewrite)
	blocker := c.openInstance(withLongExpiry, withClockOffset(-time.Second)) // Older, so that it is not wounded.
	paused := blocker.pauseBeforeFlip(joinClosures(blockingRun, putValues("c=x", "c1=x")))
	prewrite.ReleaseRequests()
	time.Sleep(4 * scenario.RoundTrip)
	blocker.suspendResolves()
	paused.resumeFlip().requireCommit()
	started.requireCommit()
}

func TestPrewriteBehindCommittedWriteIsRepairedWithoutRejection(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		c.commitBehindBlocker(writer, putValues("b=x"))
		requireEqual(c.t, "repair count", writer.getCounter("attempts:repaired"), 1)
		for _, result := range c.loadHead("b").Head.Results {
			requireEqual(c.t, "reason of a stored result", result.Rejection.Reason, head.ReasonNone)
		}
		c.requireHistory("a", "0", "01")
		c.requireHistory("b", "0", "x", "x1")
	})
}

// If the blocked prewrite were given up, a late copy of it could apply beside the repair's.
func TestPrewriteBehindCommittedReadIsNotRepaired(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		c.commitBehindBlocker(writer, copyValue("b", "b1"))
		requireEqual(c.t, "repair count", writer.getCounter("attempts:repaired"), 0)
		c.requireHistory("b", "0", "01")
	})
}

func TestPrewriteBehindObservedWriteIsNotRepaired(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		c.commitWithoutResolving(putValues("b=x", "c=x", "c1=x"), withLongExpiry)
		writer.commitTransaction(joinClosures(appendSuffix("a", "1"), appendSuffix("b", "1")))
		requireEqual(c.t, "repair count", writer.getCounter("attempts:repaired"), 0)
		c.requireHistory("b", "0", "x", "x1")
	})
}

func TestRepairableAttemptResolvesAfterDelayOrOnClose(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		run := joinClosures(appendSuffix("a", "1"), appendSuffix("b", "1"))
		writer.startTransaction(run).requireCommit()
		writer.ClearRequests()
		time.Sleep(100 * time.Millisecond)
		requireEqual(c.t, "PUT count after the commit", len(writer.GetRequests(matchPut)), 0)
		time.Sleep(time.Second)
		requireEqual(c.t, "intent count after the delay", c.countIntents(), 0)
		writer.startTransaction(run).requireCommit()
		requireNoError(c.t, writer.Close(c.t.Context()))
		requireEqual(c.t, "intent count after Close", c.countIntents(), 0)
	})
}
