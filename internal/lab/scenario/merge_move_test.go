package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// storeMove stores an assignment that moves the head that starts at key to an idle member, and returns that member. It takes no time.
func (f *fleet) storeMove(assignmentName, key string) *member {
	object, err := f.store.GetObject(f.t.Context(), assignmentName, objectstore.NoETag)
	requireNoError(f.t, err)
	next, err := placement.DecodeAssignment(object.Body)
	requireNoError(f.t, err)
	destination := f.members[slices.IndexFunc(f.members, func(m *member) bool {
		return !slices.ContainsFunc(next.Units, func(unit placement.Unit) bool { return unit.Member == m.getMesh().GetSelf() })
	})]
	index := slices.IndexFunc(next.Units, func(unit placement.Unit) bool { return unit.ID == peer.HashHead(makeInternalKey(key)) })
	next.Version, next.Units[index].Member = next.Version+1, destination.getMesh().GetSelf()
	_, err = f.store.PutObject(f.t.Context(), assignmentName, placement.EncodeAssignment(next), object.ETag)
	requireNoError(f.t, err)
	return destination
}

// suspendCoordinatorUntil returns after trigger, while the coordinator's GET of the assignment
// is suspended. It releases each earlier GET before the coordinator's round times out.
func (f *fleet) suspendCoordinatorUntil(assignmentName string, trigger *scenario.Rule) (resumeCoordinator func()) {
	resumeCoordinator = func() {}
	for range 10 {
		var rules []*scenario.Rule
		for _, m := range f.members {
			rules = append(rules, m.SuspendRequests(func(request scenario.Request) bool { return matchGet(request) && request.Name == assignmentName }))
		}
		resumeCoordinator()
		resumeCoordinator = func() {
			for _, rule := range rules {
				rule.ReleaseRequests()
			}
		}
		select {
		case <-trigger.GetMatched():
			trigger.ReleaseRequests()
			return resumeCoordinator
		case <-time.After(2 * time.Second):
		}
	}
	f.t.Fatal("trigger has matched no request")
	return nil
}

// suspendCopiedMark suspends the PUT with which the owner of the head that starts at key sets IsCopied.
func (f *fleet) suspendCopiedMark(key string) *scenario.Rule {
	matchHeadPut := f.matchHead(scenario.MethodPut, key)
	return f.findOwner(f.members[0], key).SuspendRequests(func(request scenario.Request) bool {
		if !matchHeadPut(request) {
			return false
		}
		h, _, err := head.DecodeHead(makeInternalKey(key), request.Body)
		return err == nil && h.IsCopied
	})
}

// The merger marks the upper head as copied about three round trips before its Freeze, and seven before its Absorb ends.
func TestMoveDuringMergeDelaysNoWriteFurther(t *testing.T) {
	for _, movedStart := range []string{"", "b"} {
		for _, moveDelay := range []time.Duration{0, 3 * scenario.RoundTrip, 6 * scenario.RoundTrip} {
			t.Run(fmt.Sprintf("movedStart=%q,moveDelay=%v", movedStart, moveDelay), func(t *testing.T) {
				runScenario(t, []string{"b"}, func(c *cluster) {
					f := c.openFleet(4, withOwnerLayout(250), withDedicatedStatus)
					latencies := make(chan []time.Duration, 1)
					go func() {
						latencies <- runOpenLoop(f.members, 20*time.Millisecond, 15*time.Second, putKeysBelow("a", "b"))
					}()
					time.Sleep(3 * time.Second)
					assignmentName := c.operator.getResolver().Partitions.Directory.Names.GetAssignmentName()
					resumeCoordinator := f.suspendCoordinatorUntil(assignmentName, f.suspendCopiedMark("b"))
					time.Sleep(moveDelay)
					destination := f.storeMove(assignmentName, movedStart).getMesh()
					previousHandoverTime := destination.GetHandoverTime()
					resumeCoordinator()
					requireRoundTrips(c.t, <-latencies, 2+2+3)
					requireEqual(c.t, "partition count", c.countUserPartitions(), 1)
					requireEqual(c.t, "hasMoved", destination.GetHandoverTime() > previousHandoverTime, true)
				}, withSmallNodes)
			})
		}
	}
}

// A remaining intent would delay the next write of its key by a wait and a status lookup.
func TestDeferredResolveFollowsItsKeyToAnotherHead(t *testing.T) {
	for name, changeRange := range map[string]func(c *cluster, owner, caller *member){
		"merge found by a PUT": func(c *cluster, _, caller *member) {
			c.mergeBusyHead("a", "b")
			caller.commitValues("b1=2")
		},
		"merge found by a GET": func(c *cluster, owner, _ *member) {
			c.mergeBusyHead("a", "b")
			requireNoError(c.t, getError(owner.getResolver().Partitions.LoadHeadByStart(c.t.Context(), makeInternalKey("b"))))
		},
		"split": func(c *cluster, _, caller *member) {
			c.splitAt("b3")
			caller.commitValues("b1=2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, []string{"b"}, func(c *cluster) {
				owner, caller := c.openFleet(3, withDedicatedStatus, withLongExpiry).selectRoles("b")
				caller.commitValues("b5=1")
				attempt := c.loadHead("b5").Intents[0].Attempt
				changeRange(c, owner, caller)
				time.Sleep(4 * scenario.RoundTrip)
				caller.commitValues("b6=1")
				requireEqual(c.t, "hasIntent", c.loadHead("b5").Head.FindIntent(attempt.ID) != nil, false)
				c.requireHistory("b5", "1")
			})
		})
	}
}
