package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// heldValue is so large that its call uploads it ahead, under a hold.
var heldValue = strings.Repeat("v", 1<<20)

func TestLargeValueIsUploadedOnceAcrossWatermarksAndAttempts(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		upload := writer.SuspendReplies(matchObjectPut)
		started := writer.startTransaction(joinClosures(copyValue("a", "a1", "a2"), putValues("b="+heldValue)))
		c.waitForMatch(upload)
		c.operator.commitValues("a=new")
		c.advanceWatermarks()
		upload.ReleaseRequests()
		started.requireCommit()
		names := map[string]bool{}
		for _, request := range writer.GetRequests(matchObjectPut) {
			names[request.Name] = true
		}
		requireEqual(c.t, "object count", len(names), 1)
		requireEqual(c.t, "runCount", started.runCount, 2)
		time.Sleep(time.Second)
		requireEqual(c.t, "hold count", c.countHolds(), 0)
		c.requireValues("a1=new", "b="+heldValue)
	})
}

// The split leaves the hold in the lower head, so garbage collection reclaims the value of the upper one.
func TestValueThatLostItsHoldIsUploadedAgain(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		uploads := writer.SuspendReplies(matchObjectPut)
		started := writer.startTransaction(putValues("a="+heldValue, "b="+heldValue))
		c.waitForMatch(uploads)
		c.splitAt("b")
		c.advanceWatermarks()
		if c.collectGarbage().ReclaimedCount == 0 {
			c.t.Fatal("reclaimedCount=0, expected at least 1")
		}
		uploads.ReleaseRequests()
		started.requireCommit()
		c.requireValues("a="+heldValue, "b="+heldValue)
	})
}

func TestHeldValueOfAttemptInDoubtIsKept(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		paused := writer.pauseBeforeFlip(putValues("a=" + heldValue))
		replies := writer.SuspendReplies(scenario.MatchAll)
		paused.resumeFlip()
		c.waitForMatch(replies)
		paused.cancelForToken()
		replies.ReleaseRequests()
		time.Sleep(time.Second)
		c.requireValues("a=" + heldValue)
	})
}
