package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func matchInbox(request scenario.Request) bool { return strings.Contains(request.Name, "/outboxes/0/") }

// runInBothFormats passes a matcher for the slots that take the requests in that format, and requires that the others stay unused.
func runInBothFormats(t *testing.T, script func(c *cluster, matchSlot scenario.Matcher)) {
	for name, options := range map[string][]ledger.Option{"format3": {withCombining}, "format2": {withCombining, withFormat2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				matchSlot, matchUnused := matchMailboxSlot, matchInbox
				if name == "format2" {
					matchSlot, matchUnused = matchUnused, matchSlot
				}
				script(c, matchSlot)
				for objectName := range c.readAllObjects() {
					requireEqual(c.t, objectName+" is a slot of the other format", matchUnused(scenario.Request{Name: objectName}), false)
				}
			}, options...)
		})
	}
}

func TestStoreOnlyInstanceCommitsToBusyOwner(t *testing.T) {
	for name, load := range map[string]closure{"adds": incrementValues("a"), "closures": rewriteCounters("a")} {
		t.Run(name, func(t *testing.T) {
			runInBothFormats(t, func(c *cluster, _ scenario.Matcher) {
				f, writer := c.openFleet(3), c.openInstance(ledger.WithoutCombinerRole())
				writer.commitValues("a=0")
				stopLoops := c.startClosedLoops(f.members, 3, load)
				time.Sleep(2 * time.Second)
				for range 5 {
					writer.requireCommitWithin(10, incrementValues("a"))
					load := c.loadHead("a").Load
					requireEqual(c.t, "Group and ConflictScore", [2]uint64{load.Group, load.ConflictScore}, [2]uint64{})
				}
				writer.requireCommitWithin(50, rewriteCounters("a"))
				commitCount, _ := stopLoops()
				c.requireCounter("a", commitCount+6, 200)

				// The last revision still names a slot.
				time.Sleep(10 * time.Second)
				writer.requireCommitWithin(2, incrementValues("a"))
			})
		})
	}
}

func TestUnusedSlotCostsFewGets(t *testing.T) {
	runInBothFormats(t, func(c *cluster, matchSlot scenario.Matcher) {
		f := c.openFleet(3)
		owner, _ := f.selectRoles("a")
		stopLoops := c.startClosedLoops(f.members, 1, incrementValues("a"))
		time.Sleep(5 * time.Second)
		stopLoops()
		if count := len(owner.GetRequests(matchSlot)); count == 0 || count > 55 {
			c.t.Errorf("the owner sent %d requests for slots in 5 s, expected 1 to 55", count)
		}
		time.Sleep(2 * time.Second)
		owner.ClearRequests()
		for range 5 {
			owner.requireValues("a2=" + absent)
			time.Sleep(time.Second)
		}
		requireEqual(c.t, "requests for slots of an idle head", len(owner.GetRequests(matchSlot)), 0)
	})
}

func TestCombinerReturnsHeadToItsOwner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		stopWriters := c.startBusyWriters("a")
		stopLoops := c.startClosedLoops(f.members, 1, incrementValues("a2"))
		time.Sleep(2 * time.Second)
		_, caller := f.selectRoles("a")
		caller.requireCommitWithin(2, incrementValues("a"))
		_, maxLatency := stopLoops()
		requireAtMost(c.t, "maxLatency", max(maxLatency, stopWriters()), 1500*time.Millisecond)
	}, withCombining)
}

// The owner has read the request from the slot, and continues after its sender has reported the rejection.
func TestSenderRecordsRejectionOfRequestInSlot(t *testing.T) {
	runInBothFormats(t, func(c *cluster, matchSlot scenario.Matcher) {
		f, writer := c.openFleet(3), c.openInstance()
		owner, _ := f.selectRoles("a")
		writer.commitValues("a=1")
		stopLoops := c.startClosedLoops(f.members, 1, incrementValues("a2"))
		time.Sleep(2 * time.Second)
		late := owner.SuspendRequests(matchSlot)
		stopLoops()
		writer.requireFailure(ledger.ErrKeyExists, insertValue("a", "rejected"))
		writer.requireEvent("combining:bypassed")
		writer.commitValues("a=" + absent)
		late.ReleaseRequests()
		time.Sleep(time.Second)
		owner.requireEvent("combining:received")
		c.requireHistory("a", "1", absent)
	})
}

func TestMemberThatCombinesReturnsHeadAfterPartitionHeals(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		owner, combiner := f.selectRoles("a")
		cut := combiner.suspendCalls("")
		combiner.commitValues("a=0")
		c.editHead("a", func(h *head.Head) {
			h.Load = head.Load{Group: 1, MeanInterval: 1, UpdatedAt: uint64(time.Now().UnixMicro())}
		})
		combiner.commitValues("a=1")
		combiner.requireEvent("combining:takeover")
		stopWriters := c.startBusyWriters("a")
		cut.releaseCalls()
		stopLoops := c.startClosedLoops(f.members, 1, incrementValues("a2"))
		time.Sleep(5 * time.Second)
		combiner.requireCommitWithin(2, incrementValues("a"))
		stopLoops()
		stopWriters()
		requireEqual(c.t, "bypasses by the owner", owner.getCounter("combining:bypassed"), 0)
	}, withCombining)
}
