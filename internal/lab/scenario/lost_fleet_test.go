package scenario_test

import (
	"sync"
	"testing"
	"time"
)

// The machines of the earlier fleet answer nothing, so only timeouts reveal its members.
func TestNewFleetCommitsAndEvictsBesideLostMembers(t *testing.T) {
	keys := formatKeys("k%02d", 16)
	runScenario(t, keys, func(c *cluster) {
		f := c.openFleet(30)
		for _, lost := range f.members {
			lost.killProcess()
			lost.SetCut(true, true)
		}
		members, startedAt := []*member{f.openMember(), f.openMember(), f.openMember()}, time.Now()
		for members[0].getMesh().GetRosterSize() != len(members) {
			var commits sync.WaitGroup
			roundStartedAt := time.Now()
			for _, key := range keys {
				commits.Go(func() { members[2].commitValues(key + "=1") })
			}
			commits.Wait()
			if latency, elapsed := time.Since(roundStartedAt), time.Since(startedAt); latency > 3*time.Second || elapsed > 30*time.Second {
				c.t.Fatalf("latency=%v elapsed=%v, expected commits within 3s and the eviction within 30s", latency, elapsed)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}
