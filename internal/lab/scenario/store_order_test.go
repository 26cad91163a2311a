package scenario_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// openDatedInstance returns an instance whose store reports its time as S3 does.
func (c *cluster) openDatedInstance(offset time.Duration) *instance {
	c.t.Helper()
	i := &instance{Connection: scenario.NewConnection(c.store), t: c.t}
	var err error
	i.DB, err = ledger.OpenDatabase(c.t.Context(), &dateHeaderConnection{Connection: i.Connection}, withClockOffset(offset), ledger.WithLogger(slog.New(slog.DiscardHandler)))
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = i.Close(c.t.Context()) }) // The context has ended, and Close reports that.
	return i
}

// countMaxClaims passes a claim between two writers. It returns the most claims that the state after any
// change of an ordered feed has, and the most that AsOf the timestamp of a change has.
func (c *cluster) countMaxClaims(first, second *instance) (feedCount, asOfCount int) {
	stopPassing := startPassingClaim(first, second)
	time.Sleep(20 * time.Second)
	stopPassing()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	claims := map[string]bool{}
	for batch, err := range c.operator.FollowChanges(ctx, ledger.Query{End: "c"}, ledger.FeedOptions{IsOrdered: true, Until: c.operator.openSnapshot().GetTimestamp()}) {
		requireNoError(c.t, err)
		for _, change := range batch.Changes {
			if claims[change.Key] = true; !change.Exists {
				delete(claims, change.Key)
			}
			feedCount, asOfCount = max(feedCount, len(claims)), max(asOfCount, len(c.operator.listClaimsAt(change.Timestamp)))
		}
	}
	return feedCount, asOfCount
}

func TestStoreTimeOrdersFeedsAndAsOf(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Second, -1800 * time.Millisecond, -200 * time.Millisecond, 200 * time.Millisecond, 1800 * time.Millisecond, 3 * time.Second, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				first, second := c.openDatedInstance(offset), c.openDatedInstance(0)
				for range 2 {
					feedCount, asOfCount := c.countMaxClaims(first, second)
					requireEqual(c.t, "claims in the ordered feed", feedCount, 1)
					requireEqual(c.t, "claims AsOf a commit", asOfCount, 1)
					time.Sleep(24 * time.Hour) // Drift widens the bounds of the store's time.
				}
			})
		})
	}
}

func TestFeedsAndAsOfHaveOneClaimWithoutStoreTime(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "timestamp-order-without-common-clock")
	runScenario(t, threePartitions, func(c *cluster) {
		if feedCount, asOfCount := c.countMaxClaims(c.openInstance(withClockOffset(150*time.Millisecond)), c.openInstance()); max(feedCount, asOfCount) > 1 {
			bug.Errorf("the ordered feed has %d claims and AsOf has %d, expected 1", feedCount, asOfCount)
		}
	})
}

func TestWrongWallClockDelaysOnlyItsOwnCommits(t *testing.T) {
	for _, offset := range []time.Duration{-1800 * time.Millisecond, -200 * time.Millisecond, 0, 200 * time.Millisecond, 1800 * time.Millisecond} {
		runScenario(t, threePartitions, func(c *cluster) {
			writers := []*instance{c.openDatedInstance(offset), c.openDatedInstance(0)}
			latencies := make([][]time.Duration, len(writers))
			for step := range 40 {
				startedAt := time.Now()
				writers[step%2].commitValues("a=1")
				latencies[step%2] = append(latencies[step%2], time.Since(startedAt).Round(time.Millisecond))
			}
			// Without any wait, a commit on the other writer's revision takes five round trips.
			const warmUpCount, maxLatency = 10, 6 * scenario.RoundTrip
			for index, limit := range []time.Duration{offset.Abs() + maxLatency, maxLatency} {
				latency := slices.Max(latencies[index][warmUpCount:])
				if t.Logf("offset=%v writer=%d first=%v max=%v", offset, index, latencies[index][0], latency); latency > limit {
					t.Errorf("offset=%v: a commit of writer %d took %v, expected at most %v", offset, index, latency, limit)
				}
			}
		})
	}
}

// The wall clock is at the upper bound of the store's time, and so 500 ms ahead.
func TestAcknowledgementFollowsLowerBoundOfStoreTime(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		fast := c.openClockedInstance(1, clockOffsets{wall: time.Second / 2, store: time.Second / 2, uncertainty: time.Second})
		c.operator.requireLaterCommitAbove(fast.commitValues("c=1"))
	})
}

// The operator's store reports no time, so it follows only its wall clock.
func TestWrongStoreClockKeepsOrderOfWallClocks(t *testing.T) {
	for _, offset := range []time.Duration{-1500 * time.Millisecond, 1500 * time.Millisecond} {
		runScenario(t, threePartitions, func(c *cluster) {
			writer := c.openClockedInstance(1, clockOffsets{store: offset})
			writer.requireLaterCommitAbove(c.operator.commitValues("b=1"))
			c.operator.requireLaterCommitAbove(writer.commitValues("c=1"))
		})
	}
}

func TestCallsShorterThanClockOffsetCommitInStoreOrder(t *testing.T) {
	for _, offset := range []time.Duration{-1500 * time.Millisecond, 1500 * time.Millisecond} {
		runScenario(t, threePartitions, func(c *cluster) {
			writer, other := c.openClockedInstance(1, clockOffsets{wall: offset}), c.openClockedInstance(2, clockOffsets{})
			earlier := other.commitValues("b=1")
			ctx, cancel := context.WithTimeout(c.t.Context(), 10*scenario.RoundTrip)
			defer cancel()
			commit, err := writer.RunTransaction(ctx, putValues("c=1"))
			requireNoError(c.t, err)
			requireEqual(c.t, "the timestamp is above that of the earlier commit", commit.Timestamp > earlier.Timestamp, true)
			other.requireLaterCommitAbove(commit)
		})
	}
}
