package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// addSlowRequests raises the round trip that m has measured by replyDelay.
func (m *member) addSlowRequests(replyDelay time.Duration) {
	m.t.Helper()
	const name, requestCount = "latency-sample", 128
	m.DelayReplies(func(request scenario.Request) bool { return request.Name == name }, replyDelay)
	requireNoError(m.t, background.RunParallel(m.t.Context(), requestCount, func(ctx context.Context, _ int) error {
		store := m.getResolver().Store
		if err := store.CreateObject(ctx, name, []byte("1")); err != nil {
			return err
		}
		_, err := store.GetObject(ctx, name, "")
		return err
	}))
}

// openLaggingCaller returns a member without units that is short of CPU, and whose own store requests have lately been slow.
func (f *fleet) openLaggingCaller() *member {
	f.t.Helper()
	caller := f.openMember(func(settings *config.Config) {
		settings.IsPeerClient = true
		settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
			return background.MeasureSchedulingDelay(ctx, interval) + 100*time.Millisecond
		}
	})
	time.Sleep(joinTime)
	caller.commitValues("a/warm=1", "b/warm=1")
	caller.addSlowRequests(time.Second)
	requireAtMost(f.t, "the usual round trip, tripled", 3*scenario.RoundTrip, caller.getResolver().Store.GetSlowRoundTrip())
	return caller
}

// The watermark of the busy status object passes after 1 s, whatever the caller's own round trip is.
func TestLaggingMemberHoldsAttemptBeforeWatermarkPasses(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		caller := f.openLaggingCaller()
		defer c.startClosedLoops(f.members, 2, incrementValues("a"))()
		time.Sleep(time.Second)
		f.findOwner(caller, "b").DelayReplies(c.matchHead(scenario.MethodPut, "b"), 1600*time.Millisecond)
		f.findOwner(caller, "b").DelayReplies(c.matchHead(scenario.MethodGet, "b"), 1600*time.Millisecond)
		caller.commitValues("a/first=1", "a/second=1", "b=1")
		requireEqual(c.t, "aborted attempts", caller.getCounter("retries:aborted"), 0)
	}, withFixedLayout)
}
