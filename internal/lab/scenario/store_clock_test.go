package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var wrongClockOffsets = []time.Duration{-9000 * time.Hour, -10 * time.Minute, -8 * time.Second, 8 * time.Second, 10 * time.Minute, 9000 * time.Hour}

// clockOffsets is the error of each clock of one instance.
type clockOffsets struct {
	wall, store time.Duration
	// uncertainty is how far the lower bound of the store's time is behind the upper bound, which is exact.
	uncertainty time.Duration
}

// clockedInstance is an instance whose store reports a time.
type clockedInstance struct {
	*instance
	offsets atomic.Pointer[clockOffsets]
}

func (i *clockedInstance) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	offsets := i.offsets.Load()
	storeTime := time.Now().Add(offsets.store).Round(0)
	return objectstore.TimeBounds{Earliest: storeTime.Add(-offsets.uncertainty), Latest: storeTime}, true
}

// openClockedInstance returns an instance on the machine whose wall clock is clockID.
func (c *cluster) openClockedInstance(clockID uint64, offsets clockOffsets, options ...ledger.Option) *clockedInstance {
	c.t.Helper()
	i := &clockedInstance{instance: &instance{Connection: scenario.NewConnection(c.store), t: c.t}}
	i.offsets.Store(&offsets)
	var err error
	i.DB, err = ledger.OpenDatabase(c.t.Context(), i, append(options, func(settings *config.Config) {
		settings.ClockID, settings.Logger = clockID, slog.New(slog.DiscardHandler)
		settings.GetWallTime = func() time.Time { return time.Now().Add(i.offsets.Load().wall) }
	})...)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = i.Close(c.t.Context()) }) // The context has ended, and Close reports that.
	return i
}

func (i *clockedInstance) requireRealTimestamp(pair string) {
	i.t.Helper()
	if lead := time.Until(i.commitValues(pair).Timestamp.GetTime()); lead.Abs() > time.Second {
		i.t.Fatalf("offsets=%+v: the timestamp is %v ahead of the real time, expected 0", *i.offsets.Load(), lead)
	}
}

func (i *clockedInstance) requireNoClockRequests() {
	i.t.Helper()
	i.ClearRequests()
	i.requireRealTimestamp("a=again")
	requests := i.GetRequests(func(request scenario.Request) bool { return strings.HasSuffix(request.Name, "/clock-reports") })
	requireEqual(i.t, "requests for the clock reports", len(requests), 0)
}

func runWithEachClockOffset(t *testing.T, script func(c *cluster, offset time.Duration)) {
	for _, offset := range wrongClockOffsets {
		t.Run(fmt.Sprint(offset), func(t *testing.T) { runScenario(t, threePartitions, func(c *cluster) { script(c, offset) }) })
	}
}

func TestStepOfEitherClockShiftsNoTimestamp(t *testing.T) {
	runWithEachClockOffset(t, func(c *cluster, offset time.Duration) {
		for _, offsets := range []clockOffsets{{wall: offset}, {store: offset}} {
			time.Sleep(time.Hour)
			running := c.openClockedInstance(1, clockOffsets{})
			running.offsets.Store(&offsets)
			running.requireRealTimestamp("a=1")
			running.requireNoClockRequests()
		}
	})
}

func TestNewInstanceSelectsClockByCommitInAnotherPartition(t *testing.T) {
	runWithEachClockOffset(t, func(c *cluster, offset time.Duration) {
		for _, offsets := range []clockOffsets{{wall: offset}, {store: offset}} {
			c.operator.commitValues("c=1")
			c.openClockedInstance(1, offsets).requireRealTimestamp("a=1")
		}
	})
}

func TestTwoWallClocksOutvoteStoreClock(t *testing.T) {
	runWithEachClockOffset(t, func(c *cluster, offset time.Duration) {
		first, second := c.openClockedInstance(1, clockOffsets{store: offset}), c.openClockedInstance(2, clockOffsets{store: offset})
		first.commitValues("a=1")
		second.requireRealTimestamp("b=1")
		first.requireRealTimestamp("a=2")
		first.requireNoClockRequests()
	})
}

// The writer has narrowed its bounds of the store's time, and the reader has those of one reply.
func TestGetTimestampKeepsOrderOnSlowStoreClock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const offset = -10 * time.Second
		time.Sleep(time.Hour)
		writer := c.openClockedInstance(1, clockOffsets{store: offset})
		reader := c.openClockedInstance(1, clockOffsets{store: offset, uncertainty: time.Second})
		earlier, timestamp := writer.commitValues("a=1").Timestamp, reader.GetTimestamp()
		if later := writer.commitValues("b=1").Timestamp; timestamp < earlier || timestamp >= later {
			c.t.Errorf("timestamp=%d, expected one in [%d, %d)", timestamp, earlier, later)
		}
	})
}

func TestReadAsOfRealTimeOnSlowStoreClock(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "slow-store-clock-hides-commit")
	runScenario(t, threePartitions, func(c *cluster) {
		time.Sleep(time.Hour)
		reader := c.openClockedInstance(1, clockOffsets{store: -10 * time.Minute})
		reader.commitValues("a=1")
		if _, err := reader.GetValue(c.t.Context(), "a", ledger.AsOf(ledger.Timestamp(time.Now().UnixMicro()))); errors.Is(err, ledger.ErrInvalidArgument) {
			expectation.Errorf("err=%v, expected nil", err)
		} else {
			requireNoError(c.t, err)
		}
	})
}

func TestProcessesOfOneMachineDoNotOutvoteStoreClock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		for range 3 {
			c.openClockedInstance(1, clockOffsets{wall: time.Hour}).requireRealTimestamp("a=1")
		}
	})
}

func TestRunningWriterOutvotesTwoWallClocksAhead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		c.operator.commitValues("c=1")
		go func() {
			for ctx.Err() == nil {
				_, _ = c.operator.RunTransaction(ctx, putValues("c=1")) // Only the cancellation fails it.
			}
		}()
		for _, clockID := range []uint64{1, 2} {
			fast := c.openClockedInstance(clockID, clockOffsets{wall: time.Hour})
			fast.requireRealTimestamp("a=1")
			fast.requireNoClockRequests()
		}
	})
}

func TestCommitAtStoreTimeFollowsAcknowledgedCommit(t *testing.T) {
	runWithEachClockOffset(t, func(c *cluster, offset time.Duration) {
		follower := c.openClockedInstance(1, clockOffsets{})
		follower.offsets.Store(&clockOffsets{wall: offset, uncertainty: time.Second})
		follower.requireLaterCommitAbove(c.operator.commitValues("c=1"))
	})
}

// The only writer cannot tell which of its clocks is wrong, and exits before that is corrected.
func TestUndecidedClockExpiresNothingEarly(t *testing.T) {
	const maxAge = 5 * time.Minute
	for _, isStoreWrong := range []bool{false, true} {
		runWithEachClockOffset(t, func(c *cluster, offset time.Duration) {
			offsets := clockOffsets{wall: offset}
			if isStoreWrong {
				offsets = clockOffsets{store: offset}
			}
			requireNoError(c.t, c.operator.Close(c.t.Context()))
			time.Sleep(2 * offset.Abs())
			writer := c.openClockedInstance(1, offsets)
			writer.commitValues("a=1")
			requireNoError(c.t, writer.Close(c.t.Context()))
			for _, step := range []struct {
				delay    time.Duration
				expected string
			}{{maxAge - 5*time.Second, "a=1"}, {20 * time.Second, "a=" + absent}} {
				time.Sleep(step.delay)
				expirer := c.openClockedInstance(2, clockOffsets{})
				requireNoError(c.t, expirer.DeclareRetention("a", ledger.Retention{MaxAge: maxAge}))
				requireNoError(c.t, expirer.ApplyRetention(c.t.Context()))
				expirer.requireValues(step.expected)
				requireNoError(c.t, expirer.Close(c.t.Context()))
			}
		})
	}
}

// dateHeaderConnection reports the store's time in whole seconds, with each GET.
type dateHeaderConnection struct {
	*scenario.Connection
	objectstore.ClockEstimator
}

func (c *dateHeaderConnection) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	sentAt := time.Now()
	object, err := c.Connection.GetObject(ctx, name, cachedETag)
	if ctx.Err() == nil {
		c.RecordReply(sentAt, sentAt.Add(scenario.RoundTrip/2).Truncate(time.Second), time.Second)
	}
	return object, err
}

// sleepUntilWholeSecond keeps the replies of the next short call from narrowing the bounds.
func sleepUntilWholeSecond() { time.Sleep(time.Second - time.Duration(time.Now().Nanosecond())) }

func (c *cluster) requireShortCallCommits(db *ledger.DB) {
	c.t.Helper()
	var err error
	for range 10 {
		sleepUntilWholeSecond()
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*scenario.RoundTrip)
		_, err = db.RunTransaction(ctx, putValues("a=1"))
		cancel()
	}
	requireNoError(c.t, err)
}

func (c *cluster) openWithDateHeaders(wallOffset time.Duration) *ledger.DB {
	c.t.Helper()
	sleepUntilWholeSecond()
	db, err := ledger.OpenDatabase(c.t.Context(), &dateHeaderConnection{Connection: scenario.NewConnection(c.store)},
		withClockOffset(wallOffset), ledger.WithLogger(slog.New(slog.DiscardHandler)))
	requireNoError(c.t, err)
	return db
}

func TestShortCallsCommitAtStoreTime(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		db := c.openWithDateHeaders(time.Hour)
		defer func() { requireNoError(c.t, db.Close(c.t.Context())) }()
		c.requireShortCallCommits(db)
	})
}

// The instance is undecided at its first check, and uses its wall clock until it reads a commit that refutes it.
func TestShortCallsCommitAfterChangeToStoreTime(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		time.Sleep(time.Hour)
		db := c.openWithDateHeaders(-10 * time.Minute)
		defer func() { requireNoError(c.t, db.Close(c.t.Context())) }()
		c.requireShortCallCommits(db)
		c.operator.commitValues("a=2")
		c.requireShortCallCommits(db)
	})
}

// Slow replies make wide bounds count as narrow, which ends the first narrowing.
func TestShortCallsCommitAtStoreTimeAfterSlowReplies(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		connection := &dateHeaderConnection{Connection: scenario.NewConnection(c.store)}
		slowReplies := connection.DelayReplies(scenario.MatchAll, 4*scenario.RoundTrip)
		sleepUntilWholeSecond()
		db, err := ledger.OpenDatabase(c.t.Context(), connection, withClockOffset(time.Hour), ledger.WithLogger(slog.New(slog.DiscardHandler)))
		requireNoError(c.t, err)
		defer func() { requireNoError(c.t, db.Close(c.t.Context())) }()
		_, err = db.RunTransaction(c.t.Context(), putValues("a=0"))
		requireNoError(c.t, err)
		time.Sleep(5 * time.Second)
		slowReplies.StopMatching()
		for range 30 {
			sleepUntilWholeSecond()
			_, err = db.GetEntry(c.t.Context(), "a")
			requireNoError(c.t, err)
		}
		c.requireShortCallCommits(db)
	})
}
