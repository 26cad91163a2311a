package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// runCoarseScenario is runScenario on one partition that an owner has left in the coarse shape.
func runCoarseScenario(t *testing.T, script func(c *cluster)) {
	runScenario(t, nil, func(c *cluster) {
		c.setCoarseShape("a")
		script(c)
	})
}

// flushLiveBuffer writes one node, as long as the partition of key a is small.
func (i *instance) flushLiveBuffer(view *partition.View) error {
	return i.getResolver().Partitions.Maintenance.FlushHead(i.t.Context(), view, head.FlushPlan{Live: view.Live})
}

func (i *instance) commitAndFlush(pairs ...string) *partition.View {
	i.t.Helper()
	i.commitValues(pairs...)
	requireNoError(i.t, i.flushLiveBuffer(i.loadView(makeInternalKey("a"))))
	return i.loadView(makeInternalKey("a"))
}

// openWithSpare returns an instance whose next flush writes over the only node of the stale view.
func openWithSpare(c *cluster) (flusher *instance, stale *partition.View) {
	flusher = c.openInstance()
	stale = flusher.commitAndFlush("a=1")
	flusher.commitAndFlush("b=2")
	c.waitForReclaim()
	return flusher, stale
}

// startSuspendedFlush commits c=3, and flushes that up to the first request that match selects.
func startSuspendedFlush(c *cluster, flusher *instance, match scenario.Matcher) (finishFlush func()) {
	flusher.commitValues("c=3")
	view, rule, result := flusher.loadView(makeInternalKey("a")), flusher.SuspendRequests(match), make(chan error, 1)
	go func() { result <- flusher.flushLiveBuffer(view) }()
	c.waitForMatch(rule)
	return func() {
		rule.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "flush result", result))
	}
}

func TestSteadyFlushesOfCoarsePartitionWriteFewMarkers(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		const flushCount = 200
		flusher := c.openInstance()
		for index := range flushCount {
			flusher.commitAndFlush(fmt.Sprintf("a%03d=%d", index*37%flushCount, index))
		}
		if garbageCount := len(c.loadHead("a").Head.Garbage); garbageCount > flushCount/8 {
			c.t.Fatalf("garbageCount=%d, expected at most %d", garbageCount, flushCount/8)
		}
		requireNoError(c.t, flusher.Close(c.t.Context()))
		if putCount := len(flusher.GetRequests(matchObjectPut)); putCount > flushCount*9/8 {
			c.t.Fatalf("putCount=%d for nodes and markers, expected at most %d", putCount, flushCount*9/8)
		}
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 0)
		requireEqual(c.t, "keyCount", strings.Count(c.operator.scanDatabase(), "="), flushCount)
		c.requireIntact()
	})
}

func TestStaleViewDoesNotReadNodeInReusedObject(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher, stale := openWithSpare(c)
		flusher.commitAndFlush("a=later")
		flusher.requireEvent("maintenance:reused")
		_, _, err := stale.FindVersion(c.t.Context(), c.operator.getResolver().Partitions.Objects, makeInternalKey("a"))
		requireErrorIs(c.t, err, failure.ErrReclaimed)
	})
}

func TestLateReclamationKeepsNodeInReusedObject(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher, _ := openWithSpare(c)
		before := c.loadHead("a")
		flusher.commitAndFlush("c=3")
		flusher.requireEvent("maintenance:reused")
		c.advanceWatermarks()
		_, _, err := c.operator.getResolver().Partitions.Objects.ReclaimGarbage(c.t.Context(), before, before.Head.Garbage[0].ID)
		requireNoError(c.t, err)
		for _, request := range flusher.GetRequests(matchObjectPut) {
			_ = flusher.ReplayRequest(request) // The store refuses it.
		}
		c.collectGarbage()
		time.Sleep(time.Minute)
		c.requireValues("a=1", "b=2", "c=3")
		c.requireIntact()
	})
}

func TestGarbageCollectionKeepsReusedObjectOfFlushInProgress(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher, _ := openWithSpare(c)
		finishFlush := startSuspendedFlush(c, flusher, c.matchHead(scenario.MethodPut, "a"))
		flusher.requireEvent("maintenance:reused")
		// The flush installs its node while the collection is about to raise the horizon above it.
		horizonPut, collected := c.operator.SuspendRequests(c.matchHead(scenario.MethodPut, "a")), make(chan error, 1)
		go func() {
			collected <- getError(admin.CollectGarbage(c.t.Context(), c.operator.DB, admin.GCOptions{Full: true}))
		}()
		c.waitForMatch(horizonPut)
		finishFlush()
		horizonPut.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "garbage collection", collected))
		c.requireIntact()
		requireEqual(c.t, "bufferedCount", len(c.loadHead("a").Live), 0)
		c.requireValues("a=1", "b=2", "c=3")
	})
}

func TestFlushSucceedsAfterItsSpareWasReclaimed(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher, _ := openWithSpare(c)
		finishFlush := startSuspendedFlush(c, flusher, matchObjectPut)
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 1)
		finishFlush()
		requireEqual(c.t, "bufferedCount", len(c.loadHead("a").Live), 0)
		c.requireValues("a=1", "b=2", "c=3")
	})
}

// No sweep of an epoch lists such a node, so the head has to remember its object.
func TestNodeOfKilledFlushInReusedObjectIsReclaimed(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher, _ := openWithSpare(c)
		startSuspendedFlush(c, flusher, c.matchHead(scenario.MethodPut, "a"))
		flusher.killProcess()
		view := c.loadHead("a")
		isMarked, _, err := c.operator.getResolver().Partitions.Objects.ReclaimGarbage(c.t.Context(), view, view.Head.Garbage[0].ID)
		requireNoError(c.t, err)
		requireEqual(c.t, "isMarked", isMarked, false)
		c.advanceWatermarks()
		time.Sleep(time.Minute)
		c.operator.commitAndFlush("d=4")
		time.Sleep(time.Minute)
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 0)
		c.requireValues("a=1", "b=2", "c=3", "d=4")
	})
}
