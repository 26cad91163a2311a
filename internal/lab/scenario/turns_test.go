package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// rewriteCounters reads and increments each key.
func rewriteCounters(keys ...string) closure {
	return func(tx *ledger.Tx) error {
		for _, key := range keys {
			value, err := tx.GetValue(key)
			if err != nil && !errors.Is(err, ledger.ErrNotFound) {
				return err
			}
			count, _ := strconv.Atoi(string(value)) // An absent key is 0.
			tx.PutValue(key, []byte(strconv.Itoa(count+1)))
		}
		return nil
	}
}

// startClosedLoops runs loopCount closed-loop writers on each member, until stopLoops is called.
func (c *cluster) startClosedLoops(members []*member, loopCount int, run closure) (stopLoops func() (commitCount int, maxLatency time.Duration)) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var commitCount int
	var maxLatency time.Duration
	var isStopped bool
	for index := range loopCount * len(members) {
		group.Go(func() {
			for isOver := false; !isOver; {
				startedAt := time.Now()
				_, err := members[index%len(members)].RunTransaction(c.t.Context(), run)
				if err != nil && c.t.Context().Err() == nil {
					c.t.Errorf("writer %d: %v", index, err)
				}
				mutex.Lock()
				commitCount, maxLatency, isOver = commitCount+1, max(maxLatency, time.Since(startedAt)), isStopped || err != nil
				mutex.Unlock()
			}
		})
	}
	c.t.Cleanup(group.Wait)
	return func() (int, time.Duration) {
		mutex.Lock()
		isStopped = true
		mutex.Unlock()
		group.Wait()
		return commitCount, maxLatency
	}
}

func (c *cluster) requireCounter(key string, commitCount, minCount int) {
	c.t.Helper()
	if c.requireValues(key + "=" + strconv.Itoa(commitCount)); commitCount < minCount {
		c.t.Errorf("commitCount=%d, expected at least %d", commitCount, minCount)
	}
}

// A head takes 60 PUTs in 3 s, so more commits than that have shared PUTs.
func TestClosuresOfAllMembersShareAPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		stopLoops := c.startClosedLoops(c.openFleet(12).members, 1, rewriteCounters("a"))
		time.Sleep(3 * time.Second)
		commitCount, maxLatency := stopLoops()
		c.requireCounter("a", commitCount, 300)
		requireAtMost(c.t, "maxLatency", maxLatency, 700*time.Millisecond)
	})
}

func TestClosuresWithSeveralReadsCommitInOrder(t *testing.T) {
	for name, run := range map[string]closure{
		"two keys": rewriteCounters("a", "a2"),
		"version": func(tx *ledger.Tx) error {
			if entry, err := tx.GetEntry("a"); err != nil || entry.Timestamp == 0 {
				return errors.Join(err, errors.New("the entry has no timestamp"))
			}
			return rewriteCounters("a")(tx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("a=0")
				stopLoops := c.startClosedLoops(c.openFleet(8).members, 1, run)
				time.Sleep(6 * time.Second)
				commitCount, maxLatency := stopLoops()
				c.requireCounter("a", commitCount, 24)
				requireAtMost(c.t, "maxLatency", maxLatency, 4*time.Second)
			})
		})
	}
}

func TestStalledClosureLosesItsTurnWithinMilliseconds(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(6)
		c.operator.commitValues("a=0")
		stopLoops := c.startClosedLoops(f.members, 2, rewriteCounters("a"))
		time.Sleep(time.Second)
		earlierCount, _ := stopLoops()
		stopLoops = c.startClosedLoops(f.members, 2, rewriteCounters("a"))
		stall := sync.OnceFunc(func() { time.Sleep(800 * time.Millisecond) })
		stalled := f.members[0].startTransaction(func(tx *ledger.Tx) error {
			defer stall()
			return rewriteCounters("a")(tx)
		})
		stalled.requireCommit()
		commitCount, maxLatency := stopLoops()
		requireEqual(c.t, "runCount", stalled.runCount, 2)
		c.requireCounter("a", earlierCount+commitCount+1, 0)
		requireAtMost(c.t, "maxLatency", maxLatency, 160*time.Millisecond)
	})
}

// The queue of waiters never empties, so the closures after the rejected one would pass its value on forever.
func TestChainRestartsAfterRejectedCommit(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(6)
		c.operator.commitValues("a=0", "a2=taken")
		stopLoops := c.startClosedLoops(f.members, 10, func(tx *ledger.Tx) error {
			defer time.Sleep(4 * time.Millisecond)
			return rewriteCounters("a")(tx)
		})
		time.Sleep(time.Second)
		f.members[0].requireFailure(ledger.ErrKeyExists, func(tx *ledger.Tx) error {
			tx.InsertValue("a2", nil)
			return rewriteCounters("a")(tx)
		})
		time.Sleep(2 * time.Second)
		commitCount, maxLatency := stopLoops()
		c.requireCounter("a", commitCount, 550)
		requireAtMost(c.t, "maxLatency", maxLatency, time.Second)
	})
}

// The sum of a queued add changes when its PUT loses a race, and its transaction ID does not.
func TestClosureNeverReadsPredictedSum(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		writer.commitValues("a=0")
		first, second := writer.startTransaction(rewriteCounters("a")), writer.startTransaction(rewriteCounters("a"))
		first.requireCommit()
		second.requireCommit()
		put := writer.SuspendRequests(matchPut)
		add := writer.startTransaction(incrementValues("a"))
		<-put.GetMatched()
		c.operator.commitValues("a=100")
		rewrite := writer.startTransaction(rewriteCounters("a"))
		time.Sleep(200 * time.Millisecond)
		put.ReleaseRequests()
		add.requireCommit()
		rewrite.requireCommit()
		c.requireValues("a=102")
	})
}

// No PUT of the caller replaces the revision that it has cached during the call.
func TestRetryIgnoresCachedRevisionThatOwnerHasReplaced(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		interfere := sync.OnceFunc(func() {
			caller.loadView(makeInternalKey("a"))
			owner.commitValues("a=10")
		})
		rewrite := caller.startTransaction(func(tx *ledger.Tx) error {
			interfere()
			return rewriteCounters("a")(tx)
		})
		rewrite.requireCommit()
		requireEqual(c.t, "runCount", rewrite.runCount, 1)
		c.requireValues("a=11")
	})
}

// A load with the zero Freshness accepts any cached revision, so the owner's reply must evict the superseded one.
func TestOwnerReplyEvictsSupersededRevision(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		key, partitions := makeInternalKey("a"), caller.getResolver().Partitions
		supersededRevision := caller.loadView(key).Revision
		owner.commitValues("a=10")
		ownerView, err := partitions.LoadAllIntents(c.t.Context(), key, partitions.RequireFresh())
		requireNoError(c.t, err)
		requireEqual(c.t, "ownerView.IsPartial()", ownerView.IsPartial(), true)
		requireEqual(c.t, "ownerView.Revision > supersededRevision", ownerView.Revision > supersededRevision, true)
		view, err := partitions.LoadHead(c.t.Context(), key, partition.Freshness{})
		requireNoError(c.t, err)
		requireEqual(c.t, "view.Revision >= ownerView.Revision", view.Revision >= ownerView.Revision, true)
	})
}

// One commit takes about five round trips, so a writer that waits for each other one once needs about 2 s.
func TestClosuresOnTwoHotPartitionsCommitInOrder(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		members := c.openFleet(8).members
		stopLoops := c.startClosedLoops(members, 1, rewriteCounters("a", "b"))
		time.Sleep(4 * time.Second)
		earlierCount, _ := stopLoops() // These have raced until each knew the key to be hot.
		stopLoops = c.startClosedLoops(members, 1, rewriteCounters("a", "b"))
		time.Sleep(6 * time.Second)
		commitCount, maxLatency := stopLoops()
		c.requireCounter("b", earlierCount+commitCount, 40)
		requireAtMost(c.t, "maxLatency", maxLatency, 4*time.Second)
	})
}

// As an intent, the hot add would allow one commit in two round trips.
func TestHotAddAtOwnerIsInTheCommit(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		var lastID atomic.Int64
		stopLoops := c.startClosedLoops(c.openFleet(4).members, 5, func(tx *ledger.Tx) error {
			coldKey := fmt.Sprint("b", lastID.Add(1))
			return incrementValues("a", coldKey, coldKey+"/2")(tx)
		})
		time.Sleep(3 * time.Second)
		commitCount, _ := stopLoops()
		c.requireCounter("a", commitCount, 200)
	})
}

func TestClosureAmongAddsNeedsNoLock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		_, caller := f.selectRoles("a")
		stopLoops := c.startClosedLoops(f.members, 5, incrementValues("a"))
		time.Sleep(time.Second)
		caller.requireCommitWithin(10, rewriteCounters("a"))
		commitCount, _ := stopLoops()
		c.requireCounter("a", commitCount+1, 200)
		requireEqual(c.t, "attempts with locks", caller.getCounter("attempts:locked"), 0)
	})
}

// The callers outnumber the handlers of the owner, and their key commits 20 times per second.
func TestWaitersForOneKeyLeaveHandlersForOtherKeys(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		members := c.openFleet(8).members
		var group sync.WaitGroup
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		for index := range 4 * overload.MaxTurnWaiterCount {
			group.Go(func() {
				_, _ = members[index%len(members)].RunTransaction(ctx, func(tx *ledger.Tx) error { // Most reach their deadline.
					defer time.Sleep(50 * time.Millisecond)
					return rewriteCounters("a")(tx)
				})
			})
			time.Sleep(time.Millisecond)
		}
		for _, m := range members {
			requireEqual(c.t, "refusedCount", m.getCounter("peer.calls:overloaded"), 0)
		}
		members[0].commitValues("a2=1")
		group.Wait()
	})
}
