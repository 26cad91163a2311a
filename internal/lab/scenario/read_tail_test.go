package scenario_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The owner has a recent revision of its head, but the replica has the nodes.
func TestOwnerSendsItsReadsOfEarlierStatesToReplica(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		commit := f.owner.commitValues("a1=1")
		for _, option := range []ledger.ReadOption{ledger.WithMaxStaleness(time.Second), ledger.AsOf(commit.Timestamp)} {
			readCount := f.lower.getCounter("replica:read")
			value, err := f.owner.GetValue(c.t.Context(), "a1", option)
			requireNoError(c.t, err)
			requireEqual(c.t, "value", string(value), "1")
			requireEqual(c.t, "reads at the replica", f.lower.getCounter("replica:read"), readCount+1)
		}
	})
}

// withLargeUpperBuffers gives a tree of 600 keys a root above inner nodes, with entries of all slices in its buffer.
func withLargeUpperBuffers(settings *config.Config) {
	settings.LeafSize, settings.NodeBufferSize, settings.MaxFanout, settings.MaxRootFanout = 256, 4096, 8, 1
	settings.CoarseLeafCount = math.MaxUint32
}

// The lower slice has a tenth of the keys. Its replica then takes over the other slice, for which its parts are useless.
func TestReplicaReadsPartsOfUpperNodesOnlyInTheirSlice(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		var pairs []string
		for round := range 3 {
			var written []string
			for index := round; index < 600; index += 1 + 22*min(round, 1) {
				written = append(written, fmt.Sprintf("a%c%03d=%d", "1777777777"[index%10], index, round))
			}
			f.caller.requireValues("a1=" + absent) // The replica then follows the head.
			f.owner.commitValues(written...)
			time.Sleep(time.Second)
			if view := c.loadHead("a"); len(view.Live) > 0 {
				requireNoError(c.t, f.owner.flushLiveBuffer(view))
			}
			time.Sleep(time.Second)
			pairs = written
		}
		root := c.loadHead("a").LiveRoot[0]
		requireEqual(c.t, "root is an upper node", root.Height >= 2, true)
		expected := c.operator.scanDatabase()
		f.caller.requireValues(pairs...)
		requireEqual(c.t, "listing", f.caller.scanDatabase(), expected)
		requireEqual(c.t, "replica has loaded the root", f.lower.getResolver().Partitions.Objects.HasNode(root.ID), false)

		f.assignSlices(f.upper, f.lower)
		f.caller.requireValues(pairs...)
	}, withLargeUpperBuffers)
}
