package scenario_test

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

var waiterCount = flag.Int("waiter-count", 2000, "count of waits on one key in TestWaitsOnOneKeyShareTheirRequests")

func TestWaitsOnOneKeyShareTheirRequests(t *testing.T) {
	const instanceCount, maxRequestCountPerInstance = 4, 10
	for _, hasPeers := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			instances := c.openInstances(instanceCount)
			if hasPeers {
				for index, m := range c.openFleet(instanceCount).members {
					instances[index] = m.instance
				}
			}
			countRequests := func() (getCount, callCount uint64) {
				for _, i := range instances {
					getCount, callCount = getCount+i.getCounter("store.requests:get"), callCount+i.getCounter("owner:read")
				}
				return getCount, callCount
			}
			var results []<-chan error
			for _, i := range instances {
				results = append(results, i.startWaiting(slices.Repeat([]string{"a"}, *waiterCount/instanceCount)...))
			}
			initialGetCount, initialCallCount := countRequests()
			instances[0].commitValues("a=done")
			time.Sleep(350 * time.Millisecond)
			for _, result := range results {
				c.requireWakeUps(result, *waiterCount/instanceCount, 0)
			}
			getCount, callCount := countRequests()
			getCount, callCount = getCount-initialGetCount, callCount-initialCallCount
			if c.t.Logf("hasPeers=%t: %d GETs, %d reads at the owner", hasPeers, getCount, callCount); getCount+callCount > instanceCount*maxRequestCountPerInstance {
				c.t.Errorf("expected at most %d requests per instance", maxRequestCountPerInstance)
			}
		})
	}
}

func TestWaitsReturnToSubscriptionsAfterSplitAndMerge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		_, caller := f.selectRoles("a")
		query, results := ledger.Query{Start: "a1", End: "a9"}, make(chan error, 2)
		go func() { results <- caller.WaitForChange(c.t.Context(), query) }()
		go func() {
			results <- caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
				entries, err := tx.GetRange(query)
				return len(entries) > 0, err
			})
		}()
		requireNoPolls := func() {
			time.Sleep(3 * time.Second)
			readCount := f.sumCounters("owner:read")
			c.requireWakeUps(results, 0, 3*time.Second)
			requireEqual(c.t, "reads at owners", f.sumCounters("owner:read"), readCount)
		}
		requireNoPolls()
		c.splitAt("a3")
		requireNoPolls()
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), c.loadHead("a3")))
		requireNoPolls()
		caller.commitValues("a5=1")
		c.requireWakeUps(results, 2, 350*time.Millisecond)
	})
}

func getHeapSize() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Each wait reads another revision of a head of 12 KiB.
func TestWaitRetainsNoRevision(t *testing.T) {
	const waitCount, maxWaitSize = 300, 6 << 10
	runScenario(t, threePartitions, func(c *cluster) {
		padding, waiter := strings.Repeat("x", 4000), c.openInstance()
		c.operator.commitValues("a1="+padding, "a2="+padding, "a3="+padding)
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		for index := range waitCount {
			go func() { _ = waiter.WaitForChange(ctx, ledger.Query{Start: fmt.Sprint("a", index), End: "b5"}) }()
			c.rewriteHead(c.loadHead("a"))
		}
		runningSize := getHeapSize()
		cancel()
		time.Sleep(time.Second)
		if size := (runningSize - getHeapSize()) / waitCount; size > maxWaitSize {
			c.t.Errorf("a wait holds %d bytes of heap, expected at most %d", size, maxWaitSize)
		}
	})
}

func TestOwnerNotifiesOfEveryKindOfChange(t *testing.T) {
	deleteRange := func(tx *ledger.Tx) error {
		tx.DeleteRange(ledger.KeyRange{Prefix: "a/"})
		return nil
	}
	appendEvent := func(tx *ledger.Tx) error {
		tx.AppendValue("a/log/", nil)
		return nil
	}
	singleKey, log := ledger.Query{Start: "a/key", End: "a/key\x00"}, ledger.Query{Prefix: "a/log/@"}
	for name, test := range map[string]struct {
		query  ledger.Query
		change closure
	}{
		"put": {singleKey, putValues("a/key=2")}, "range deletion": {singleKey, deleteRange}, "append": {log, appendEvent},
	} {
		for form, isResolved := range map[string]bool{"version": true, "intent": false} {
			t.Run(name+"/"+form, func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					const waitCount = 3
					_, caller := c.openFleet(3).selectRoles("a")
					c.operator.commitValues("a/key=1")
					results, cancelled := make(chan error, waitCount), make(chan error, waitCount)
					ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
					defer cancel()
					for range waitCount {
						go func() { cancelled <- caller.WaitForChange(ctx, test.query) }()
						go func() { results <- caller.WaitForChange(c.t.Context(), test.query) }()
					}
					c.requireWakeUps(results, 0, 5*time.Second)
					requireEqual(c.t, "cancelled waits", len(cancelled), waitCount)
					if isResolved {
						c.operator.commitTransaction(test.change)
					} else {
						c.commitWithoutResolving(test.change, withDedicatedStatus, withLongExpiry)
					}
					c.requireWakeUps(results, waitCount, 600*time.Millisecond)
				})
			})
		}
	}
}

func TestWaitAfterWakeUpTakesNoReadAndReturnsNoStaleValue(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3, ledger.WithPollInterval(10*time.Second))
		owner, caller := f.selectRoles("a")
		results := caller.startWaiting("a")
		owner.commitValues("a=waiting")
		c.requireWakeUps(results, 0, time.Second)
		readCount := f.sumCounters("owner:read")
		ctx, cancel := context.WithCancel(c.t.Context())
		readValueOnce := func(ctx context.Context, isDone bool) (value string, err error) {
			err = caller.WaitUntil(ctx, func(tx *ledger.ReadTx) (_ bool, err error) {
				value, err = readValue(tx, "a")
				cancel()
				return isDone, err
			})
			return value, err
		}
		_, err := readValueOnce(ctx, false)
		requireErrorIs(c.t, err, context.Canceled)
		requireEqual(c.t, "reads at the owner", f.sumCounters("owner:read"), readCount)

		c.operator.commitValues("a=bypassed") // The owner notices that after a poll interval.
		value, err := readValueOnce(c.t.Context(), true)
		requireNoError(c.t, err)
		requireEqual(c.t, "value", value, "bypassed")
	})
}

func TestWaitsOnStalledPartitionBlockNoOthers(t *testing.T) {
	for _, hasPeers := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			keys := formatKeys("a%03d", 3*policy.MaxWaitRunCount)
			c.operator.commitValues(append(makePairs(keys, "done"), "b=done")...)
			waiter := c.openInstance()
			if hasPeers {
				waiter = c.openFleet(1).members[0].instance
			}
			time.Sleep(5 * time.Second)
			stalled := waiter.SuspendRequests(c.matchHead(scenario.MethodGet, "a"))
			delayed := waiter.startWaiting(keys...)
			c.requireWakeUps(waiter.startWaiting("b"), 1, 3*time.Second)
			c.requireWakeUps(delayed, 0, time.Minute)
			stalled.ReleaseRequests()
			c.requireWakeUps(delayed, len(keys), 10*time.Second)
		})
	}
}

func TestWaitsAreDeferredAgainAfterTimeoutOfTheirBatch(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		keys := formatKeys("a%03d", 3*policy.MaxWaitRunCount)
		waiter := c.openFleet(1).members[0].instance
		time.Sleep(5 * time.Second)
		stalled, results := waiter.SuspendRequests(c.matchHead(scenario.MethodGet, "a")), make(chan error, len(keys))
		var runningCount atomic.Int64
		for _, key := range keys {
			go func() {
				results <- waiter.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					return true, getError(readValue(tx, key))
				})
			}()
		}
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			if synctest.Wait(); runningCount.Load() > policy.MaxWaitReadCount {
				c.t.Errorf("runningCount=%d, expected at most %d", runningCount.Load(), policy.MaxWaitReadCount)
				break
			}
		}
		stalled.ReleaseRequests()
		c.requireWakeUps(results, len(keys), 20*time.Second)
	})
}

func TestWaitsOfIsolatedInstanceShareOnePollPerHead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const duration, maxGetCount = 3 * time.Second, 36
		_, caller := c.openFleet(3).selectRoles("a")
		results := caller.startWaiting(formatKeys("a%03d", 3*policy.MaxWaitRunCount)...)
		caller.SetCut(true, true)
		time.Sleep(6 * time.Second)
		caller.ClearRequests()
		time.Sleep(duration)
		if getCount := len(caller.GetRequests(c.matchHead(scenario.MethodGet, "a"))); getCount > maxGetCount {
			c.t.Errorf("getCount=%d in %v, expected at most %d", getCount, duration, maxGetCount)
		}
		c.operator.commitValues("a007=done")
		c.requireWakeUps(results, 1, policy.SubscriptionRenewal)
	})
}
