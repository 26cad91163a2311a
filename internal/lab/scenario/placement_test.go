package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func TestMoveOfBusyHeadStartsNoLastingRace(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		c.operator.commitValues("a=0")
		stopLoops := c.startClosedLoops(f.members, 3, func(tx *ledger.Tx) error { tx.AddValue("a", 1); return nil })
		time.Sleep(3 * time.Second)
		owner := f.findOwner(f.members[0], "a")
		postedCount := f.sumCounters("combining:posted")
		requireNoError(c.t, admin.DrainMember(c.t.Context(), c.operator.DB, fmt.Sprintf("%016x", owner.getMesh().GetSelf())))
		owner.ClearRequests()
		time.Sleep(time.Second)
		commitCount, maxLatency := stopLoops()
		c.requireCounter("a", commitCount, 100)
		requireEqual(c.t, "moves", f.sumCounters("peer.health:moved"), 1)
		requireEqual(c.t, "PUTs of the former owner", len(owner.GetRequests(c.matchHead(scenario.MethodPut, "a"))), 0)
		requireEqual(c.t, "posted requests", f.sumCounters("combining:posted"), postedCount)
		requireAtMost(c.t, "maxLatency", maxLatency, 6*scenario.RoundTrip)
	}, withCombining)
}

func TestOwnerWithFaultyStoreConnectionLosesItsHead(t *testing.T) {
	for name, injectFault := range map[string]func(owner *member){
		"PUTs get no reply":    func(owner *member) { owner.SuspendRequests(matchPut) },
		"all replies are late": func(owner *member) { owner.DelayReplies(scenario.MatchAll, 500*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				ranked := c.openFleet(4).rankMembers("a")
				runOpenLoop(ranked[1:], 20*time.Millisecond, time.Second, putKeysBelow("a"))
				injectFault(ranked[0])
				latencies := runOpenLoop(ranked[1:], 20*time.Millisecond, 2*time.Second, putKeysBelow("a"))
				requireAtMost(c.t, "latency at the fault", slices.Max(latencies), 1200*time.Millisecond)
				requireRoundTrips(c.t, runOpenLoop(ranked[1:], 20*time.Millisecond, 6*time.Second, putKeysBelow("a")), 3)
			}, withCombining)
		})
	}
}

func TestFlappingOwnerDelaysNoCallerForLong(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		ranked := c.openFleet(5).rankMembers("a")
		runOpenLoop(ranked, 20*time.Millisecond, 3*time.Second, putKeysBelow("a"))
		for second := range 22 {
			time.AfterFunc(time.Duration(second)*time.Second, func() { ranked[0].SetCut(second%2 == 0, second%2 == 0) })
		}
		runOpenLoop(ranked, 20*time.Millisecond, 8*time.Second, putKeysBelow("a"))
		latencies := runOpenLoop(ranked, 20*time.Millisecond, 6*time.Second, putKeysBelow("a"))
		requireAtMost(c.t, "p98 with the calls of the former owner", latencies[len(latencies)*98/100], 500*time.Millisecond)
		requireRoundTrips(c.t, runOpenLoop(ranked[1:], 20*time.Millisecond, 6*time.Second, putKeysBelow("a")), 4)
	}, withCombining)
}

// The owner's queue has a forwarded request at every instant, and so at that of the move.
func TestFormerOwnerReturnsQueuedRequestToItsCaller(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, _ := c.openFleet(4).selectRoles("a")
		start, self := c.loadHead("a").Keys.Start, owner.getMesh().GetSelf()
		route, drained := owner.getResolver().Partitions.Peers.NewRoute(start, func() {}), make(chan error, 1)
		go func() { drained <- admin.DrainMember(c.t.Context(), c.operator.DB, fmt.Sprintf("%016x", self)) }()
		for deadline := time.Now().Add(waitTimeout); ; {
			queued := delivery.NewPending(&head.Request{Kind: head.KindCommit})
			queued.IsForwarded, queued.EnqueuedAt = true, time.Now()
			route.ForwardRequests(nil, []*delivery.Pending{queued})
			time.Sleep(scenario.RoundTrip)
			synctest.Wait()
			if ownerID, _ := owner.getMesh().FindOwner(peer.HashHead(start)); ownerID != self || time.Now().After(deadline) {
				requireEqual(c.t, "IsHealthy", owner.getMesh().IsHealthy(), true)
				route.ForwardRequests(nil, []*delivery.Pending{queued})
				requireErrorIs(c.t, queued.Err, mesh.ErrUnavailable)
				break
			}
			queued.SetOutcome(head.Outcome{Code: head.CodeDone}, nil)
			route.ReleaseRequest(queued)
		}
		requireNoError(c.t, waitForChannel(c.t, "drain", drained))
	})
}

func TestClosingOwnerHandsOverItsCachedNodes(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues(makePairs(formatKeys("a%03d", 100), "1")...)
		c.compactDatabase()
		f := c.openFleet(4, withFixedSlices)
		owner, caller := f.selectRoles("a")
		for range 150 {
			caller.requireValues("a050=1")
		}
		requireNoError(c.t, owner.Close(c.t.Context()))
		successor := f.findOwner(caller, "a")
		missCount := successor.getCounter("cache.lookups:node_miss")
		caller.requireValues("a050=1")
		requireEqual(c.t, "nodes that the successor lacked", successor.getCounter("cache.lookups:node_miss")-missCount, 0)
		requireEqual(c.t, "moves", f.sumCounters("peer.health:moved"), 1)
	}, withSmallNodes)
}
