package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// storeReadTimestamp rewrites key with the timestamp of the version that it reads.
func storeReadTimestamp(key string) closure {
	return func(tx *ledger.Tx) error {
		entry, err := tx.GetEntry(key)
		tx.PutValue(key, strconv.AppendUint(nil, uint64(entry.Timestamp), 10))
		return err
	}
}

// requireReadTimestamps checks the history that storeReadTimestamp has written, and returns its count of commits.
func (c *cluster) requireReadTimestamps(key string) int {
	c.t.Helper()
	versions, err := collectEntries(c.operator.ScanHistory(c.t.Context(), key, ledger.HistoryQuery{}))
	requireNoError(c.t, err)
	for index, version := range versions[1:] {
		requireEqual(c.t, "read timestamp", string(version.Value), fmt.Sprint(versions[index].Timestamp))
	}
	return len(versions) - 1
}

// insertNewKey inserts another key under prefix in each run.
func insertNewKey(prefix string) closure {
	var lastID atomic.Int64
	return func(tx *ledger.Tx) error { return insertValue(fmt.Sprint(prefix, lastID.Add(1)), "")(tx) }
}

// A commit takes two PUTs in sequence, so more than 30 commits in 3 s have overlapped.
func TestRewritesOverlapTheirPrewrites(t *testing.T) {
	readSecondKey := func(tx *ledger.Tx) error { _, err := tx.GetValue("b"); return err }
	for name, run := range map[string]closure{
		"second read first":       joinClosures(readSecondKey, storeReadTimestamp("a"), insertNewKey("c")),
		"second read last":        joinClosures(storeReadTimestamp("a"), readSecondKey, insertNewKey("c")),
		"range read last":         joinClosures(storeReadTimestamp("a"), copyValue("b"), insertNewKey("c")),
		"two keys in a partition": joinClosures(storeReadTimestamp("a"), rewriteCounters("a2"), insertNewKey("c")),
	} {
		t.Run(name, func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("a=0", "b=0")
				stopLoops := c.startClosedLoops(c.openFleet(6).members, 6, run)
				time.Sleep(3 * time.Second)
				commitCount, _ := stopLoops()
				requireEqual(c.t, "versionCount", c.requireReadTimestamps("a"), commitCount)
				requireAtMost(c.t, "minimum of commitCount", 150, commitCount)
			})
		})
	}
}

// Another commit raises the clock, so the queued Commit gets a later timestamp than its successor has read.
func TestClosureRerunsIfPredictedTimestampIsWrong(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		first, put := startChain(c, writer)
		second := writer.startTransaction(storeReadTimestamp("a"))
		time.Sleep(2 * scenario.RoundTrip)
		c.operator.commitValues("b=1")
		put.ReleaseRequests()
		previous := first.requireCommit()
		second.requireCommit()
		c.requireValues(fmt.Sprintf("a=%d", previous.Timestamp))
	})
}

func TestRewriteKeepsItsIntentsAfterLostRace(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		writer := c.openInstance()
		rewrite := writer.pauseBeforeFlip(joinClosures(appendSuffix("a", "1"), putValues("a2=1"), insertValue("b", "1")))
		c.operator.commitTransaction(appendSuffix("a", "x"))
		rewrite.resumeFlip().requireCommit()
		time.Sleep(time.Second)
		requireEqual(c.t, "count of Prewrites and Resolves", len(writer.GetRequests(c.matchHead(scenario.MethodPut, "b"))), 2)
		c.requireValues("a=0x1", "b=1")
	})
}

func TestRewriteDropsIntentThatDependsOnLostRead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		rewrite := c.openInstance().pauseBeforeFlip(joinClosures(appendSuffix("a", "1"), copyValue("a", "a2", "b")))
		c.operator.commitTransaction(appendSuffix("a", "x"))
		rewrite.resumeFlip().requireCommit()
		c.requireValues("a=0x1", "a2=0x1", "b=0x1")
	})
}

// The second run reuses b=old, which is replaced before a=0y exists. Its error would describe a state that never existed.
func TestAnchoredRunRechecksReusedReads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0", "b=old")
		c.operator.commitTransaction(appendSuffix("a", ""))
		interfere := runOnFirstRun(func() {
			c.operator.commitValues("b=new")
			c.operator.commitTransaction(appendSuffix("a", "y"))
		})
		_, err := c.openInstance().RunTransaction(c.t.Context(), func(tx *ledger.Tx) error {
			first, _ := readValue(tx, "a")
			second, _ := readValue(tx, "b")
			interfere()
			return errors.New(first + " " + second)
		})
		requireEqual(c.t, "err", err.Error(), "0y new")
	})
}

func TestFailedInsertOfHotRewriteTakesNoLock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0", "b=taken")
		f := c.openFleet(4)
		stopLoops := c.startClosedLoops(f.members[1:], 4, rewriteCounters("a"))
		time.Sleep(time.Second)
		roundTripCount := measureRoundTrips(func() {
			f.members[0].requireFailure(ledger.ErrKeyExists, joinClosures(rewriteCounters("a"), insertValue("b", "")))
		})
		commitCount, _ := stopLoops()
		c.requireCounter("a", commitCount, 100)
		requireAtMost(c.t, "roundTripCount", roundTripCount, 10)
		requireEqual(c.t, "attempts with locks", f.members[0].getCounter("attempts:locked"), 0)
	})
}

// The closures need 20 ms each, so the key takes half of the calls.
func TestOverloadedKeyGivesNoUnknownOutcome(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		members := c.openFleet(4).members
		run := joinClosures(rewriteCounters("a"), insertNewKey("b"), func(*ledger.Tx) error { time.Sleep(20 * time.Millisecond); return nil })
		var calls sync.WaitGroup
		var commitCount atomic.Int64
		for index := range 500 {
			time.Sleep(10 * time.Millisecond)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
				defer cancel()
				if _, err := members[index%len(members)].RunTransaction(ctx, run); err == nil {
					commitCount.Add(1)
				} else if !errors.Is(err, ledger.ErrRetryable) {
					c.t.Errorf("call %d: %v", index, err)
				}
			})
		}
		calls.Wait()
		c.requireCounter("a", int(commitCount.Load()), 200)
	})
}

// As an intent, the overwritten key would allow one commit in two round trips.
func TestOverwrittenKeyMovesIntoTheCommit(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		stopLoops := c.startClosedLoops(c.openFleet(6).members, 3, joinClosures(insertNewKey("a"), insertNewKey("a/"), putValues("b=1")))
		time.Sleep(3 * time.Second)
		commitCount, _ := stopLoops()
		requireAtMost(c.t, "minimum of commitCount", 200, commitCount)
	})
}

// The last of the pending appenders has committed an hour ahead. All have one status object.
func TestPrewrittenAppendReadsEachStatusObjectOnce(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		appendEvent := func(prefix string) closure {
			return joinClosures(putValues(prefix+"1=1", prefix+"2=1"), func(tx *ledger.Tx) error { tx.AppendValue("b/", nil); return nil })
		}
		for index := range 8 {
			c.openInstance().pauseBeforeFlip(appendEvent(fmt.Sprint("a", index)))
		}
		earlier := c.commitWithoutResolving(appendEvent("a/"), withClockOffset(time.Hour))
		writer := c.openInstance()
		requireAtMost(c.t, "timestamp of the earlier append", earlier.Timestamp, writer.commitTransaction(appendEvent("c")).Timestamp-1)
		requireEqual(c.t, "lookupCount", writer.getCounter("intents:looked_up"), 1)
	}, withLongExpiry)
}

// One of the two keys is an intent, so a commit takes two round trips. With advisory locks it takes five.
func TestOverwritesInTwoPartitionsTakeTurns(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		members := c.openFleet(4).members
		stopLoops := c.startClosedLoops(members, 2, putValues("a=1", "b=1"))
		time.Sleep(5 * time.Second)
		stopLoops() // Each member now knows both keys to be contended.
		stopLoops = c.startClosedLoops(members, 2, putValues("a=2", "b=2"))
		time.Sleep(5 * time.Second)
		commitCount, _ := stopLoops()
		requireAtMost(c.t, "minimum of commitCount", 35, commitCount)
	})
}

func TestRangeThatIsReusedInTurnIsValidated(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		first, put := startChain(c, writer)
		interfere := runOnFirstRun(func() {
			c.operator.commitValues("b=new")
			put.ReleaseRequests()
		})
		writer.commitTransaction(joinClosures(appendSuffix("a", "2"), copyValue("b", "a2"), func(*ledger.Tx) error { interfere(); return nil }))
		first.requireCommit()
		c.requireValues("a=0x12", "a2=new")
	})
}

func TestRewriteKeepsIntentWhosePrewriteWasRepeated(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		writer := c.openInstance()
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		rewrite := writer.startTransaction(joinClosures(appendSuffix("a", "1"), putValues("a2=1"), insertValue("b", "1")))
		c.waitForMatch(prewrite)
		c.advanceWatermark(c.loadHead("b"))
		c.operator.commitTransaction(appendSuffix("a", "x"))
		prewrite.ReleaseRequests()
		rewrite.requireCommit()
		requireEqual(c.t, "retries:stale_read", writer.getCounter("retries:stale_read"), 0)
		c.requireValues("a=0x1", "b=1")
	}, withLongExpiry)
}
