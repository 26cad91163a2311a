package scenario_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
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

func TestHeadWithFlushBacklogGetsNoSecondValidator(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet(withLargeBuffers)
		f.addValidator()
		f.owner.commitValues(formatKeys("a9%04d="+strings.Repeat("x", 1000), policy.MaxAlternateBufferSize/1000)...)
		f.caller.requireValues("a1=" + absent)
		defer f.validator.SuspendRequests(c.matchHead(scenario.MethodGet, "a")).ReleaseRequests()
		f.caller.requireValues("a1=" + absent)
		requireEqual(c.t, "downloads that bypass the validator", f.lower.getCounter("replica:owner_bypassed"), 1)
	})
}

func withLargeBuffers(settings *config.Config) {
	settings.FlushSize, settings.MaxHeadSize = 4*policy.MaxAlternateBufferSize, 8*policy.MaxAlternateBufferSize
}

func TestReplicaCallsAlternateWhileValidatorIsLate(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		f.addValidator()
		f.caller.requireValues("a1=" + absent)
		suspension := f.validator.SuspendRequests(c.matchHead(scenario.MethodGet, "a"))
		timeout := time.Duration(policy.ValidatorReplyTimeout)
		// Only the first read waits for the validator.
		for index, maxDuration := range []time.Duration{timeout + 2*scenario.RoundTrip, timeout, timeout} {
			pair := fmt.Sprint("a1=", index)
			c.operator.commitValues(pair)
			startedAt := time.Now()
			if f.caller.requireValues(pair); time.Since(startedAt) >= maxDuration {
				c.t.Errorf("read %d took %v, expected under %v", index, time.Since(startedAt), maxDuration)
			}
		}
		requireEqual(c.t, "downloads that bypass the validator", f.lower.getCounter("replica:owner_bypassed"), 0)
		suspension.ReleaseRequests()
		time.Sleep(policy.AlternateValidatorPeriod + time.Second)
		earlierCount := f.validator.getCounter("replica:validated")
		f.caller.requireValues("a1=2")
		requireEqual(c.t, "calls of the recovered validator", f.validator.getCounter("replica:validated")-earlierCount, 1)
	})
}
