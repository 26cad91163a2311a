package scenario_test

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// interleaveStep returns a closure that calls step in the transaction's first run.
func interleaveStep(step func()) closure {
	runStep := runOnFirstRun(step)
	return func(*ledger.Tx) error {
		runStep()
		return nil
	}
}

// countRange returns a closure that writes the count of keys in query to destination.
func countRange(query ledger.Query, destination string) closure {
	return func(tx *ledger.Tx) error {
		entries, err := tx.GetRange(query)
		tx.PutValue(destination, []byte(strconv.Itoa(len(entries))))
		return err
	}
}

func TestReadLockPreventsWriteSkew(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=2")
		paused := c.openInstance().pauseBeforeFlip(copyValue("a", "b"))
		c.openInstance().commitTransaction(copyValue("b", "a"))
		paused.resumeFlip().requireCommit()
		c.requireValues("a=2", "b=2")
	})
}

// The second transaction is a single Commit, which meets the first one's intent.
func TestCommitIsBlockedByIntentOnKeyThatItWrites(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withDedicatedStatus).pauseBeforeFlip(incrementValues("a"))
		c.openInstance().commitTransaction(incrementValues("a"))
		paused.resumeFlip().requireCommit()
		c.requireHistory("a", "1", "2")
	})
}

func TestRangeReadDetectsPhantom(t *testing.T) {
	for name, isFlushed := range map[string]bool{"buffered": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				c.openInstance().commitTransaction(joinClosures(countRange(ledger.Query{Prefix: "a"}, "b"), interleaveStep(func() {
					if c.operator.commitValues("a1=x"); isFlushed {
						c.flushHead("a")
					}
				})))
				c.requireHistory("b", "1")
			})
		})
	}
}

func TestRangeLockCoversBothSidesOfSplit(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withLongExpiry).pauseBeforeFlip(countRange(ledger.Query{Prefix: "a"}, "b"))
		c.splitAt("a5")
		// The writer has priority, so it aborts the holder of the lock.
		c.openInstance(withClockOffset(-time.Minute)).commitTransaction(copyValue("b", "a7"))
		paused.resumeFlip().requireCommit()
		c.requireValues("a7="+absent, "b=1")
	})
}

// The read of a key that was absent, present and absent again is invalid: the
// closure read b while a existed.
func TestAbsentPresentAbsentFailsValidation(t *testing.T) {
	for name, isFlushed := range map[string]bool{"buffered": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				create := runOnFirstRun(func() { c.operator.commitValues("a=1", "b=1") })
				remove := runOnFirstRun(func() {
					if c.operator.commitValues("a=" + absent); isFlushed {
						c.flushHead("a")
					}
				})
				runCount := 0
				reader := c.openInstance()
				reader.commitTransaction(func(tx *ledger.Tx) error {
					runCount++
					_, firstErr := readValue(tx, "a")
					create()
					_, secondErr := readValue(tx, "b")
					remove()
					tx.PutValue("c", nil)
					return errors.Join(firstErr, secondErr)
				})
				requireEqual(c.t, "runCount", runCount, 2)
			})
		})
	}
}

// The intent commits at a timestamp below the clock and the newest version of
// the head, so a validation that compared timestamps would miss it.
func TestValidationDetectsIntentThatResolvesBelowClock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a=new"))
		newest := c.openInstance(withClockOffset(time.Minute)).commitValues("a2=unrelated")
		c.openInstance().commitTransaction(joinClosures(copyValue("a", "b"), interleaveStep(func() {
			if commit := paused.resumeFlip().requireCommit(); commit.Timestamp >= newest.Timestamp {
				c.t.Fatalf("timestamp=%d, expected below %d", commit.Timestamp, newest.Timestamp)
			}
		})))
		c.requireHistory("b", "new")
	})
}

func TestClosureErrorIsReturnedOnlyFromConsistentReads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=1")
		update := runOnFirstRun(func() { c.operator.commitValues("a=2", "b=2") })
		c.openInstance().commitTransaction(func(tx *ledger.Tx) error {
			first, firstErr := readValue(tx, "a")
			update()
			second, secondErr := readValue(tx, "b")
			if first != second {
				return errors.New("a and b differ")
			}
			return errors.Join(firstErr, secondErr)
		})
	})
}

// A prewrite checks an insert against the head's buffer only.
func TestInsertFindsKeyInTree(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=owner")
		c.flushHead("a")
		_, err := c.openInstance().RunTransaction(c.t.Context(), joinClosures(insertValue("a", "rival"), putValues("b1=x", "b2=x")))
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		requireEqual(c.t, "state", c.operator.scanDatabase(), "a=owner")
	})
}

// The rival's commit and flush fall between the claimant's GET and its prewrite.
func TestInsertFindsKeyFlushedAfterItsHeadWasRead(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		claimant := c.openInstance()
		prewrite := claimant.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		claim := claimant.startTransaction(joinClosures(insertValue("a", "second"), putValues("b1=x", "b2=x")))
		c.waitForMatch(prewrite)
		readBacks := claimant.SuspendRequests(matchGet)
		c.operator.commitTransaction(insertValue("a", "first"))
		c.flushHead("a")
		prewrite.ReleaseRequests()
		readBacks.ReleaseRequests()
		_, err := claim.waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		c.requireHistory("a", "first")
	})
}

func TestConditionIsNotRejectedOnHeadCachedBeforeCall(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		claimant := c.openInstance()
		claimant.commitValues("a=taken")
		c.operator.commitValues("a=" + absent)
		claimant.commitTransaction(insertValue("a", "claimed"))
		c.requireHistory("a", "taken", absent, "claimed")
	})
}

// One transaction frees the slug a1 and sets b=free. The claimant has read the
// slug's head before that, and b after it. No state has both b=free and a taken slug.
func TestConditionIsNotRejectedOnHeadOlderThanReads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=taken", "b=reserved")
		release := c.openInstance(withLongExpiry).pauseBeforeFlip(putValues("a1="+absent, "a2=x", "b=free"))
		claimant := c.openInstance()
		claimant.requireValues("c=" + absent)
		_, err := claimant.RunTransaction(c.t.Context(), joinClosures(
			copyValue("a3"),
			interleaveStep(func() {
				release.resumeFlip().requireCommit()
				time.Sleep(scenario.RoundTrip) // The intent on b resolves.
			}),
			func(tx *ledger.Tx) error {
				state, err := readValue(tx, "b")
				requireEqual(c.t, "b", state, "free")
				return err
			},
			insertValue("a1", "claimed")))
		requireNoError(c.t, err)
	})
}

// Both inserts are in one PUT, which loses a race. The second was evaluated after
// the first, so its rejection holds only if that PUT is stored.
func TestRejectionThatDependsOnUnstoredWriteIsNotReported(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		match := c.matchHead(scenario.MethodPut, "a")
		earlier := writer.SuspendRequests(match)
		filler := writer.startTransaction(putValues("a0=x"))
		c.waitForMatch(earlier)
		first := writer.startTransaction(joinClosures(copyValue("a2"), insertValue("a1", "first")))
		time.Sleep(2 * scenario.RoundTrip)
		second := writer.startTransaction(insertValue("a1", "second"))
		time.Sleep(2 * scenario.RoundTrip)
		batch := writer.SuspendRequests(match)
		earlier.ReleaseRequests()
		filler.requireCommit()
		c.waitForMatch(batch)
		first.cancelForToken()
		c.operator.commitValues("a2=changed")
		batch.ReleaseRequests()
		second.requireCommit()
		c.requireHistory("a1", "second")
	})
}

// The split falls between two loads of the head that the transaction's planning
// makes. All operations on one key must still be evaluated together.
func TestOperationsOnOneKeyStayTogetherAcrossSplit(t *testing.T) {
	const addCount = 300 // Above the count of parallel loads.
	runInBothPlacements(t, nil, func(c *cluster) {
		writer := c.openInstance()
		writer.requireValues("b=" + absent)
		load, hedges := writer.suspendFirstReply(c.matchHead(scenario.MethodGet, "b"))
		adds := writer.startTransaction(func(tx *ledger.Tx) error {
			for range addCount / 2 { // Adds of one sign would become one operation.
				tx.AddValue("b", 3)
				tx.AddValue("b", -1)
			}
			return nil
		})
		c.waitForMatch(load)
		c.splitAt("b")
		hedges.StopMatching()
		load.ReleaseRequests()
		adds.requireCommit()
		c.requireHistory("b", strconv.Itoa(addCount))
	})
}

func TestRequestThatSpansSplitIsRefusedWhole(t *testing.T) {
	runInBothPlacements(t, nil, func(c *cluster) {
		writer := c.openInstance()
		put := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		increment := writer.startTransaction(incrementValues("a", "b"))
		c.waitForMatch(put)
		c.splitAt("b")
		put.ReleaseRequests()
		increment.requireCommit()
		c.requireHistory("a", "1")
		c.requireHistory("b", "1")
	})
}

// Read locks are stored in the head, which must stay decodable.
func TestOversizedReadSetIsRefused(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=intact")
		keys := formatKeys("a%05d"+strings.Repeat("x", ledger.MaxKeySize-6), 34000)
		_, err := c.openInstance().RunTransaction(c.t.Context(), func(tx *ledger.Tx) error {
			_, err := tx.GetEntries(keys...)
			tx.PutValue("b", nil)
			return err
		})
		c.requireValues("a=intact", "b="+absent)
		requireErrorIs(c.t, err, ledger.ErrTooLarge)
	})
}
