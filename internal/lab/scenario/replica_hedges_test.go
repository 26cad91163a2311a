package scenario_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The one member that answers reads has the share of one among replicaCount replicas.
func TestReplicasOfLargeHeadShareItsDownloadsIfOwnerIsLate(t *testing.T) {
	const replicaCount, readCount = 1000, 40
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		for index := range 10 {
			c.operator.commitValues(fmt.Sprintf("a%d=%s", index, strings.Repeat("x", 1000)))
		}
		keys := f.loadHead("a").Keys
		version := f.owner.getPeers().SliceMaps.GetSliceMap(keys.Start).Version + 1
		for _, m := range f.members {
			m.getPeers().SliceMaps.StoreSliceMap(keys.Start, slicing.Map{
				Version: version, Slices: []slicing.Slice{{Keys: keys, Units: slices.Repeat([]uint64{f.lower.findUnit()}, replicaCount)}},
			})
		}
		f.owner.DelayReplies(f.matchHead(scenario.MethodGet, "a"), 4*scenario.RoundTrip)
		startedAt := time.Now()
		for range readCount {
			f.caller.requireValues("a-absent=" + absent)
		}
		// The head has over 10 kB, so the share of 32 MiB/s allows one download in 300 ms.
		maxCount := uint64(time.Since(startedAt)/(300*time.Millisecond)) + 2
		if count := f.lower.getCounter("replica:owner_bypassed"); count == 0 || count > maxCount {
			c.t.Errorf("the replica downloaded the head %d times, expected 1 to %d", count, maxCount)
		}
	})
}
