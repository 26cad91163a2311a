package scenario_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// readInTurn reads keys one after another in a read transaction, and returns the
// result of its last run. afterRead gets the count of reads so far, across runs.
func (i *instance) readInTurn(keys []string, afterRead func(readCount int)) string {
	i.t.Helper()
	var pairs []string
	readCount := 0
	requireNoError(i.t, i.RunReadTransaction(i.t.Context(), func(tx *ledger.ReadTx) error {
		pairs = nil
		for _, key := range keys {
			value, err := readValue(tx, key)
			if err != nil {
				return err
			}
			pairs = append(pairs, key+"="+value)
			readCount++
			afterRead(readCount)
		}
		return nil
	}))
	return joinPairs(pairs)
}

func runAfterFirstRead(step func()) func(int) {
	runStep := runOnFirstRun(step)
	return func(int) { runStep() }
}

func TestReadTransactionRepeatsAfterCommitBetweenItsReads(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=1")
		result := c.openInstance().readInTurn([]string{"a", "b"}, runAfterFirstRead(func() { c.operator.commitValues("a=2", "b=2") }))
		requireEqual(c.t, "result", result, "a=2 b=2")
	})
}

// The flip changes neither head, so only a new status lookup shows it.
func TestSecondPassLooksUpPendingStatusAgain(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=1")
		writer := c.openInstance(withDedicatedStatus, withLongExpiry)
		paused := writer.pauseBeforeFlip(putValues("a=2", "b=2"))
		writer.suspendResolves()
		result := c.openInstance().readInTurn([]string{"a", "b"}, runAfterFirstRead(func() { paused.resumeFlip().requireCommit() }))
		requireEqual(c.t, "result", result, "a=2 b=2")
	})
}

// The reader's one revision has the intent on a2, which commits after a later write of a1.
func TestCommittedIntentInOneGetNeedsSecondPass(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=old", "a2=old")
		paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a2=new"))
		result := c.openInstance().readInTurn([]string{"a1", "a2"}, runAfterFirstRead(func() {
			c.operator.commitValues("a1=new")
			paused.resumeFlip().requireCommit()
		}))
		requireEqual(c.t, "result", result, "a1=new a2=new")
	})
}

// b exists only while a does.
func TestSecondPassDetectsKeyThatWasCreatedAndDeleted(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		var secondPass *scenario.Rule
		result := reader.readInTurn([]string{"a", "b"}, func(readCount int) {
			switch readCount {
			case 1:
				c.operator.commitValues("a=2", "b=2")
				secondPass = reader.SuspendRequests(c.matchHead(scenario.MethodGet, "a"))
			case 2:
				c.operator.commitValues("a="+absent, "b="+absent)
				secondPass.ReleaseRequests()
			}
		})
		requireEqual(c.t, "result", result, "a="+absent+" b="+absent)
	})
}

// The node of a2 is reclaimed between the two reads, so they come from two revisions of one head.
func TestReadTransactionStaysConsistentAcrossReclaimedNode(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a2=1")
		c.flushHead("a2")
		c.operator.commitValues("a1=1")
		result := c.openInstance().readInTurn([]string{"a1", "a2"}, runAfterFirstRead(func() {
			c.operator.commitValues("a1=2", "a2=2")
			c.flushHead("a2")
			c.waitForReclaim()
		}))
		requireEqual(c.t, "result", result, "a1=2 a2=2")
	})
}

// Only the second run reaches c, whose acknowledged commit is above every timestamp that the first has seen.
func TestRerunIncludesAcknowledgedCommitInNewPartition(t *testing.T) {
	for name, isResolved := range map[string]bool{"version": true, "intent": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				if ahead := withClockOffset(time.Minute); isResolved {
					c.openInstance(ahead).commitValues("c=acknowledged")
				} else {
					c.commitWithoutResolving(putValues("c=acknowledged"), ahead, withDedicatedStatus, withLongExpiry)
				}
				var value string
				runCount := 0
				requireNoError(c.t, c.openInstance().RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) (err error) {
					if runCount++; runCount > 1 {
						value, err = readValue(tx, "c")
						return err
					}
					_, firstErr := readValue(tx, "a")
					c.operator.commitTransaction(incrementValues("a"))
					_, secondErr := readValue(tx, "b")
					return errors.Join(firstErr, secondErr)
				}))
				requireEqual(c.t, "c", value, "acknowledged")
			})
		})
	}
}

// The intent and the primary key start in one head, and the flip lands after a split has separated them.
func TestStatusIsReadFromHeadThatOwnsPrimaryKeyNow(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		paused := writer.pauseBeforeFlip(putValues("a=1", "b5=1", "b6=1"))
		reader := c.openInstance()
		reader.requireValues("a=" + absent)
		c.splitAt("b3")
		writer.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 1)
		reader.requireValues("a=1", "b5=1")
	})
}

func TestIntentIsReadAsCommittedAfterItsStatusSankIntoTree(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.commitWithoutResolving(putValues("a1=1", "a2=1", "b=1"), withLongExpiry)
		c.compactDatabase()
		requireEqual(c.t, "intentCount", len(c.loadHead("b").Intents), 1)
		c.requireValues("a1=1", "b=1")
		c.requireHistory("b", "1")
	})
}

func appendValue(prefix, value string) closure {
	return func(tx *ledger.Tx) error {
		tx.AppendValue(prefix, []byte(value))
		return nil
	}
}

// The slow append has an earlier timestamp than the fast one, unless the consumer pushes it.
func TestConsumerThatPagesByLastKeyMissesNoAppend(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		slow := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(appendValue("a/log", "slow"))
		c.openInstance(withClockOffset(time.Minute)).commitTransaction(appendValue("a/log", "fast"))
		consumer, query := c.openInstance(), ledger.Query{Prefix: "a/log"}
		consumeAppend := func(expected string) {
			entries, err := consumer.GetRange(c.t.Context(), query)
			requireNoError(c.t, err)
			requireEqual(c.t, "entryCount", len(entries), 1)
			requireEqual(c.t, "value", string(entries[0].Value), expected)
			query.After = entries[0].Key
		}
		consumeAppend("fast")
		slow.resumeFlip().requireCommit()
		consumeAppend("slow")
	})
}

func TestRangeReadConflictsWithTentativeAppend(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance().commitTransaction(joinClosures(countRange(ledger.Query{Prefix: "a/log"}, "b"), interleaveStep(func() {
			c.commitWithoutResolving(appendValue("a/log", "event"), withDedicatedStatus, withLongExpiry)
		})))
		c.requireHistory("b", "1")
	})
}

// The flush is planned before an intent resolves below the timestamps that it moves.
func TestFlushKeepsVersionThatResolvedWhileItRan(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a=late"))
		c.openInstance(withClockOffset(time.Minute)).commitValues("b=1", "c=1")
		planned := c.loadHead("a")
		paused.resumeFlip().requireCommit()
		c.operator.commitValues("c=2")
		requireNoError(c.t, c.operator.flushView(planned))
		c.operator.requireEvent("maintenance:flush")
		c.requireValues("a=late", "b=1")
		c.requireHistory("c", "1", "2")
	})
}

func TestOnlyFirstOfTwoConcurrentFlushesIsInstalled(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		planned := c.loadHead("a")
		c.operator.commitValues("b=1")
		c.flushHead("a")
		requireNoError(c.t, c.operator.flushView(planned))
		c.requireValues("a=1", "b=1")
		c.requireIntact()
	})
	// The loser has stored its nodes while the tree was current, so only the head can reject it.
	runScenario(t, nil, func(c *cluster) {
		flusher, flushed := c.openInstance(), make(chan error, 1)
		c.operator.commitValues("a=1")
		planned, headPuts := flusher.loadView(makeInternalKey("a")), flusher.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		go func() { flushed <- flusher.flushView(planned) }()
		c.waitForMatch(headPuts)
		c.operator.commitValues("b=1")
		c.flushHead("a")
		headPuts.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "flush", flushed))
		c.requireValues("a=1", "b=1")
		c.requireIntact()
	})
}
