package scenario_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

func TestCallersStopSendingToOwnerThatRefusesThem(t *testing.T) {
	const readCount = 300
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a=1")
		release := owner.refuseCalls(overload.PriorityRead)
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
				defer cancel()
				_, _ = caller.GetValue(ctx, "a") // Only its calls count.
			})
			time.Sleep(10 * time.Millisecond)
		}
		caller.requireCommitWithin(1, putValues("a=2"))
		reads.Wait()
		if count := caller.getCounter("peer.calls:overloaded"); count == 0 || count > readCount/5 {
			c.t.Errorf("the owner refused %d calls of %d reads, expected 1 to %d", count, readCount, readCount/5)
		}
		release()
		caller.requireValues("a=2")
	})
}

func TestFlushThatOutlastsItsClaimIsNotRepeated(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		stopLoops := c.startClosedLoops([]*member{caller}, 1, incrementValues("a"))
		nodePuts := owner.SuspendRequests(matchObjectPut)
		caller.commitValues(formatKeys("a/%d="+strings.Repeat("v", 4000), 30)...)
		c.waitForMatch(nodePuts)
		time.Sleep(7 * time.Second)
		nodePuts.ReleaseRequests()
		time.Sleep(3 * time.Second)
		stopLoops()
		owner.requireEvent("maintenance:flush")
		requireEqual(c.t, "lost flushes", owner.getCounter("maintenance:lost"), 0)
	}, withFixedLayout)
}

// The operator is not the owner, like a member that has lost the head during the split.
func TestPiecesOfOwnedHeadStayCoarse(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		stopLoops := c.startClosedLoops(c.openFleet(3).members, 2, incrementValues("a"))
		time.Sleep(2 * time.Second)
		stopLoops()
		c.splitAt("a5")
		requireEqual(c.t, "IsCoarse", [2]bool{c.loadHead("a").Load.IsCoarse, c.loadHead("a5").Load.IsCoarse}, [2]bool{true, true})
	}, withFixedLayout)
}

func withFixedLayout(settings *config.Config) { settings.LayoutWindow = time.Hour }
