package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

// setCoarseShape leaves the partition of key in the coarse shape, as an owner would.
func (c *cluster) setCoarseShape(key string) {
	view := c.rewriteHead(c.loadHead(key))
	next := view.Head.MakeNextRevision()
	next.Load.IsCoarse = true
	requireNoError(c.t, getError(c.store.PutObject(c.t.Context(), c.getHeadName(key), head.EncodeHead(next), view.ETag)))
}

// flushValue commits one value and flushes the partition of its key.
func (i *instance) flushValue(key, value string) {
	i.t.Helper()
	i.commitValues(key + "=" + value)
	requireNoError(i.t, i.flushLiveBuffer(i.loadView(makeInternalKey(key))))
}

func TestGarbageCollectionReclaimsReusedObjectOfKilledFlushInIdlePartition(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		runCoarseScenario(t, func(c *cluster) {
			flusher, _ := openWithSpare(c)
			startSuspendedFlush(c, flusher, c.matchHead(scenario.MethodPut, "a"))
			flusher.requireEvent("maintenance:reused")
			flusher.killProcess()
			report, err := admin.CollectGarbage(c.t.Context(), c.operator.DB, admin.GCOptions{Full: isFull})
			requireNoError(c.t, err)
			requireEqual(c.t, "reclaimedCount", report.ReclaimedCount, 1)
			requireEqual(c.t, "garbageCount", len(c.loadHead("a").Head.Garbage), 0)
			c.requireValues("a=1", "b=2", "c=3")
			c.requireIntact()
		})
	}
}

func TestReusingFlushLosesToConcurrentEdit(t *testing.T) {
	edits := map[string]func(*cluster){
		"flush": func(c *cluster) { c.flushHead("a") },
		"split": func(c *cluster) { c.splitAt("b") },
		"split and merge": func(c *cluster) {
			c.splitAt("b")
			c.mergeHead("b")
		},
		"garbage collection": func(c *cluster) { c.collectGarbage() },
	}
	for name, runEdit := range edits {
		t.Run(name, func(t *testing.T) {
			runCoarseScenario(t, func(c *cluster) {
				flusher, _ := openWithSpare(c)
				finishFlush := startSuspendedFlush(c, flusher, c.matchHead(scenario.MethodPut, "a"))
				flusher.requireEvent("maintenance:reused")
				runEdit(c)
				finishFlush()
				flusher.requireEvent("maintenance:lost")
				c.collectGarbage()
				requireEqual(c.t, "garbageCount", len(c.loadHead("a").Head.Garbage), 0)
				c.requireValues("a=1", "b=2", "c=3")
				c.requireIntact()
			})
		})
	}
}

// The upper head replaces a node that it inherited from the lower one. The merge returns that entry, and the lower head reuses it.
func TestStaleSweepOfMergedHeadKeepsObjectThatAbsorberReuses(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher := c.openInstance()
		flusher.flushValue("x", "1")
		c.splitAt("m")
		c.setCoarseShape("x")
		flusher.flushValue("y", "2")
		stale := c.loadHead("x")
		c.mergeHead("m")
		c.waitForReclaim()
		finishFlush := startSuspendedFlush(c, flusher, c.matchHead(scenario.MethodPut, "a"))
		flusher.requireEvent("maintenance:reused")
		sweeper := sweep.NewSweeper(c.openInstance().getResolver().Partitions, sweep.InstanceCheckCount)
		requireNoError(c.t, getError(sweeper.SweepHead(c.t.Context(), stale, true)))
		finishFlush()
		requireEqual(c.t, "bufferedCount", len(c.loadHead("a").Live), 0)
		c.advanceWatermarks()
		requireNoError(c.t, getError(sweeper.SweepHead(c.t.Context(), stale, true)))
		c.requireValues("c=3", "x=1", "y=2")
		c.requireIntact()
	})
}

// The node PUT of a killed flush lands between the erasure's GET of the spare and its marker PUT.
func TestErasureReclaimsNodeThatReplacesSpareDuringSweep(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		runScenario(t, []string{"m"}, func(c *cluster) {
			c.setCoarseShape("a")
			c.setCoarseShape("x")
			flusher := c.openInstance()
			flusher.flushValue("x", "1")
			flusher.flushValue("y", "2")
			c.waitForReclaim()
			flusher.commitValues("z=secret")
			view, nodePut := flusher.loadView(makeInternalKey("z")), flusher.SuspendRequests(matchObjectPut)
			go func() { _ = flusher.flushLiveBuffer(view) }() // It is killed.
			c.waitForMatch(nodePut)
			flusher.killProcess()
			puts := flusher.GetRequests(matchObjectPut)
			latePut := puts[len(puts)-1]
			if isMerged {
				c.mergeHead("m")
			}
			markerPut := c.operator.SuspendRequests(func(request scenario.Request) bool { return matchPut(request) && request.Name == latePut.Name })
			erased := make(chan error, 1)
			go func() { erased <- c.operator.EraseKey(c.t.Context(), "z", jobtest.WithNewID()) }()
			c.waitForMatch(markerPut)
			time.Sleep(20 * scenario.RoundTrip)
			requireNoError(c.t, flusher.ReplayRequest(latePut))
			markerPut.ReleaseRequests()
			c.requireErasure(func() error { return waitForChannel(c.t, "erasure", erased) })
			c.requireValues("x=1", "y=2")
		})
	}
}
