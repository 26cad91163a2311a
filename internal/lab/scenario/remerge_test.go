package scenario_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// The reader pins a merged head that owns a and b and has only one of the two intents.
// The other is placed after a split, in a head that has no writes of the attempt.
func TestReadSeesWholeCommitAfterMergeAndSplitOfTwoParticipants(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, matchPrewrite := c.openInstance(withLongExpiry), c.matchHead(scenario.MethodPut, "b")
		readBacks := writer.SuspendRequests(scenario.MatchAfter(matchPrewrite, matchGet))
		suspendedPut := writer.SuspendRequests(matchPrewrite)
		write := writer.startTransaction(putValues("a=1", "b1=1", "c1=1", "c2=1"))
		c.waitForMatch(readBacks)
		c.mergeHead("b")
		requireEqual(c.t, "intentCount", len(c.loadHead("b1").Intents), 1)
		commit := runOnFirstRun(func() {
			c.splitAt("b0")
			suspendedPut.ReleaseRequests()
			readBacks.ReleaseRequests()
			write.requireCommit()
		})
		var first, second string
		requireNoError(c.t, c.openInstance().RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
			var firstErr error
			first, firstErr = readValue(tx, "b1")
			commit()
			entries, secondErr := tx.GetRange(ledger.Query{Start: "a", End: "b2"}) // One range has both keys.
			second = formatEntries(entries)
			return errors.Join(firstErr, secondErr)
		}))
		requireEqual(c.t, "values", first+" "+second, "1 a=1 b1=1")
	})
}

// Each call ends before the delay after which a writer takes over the merge.
func TestCallsWithShortDeadlinesFinishAbandonedMerge(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b=1")
		c.pauseMerge("b", afterFreeze)
		writer, errs := c.openInstance(), make([]error, 20)
		for index := range errs {
			ctx, cancel := context.WithTimeout(c.t.Context(), 400*time.Millisecond)
			_, errs[index] = writer.RunTransaction(ctx, putValues("b=2"))
			cancel()
		}
		if !slices.Contains(errs, nil) {
			c.t.Fatalf("none of %d calls committed, the last with err=%v", len(errs), errs[len(errs)-1])
		}
	})
}

// The intent covers more keys than the one that its append gets. None of them is a change.
func TestObservedAppendIsNoChange(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.commitWithoutResolving(func(tx *ledger.Tx) error {
			tx.AppendValue("log/", nil)
			return nil
		}, withDedicatedStatus, withLongExpiry)
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		err := engine.UnwrapHandle(c.openInstance().DB).WaitForChange(ctx, &read.Wait{}, keyrange.ForPrefix(makeInternalKey("log/")), head.IsVisibleKey, nil)
		requireErrorIs(c.t, err, context.DeadlineExceeded)
	})
}
