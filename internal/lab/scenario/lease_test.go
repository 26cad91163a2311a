package scenario_test

import (
	"context"
	"testing"
	"time"
)

// Each call ends before the delay after which a writer takes over the lease.
func TestCallsWithShortDeadlinesReplaceKilledCombiner(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		const callCount, timeout = 5, 200 * time.Millisecond
		writer := c.openInstance(withCombining, withDedicatedStatus)
		c.electCombiner().killProcess()
		var err error
		for range callCount {
			ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
			_, err = writer.RunTransaction(ctx, putValues("a=1"))
			if cancel(); err == nil {
				return
			}
			time.Sleep(time.Second)
		}
		c.t.Fatalf("none of %d calls with timeout=%v committed, the last with err=%v", callCount, timeout, err)
	})
}
