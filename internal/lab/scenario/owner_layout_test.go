package scenario_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func (f *fleet) sumCounters(name string) (sum uint64) {
	for _, m := range f.members {
		sum += m.getCounter(name)
	}
	return sum
}

// putSpreadKeys returns a closure that writes one key per call, in turn in each of three key ranges.
func putSpreadKeys() closure {
	var callCount atomic.Int64
	return func(tx *ledger.Tx) error {
		index := callCount.Add(1)
		return putValues(fmt.Sprintf("%c-%02d=1", 'a'+index%3, index%31))(tx)
	}
}

func TestOwnersMergePartitionsBelowTargetDemand(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=2", "c=3")
		f := c.openFleet(3, func(settings *config.Config) { settings.LayoutWindow, settings.MergeDelay = time.Second, time.Hour })
		stopLoops := c.startClosedLoops(f.members, 2, putSpreadKeys())
		time.Sleep(45 * time.Second)
		stopLoops()
		requireEqual(c.t, "partition count", c.countUserPartitions(), 1)
		requireEqual(c.t, "split count", f.sumCounters("maintenance:split"), 0)
		c.requireValues("a=1", "b=2", "c=3")
		c.requireIntact()
	})
}

func TestOwnersSplitPartitionsAboveTargetDemandWithoutOscillation(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3, func(settings *config.Config) {
			settings.TargetDemand, settings.LayoutWindow, settings.MergeDelay = 20, 2*time.Second, time.Hour
		})
		// The rate is constant. That of closed loops would rise with each split.
		run := putSpreadKeys()
		commitFor := func(duration time.Duration) {
			const interval = 5 * time.Millisecond
			calls := make([]*call, duration/interval)
			for index := range calls {
				calls[index] = f.members[index%len(f.members)].startTransaction(run)
				time.Sleep(interval)
			}
			for _, started := range calls {
				_, err := started.waitForResult()
				requireErrorIs(c.t, err, nil)
			}
		}
		commitFor(15 * time.Second)
		splitCount := f.sumCounters("maintenance:split")
		commitFor(30 * time.Second)
		if partitionCount := c.countUserPartitions(); partitionCount < 6 {
			c.t.Fatalf("partition count = %d, expected at least 6", partitionCount)
		}
		requireEqual(c.t, "split count at constant load", f.sumCounters("maintenance:split"), splitCount)
		c.requireIntact()
	})
}

func TestOnlyOwnerTakesOverMerge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b1=1")
		f := c.openFleet(3)
		owner, caller := f.selectRoles("b")
		merger, view := c.openInstance(), c.loadHead("b")
		absorb := merger.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		go func() { _ = merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), view) }() // It ends with the test.
		c.waitForMatch(absorb)
		caller.commitValues("b2=1")
		owner.requireEvent("maintenance:merge")
		requireEqual(c.t, "nodes written by the caller", caller.getCounter("maintenance:node_written"), 0)
		requireEqual(c.t, "entries", c.openInstance().scanDatabase(), "a=1 b1=1 b2=1")
	})
}

// runLoadInBothModes calls run with a function that commits 100 times per second on 4 instances.
func runLoadInBothModes(t *testing.T, boundaries []string, run func(c *cluster, commitFor func(time.Duration, func(index int) closure))) {
	for _, hasOwners := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOwners=", hasOwners), func(t *testing.T) {
			runScenario(t, boundaries, func(c *cluster) {
				var members []*member
				if hasOwners {
					members = c.openFleet(4, withOwnerLayout(60)).members
				} else {
					for _, opened := range c.openInstances(4, withCombining, withOwnerLayout(60)) {
						members = append(members, &member{instance: opened})
					}
				}
				run(c, func(duration time.Duration, getClosure func(int) closure) {
					runOpenLoop(members, 10*time.Millisecond, duration, getClosure)
				})
			})
		})
	}
}

func TestBoundaryThroughEveryTransactionIsMergedAway(t *testing.T) {
	runLoadInBothModes(t, []string{"b"}, func(c *cluster, commitFor func(time.Duration, func(int) closure)) {
		const commitCount = 1000
		commitFor(10*time.Second, func(int) closure {
			return joinClosures(appendValue("a/", "event"), appendValue("b/", "event"))
		})
		requireEqual(c.t, "partition count", c.countUserPartitions(), 1)
		requireEqual(c.t, "entry count", len(strings.Fields(c.operator.scanDatabase())), 2*commitCount)
		c.requireIntact()
	})
}

// The random idempotency record is the lowest key of each commit, and the rate is above the threshold of a split.
func TestBusyTenantWithIdempotencyKeysStaysInOnePartition(t *testing.T) {
	runLoadInBothModes(t, nil, func(c *cluster, commitFor func(time.Duration, func(int) closure)) {
		commitFor(4*time.Second, func(index int) closure {
			id := fmt.Sprintf("%04d", index*7919%10007)
			return joinClosures(insertValue("acme/idempotency/"+id, "1"), appendValue("acme/log/", "event"), insertValue("acme/record/"+id, "1"))
		})
		requireEqual(c.t, "partition count", c.countUserPartitions(), 1)
	})
}
