package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// The watermark of the busy head passes the Commit. The reply has the attempt's status, so the caller does not look that up.
func TestLateCommitNeedsNoCallForItsStatus(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(2).selectRoles("a")
		stopLoops := c.startClosedLoops([]*member{owner}, 2, incrementValues("a"))
		paused := caller.pauseBeforeFlip(putValues("a/late=1"))
		time.Sleep(3 * time.Second)
		stopLoops()
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 2)
		requireEqual(c.t, "status lookups", caller.getCounter("intents:looked_up"), 0)
		c.requireHistory("a/late", "1")
	}, withFixedLayout)
}

// The owner's round trip is 200 ms, so on a store that slow it waits 1.1 s for a revision of a second owner. With lag, it waits 450 ms.
func TestLagDoesNotExtendWaitForSecondOwner(t *testing.T) {
	const replyDelay, stallTime, lostRaceCount = 150 * time.Millisecond, 700 * time.Millisecond, 3
	for lag, expectsTakeover := range map[time.Duration]bool{0: false, replyDelay / 2: true} {
		withLag := func(settings *config.Config) {
			settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				return background.MeasureSchedulingDelay(ctx, interval) + lag
			}
		}
		runScenario(t, threePartitions, func(c *cluster) {
			owner, caller := c.openFleet(2, withLag).selectRoles("a")
			defer c.startClosedLoops([]*member{caller}, 4, incrementValues("a"))()
			time.Sleep(3 * time.Second)
			owner.addSlowRequests(replyDelay)

			view := *c.loadHead("a")
			route := owner.getResolver().Partitions.Writers.Outboxes.NewOwnerRoute(view.Keys.Start, make(chan struct{}), func() bool { return false })
			lost := delivery.NewPending(&head.Request{Kind: head.KindAdvanceClock, RoutingKey: makeInternalKey("a"), ID: 1})
			lost.LostRaceCount = lostRaceCount
			isWrittenByOwner := func() bool {
				declined, err := route.DeliverRequests(c.t.Context(), &view, []*delivery.Pending{lost})
				requireNoError(c.t, err)
				return len(declined) > 0
			}
			requireEqual(c.t, "isWrittenByOwner after the lost races", isWrittenByOwner(), false)
			view.RequestedAt = time.Now().Add(stallTime)
			requireEqual(c.t, "isWrittenByOwner after the stall", isWrittenByOwner(), expectsTakeover)
		}, withCombining, withFixedLayout)
	}
}
