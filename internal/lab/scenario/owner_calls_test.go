package scenario_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// countHeadReads returns how many partial views the owners were asked for during run.
func (f *fleet) countHeadReads(run func()) uint64 {
	initialCount := f.sumCounters("owner:read")
	run()
	return f.sumCounters("owner:read") - initialCount
}

// openObservingCaller returns a member that has seen a=1 and b=1 in replies of their owners.
func (c *cluster) openObservingCaller() (*fleet, *member) {
	f := c.openFleet(3)
	_, caller := f.selectRoles("a", "b")
	c.operator.commitValues("a=1")
	c.operator.commitValues("b=1")
	caller.requireValues("a=1", "b=1")
	time.Sleep(time.Second)
	return f, caller
}

func TestReadOfEarlierVersionsNeedsNoSecondPass(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f, caller := c.openObservingCaller()
		requireEqual(c.t, "head reads", f.countHeadReads(func() {
			requireEqual(c.t, "values", caller.readInOrder("a", "b", func() { c.operator.commitValues("a=2", "b2=2") }), [2]string{"1", "1"})
		}), 2)
	})
}

func TestReadOfLaterChangeTakesSecondPass(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*cluster)
		expected string
	}{
		"version": {func(c *cluster) { c.operator.commitValues("b=2") }, "2"},
		"intent":  {func(c *cluster) { c.commitWithoutResolving(putValues("b=2"), withDedicatedStatus, withLongExpiry) }, "2"},
		"deletion": {func(c *cluster) {
			c.operator.startTransaction(func(tx *ledger.Tx) error { tx.DeleteValue("b"); return nil }).requireCommit()
			c.flushHead("b")
		}, absent},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				_, caller := c.openObservingCaller()
				requireEqual(c.t, "values", caller.readInOrder("a", "b", func() {
					c.operator.commitValues("a=2")
					test.change(c)
				}), [2]string{"2", test.expected})
			})
		})
	}
}

// The version of c has a lower revision than the head that absorbs it had before the read.
func TestReadOfAbsorbedVersionTakesSecondPass(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		for range 20 {
			c.operator.commitValues("b=0")
		}
		_, caller := c.openObservingCaller()
		requireEqual(c.t, "values", caller.readInOrder("a", "c", func() {
			c.operator.commitValues("a=2")
			c.operator.commitValues("c=2")
			c.mergeHead("c")
		}), [2]string{"2", "2"})
	})
}

func TestParallelReadsOfOneHeadShareOnePartialView(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f, caller := c.openObservingCaller()
		c.operator.commitValues("a1=1", "a3=3")
		c.commitWithoutResolving(putValues("a2=2", "b=2", "b2=2"), withLongExpiry)
		requireEqual(c.t, "head reads", f.countHeadReads(func() {
			requireEqual(c.t, "result", <-caller.startReading("a1", "a3"), "a1=1 a3=3")
		}), 1)
		requireEqual(c.t, "revision reads", f.sumCounters("owner:revision_read"), 0)
	})
}

func TestPlanUsesOnlyRecentReplyOfOwner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f, caller := c.openObservingCaller()
		for _, expectedCount := range []uint64{1, 0, 0} {
			requireEqual(c.t, "head reads", f.countHeadReads(func() { caller.startTransaction(putValues("a=2")).requireCommit() }), expectedCount)
		}
	})
}

func TestSequentialWritersOfOneOwnerShareEveryPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const writerCount, commitCount, maxPutCount = 40, 20, 25 // Two alternating groups would need 40.
		f, caller := c.openObservingCaller()
		var group sync.WaitGroup
		for range writerCount {
			group.Go(func() {
				for range commitCount {
					if _, err := caller.RunTransaction(c.t.Context(), putValues("a=2")); err != nil {
						c.t.Error(err)
					}
				}
			})
			time.Sleep(10 * time.Microsecond)
		}
		group.Wait()
		bodies := map[string]bool{} // The copies of one PUT have the same body.
		for _, put := range f.findOwner(caller, "a").GetRequests(c.matchHead(scenario.MethodPut, "a")) {
			bodies[string(put.Body)] = true
		}
		if putCount := len(bodies); putCount > maxPutCount {
			c.t.Errorf("commitCount=%d per writer: putCount=%d, expected at most %d", commitCount, putCount, maxPutCount)
		}
	})
}

// A turn takes the PUTs of the Prewrite and of the Commit. A read of the key would add a third round trip.
func TestResolvePassesTurnWithItsVersion(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const duration = 20 * time.Second
		c.operator.commitValues("a=0")
		stopLoops := c.startClosedLoops(c.openFleet(4).members, 1, rewriteCounters("a"))
		time.Sleep(duration)
		commitCount, _ := stopLoops()
		c.requireCounter("a", commitCount, int(duration/(3*scenario.RoundTrip)))
	}, withDedicatedStatus)
}

func TestWidePartialViewHasEveryStatus(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openObservingCaller()
		partitions, expected := caller.getResolver().Partitions, c.loadHead("a").Statuses[0]
		view, err := partitions.LoadAllIntents(c.t.Context(), makeInternalKey("a"), partitions.RequireFresh())
		requireNoError(c.t, err)
		status, err := view.GetStatus(c.t.Context(), partitions.Objects, expected.Attempt)
		requireNoError(c.t, err)
		requireEqual(c.t, "status", status, expected)
	})
}

func TestPartialViewHasReadLocksOnlyOnRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openObservingCaller()
		c.commitWithoutResolving(func(tx *ledger.Tx) error {
			_, err := tx.GetValue("a")
			tx.PutValue("b", []byte("2"))
			return err
		}, withLongExpiry)
		partitions := caller.getResolver().Partitions
		for expectedCount, hasReadLocks := range []bool{false, true} {
			extent := head.Extent{Keys: keyrange.ForKey(makeInternalKey("a")), HasReadLocks: hasReadLocks}
			view, err := partitions.LoadExtent(c.t.Context(), extent, partitions.RequireFresh())
			requireNoError(c.t, err)
			requireEqual(c.t, "intentCount", len(view.Intents), expectedCount)
		}
	})
}
