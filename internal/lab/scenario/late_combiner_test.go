package scenario_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The combiner's PUTs are suspended for less than the time after which senders write the head themselves.
func TestCommitBehindLatePostingIsRefusedBeforeItsPrewrite(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withCombining)
		headPut := c.matchHead(scenario.MethodPut, "a")
		combiner := c.electCombiner()
		writer.commitValues("a/warm-up=1")
		puts := combiner.SuspendRequests(headPut)
		late := writer.startTransaction(putValues("a/late=1", "b/late=1"))
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		_, err := writer.RunTransaction(ctx, putValues("a/refused=1", "c/refused=1"))
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		requireEqual(c.t, "prewriteCount", len(writer.GetRequests(c.matchHead(scenario.MethodPut, "c"))), 0)
		puts.ReleaseRequests()
		late.requireCommit()
		c.requireValues("a/refused=" + absent)
	})
}

func TestHeadLeavesGroupWhoseDirectoryIsUnavailable(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining)
		combiner := c.electCombiner()
		for _, i := range []*instance{writer, combiner} {
			i.FailRequests(func(request scenario.Request) bool { return strings.Contains(request.Name, "/outboxes/1/") }, objectstore.ErrThrottled)
		}
		writer.commitValues("a=1")
		requireEqual(c.t, "group", c.loadHead("a").Load.Group, 2)
	})
}

func TestCombinerThatIsDeniedCPUResignsWithinTwoSeconds(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		var lag atomic.Int64
		throttled := c.openInstance(withCombining, func(settings *config.Config) {
			settings.GetCPUTime = func() time.Duration { return 0 }
			settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				return background.MeasureSchedulingDelay(ctx, interval) + time.Duration(lag.Load())
			}
		})
		writers := c.openInstances(6, withCombining)
		c.markHot("a")
		throttled.commitValues("a/election=1")
		requireEqual(c.t, "IsCombiner at the start", throttled.GetStats().IsCombiner, true)
		if longest := runIncrements(c, writers, 3*time.Second, func() { lag.Store(int64(80 * time.Millisecond)) }); longest > time.Second {
			c.t.Errorf("a commit took %v, expected at most 1s", longest)
		}
		throttled.requireEvent("combining:starved")
		requireEqual(c.t, "IsCombiner at the end", throttled.GetStats().IsCombiner, false)
	})
}

func TestSuccessorOfKilledCombinerFlushesAtOnce(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		successor := c.openInstance(withCombining, func(settings *config.Config) { settings.FlushSize = 256 })
		c.electCombiner().killProcess()
		c.editHead("a", func(h *head.Head) {
			h.Load.ClaimedAt, h.Load.ClaimRevision, h.Load.ClaimCount = uint64(time.Now().UnixMicro()), h.Revision, 1
		})
		successor.commitValues("a=" + strings.Repeat("x", 1000))
		time.Sleep(5 * scenario.RoundTrip)
		successor.requireEvent("combining:takeover")
		successor.requireEvent("maintenance:flush")
	})
}

// The combiner keeps its lease, but none of its PUTs of the large head arrives for 2.5 s.
func TestFewSendersBypassCombinerOfLargeBusyHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		const senderCount = 24
		for _, key := range formatKeys("a/%02d=", 32) {
			c.operator.commitValues(key + strings.Repeat("x", 4000))
		}
		senders := c.openInstances(senderCount, withCombining, func(settings *config.Config) { settings.FlushSize = config.NewConfig().FlushSize })
		headPut := c.matchHead(scenario.MethodPut, "a")
		var puts []*scenario.Rule
		for _, i := range append(senders, c.electCombiner()) {
			puts = append(puts, i.SuspendRequests(headPut))
		}
		c.markHot("a")
		commits := startOnEach(senders, incrementValues("a"))
		time.Sleep(2500 * time.Millisecond)
		bypassCount := 0
		for _, sender := range senders {
			bypassCount += min(len(sender.GetRequests(headPut)), 1)
		}
		requireAtMost(c.t, "bypassCount", bypassCount, senderCount/2)
		for _, rule := range puts {
			rule.ReleaseRequests()
		}
		for _, commit := range commits {
			commit.requireCommit()
		}
	}, func(settings *config.Config) { settings.FlushSize = 1 << 19 })
}
