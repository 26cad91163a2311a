package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestConnectedOwnerOpensMailboxForIsolatedMemberOfLargeFleet(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := &cutFleet{fleet: c.openFleet(policy.MaxSlotCount + 1)}
		f.owner, f.caller = f.selectRoles("a")
		stopLoops := c.startClosedLoops([]*member{f.owner}, 2, incrementValues("a"))
		time.Sleep(2 * time.Second)
		f.caller.commitValues("a/warm=1")
		f.caller.ClearRequests()
		f.caller.SetCut(true, true)
		f.caller.commitValues("a/first=1")
		f.caller.requireEvent("owner:mailbox_call")
		f.requireNoDownloadByCaller()
		requireEqual(c.t, "IsFallingBack of the owner", f.owner.getMesh().Overload.IsFallingBack(), false)
		stopLoops()
	}, withCombining, withFixedLayout)
}

// The PUTs of a large head are slow, so it has few revisions per second.
func TestSenderDoesNotRaceOwnerWithSlowPuts(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f, writer := c.openFleet(3), c.openInstance(ledger.WithoutCombinerRole())
		owner, _ := f.selectRoles("a")
		writer.commitValues("a=0")
		stopLoops := c.startClosedLoops(f.members, 8, incrementValues("a"))
		time.Sleep(2 * time.Second)
		matchHeadPut := f.matchHead(scenario.MethodPut, "a")
		owner.DelayReplies(matchHeadPut, 250*time.Millisecond)
		owner.DelayReplies(f.matchHead(scenario.MethodGet, "a"), 250*time.Millisecond)
		time.Sleep(10 * time.Second)
		writer.ClearRequests()
		for range 3 {
			writer.commitTransaction(incrementValues("a"))
		}
		requireEqual(c.t, "PUTs of the head by the sender", len(writer.GetRequests(matchHeadPut)), 0)
		stopLoops()
	}, withCombining, withFixedLayout)
}
