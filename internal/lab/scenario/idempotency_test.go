package scenario_test

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

var (
	errDeclined      = errors.New("the charge is declined")
	idempotencyGroup = table.NewGroup[string]("orgs")
)

func withRecord(prefix, key string, others ...ledger.TransactionOption) []ledger.TransactionOption {
	return append(others, ledger.WithIdempotencyPrefix(prefix), ledger.WithIdempotencyKey(key))
}

func withReusableRecord(prefix, key string, others ...ledger.TransactionOption) []ledger.TransactionOption {
	return append(withRecord(prefix, key, others...), ledger.WithReusableKey())
}

func addCharge(result string) closure {
	return func(tx *ledger.Tx) error {
		tx.AddValue("a/charges", 1)
		tx.SetResult([]byte(result))
		return nil
	}
}

func deleteKeysWithPrefix(prefix string) closure {
	return func(tx *ledger.Tx) error {
		entries, err := tx.GetRange(ledger.Query{Prefix: prefix})
		for _, entry := range entries {
			tx.DeleteValue(entry.Key)
		}
		return err
	}
}

func withdrawCredit(tx *ledger.Tx) error {
	tx.AddBoundedValue("a/credits", -1, 0, math.MaxInt64)
	return nil
}

func declineCharge(*ledger.Tx) error { return errDeclined }

func (i *instance) requireFailure(expected error, run closure, options ...ledger.TransactionOption) {
	i.t.Helper()
	_, err := i.RunTransaction(i.t.Context(), run, options...)
	requireErrorIs(i.t, err, expected)
}

func (i *instance) requireReplay(expectedResult string, run closure, options ...ledger.TransactionOption) {
	i.t.Helper()
	if commit := i.commitTransaction(run, options...); !commit.IsReplay || string(commit.Result) != expectedResult {
		i.t.Fatalf("IsReplay=%t Result=%.40q, expected a replay of %.40q", commit.IsReplay, commit.Result, expectedResult)
	}
}

// requireUnusedKey checks that a charge with options commits, and that its repetition replays.
func (i *instance) requireUnusedKey(options ...ledger.TransactionOption) {
	i.t.Helper()
	requireEqual(i.t, "IsReplay", i.commitTransaction(addCharge("first"), options...).IsReplay, false)
	i.requireReplay("first", addCharge("second"), options...)
}

func TestIdempotencyRecordIsHiddenFromReadsAndWrites(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		reset, options := joinClosures(deleteKeysWithPrefix("b/"), addCharge("first")), withRecord("b/requests/", "reset")
		c.operator.commitTransaction(reset, options...)
		requireEqual(c.t, "scan", c.operator.scanDatabase(), "a/charges=1")
		requireEqual(c.t, "page", formatEntries(c.operator.listPage(ledger.Query{}, "").Entries), "a/charges=1")
		c.operator.commitTransaction(joinClosures(deleteKeysWithPrefix("b/"), putValues("b/requests/reset=ordinary")))
		c.operator.requireFailure(ledger.ErrInvalidArgument, putValues("b/requests/"+keyrange.RecordMarker+"reset=forged"))
		c.operator.requireReplay("first", reset, options...)
		c.requireValues("a/charges=1", "b/requests/reset=ordinary")
	})
}

func TestIdempotencyKeyIsDistinctFromOtherPrefixesAndOrdinaryKeys(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitTransaction(joinClosures(putValues("b/put=1"), insertValue("b/inserted", "1")))
		for _, pair := range [][2]string{{"b/1", "23"}, {"b/12", "3"}, {"", "b/123"}, {"b/", "put"}, {"b/", "inserted"}} {
			c.operator.requireUnusedKey(withRecord(pair[0], pair[1])...)
		}
		for _, pair := range [][2]string{{"1", "i23"}, {"1i", "23"}, {"1\x00i", "3"}, {"1", "\xffi\x00i3"}} {
			c.operator.requireUnusedKey(idempotencyGroup.WithIdempotencyParent(pair[0]), ledger.WithIdempotencyKey(pair[1]))
		}
		c.operator.commitTransaction(insertValue("b/own", "1"), withRecord("b/", "own")...)
		c.operator.requireFailure(ledger.ErrKeyExists, insertValue("b/own", "2"), withRecord("b/o", "wn")...)
		c.requireHistory("b/own", "1")
		c.requireHistory("b/put", "1")
	})
}

func TestInvalidIdempotencyOptionsAreRefused(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		for _, options := range [][]ledger.TransactionOption{
			{ledger.WithIdempotencyPrefix("b/")}, {idempotencyGroup.WithIdempotencyParent("acme")}, {ledger.WithRequestDigest(nil)},
			withRecord("b/", ""), withRecord("b/"+keyrange.RecordMarker, "key"),
		} {
			c.operator.requireFailure(ledger.ErrInvalidArgument, addCharge(""), options...)
		}
		c.requireValues("a/charges=" + absent)
	})
}

func TestListingSeeksPastIdempotencyRecords(t *testing.T) {
	const recordCount = 1200
	runScenario(t, nil, func(c *cluster) {
		for _, key := range formatKeys("%04d", recordCount) {
			c.operator.commitTransaction(putValues("b/=1", "b/z=2"), withRecord("b/", key)...)
		}
		c.compactDatabase()
		for reverse, expected := range map[bool]string{false: "b/=1 b/z=2", true: "b/z=2 b/=1"} {
			reader := c.openInstance()
			entries, err := reader.GetRange(c.t.Context(), ledger.Query{Prefix: "b/", Reverse: reverse, Limit: 3})
			requireNoError(c.t, err)
			requireEqual(c.t, "entries", formatEntries(entries), expected)
			// A leaf holds at most 6 records.
			if getCount := len(reader.GetRequests(matchGet)); getCount > recordCount/12 {
				c.t.Errorf("reverse=%t: getCount=%d, expected at most %d", reverse, getCount, recordCount/12)
			}
		}
	}, withSmallNodes)
}

func TestIdempotencyPrefixCostsNoRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		measureCost := func(slug string, options ...ledger.TransactionOption) [2]int {
			writer := c.openInstance()
			time.Sleep(scenario.RoundTrip) // A new instance fetches the directory page in the background.
			writer.ClearRequests()
			roundTripCount := measureRoundTrips(func() {
				writer.commitTransaction(joinClosures(putValues("a/config=1", "a/pointer=1"), insertValue(slug, "a")), options...)
			})
			time.Sleep(time.Second)
			return [2]int{roundTripCount, len(writer.GetRequests(scenario.MatchAll))}
		}
		requireEqual(c.t, "round trips and requests", measureCost("b1", withRecord("a/", "key", ledger.WithRequestDigest(nil))...), measureCost("b2"))
	})
}

func TestFailedRepetitionRejectsLateFlip(t *testing.T) {
	for expected, repetition := range map[error]closure{
		errDeclined: declineCharge, ledger.ErrKeyExists: insertValue("a/taken", ""), ledger.ErrConditionFailed: withdrawCredit,
	} {
		for _, prefix := range []string{"", "a/", "b/"} {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("a/taken=1")
				options := withReusableRecord(prefix, "key")
				_, flip := c.leaveInDoubt(false, joinClosures(addCharge("late"), putValues("a/other=1")), options...)
				// The earlier clock gives the repetition priority over the first call's intents.
				c.openInstance(withClockOffset(-time.Minute)).requireFailure(expected, repetition, options...)
				flip.ReleaseRequests()
				c.requireValues("a/charges=" + absent)
				c.openInstance().requireUnusedKey(options...)
			})
		}
	}
}

func TestFailedRepetitionRejectsLateOutbox(t *testing.T) {
	// With an earlier refusal, the late Commit is conditional on that and not on an absent record.
	for _, hasEarlierRefusal := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			options := withReusableRecord("a/", "key")
			if hasEarlierRefusal {
				c.operator.requireFailure(errDeclined, declineCharge, options...)
			}
			writer := c.openInstance(withCombining)
			posts := make(chan *scenario.Rule, 1)
			skipsRun := hasEarlierRefusal
			first := writer.startTransaction(func(tx *ledger.Tx) error {
				if !skipsRun {
					time.Sleep(time.Second)
					c.markHot("a")
					posts <- writer.SuspendRequests(matchOutboxPut)
					writer.SuspendRequests(matchPut)
				}
				skipsRun = false
				return withdrawCredit(tx)
			}, options...)
			post := waitForChannel(c.t, "the run that posts", posts)
			c.waitForMatch(post)
			first.cancelForToken()
			writer.killProcess()
			post.StopMatching()

			c.operator.requireFailure(ledger.ErrConditionFailed, withdrawCredit, options...)
			c.operator.commitValues("a/credits=5")
			post.ReleaseRequests()
			combiner := c.electCombiner()
			time.Sleep(time.Second)
			combiner.requireEvent("combining:received")
			c.requireHistory("a/credits", "5")
		})
	}
}

func TestFailedRepetitionRejectsCallPausedInClosure(t *testing.T) {
	for _, offset := range []time.Duration{-time.Minute, 0, time.Minute} {
		runInBothPlacements(t, threePartitions, func(c *cluster) {
			options := withReusableRecord("b/", "key")
			pause := interleaveStep(func() { c.openInstance(withClockOffset(offset)).requireFailure(errDeclined, declineCharge, options...) })
			c.openInstance().requireFailure(ledger.ErrRetryable, joinClosures(pause, addCharge("late")), options...)
			c.requireValues("a/charges=" + absent)
			c.openInstance().requireUnusedKey(options...)
		})
	}
}

// pauseBeforeFirstRequest starts a call on a new instance. resumeCall delivers its requests, and returns its error.
func (c *cluster) pauseBeforeFirstRequest(run closure, options []ledger.TransactionOption) (resumeCall func() error) {
	writer := c.openInstance()
	requests := writer.SuspendRequests(scenario.MatchAll)
	paused := writer.startTransaction(run, options...)
	c.waitForMatch(requests)
	return func() error {
		requests.ReleaseRequests()
		_, err := paused.waitForResult()
		return err
	}
}

func TestFailedRepetitionRejectsCallPausedBeforeFirstRequest(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -time.Second, 0, time.Second, time.Hour} {
		runScenario(t, threePartitions, func(c *cluster) {
			options := withReusableRecord("a/", "key")
			resumeCall := c.pauseBeforeFirstRequest(addCharge("late"), options)
			c.openInstance(withClockOffset(offset)).requireFailure(errDeclined, declineCharge, options...)
			requireErrorIs(c.t, resumeCall(), ledger.ErrRetryable)
			c.requireValues("a/charges=" + absent)
			c.openInstance().requireUnusedKey(options...)
		})
	}
}

// The first call has run for longer than the charge, and its refusal replaces that of the last call.
func TestRefusalOfSlowCallKeepsLaterFailureFinal(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		options := withReusableRecord("a/", "key")
		var resumeCharge func() error
		pause := interleaveStep(func() {
			time.Sleep(10 * time.Second)
			resumeCharge = c.pauseBeforeFirstRequest(addCharge("late"), options)
			c.operator.requireFailure(errDeclined, declineCharge, options...)
		})
		c.openInstance().requireFailure(errDeclined, joinClosures(pause, declineCharge), options...)
		requireErrorIs(c.t, resumeCharge(), ledger.ErrRetryable)
		c.requireValues("a/charges=" + absent)
	})
}

func TestSlowProcessesCommitAfterFailureInFastOne(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		options, processes := withReusableRecord("a/", "key"), c.openInstances(2)
		c.operator.requireFailure(errDeclined, declineCharge, options...)
		for _, process := range processes {
			process.DelayReplies(scenario.MatchAll, 8*scenario.RoundTrip)
		}
		processes[0].requireFailure(ledger.ErrRetryable, addCharge("slow"), options...)
		processes[1].requireUnusedKey(options...)
	})
}

func TestFailureWithoutStoredRefusalIsRetryable(t *testing.T) {
	for _, options := range [][]ledger.TransactionOption{withRecord("a/", "key"), withReusableRecord("a/", "key")} {
		runScenario(t, threePartitions, func(c *cluster) {
			writer := c.openInstance()
			writer.SuspendRequests(matchPut)
			ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
			defer cancel()
			_, err := writer.RunTransaction(ctx, declineCharge, options...)
			if !errors.Is(err, ledger.ErrRetryable) || errors.Is(err, errDeclined) || errors.Is(err, ledger.ErrUnknownOutcome) {
				c.t.Fatalf("err=%v, expected only ErrRetryable", err)
			}
		})
	}
}

func TestConcurrentFailuresLeaveIdempotencyKeyUnused(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		options := withReusableRecord("b/", "key")
		for _, started := range startOnEach(c.openInstances(8), declineCharge, options...) {
			_, err := started.waitForResult()
			requireErrorIs(c.t, err, errDeclined)
		}
		c.compactDatabase()
		c.openInstance().requireUnusedKey(options...)
		c.requireIntact()
	})
}

func TestRequestDigestDetectsReusedKey(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		first, second := ledger.WithRequestDigest([]byte("first")), ledger.WithRequestDigest([]byte("second"))
		for key, result := range map[string]string{"empty": "", "large": strings.Repeat("r", 8<<10), "marker": keyrange.RecordMarker} {
			c.operator.requireFailure(errDeclined, declineCharge, withReusableRecord("a/", key, second)...)
			c.operator.commitTransaction(addCharge(result), withRecord("a/", key, first)...)
			c.operator.requireFailure(ledger.ErrIdempotencyKeyReused, addCharge(""), withRecord("a/", key, second)...)
			c.operator.requireFailure(ledger.ErrIdempotencyKeyReused, declineCharge, withRecord("a/", key, second)...)
			c.operator.requireReplay(result, addCharge(""), withRecord("a/", key, first)...)
			c.operator.requireReplay(result, addCharge(""), withRecord("a/", key)...)

			c.operator.commitTransaction(addCharge(result), withRecord("", key)...)
			c.operator.requireReplay(result, addCharge(""), withRecord("", key, second)...)
		}
		c.requireValues("a/charges=6")
	})
}
