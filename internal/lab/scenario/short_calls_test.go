package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// requireShortCallCommits repeats a write with a timeout below every takeover delay.
func requireShortCallCommits(t *testing.T, writer *instance) {
	t.Helper()
	const callCount, timeout = 6, 200 * time.Millisecond
	var err error
	for range callCount {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err = writer.RunTransaction(ctx, putValues("a=1"))
		if cancel(); err == nil {
			return
		}
		time.Sleep(time.Second / 2)
	}
	t.Fatalf("none of %d calls with timeout=%v committed, the last with err=%v", callCount, timeout, err)
}

func TestCallsWithShortDeadlinesReplaceKilledCombiner(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining, withDedicatedStatus)
		c.electCombiner().killProcess()
		requireShortCallCommits(c.t, writer)
	})
}

func TestCallsWithShortDeadlinesAbortKilledWriter(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		killed := c.openInstance(withDedicatedStatus, func(settings *config.Config) { settings.IntentExpiry = 2 * time.Second })
		killed.pauseBeforeFlip(putValues("a=0"))
		killed.killProcess()
		requireShortCallCommits(c.t, c.openInstance())
	})
}
