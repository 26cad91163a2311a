package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// The owner of one partition refuses all calls for longer than the timeout of a barrier's release.
func TestScanOutlastsRefusedReleaseOfBarrier(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, reader := c.openFleet(3).selectRoles("c", "b")
		c.operator.commitValues("b=1", "c=1")
		placement := reader.suspendCallReplies(makeInternalKey("c"))
		waitForEntries := reader.startRangeRead(rangeReaders["ScanEntries"], ledger.Query{Start: "b"})
		waitForChannel(c.t, "placement", placement.matched)
		owner.requireEvent("owner:barrier")
		time.AfterFunc(3*time.Second, owner.refuseCalls(overload.PriorityRunningCommit))
		placement.releaseCalls()
		requireEqual(c.t, "entries", formatEntries(waitForEntries()), "b=1 c=1")
	})
}
