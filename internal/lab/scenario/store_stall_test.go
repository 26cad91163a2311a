package scenario_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func TestCommitsSucceedDirectlyAfterStoreStall(t *testing.T) {
	for _, stallDuration := range []time.Duration{2 * time.Second, 5 * time.Second, 15 * time.Second} {
		t.Run(stallDuration.String(), func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				writers := map[string]*instance{"b/": c.openInstance()}
				for index, m := range c.openFleet(4).members {
					writers[fmt.Sprint("a/", index, "/")] = m.instance
				}
				const stallDelay, recoveryTime = 5 * time.Second, 2 * time.Second
				recoveredAt := time.Now().Add(stallDelay + stallDuration + recoveryTime)
				var group sync.WaitGroup
				for prefix, writer := range writers {
					time.AfterFunc(stallDelay, func() { time.AfterFunc(stallDuration, writer.SuspendRequests(scenario.MatchAll).ReleaseRequests) })
					for index := range 3 {
						group.Go(func() {
							for startedAt := time.Now(); startedAt.Before(recoveredAt.Add(5 * time.Second)); startedAt = time.Now() {
								if err := writer.commitWithTimeout(time.Second, putValues(fmt.Sprint(prefix, index, "=1"))); err != nil && startedAt.After(recoveredAt) {
									c.t.Errorf("prefix=%q, %v after the stall: %v", prefix, startedAt.Sub(recoveredAt)+recoveryTime, err)
									return
								}
								time.Sleep(2 * scenario.RoundTrip)
							}
						})
					}
				}
				group.Wait()
			})
		})
	}
}
