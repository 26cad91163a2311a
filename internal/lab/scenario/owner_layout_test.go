package scenario_test

import (
	"fmt"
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
		absorb := merger.HoldRequests(c.matchHead(scenario.MethodPut, "a"))
		go func() { _ = merger.getResolver().Partitions.MergeHead(c.t.Context(), view) }() // It ends with the test.
		c.waitForMatch(absorb)
		caller.commitValues("b2=1")
		owner.requireEvent("maintenance:merge")
		requireEqual(c.t, "nodes written by the caller", caller.getCounter("maintenance:node_written"), 0)
		requireEqual(c.t, "entries", c.openInstance().scanDatabase(), "a=1 b1=1 b2=1")
	})
}
