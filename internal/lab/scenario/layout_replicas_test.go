package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// assignReplica gives every member a slice map in which replica has all keys of key's head. It returns that slice.
func (f *fleet) assignReplica(key string, replica *member) slicing.Slice {
	slice := slicing.Slice{Keys: f.loadHead(key).Keys, Units: []uint64{replica.findUnit()}}
	for _, m := range f.members {
		m.getPeers().SliceMaps.StoreSliceMap(slice.Keys.Start, slicing.Map{}.ReplaceSlices([]slicing.Slice{slice}, 0, nil))
	}
	return slice
}

// The lower head's owner writes the Absorb, and cannot also serve the reads of all replicas of the upper head.
func TestReadsOfMergingHeadStayWithItsReplicas(t *testing.T) {
	for _, hasLowerReplica := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLowerReplica=", hasLowerReplica), func(t *testing.T) {
			runScenario(t, []string{"b"}, func(c *cluster) {
				c.operator.commitValues("a=1", "b=1")
				f := c.openFleet(5, withFixedSlices)
				lowerOwner, caller := f.selectRoles("a", "b")
				others := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == lowerOwner || m == caller })
				if hasLowerReplica {
					f.assignReplica("a", others[0])
				}
				upperSlice, merger := f.assignReplica("b", others[1]), c.openInstance()
				absorb := merger.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
				merged := merger.startBusyMerge("a", "b")
				c.waitForMatch(absorb)
				caller.requireValues("b=1")
				lowerOwner.requireValues("b=1")
				requireEqual(c.t, "reads at owners before the Absorb", f.sumCounters("owner:read"), 0)
				absorb.ReleaseRequests()
				requireNoError(c.t, waitForChannel(c.t, "merge", merged))
				c.operator.commitValues("b=2")
				for range 3 {
					caller.requireValues("b=2")
					time.Sleep(time.Second)
				}
				requireEqual(c.t, "reads at owners after the Absorb", f.sumCounters("owner:read"), 0)
				inherited := caller.getPeers().SliceMaps.GetSliceMap(c.loadHead("b").Keys.Start).Slices
				if len(inherited) != 2 || !slices.Equal(inherited[1].Units, upperSlice.Units) {
					c.t.Errorf("slices=%v after the merge, expected 2 with upperSlice=%v", inherited, upperSlice)
				}
			})
		})
	}
}

// Every caller lacks the new head's map at first, so its owner would get the reads of all replicas.
func TestReadsOfSplitHeadStayWithItsReplicas(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=1", "a7=1")
		f := c.openReplicaFleet()
		c.splitAt("a4")
		c.operator.commitValues("a7=2")
		for _, m := range f.members {
			m.requireValues("a7=2")
			m.requireValues("a1=1")
		}
		requireEqual(c.t, "reads at owners", f.sumCounters("owner:read"), 0)
	})
}
