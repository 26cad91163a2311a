package scenario_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func deleteRange(start, end string) closure {
	return func(tx *ledger.Tx) error {
		tx.DeleteRange(ledger.KeyRange{Start: start, End: end})
		return nil
	}
}

func (c *cluster) exportHistory(timestamp ledger.Timestamp) string {
	c.t.Helper()
	var export strings.Builder
	_, err := admin.ExportRecords(c.t.Context(), c.operator.DB, &export, admin.ExportOptions{History: true, AsOf: timestamp})
	requireNoError(c.t, err)
	return export.String()
}

func TestRangeDeletionReadsTheSameBeforeAndAfterCompaction(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		first := writer.commitValues("a1=1", "a2=1", "b1=1", "b2=1", "c1=1", "c2=1")
		rules := []*scenario.Rule{writer.SuspendRequests(matchObjectPut), c.operator.SuspendRequests(matchObjectPut)}
		writer.commitTransaction(joinClosures(deleteRange("a2", "c2"), insertValue("b1", "2")))
		writer.commitTransaction(insertValue("b2", "3"))
		last := writer.commitTransaction(deleteRange("b2", "c2"))
		checkReads := func() string {
			requireEqual(c.t, "scan", writer.scanDatabase(), "a1=1 b1=2 c2=1")
			requireEqual(c.t, "earlier scan", writer.scanDatabase(ledger.AsOf(first.Timestamp)), "a1=1 a2=1 b1=1 b2=1 c1=1 c2=1")
			c.requireHistory("b1", "1", "2")
			c.requireHistory("b2", "1", absent, "3", absent)
			c.requireHistory("c1", "1", absent)
			return c.exportHistory(last.Timestamp)
		}
		export := checkReads()
		requireEqual(c.t, "pending deletions", len(c.loadHead("b1").RangeDeletions), 2)
		for _, rule := range rules {
			rule.ReleaseRequests()
		}
		time.Sleep(time.Minute)
		requireEqual(c.t, "pending deletions", len(c.loadHead("b1").RangeDeletions), 0)
		requireEqual(c.t, "export", checkReads(), export)
		c.requireIntact()
	})
}

func TestRangeDeletionIsAtomicWhileItIsAnIntent(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b1=1", "b2=1", "c=1")
		c.commitWithoutResolving(deleteRange("a", "d"), withLongExpiry)
		c.splitAt("b2")
		requireEqual(c.t, "intentCount", c.countIntents(), 4) // One is the lock on the list of jobs.
		c.requireValues("a="+absent, "b1="+absent, "b2="+absent, "c="+absent)
		requireEqual(c.t, "scan", c.operator.scanDatabase(), "")
		c.operator.commitTransaction(insertValue("b2", "2"))
		c.requireHistory("b2", "1", absent, "2")
	})
}

func TestAddFollowsUnresolvedRangeDeletion(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c1=5")
		c.commitWithoutResolving(joinClosures(putValues("a1=1", "a2=1"), deleteRange("c", "d")), withLongExpiry)
		c.openInstance().commitTransaction(incrementValues("c1"))
		c.requireHistory("c1", "5", absent, "1")
	})
}

func TestRangeDeletionInvalidatesRead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		deleter := c.openInstance()
		deleter.commitValues("a=1")
		deleter.SuspendRequests(matchObjectPut)
		deleteSource := runOnFirstRun(func() { deleter.commitTransaction(deleteRange("a", "b")) })
		c.operator.commitTransaction(joinClosures(copyValue("a", "c"), func(*ledger.Tx) error {
			deleteSource()
			return nil
		}))
		c.requireValues("c=" + absent)
	})
}

func TestRangeDeletionKeepsIdempotencyRecordsAndReadsNoNode(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		options := []ledger.TransactionOption{ledger.WithIdempotencyKey("once"), ledger.WithIdempotencyPrefix("a")}
		c.operator.commitTransaction(putValues(formatKeys("a%03d=1", 300)...), options...)
		c.compactDatabase()
		deleter := c.openInstance()
		suspended := deleter.SuspendRequests(func(request scenario.Request) bool { return strings.Contains(request.Name, "/objects/") })
		deleter.commitTransaction(deleteRange("a", "b"))
		suspended.ReleaseRequests()
		time.Sleep(time.Minute)
		requireEqual(c.t, "isReplay", deleter.commitTransaction(putValues("a=2"), options...).IsReplay, true)
		requireEqual(c.t, "scan", deleter.scanDatabase(), "")
	}, withSmallNodes)
}

func TestInvalidRangeDeletionChangesNothing(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		for _, invalid := range []closure{deleteRange("", ""), deleteRange("b", "a")} {
			_, err := c.operator.RunTransaction(c.t.Context(), joinClosures(putValues("a=2"), invalid))
			requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		}
		_, err := c.operator.RunTransaction(c.t.Context(), joinClosures(slices.Repeat([]closure{deleteRange("a", "b")}, ledger.MaxTransactionRanges+1)...))
		requireErrorIs(c.t, err, ledger.ErrTooLarge)
		requireErrorIs(c.t, c.operator.EraseRange(c.t.Context(), ledger.KeyRange{}, jobtest.WithNewID()), ledger.ErrInvalidArgument)
		c.requireHistory("a", "1")
	})
}
