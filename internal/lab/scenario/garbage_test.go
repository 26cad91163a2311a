package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// Garbage collection finds the flush's nodes unreachable while its InstallFlush is in flight.
func TestGarbageCollectionIsSafeBesidePausedFlush(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		flusher := c.openInstance()
		view := flusher.loadView(makeInternalKey("a"))
		install := flusher.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		result := make(chan error, 1)
		go func() { result <- flusher.flushView(view) }()
		c.waitForMatch(install)
		polls := flusher.SuspendRequests(c.matchHead(scenario.MethodGet, "a")) // They would make the flusher reclaim its node itself.
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 1)
		install.ReleaseRequests()
		polls.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "flush result", result))
		c.requireValues("a=1")
		c.requireIntact()
	})
}

// Garbage collection finds the large value unreferenced while its Commit is paused.
func TestGarbageCollectionIsSafeBesidePausedUpload(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		paused := c.openInstance().pauseBeforeFlip(putValues("a=" + largeValue))
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 1)
		paused.resumeFlip().requireCommit()
		c.requireValues("a=" + largeValue)
	})
}

func TestGarbageCollectionKeepsValueOfUnresolvedIntent(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.commitWithoutResolving(putValues("a="+largeValue), withDedicatedStatus, withLongExpiry)
		c.advanceWatermarks()
		c.collectGarbage()
		c.requireValues("a=" + largeValue)
	})
}

func TestGarbageCollectionKeepsObjectsThatSplitMovedToAnotherHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("b1=" + largeValue)
		c.operator.commitValues("b1=second", "b2="+largeValue)
		c.flushHead("b")
		c.splitAt("b")
		c.advanceWatermarks()
		c.collectGarbage()
		c.requireHistory("b1", largeValue, "second")
		c.requireValues("b2=" + largeValue)
		c.requireIntact()
	})
}

// pauseWithHold returns a call that has failed twice, and whose third attempt holds
// the watermark and is paused before its flip. It copies b to a and writes a large a1.
func pauseWithHold(c *cluster) *call {
	c.t.Helper()
	writer := c.openInstance(withLongExpiry)
	runCount := 0
	paused := writer.pauseBeforeFlip(joinClosures(copyValue("b", "a"), putValues("a1="+largeValue), func(*ledger.Tx) error {
		if runCount++; runCount <= 2 {
			c.operator.commitTransaction(incrementValues("b"))
		}
		return nil
	}))
	writer.requireEvent("attempts:locked")
	return paused
}

func TestHoldLetsAttemptCommitBelowWatermark(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		paused := pauseWithHold(c)
		c.advanceWatermarks()
		c.collectGarbage()
		c.requireValues("a=" + absent)
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 3)
		c.requireValues("a=2", "a1="+largeValue)
	})
}

func TestHeldAttemptCanBeAbortedBelowWatermark(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		paused := pauseWithHold(c)
		c.advanceWatermarks()
		// The earlier clock gives the rival priority.
		c.openInstance(withClockOffset(-time.Minute)).commitValues("b=rival")
		paused.resumeFlip().requireCommit()
		c.requireHistory("a", "rival")
	})
}

// The first collection's marker loses to that of the second.
func TestConcurrentCollectionsCountObjectOnce(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		paused := c.openInstance().pauseBeforeFlip(putValues("a=" + largeValue))
		collector := c.openInstance()
		marker := collector.SuspendRequests(matchObjectPut)
		reports := make(chan admin.GCReport, 1)
		go func() {
			report, err := admin.CollectGarbage(c.t.Context(), collector.DB, admin.GCOptions{Full: true})
			if reports <- report; err != nil {
				c.t.Error(err)
			}
		}()
		c.waitForMatch(marker)
		requireEqual(c.t, "reclaimedCount of the winner", c.collectGarbage().ReclaimedCount, 1)
		marker.ReleaseRequests()
		requireEqual(c.t, "reclaimedCount of the loser", waitForChannel(c.t, "report", reports).ReclaimedCount, 0)
		paused.resumeFlip().requireCommit()
	})
}
