package scenario_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

// startBusyMerge merges the partition of upperKey into that of lowerKey, as an owner does.
func (i *instance) startBusyMerge(lowerKey, upperKey string) <-chan error {
	lower, upper, result := i.loadView(makeInternalKey(lowerKey)), i.loadView(makeInternalKey(upperKey)), make(chan error, 1)
	go func() {
		result <- i.getResolver().Partitions.Maintenance.MergeBusyHead(i.t.Context(), lower, upper, time.Now().Add(time.Hour))
	}()
	return result
}

func (c *cluster) mergeBusyHead(lowerKey, upperKey string) {
	c.t.Helper()
	requireNoError(c.t, waitForChannel(c.t, "merge", c.operator.startBusyMerge(lowerKey, upperKey)))
	requireEqual(c.t, "head of "+upperKey, c.getHeadName(upperKey), c.getHeadName(lowerKey))
}

// suspendFreeze suspends the PUTs of key's head that follow the merger's first node.
func (c *cluster) suspendFreeze(merger *instance, key string) *scenario.Rule {
	return merger.SuspendRequests(scenario.MatchAfter(matchObjectPut, c.matchHead(scenario.MethodPut, key)))
}

func TestAttemptContinuesAcrossMergesOfAllItsHeads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		paused := writer.pauseBeforeFlip(incrementValues("a", "b", "c1", "c2"))
		c.mergeBusyHead("a", "b")
		c.mergeBusyHead("a", "c")
		c.requireValues("a="+absent, "b="+absent)
		requireEqual(c.t, "intentCount", c.countIntents(), 1)
		paused.resumeFlip().requireCommit()
		c.requireValues("a=1", "b=1", "c1=1", "c2=1")
		requireEqual(c.t, "aborted attempts", writer.getCounter("retries:aborted"), 0)
		c.advanceWatermarks()
		requireEqual(c.t, "merge boundary count", len(c.loadHead("a").MergeBoundaries), 0)
		c.requireIntact()
	})
}

func TestPreparedMergeKeepsLaterCommits(t *testing.T) {
	for _, flushedKeys := range [][]string{nil, {"a"}, {"b"}} {
		runScenario(t, []string{"b"}, func(c *cluster) {
			c.operator.commitValues("a=1", "b=1")
			merger := c.openInstance()
			freeze := c.suspendFreeze(merger, "b")
			merged := merger.startBusyMerge("a", "b")
			c.waitForMatch(freeze)
			c.operator.commitValues("a=2", "b=2")
			c.operator.commitValues("a=3", "b=3")
			time.Sleep(4 * scenario.RoundTrip)
			for _, key := range flushedKeys {
				requireNoError(c.t, c.operator.flushView(c.loadHead(key)))
			}
			freeze.ReleaseRequests()
			requireNoError(c.t, waitForChannel(c.t, "merge", merged))
			requireEqual(c.t, "head of b", c.getHeadName("b"), c.getHeadName("a"))
			c.waitForReclaim()
			c.requireHistory("a", "1", "2", "3")
			c.requireHistory("b", "1", "2", "3")
			c.requireIntact()
		})
	}
}

// The upper head never freezes, and the key then moves to another one.
func TestErasureFindsNodesOfPreparedMerge(t *testing.T) {
	runScenario(t, []string{"c", "b"}, func(c *cluster) {
		c.operator.commitValues("d=secret")
		merger := c.openInstance()
		freeze := c.suspendFreeze(merger, "c")
		merger.startBusyMerge("b", "c")
		c.waitForMatch(freeze)
		merger.killProcess()
		c.splitAt("d")
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "d", jobtest.WithNewID()) })
	})
}

// The reader pins a head whose intent unites the Prewrites of a and c. That of b1 is placed later, in another head.
func TestReadSeesWholeCommitAfterIntentsAreUnitedAroundThirdPrewrite(t *testing.T) {
	runScenario(t, []string{"b", "c", "d"}, func(c *cluster) {
		writer, matchPrewrite := c.openInstance(withLongExpiry), c.matchHead(scenario.MethodPut, "b")
		readBacks := writer.SuspendRequests(scenario.MatchAfter(matchPrewrite, matchGet))
		suspendedPut := writer.SuspendRequests(matchPrewrite)
		write := writer.startTransaction(putValues("a=1", "b1=1", "c=1", "d1=1", "d2=1"))
		c.waitForMatch(readBacks)
		c.mergeBusyHead("a", "b")
		c.mergeBusyHead("a", "c")
		requireEqual(c.t, "write count", len(c.loadHead("b1").Intents[0].Writes), 2)
		commit := runOnFirstRun(func() {
			c.splitAt("b0", "b2")
			suspendedPut.ReleaseRequests()
			readBacks.ReleaseRequests()
			write.requireCommit()
		})
		var first, second string
		requireNoError(c.t, c.openInstance().RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
			var firstErr error
			first, firstErr = readValue(tx, "b1")
			commit()
			entries, secondErr := tx.GetRange(ledger.Query{Start: "a", End: "d"})
			second = formatEntries(entries)
			return errors.Join(firstErr, secondErr)
		}))
		requireEqual(c.t, "values", first+" "+second, "1 a=1 b1=1 c=1")
	})
}

// The cleanup of each intent reads the head again, which would start that of the other.
func TestIntentsOfFrozenHeadStartNoEndlessCleanup(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1")
		for _, key := range []string{"b1", "b2"} {
			c.commitWithoutResolving(putValues(key+"=1", "c1=1", "c2=1"))
		}
		merger, freezeCount := c.openInstance(), 0
		isHeadPut := c.matchHead(scenario.MethodPut, "b")
		forwarding := merger.SuspendRequests(scenario.MatchAfter(matchObjectPut, func(request scenario.Request) bool {
			if isHeadPut(request) {
				freezeCount++
			}
			return freezeCount > 1
		}))
		merger.startBusyMerge("a", "b")
		c.waitForMatch(forwarding)
		time.Sleep(time.Minute)
		reader := c.openInstance()
		frozen, err := reader.getResolver().Partitions.LoadHeadByStart(c.t.Context(), makeInternalKey("b"))
		requireNoError(c.t, err)
		requireEqual(c.t, "hasIntents", len(frozen.Intents) > 0, true)
		time.Sleep(scenario.RoundTrip)
		reader.ClearRequests()
		time.Sleep(time.Minute)
		name := reader.getResolver().Partitions.GetHeadName(frozen.Keys.Start)
		requireEqual(c.t, "GET count", len(reader.GetRequests(func(request scenario.Request) bool { return request.Name == name })), 0)
	})
}

// The value is under the name of the merged head, and the hold that protects it has moved to the absorber.
func TestErasureAbortsHoldThatMergeHasMoved(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		manager, view := c.operator.getResolver().Partitions, c.loadHead("b")
		attempt := head.Attempt{PrimaryKey: view.Keys.Start, BaseRevision: view.Revision}
		requireNoError(c.t, getError(manager.SubmitRequest(c.t.Context(), view, &head.Request{Kind: head.KindHold, RoutingKey: attempt.PrimaryKey, Owner: head.Owner{Attempt: attempt}})))
		write := &head.Write{Key: attempt.PrimaryKey, Value: largeSecret}
		requireNoError(c.t, getError(manager.Objects.PutValue(c.t.Context(), manager.Objects.NewID(view, view.Revision), view, write)))
		c.mergeHead("b")
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		defer cancel()
		_, sweepErr := sweep.NewSweeper(manager, 1).SweepRanges(ctx, keyrange.Set{keyrange.ForKey(write.Key)})
		requireNoError(c.t, sweepErr)
	})
}

// The head of a is swept as the parent of that of d, and the erasure leaves its intents alone.
func TestErasureDoesNotWaitForIntentOfOtherKeyInFormerOwner(t *testing.T) {
	runScenario(t, []string{"d", "b"}, func(c *cluster) {
		c.operator.commitValues("d=secret")
		paused := c.openInstance(withLongExpiry, withDedicatedStatus).pauseBeforeFlip(putValues("a=" + largeValue))
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Minute)
		defer cancel()
		c.requireErasure(func() error { return c.operator.EraseKey(ctx, "d", jobtest.WithNewID()) })
		paused.resumeFlip().requireCommit()
		c.requireValues("a=" + largeValue)
	})
}
