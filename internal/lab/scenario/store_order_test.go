package scenario_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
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

func TestFeedsAndAsOfHaveOneClaimAtClockOffset(t *testing.T) {
	for name, openWriter := range map[string]func(*cluster, time.Duration) *instance{
		"with store time":    (*cluster).openDatedInstance,
		"without store time": func(c *cluster, offset time.Duration) *instance { return c.openInstance(withClockOffset(offset)) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				first, second := openWriter(c, 150*time.Millisecond), openWriter(c, 0)
				requireNoError(c.t, admin.SetMaxClockOffset(c.t.Context(), c.operator.DB, 150*time.Millisecond))
				c.requireOneClaim(first, second)
			})
		})
	}
}

func TestMembersHaveOneClaimAtClockOffsetByDefault(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(0)
		c.requireOneClaim(f.openMember(withClockOffset(150*time.Millisecond)).instance, f.openMember().instance)
	})
}

func (c *cluster) requireOneClaim(first, second *instance) {
	c.t.Helper()
	if feedCount, asOfCount := c.countMaxClaims(first, second); feedCount != 1 || asOfCount != 1 {
		c.t.Errorf("the ordered feed has %d claims and AsOf has %d, expected 1", feedCount, asOfCount)
	}
}

func TestMaxClockOffsetDelaysCommitOnlyBeyondItsPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openWarmInstance()
		for _, maxOffset := range []time.Duration{0, 3 * time.Second, scenario.RoundTrip, 400 * time.Millisecond, 0} {
			requireNoError(c.t, admin.SetMaxClockOffset(c.t.Context(), c.operator.DB, maxOffset))
			stored, err := admin.GetMaxClockOffset(c.t.Context(), c.openInstance().DB)
			requireNoError(c.t, err)
			requireEqual(c.t, "stored offset", stored, maxOffset)
			time.Sleep(time.Minute)
			startedAt := time.Now()
			writer.startTransaction(putValues("a=1")).requireCommit()
			requireEqual(c.t, "latency", time.Since(startedAt).Round(time.Millisecond), scenario.RoundTrip+max(scenario.RoundTrip, maxOffset))
		}
		for _, maxOffset := range []time.Duration{-1, 11 * time.Second} {
			requireErrorIs(c.t, admin.SetMaxClockOffset(c.t.Context(), c.operator.DB, maxOffset), ledger.ErrInvalidArgument)
		}
	})
}

// A Date header has whole seconds, so the bounds of the store's time are 1 s wide at first.
func TestFirstCommitDoesNotWaitForStoreTime(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		for range 10 {
			writer := c.openDatedInstance(0)
			ctx, cancel := context.WithTimeout(c.t.Context(), 10*scenario.RoundTrip)
			_, err := writer.RunTransaction(ctx, putValues("a=1"))
			cancel()
			requireNoError(c.t, err)
		}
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

func TestAsOfWallTimeHasShortCallBesideWrongStoreClock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openClockedInstance(1, clockOffsets{store: time.Second})
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		_, err := writer.RunTransaction(ctx, putValues("c=1"))
		requireNoError(c.t, err)
		c.operator.requireSnapshotAt(ledger.Timestamp(time.Now().UnixMicro()), "c=1")
	})
}

func TestStoreOnlyCommitsKeepOrderAtClockOffsetWithoutStoredBound(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "timestamp-order-without-common-clock")
	runScenario(t, threePartitions, func(c *cluster) {
		feedCount, asOfCount := c.countMaxClaims(c.openInstance(withClockOffset(150*time.Millisecond)), c.openInstance())
		if feedCount != 1 || asOfCount != 1 {
			bug.Errorf("the ordered feed shows %d claims at once and AsOf %d, expected 1", feedCount, asOfCount)
		}
	})
}
