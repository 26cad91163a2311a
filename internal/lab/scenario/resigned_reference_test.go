package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The member with the median clock stays resigned after repeated store faults. It answers pings, so it remains a reference.
func TestCommitOfResignedReferenceWaitsForNoClock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const offset = 900 * time.Millisecond
		f := &clockedFleet{cluster: c, network: memnet.NewNetwork(1, memnet.Conditions{})}
		median := f.addMachines(-offset, offset, 0)
		measureCommit := func() time.Duration {
			startedAt := time.Now()
			median.commitValues("a=1")
			return time.Since(startedAt)
		}
		time.Sleep(time.Minute)
		requireEqual(c.t, "the commit before the faults is fast", measureCommit() < offset, true)
		for range 4 {
			time.Sleep(30 * time.Second)
			outage := median.DelayReplies(scenario.MatchAll, 10*time.Second)
			time.Sleep(20 * time.Second)
			outage.StopMatching()
		}
		time.Sleep(30 * time.Second)
		if latency := measureCommit(); latency >= offset {
			c.t.Errorf("a commit took %v, 30 s after the last fault, expected less than %v", latency, offset)
		}
		time.Sleep(2 * time.Minute)
		requireEqual(c.t, "the commit after the resignation is fast", measureCommit() < offset, true)
	})
}
