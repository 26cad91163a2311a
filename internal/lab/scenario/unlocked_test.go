package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// editHead replaces the stored head of key with its next revision, as edit leaves it.
func (c *cluster) editHead(key string, edit func(*head.Head)) {
	c.t.Helper()
	view := c.loadHead(key)
	next := view.Head.MakeNextRevision()
	edit(next)
	_, err := c.store.PutObject(c.t.Context(), c.getHeadName(key), head.EncodeHead(next), view.ETag)
	requireNoError(c.t, err)
}

// markShared makes transactions read key's partition without locks, for the next 8 writes to it.
func (c *cluster) markShared(key string) {
	c.t.Helper()
	c.editHead(key, func(h *head.Head) { h.Load.SharedScore = 48 })
}

// extendReservation lets an attempt that reads key without a lock commit after a long pause.
func (c *cluster) extendReservation(key string) {
	c.t.Helper()
	c.editHead(key, func(h *head.Head) { h.Clock = uint64(getTimestampAfter(time.Minute)) })
}

// runWithSharedKey is runInBothPlacements in which c=old is read without locks.
func runWithSharedKey(t *testing.T, script func(c *cluster)) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=old")
		c.markShared("c")
		script(c)
	})
}

func TestUnlockedReadIsValidatedAfterPrewrites(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		writer := c.openInstance()
		writer.commitTransaction(joinClosures(copyValue("c", "a"), interleaveStep(func() { c.operator.commitValues("c=new") })))
		writer.requireEvent("attempts:unlocked_read")
		c.requireHistory("a", "new")
	})
}

func TestUnlockedReadIsInvalidatedByIntent(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		writer := c.openInstance()
		writer.commitTransaction(joinClosures(copyValue("c", "a"), interleaveStep(func() {
			c.commitWithoutResolving(putValues("c=new"), withDedicatedStatus, withLongExpiry)
		})))
		writer.requireEvent("attempts:unlocked_read")
		c.requireHistory("a", "new")
	})
}

// Each of two transactions reads, without a lock, the key that the other writes.
func TestUnlockedReadsAllowNoWriteSkew(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		c.operator.commitValues("a=initial")
		c.markShared("a")
		first, second := c.openInstance(), c.openInstance()
		// The first call has read c, and its prewrite is in flight when the second reads a.
		prewrite := first.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		firstCall := first.startTransaction(copyValue("c", "a"))
		c.waitForMatch(prewrite)
		secondCall := second.pauseBeforeFlip(copyValue("a", "c"))
		prewrite.ReleaseRequests()
		time.Sleep(10 * scenario.RoundTrip)
		secondCall.resumeFlip().requireCommit()
		firstCall.requireCommit()
		first.requireEvent("attempts:unlocked_read")
		if state := c.operator.scanDatabase(); state != "a=old c=old" && state != "a=initial c=initial" {
			c.t.Fatalf("state=%q, expected the result of a serial order", state)
		}
	})
}

// The copy precedes the write of c=new in serial order. A read that starts after
// that write and does not see the copy must keep it from committing.
func TestReaderAbortsAttemptWhoseUnlockedReadChanged(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		c.extendReservation("c")
		writer := c.openInstance(withLongExpiry)
		paused := writer.pauseBeforeFlip(copyValue("c", "a"))
		writer.requireEvent("attempts:unlocked_read")
		c.operator.commitValues("c=new")
		c.requireValues("a=" + absent)
		paused.resumeFlip().requireCommit()
		c.requireHistory("a", "new")
	})
}

func TestUnlockedReaderCommitsBelowLaterWrite(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		paused := c.openInstance(withLongExpiry).pauseBeforeFlip(copyValue("c", "a"))
		overwrite := c.operator.commitValues("c=new")
		time.Sleep(10 * time.Second) // The wall clock passes the timestamp of the overwrite.
		commit := paused.resumeFlip().requireCommit()
		if paused.runCount == 1 && commit.Timestamp >= overwrite.Timestamp {
			c.t.Fatalf("a transaction that read c=old has timestamp %d, expected below %d of c=new", commit.Timestamp, overwrite.Timestamp)
		}
	})
}

func TestUnlockedReaderIsAbortedWhenPushedPastLaterWrite(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		paused := c.openInstance(withLongExpiry).pauseBeforeFlip(copyValue("c", "a"))
		overwrite := c.operator.commitValues("c=new")
		requireEqual(c.t, "snapshot", c.operator.scanDatabase(ledger.AsOf(overwrite.Timestamp)), "c=new")
		paused.resumeFlip().requireCommit()
		c.requireHistory("a", "new")
	})
}

func TestUnlockedReaderCommitsAboveVersionThatItRead(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		c.openInstance(withClockOffset(time.Hour)).commitValues("c=new")
		writer := c.openInstance()
		commit := writer.commitTransaction(copyValue("c", "a"))
		writer.requireEvent("attempts:unlocked_read")
		requireEqual(c.t, "snapshot", c.operator.scanDatabase(ledger.AsOf(commit.Timestamp)), "a=new c=new")
	})
}

// The head of c does not yet show the timestamp of the version that the copy reads.
func TestUnlockedReaderCommitsAboveIntentThatItRead(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		c.commitWithoutResolving(putValues("c=new"), withDedicatedStatus, withLongExpiry, withClockOffset(time.Minute))
		writer := c.openInstance()
		commit := writer.commitTransaction(copyValue("c", "a"))
		writer.requireEvent("attempts:unlocked_read")
		requireEqual(c.t, "snapshot", c.operator.scanDatabase(ledger.AsOf(commit.Timestamp)), "a=new c=new")
	})
}

func TestStackedWritesCommitInEitherOrder(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.markShared("c")
		first := c.openInstance(withLongExpiry).pauseBeforeFlip(joinClosures(copyValue("c"), putValues("a=first")))
		second := c.openInstance(withLongExpiry).pauseBeforeFlip(joinClosures(copyValue("c"), putValues("a=second")))
		requireEqual(c.t, "intentCount", len(c.loadHead("a").Intents), 2)
		second.resumeFlip().requireCommit()
		first.resumeFlip().requireCommit()
		c.requireHistory("a", "second", "first")
	})
}

// The first writer precedes c=new, which precedes the second writer in real time.
// The second must not stack on it, or the first could overwrite the second.
func TestWriteDoesNotStackOnAttemptWithOtherUnlockedReads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=old")
		c.markShared("b")
		c.markShared("c")
		c.extendReservation("c")
		first := c.openInstance().pauseBeforeFlip(copyValue("c", "a"))
		c.operator.commitValues("c=new")
		c.openInstance().commitTransaction(joinClosures(copyValue("b"), putValues("a=second")))
		first.resumeFlip().requireCommit()
		c.requireHistory("a", "second", "new")
	})
}

// The history's revision of the head has the first intent but not the second,
// which commits before the first. The reader then finds the first committed.
func TestHistoryIncludesVersionStackedAfterItsHeadWasRead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.markShared("c")
		c.extendReservation("c")
		first := c.openInstance(withLongExpiry).pauseBeforeFlip(joinClosures(copyValue("c"), putValues("a=first")))
		reader := c.openInstance()
		validation := reader.SuspendRequests(c.matchHead(scenario.MethodGet, "c"))
		history := make(chan string, 1)
		go func() {
			entries, _ := collectEntries(reader.ScanHistory(c.t.Context(), "a", ledger.HistoryQuery{}))
			history <- formatEntries(entries)
		}()
		c.waitForMatch(validation)
		c.openInstance().commitTransaction(joinClosures(copyValue("c"), putValues("a=second")))
		first.resumeFlip().requireCommit()
		c.operator.commitValues("c=new")
		validation.ReleaseRequests()
		requireEqual(c.t, "history", waitForChannel(c.t, "history", history), "a=second a=first")
	})
}
