package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// widePartitions has one partition each for a and b, and enough others for a wide attempt.
var widePartitions = append([]string{"b"}, formatKeys("w%d", head.WideParticipantCount)...)

// putWideValues writes value to a and b, and to keys of its own in the other partitions.
// Its primary key is in the last partition, where it has most writes.
func putWideValues(value string) closure {
	pairs := formatKeys("w%d"+value+"=1", head.WideParticipantCount)
	return putValues(append(pairs, "x"+value+"=1", "a="+value, "b="+value)...)
}

func TestWideDeadlockEndsWithoutTimeout(t *testing.T) {
	runInBothPlacements(t, widePartitions, func(c *cluster) {
		older, younger := c.openInstance(), c.openInstance()
		prewrite := older.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		first := older.startTransaction(putWideValues("old"))
		c.waitForMatch(prewrite)
		time.Sleep(2 * scenario.RoundTrip)
		second := younger.startTransaction(putWideValues("young"))
		time.Sleep(6 * scenario.RoundTrip)
		prewrite.ReleaseRequests()
		first.requireCommit()
		second.requireCommit()
		requireEqual(c.t, "run count of the older transaction", first.runCount, 1)
		younger.requireEvent("attempts:waiting")
		c.requireHistory("a", "old", "young")
		c.requireHistory("b", "old", "young")
	}, withLongExpiry)
}

func TestWideAttemptThatWaitsForNobodyIsNotWoundedAtOnce(t *testing.T) {
	runInBothPlacements(t, widePartitions, func(c *cluster) {
		older := c.openInstance()
		prewrites := older.SuspendRequests(matchPut)
		first := older.startTransaction(putValues("a=old"))
		c.waitForMatch(prewrites)
		second := c.openInstance().pauseBeforeFlip(putWideValues("young"))
		prewrites.ReleaseRequests()
		time.Sleep(time.Second)
		second.resumeFlip().requireCommit()
		first.requireCommit()
		requireEqual(c.t, "run count of the younger transaction", second.runCount, 1)
		c.requireHistory("a", "young", "old")
	}, withLongExpiry)
}

func TestHoldOfWaitingAttemptEndsWithIt(t *testing.T) {
	runWithRepair(t, func(c *cluster, writer *instance) {
		blocker := c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("b=x", "c=x", "c1=x"))
		waiting := writer.startTransaction(copyValue("a", "a", "b"))
		time.Sleep(time.Second)
		requireEqual(c.t, "hold count while the attempt waits", c.countHolds(), 1)
		waiting.cancel()
		time.Sleep(6 * scenario.RoundTrip)
		requireEqual(c.t, "hold count after the cancellation", c.countHolds(), 0)
		blocker.resumeFlip().requireCommit()
		c.requireHistory("b", "0", "x")
	})
}

func (c *cluster) countHolds() (holdCount int) {
	c.t.Helper()
	for _, view := range c.loadAllHeads() {
		for _, status := range view.Statuses {
			if status.IsHold() {
				holdCount++
			}
		}
	}
	return holdCount
}
