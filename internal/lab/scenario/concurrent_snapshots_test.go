package scenario_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/oracle"
)

// openSlowReader returns an instance whose snapshots need a round of the oracle beside startPassingClaim.
func (c *cluster) openSlowReader(options ...ledger.Option) *instance {
	reader := c.openInstance(append(options, withCombining)...)
	reader.DelayReplies(c.matchHead(scenario.MethodGet, "b"), 4*scenario.RoundTrip)
	return reader
}

// runSnapshotLoops calls OpenSnapshot callCount times in callerCount goroutines of each instance, beside
// writers whose clocks differ. It requires at most one claim in each snapshot, and returns the errors of snapshots and commits.
func (c *cluster) runSnapshotLoops(instanceCount, callerCount, callCount int) (errs []error) {
	var readers []*instance
	for range instanceCount {
		readers = append(readers, c.openSlowReader())
	}
	return c.runSnapshotLoopsOf(readers, callerCount, callCount)
}

func (c *cluster) runSnapshotLoopsOf(readers []*instance, callerCount, callCount int) (errs []error) {
	var mutex sync.Mutex
	recordError := func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		errs = append(errs, err)
	}
	stopPassing := startPassingClaimWithHandler(recordError, c.openInstance(withClockOffset(300*time.Millisecond), withCombining), c.openInstance(withCombining))
	var callers sync.WaitGroup
	time.Sleep(2 * time.Second)
	for _, reader := range slices.Repeat(readers, callerCount) {
		time.Sleep(100 * time.Microsecond)
		callers.Go(func() {
			for range callCount {
				snapshot, err := reader.OpenSnapshot(c.t.Context())
				if err != nil {
					recordError(err)
					continue
				}
				if claims := reader.listClaimsAt(snapshot.GetTimestamp()); len(claims) > 1 {
					c.t.Errorf("a snapshot has %s, expected at most one claim", formatEntries(claims))
				}
			}
		})
	}
	callers.Wait()
	stopPassing()
	return errs
}

func TestConcurrentSnapshotsOfFewInstancesSucceed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		if errs := c.runSnapshotLoops(2, 250, 3); len(errs) > 0 {
			c.t.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
		}
	})
}

func TestConcurrentSnapshotsOfManyInstancesSucceed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		if errs := c.runSnapshotLoops(600, 1, 1); len(errs) > 0 {
			c.t.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
		}
	})
}

// The passes over the heads take between 0.5 and 3.5 s, so the readers finish them at different times.
func TestRepeatedSnapshotsOfInstancesWithDifferentSpeedsSucceed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		readers := c.openInstances(200, withCombining)
		for index, reader := range readers {
			reader.DelayReplies(c.matchHead(scenario.MethodGet, "c"), 500*time.Millisecond+time.Duration(index)*15*time.Millisecond)
		}
		if errs := c.runSnapshotLoopsOf(readers, 1, 3); len(errs) > 0 {
			c.t.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
		}
	})
}

func TestSnapshotsOfInstancesWithDifferentClocksSucceed(t *testing.T) {
	for _, maxOffset := range []time.Duration{2 * time.Second, time.Hour} {
		t.Run(maxOffset.String(), func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				const halfCount = 30
				var readers []*instance
				for index := -halfCount; index < halfCount; index++ {
					readers = append(readers, c.openSlowReader(withClockOffset(maxOffset*time.Duration(index)/halfCount)))
				}
				if errs := c.runSnapshotLoopsOf(readers, 1, 10); len(errs) > 0 {
					c.t.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
				}
			})
		})
	}
}

func TestConcurrentSnapshotsOfManySlowInstancesSucceed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		readers := c.openInstances(300, withCombining)
		for _, reader := range readers {
			reader.DelayReplies(c.matchHead(scenario.MethodGet, "c"), 3*time.Second)
		}
		if errs := c.runSnapshotLoopsOf(readers, 1, 1); len(errs) > 0 {
			c.t.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
		}
	})
}

// The second call joins a round whose first reader is paused, after commits that the round's fence precedes.
func TestJoinedSnapshotHasAcknowledgedCommits(t *testing.T) {
	// A commit that is an hour ahead expires the first round.
	for offset, expectedVersion := range map[time.Duration]uint64{0: 1, 1800 * time.Millisecond: 1, -time.Hour: 1, time.Hour: 2} {
		runScenario(t, threePartitions, func(c *cluster) {
			c.operator.commitValues("a=claim")
			finishRound := c.startOracleRound(c.openInstance())
			c.openInstance(withClockOffset(offset)).commitValues("a=" + absent)
			reader := c.openInstance()
			advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
			timestamps := make(chan ledger.Timestamp, 1)
			go func() { timestamps <- reader.openSnapshot().GetTimestamp() }()
			<-advance.GetMatched()
			c.operator.commitValues("a=" + absent)
			c.operator.commitValues("b=claim")
			advance.ReleaseRequests()
			c.operator.requireSnapshotAt(<-timestamps, "b=claim c=2")
			requireEqual(c.t, "fence version", c.loadHead("b").GetOracleVersion(), expectedVersion)
			c.operator.requireSnapshotAt(finishRound(), "b=claim c=2")
		})
	}
}

// The other readers end several snapshots before the slow one has fenced its heads.
func TestFrequentSnapshotsStarveNoSlowReader(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		slow := c.openInstance(withCombining)
		slow.DelayReplies(c.matchHead(scenario.MethodGet, "c"), 1500*time.Millisecond)
		var caller sync.WaitGroup
		defer caller.Wait()
		caller.Go(func() {
			time.Sleep(5 * time.Second)
			slow.openSnapshot()
		})
		requireNoError(c.t, errors.Join(c.runSnapshotLoops(3, 1, 25)...))
	})
}

// The timeout suffices for one round, but not for lost rounds before it.
func TestSharedRoundsLeaveTimeBeforeDeadline(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		slow := c.openInstance(withCombining)
		slow.DelayReplies(c.matchHead(scenario.MethodGet, "c"), 1500*time.Millisecond)
		var caller sync.WaitGroup
		defer caller.Wait()
		caller.Go(func() {
			time.Sleep(5 * time.Second)
			ctx, cancel := context.WithTimeout(c.t.Context(), 12*time.Second)
			defer cancel()
			if _, err := slow.OpenSnapshot(ctx); err != nil {
				c.t.Errorf("OpenSnapshot of the slow reader: %v", err)
			}
		})
		requireNoError(c.t, errors.Join(c.runSnapshotLoops(3, 1, 25)...))
	})
}

// The deadline of one call passes while its own PUT, or that of another caller, begins its round.
func TestTimedOutSnapshotIsRetryableAndLeavesNoRound(t *testing.T) {
	for role, isWaiter := range map[string]bool{"leader": false, "waiter": true} {
		const timeout = 8 * time.Second
		for kind, isShared := range map[string]bool{"own round": false, "shared round": true} {
			t.Run(role+"/"+kind, func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					reader := c.openSlowReader()
					if isShared {
						_, err := c.operator.getResolver().Partitions.Oracle.BeginRound(c.t.Context(), uint64(time.Now().UnixMicro()), timeout)
						requireNoError(c.t, err)
					}
					// A commit during the first advance of the clocks makes the call need a round.
					c.operator.commitValues("c=1")
					advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
					put := reader.SuspendReplies(scenario.MatchAfter(matchOraclePut, matchOracle))
					var callers sync.WaitGroup
					if isWaiter {
						reader.startOracleBatch(&callers, timeout*2/3)
					}
					callers.Go(func() {
						reader.requireSnapshotTimeout(timeout)
						put.ReleaseRequests()
					})
					<-advance.GetMatched()
					c.operator.commitValues("c=2")
					advance.ReleaseRequests()
					<-put.GetMatched()
					callers.Wait()
					time.Sleep(3 * time.Second)
					if isShared {
						time.Sleep(4 * time.Second) // No participant ends it before half of its lifetime of 11 s.
					}
					c.requireNoOpenRound()
				})
			})
		}
	}
}

// startOracleBatch starts the leader of a batch that has all edits of the oracle that arrive within delay.
// Its own edit changes nothing, so it sends a PUT only for another caller, and ends no round.
func (i *instance) startOracleBatch(callers *sync.WaitGroup, delay time.Duration) {
	endAbsentRound := func(ctx context.Context) error {
		return i.getResolver().Partitions.Oracle.EndRound(ctx, oracle.Round{Version: math.MaxUint64})
	}
	get := i.SuspendRequests(matchOracle)
	callers.Go(func() { // The leader of the previous batch.
		ctx, cancel := context.WithTimeout(i.t.Context(), delay)
		defer cancel()
		defer get.ReleaseRequests()
		if err := endAbsentRound(ctx); err == nil {
			i.t.Error("EndRound succeeded while its GET was suspended")
		}
	})
	<-get.GetMatched()
	callers.Go(func() {
		if err := endAbsentRound(i.t.Context()); err != nil {
			i.t.Errorf("EndRound of the leader: %v", err)
		}
	})
}

func matchOraclePut(request scenario.Request) bool { return matchPut(request) && matchOracle(request) }

func (i *instance) requireSnapshotTimeout(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(i.t.Context(), timeout)
	defer cancel()
	_, err := i.OpenSnapshot(ctx)
	if !errors.Is(err, ledger.ErrRetryable) || !errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "closure") {
		i.t.Errorf("err=%v, expected a retryable timeout that names no closure", err)
	}
}

// requireNoOpenRound fails if an open round would keep sending writers to the oracle after a later one has ended.
func (c *cluster) requireNoOpenRound() {
	c.t.Helper()
	oracle := c.operator.getResolver().Partitions.Oracle
	round, err := oracle.BeginRound(c.t.Context(), 0, time.Hour)
	requireNoError(c.t, errors.Join(err, oracle.EndRound(c.t.Context(), round)))
	ceiling := uint64(time.Now().Add(time.Second).UnixMicro()) // As the next writer raises it.
	_, err = oracle.LoadBounds(c.t.Context(), ceiling, ceiling)
	requireNoError(c.t, err)
	endedVersion, _, _ := oracle.GetEndedVersion()
	requireEqual(c.t, "endedVersion", endedVersion, round.Version)
}
