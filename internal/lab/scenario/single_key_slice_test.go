package scenario_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The replica of a slice with one key answers the last entry of a listing as a point read, whose reply points to a leaf with other keys too.
func TestListingAcrossSliceOfOneKeyHasOnlyNewestVersions(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=old", "a2=old", "a5=old", "a7=old", "a8=old")
		c.flushHead("a")
		pairs := []string{"a1=new", "a2=new", "a5=new", "a7=new", "a8=new"}
		c.operator.commitValues(pairs...)
		f := c.openReplicaFleet()
		keys, single := f.loadHead("a").Keys, keyrange.ForKey(makeInternalKey("a5"))
		f.caller.getPeers().SliceMaps.StoreSliceMap(keys.Start, f.caller.getPeers().SliceMaps.GetSliceMap(keys.Start).ReplaceSlices([]slicing.Slice{
			{Keys: keyrange.Range{Start: keys.Start, End: single.Start}, Units: []uint64{f.lower.findUnit()}},
			{Keys: single, Units: []uint64{f.upper.findUnit()}},
			{Keys: keyrange.Range{Start: single.End, End: keys.End}, Units: []uint64{f.lower.findUnit()}},
		}, 0, func() uint64 { return 0 }))
		for _, isReverse := range []bool{false, true} {
			for limit := 1; limit <= len(pairs); limit++ {
				entries, err := f.caller.GetRange(c.t.Context(), ledger.Query{Start: "a", End: "a9", Limit: limit, Reverse: isReverse})
				requireNoError(c.t, err)
				requireEqual(c.t, fmt.Sprintf("listing with Limit=%d Reverse=%t", limit, isReverse), formatEntries(entries), joinPairs(pairs[:limit]))
			}
			slices.Reverse(pairs)
		}
		f.upper.requireEvent("replica:revision_read")
	})
}
