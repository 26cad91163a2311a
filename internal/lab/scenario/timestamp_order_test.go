package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func getTimestampAfter(delay time.Duration) ledger.Timestamp {
	return ledger.Timestamp(time.Now().Add(delay).UnixMicro())
}

// requireLaterCommitAbove checks that acknowledged is in the past, and that a commit to partition a gets a higher timestamp.
func (i *instance) requireLaterCommitAbove(acknowledged ledger.Commit) {
	i.t.Helper()
	if lead := time.Until(acknowledged.Timestamp.GetTime()); lead >= 0 {
		i.t.Fatalf("an acknowledged timestamp is %v ahead of the real time", lead)
	}
	if later := i.commitValues("a=later"); later.Timestamp <= acknowledged.Timestamp {
		i.t.Fatalf("timestamp=%d, expected above %d of the acknowledged commit", later.Timestamp, acknowledged.Timestamp)
	}
}

// runWithReservation runs script while the head of c has a timestamp reservation of the maximum length.
func runWithReservation(t *testing.T, script func(c *cluster, first, second *instance)) {
	runWithSharedKey(t, func(c *cluster) {
		first, second := c.openInstance(), c.openInstance()
		c.editHead("c", func(h *head.Head) { h.Clock = uint64(getTimestampAfter(1500 * time.Millisecond)) })
		script(c, first, second)
	})
}

func TestWriteAfterUnlockedReadPrecedesLaterCommit(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		writer, follower := c.openInstance(), c.openInstance(withClockOffset(-scenario.RoundTrip+time.Millisecond))
		c.operator.commitTransaction(copyValue("c", "b"))
		c.operator.requireEvent("attempts:unlocked_read")
		follower.requireLaterCommitAbove(writer.startTransaction(putValues("c=new")).requireCommit())
	})
}

func TestCommitThatReadsUnacknowledgedWritePrecedesLaterCommit(t *testing.T) {
	runWithReservation(t, func(c *cluster, first, second *instance) {
		write := c.operator.startTransaction(putValues("c=new"))
		time.Sleep(4 * scenario.RoundTrip)
		second.requireLaterCommitAbove(first.startTransaction(copyValue("c", "b")).requireCommit())
		write.requireCommit()
		c.requireValues("b=new")
	})
}

func TestReplayedCommitPrecedesLaterCommit(t *testing.T) {
	runWithReservation(t, func(c *cluster, first, second *instance) {
		option := ledger.WithIdempotencyKey("request")
		original := c.operator.startTransaction(putValues("c=new"), option)
		time.Sleep(6 * scenario.RoundTrip)
		replay := first.startTransaction(putValues("c=new"), option).requireCommit()
		requireEqual(c.t, "IsReplay", replay.IsReplay, true)
		second.requireLaterCommitAbove(replay)
		original.requireCommit()
	})
}

func TestTimeoutDuringCommitWaitGivesTokenThatPrecedesLaterCommit(t *testing.T) {
	runWithReservation(t, func(c *cluster, first, second *instance) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*scenario.RoundTrip)
		defer cancel()
		_, err := c.operator.RunTransaction(ctx, putValues("c=new"))
		unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err)
		if !isUnknown {
			c.t.Fatalf("err=%v, expected an unknown outcome", err)
		}
		commit, isCommitted, err := first.ResolveToken(c.t.Context(), unknown.Token)
		requireNoError(c.t, err)
		requireEqual(c.t, "isCommitted", isCommitted, true)
		second.requireLaterCommitAbove(commit)
	})
}

func TestMergeLeavesNoClockAheadOfRealTime(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		requireNoError(c.t, c.operator.mergeHead("c"))
		for _, step := range []string{"merge", "read"} {
			if clock, now := c.loadHead("c").Clock, uint64(getTimestampAfter(0)); clock > now {
				c.t.Fatalf("after the %s: clock=%d, expected at most %d", step, clock, now)
			}
			c.operator.scanDatabase(ledger.AsOf(getTimestampAfter(0)))
		}
	})
}

func TestInstanceOrdersItsCommitsWhenOnePartitionIsAhead(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=old")
		c.openInstance(withFastClock).commitValues("c=ahead")
		writer := c.openInstance()
		writer.commitValues("c=" + absent)
		last := writer.commitValues("a=new")
		requireEqual(c.t, "snapshot", c.openInstance().scanDatabase(ledger.AsOf(last.Timestamp)), "a=new")
	})
}

// The timestamps of the wrong clock reach partition a through an instance whose clock is right.
func TestWallClockAheadDelaysNoCommit(t *testing.T) {
	for _, offset := range []time.Duration{1900 * time.Millisecond, 3 * time.Minute, 50000 * time.Hour} {
		runScenario(t, threePartitions, func(c *cluster) {
			first, second := c.openWarmInstance(), c.openWarmInstance()
			requireNormalLatency := func(writer *instance, pair string) {
				startedAt := time.Now()
				writer.startTransaction(putValues(pair)).requireCommit()
				requireEqual(c.t, fmt.Sprintf("offset=%v: latency of %s", offset, pair), time.Since(startedAt).Round(time.Millisecond), 2*scenario.RoundTrip)
			}
			c.openInstance(withClockOffset(offset)).commitValues("c=1")
			requireNormalLatency(first, "c=2")
			requireNormalLatency(first, "a=1")
			requireNormalLatency(second, "a=2")
		})
	}
}

func TestFutureReadMovesNoLaterTimestamp(t *testing.T) {
	for lead, expectedErr := range map[time.Duration]error{
		1500 * time.Millisecond: nil, 10 * time.Second: ledger.ErrInvalidArgument, 9 * time.Hour: ledger.ErrInvalidArgument,
	} {
		runScenario(t, threePartitions, func(c *cluster) {
			writer := c.openInstance()
			writer.commitValues("c=old")
			_, err := c.operator.GetValue(c.t.Context(), "c", ledger.AsOf(getTimestampAfter(lead)))
			requireErrorIs(c.t, err, expectedErr)
			requireEqual(c.t, "round trips", measureRoundTrips(func() { writer.startTransaction(putValues("c=new")).requireCommit() }), 2)
			requireEqual(c.t, "snapshot", c.operator.scanDatabase(ledger.AsOf(getTimestampAfter(0))), "c=new")
		})
	}
}

func TestReadAcceptsFutureTimestampOfCommitInAnotherPartition(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1")
		commit := c.openInstance(withFastClock).commitValues("c=1")
		value, err := c.openInstance().GetValue(c.t.Context(), "a", ledger.AsOf(commit.Timestamp))
		requireNoError(c.t, err)
		requireEqual(c.t, "value", string(value), "1")
	})
}

func TestReservationIsRenewedOnlyWhileItsHeadIsRead(t *testing.T) {
	runWithSharedKey(t, func(c *cluster) {
		reader := c.openInstance()
		for range 10 {
			reader.commitTransaction(copyValue("c", "a"))
		}
		for _, isRenewed := range []bool{true, false} {
			time.Sleep(1500 * time.Millisecond)
			requireEqual(c.t, "isRenewed", c.loadHead("c").Clock > uint64(getTimestampAfter(0)), isRenewed)
		}
	})
}

func TestCommitWaitsForLongLeadThatNoWallClockHasCaused(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=old")
		c.editHead("c", func(h *head.Head) { h.Clock = uint64(getTimestampAfter(3 * time.Second)) })
		c.operator.requireLaterCommitAbove(c.openInstance().startTransaction(putValues("c=new")).requireCommit())
	})
}

// The reader's wall clock steps back by an hour after each count of readings in turn.
func TestSnapshotOpensDespiteBackwardClockStepAtAnyPoint(t *testing.T) {
	for readingCount, hasStepped := int64(1), true; hasStepped && !t.Failed(); readingCount++ {
		runScenario(t, threePartitions, func(c *cluster) {
			var remainingCount atomic.Int64
			remainingCount.Store(math.MaxInt64)
			reader := c.openInstance(func(settings *config.Config) {
				settings.GetWallTime = func() time.Time {
					if remainingCount.Add(-1) < 0 {
						return time.Now().Add(-time.Hour)
					}
					return time.Now()
				}
			})
			c.operator.commitValues("a=1")
			advancing, opened := reader.SuspendRequests(matchPut), make(chan error)
			go func() {
				_, err := reader.OpenSnapshot(c.t.Context())
				opened <- err
			}()
			time.Sleep(3 * scenario.RoundTrip)
			c.operator.commitValues("a=2") // The snapshot now needs the oracle.
			remainingCount.Store(readingCount)
			advancing.ReleaseRequests()
			requireNoError(c.t, <-opened)
			hasStepped = remainingCount.Load() < 0
		})
	}
}
