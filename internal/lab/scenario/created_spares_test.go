package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

// openWithCreatedSpares returns an instance whose only flush has had a backlog.
func openWithCreatedSpares(c *cluster) *instance {
	flusher := c.openInstance()
	var pairs []string
	for index := range 2 * c.loadHead("a").GetShape(flusher.getResolver().Settings).FlushSize / 100 {
		pairs = append(pairs, fmt.Sprintf("a%04d=%s", index, strings.Repeat("v", 100)))
	}
	maintenance := flusher.getResolver().Partitions.Maintenance
	flusher.commitValues(pairs...)
	requireNoError(c.t, maintenance.WaitForMaintenance(c.t.Context(), c.loadHead("a").Keys.Start))
	if view := flusher.loadView(makeInternalKey("a")); len(view.Live) == len(pairs) {
		requireNoError(c.t, flusher.flushLiveBuffer(view))
	}
	return flusher
}

func TestFlushAfterBacklogReservesNoNames(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher := openWithCreatedSpares(c)
		putCount := len(flusher.GetRequests(matchObjectPut))
		flusher.commitAndFlush("z=1")
		requireEqual(c.t, "objectPutCount", len(flusher.GetRequests(matchObjectPut))-putCount, 1)
		flusher.requireEvent("maintenance:reused")
		time.Sleep(time.Minute)
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 0)
		c.requireValues("z=1")
		c.requireIntact()
	})
}

func TestErasureRefusesLateNodeOverCreatedSpare(t *testing.T) {
	runCoarseScenario(t, func(c *cluster) {
		flusher := openWithCreatedSpares(c)
		flusher.commitValues("z=secret")
		view, nodePut := flusher.loadView(makeInternalKey("z")), flusher.SuspendRequests(matchObjectPut)
		go func() { _ = flusher.flushLiveBuffer(view) }() // It is killed.
		c.waitForMatch(nodePut)
		flusher.killProcess()
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "z", jobtest.WithNewID()) })
		puts := flusher.GetRequests(matchObjectPut)
		if err := flusher.ReplayRequest(puts[len(puts)-1]); err == nil {
			c.t.Error("the store has accepted the late PUT")
		}
		c.requireNoSecret()
		c.requireIntact()
	})
}
