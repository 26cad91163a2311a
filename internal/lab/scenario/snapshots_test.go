package scenario_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var (
	// withSlowClock makes an instance pick the lowest timestamps that the heads allow.
	withSlowClock = withClockOffset(-time.Hour)
	withFastClock = withClockOffset(time.Hour)
	oneEntryPages = ledger.Query{Limit: 1}
)

func TestReadAtTimestampIsRepeatable(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		asOf := ledger.AsOf(c.operator.commitValues("a=1").Timestamp)
		requireEqual(c.t, "first read", c.operator.scanDatabase(asOf), "a=1")
		c.openInstance(withSlowClock).commitValues("b=1")
		requireEqual(c.t, "second read", c.openInstance().scanDatabase(asOf), "a=1")
	})
}

func TestCursorExcludesCommitsThatStartAfterItOpened(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=1", "a2=1", "a3=1")
		reader := c.openInstance()
		time.AfterFunc(2*time.Second, reader.SuspendRequests(matchPut).ReleaseRequests) // The page has to wait for its PUTs, and not only start them.
		first := reader.listPage(oneEntryPages, "")
		c.openInstance(withSlowClock).commitValues("c=later")
		requireEqual(c.t, "listing", c.openInstance().listRemainder(oneEntryPages, first), "a1=1 a2=1 a3=1")
	})
}

// The first read passes over the pending intent on a1. The writer must then commit above the snapshot.
func TestSnapshotPushesPendingWriter(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a1=new", "c=new"))
		asOf := ledger.AsOf(c.operator.commitValues("a2=1").Timestamp)
		requireEqual(c.t, "first read", c.openInstance().scanDatabase(asOf), "a2=1")
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 1)
		requireEqual(c.t, "second read", c.openInstance().scanDatabase(asOf), "a2=1")
	})
}

func TestCursorExcludesPendingWriterOfSeveralHeads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a1=new", "c=new"))
		c.operator.commitValues("a2=1", "a3=1")
		first := c.openInstance().listPage(oneEntryPages, "")
		paused.resumeFlip().requireCommit()
		requireEqual(c.t, "runCount", paused.runCount, 1)
		requireEqual(c.t, "listing", c.openInstance().listRemainder(oneEntryPages, first), "a2=1 a3=1")
	})
}

func TestSnapshotContainsAcknowledgedCommitThatIsStillAnIntent(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.commitWithoutResolving(putValues("a=1", "b=1"), withDedicatedStatus, withLongExpiry)
		requireEqual(c.t, "scan", c.openInstance().scanDatabase(), "a=1 b=1")
	})
}

func TestSnapshotContainsAcknowledgedCommitThatIsFlushed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1")
		c.flushHead("a")
		requireEqual(c.t, "scan", c.openInstance().scanDatabase(), "a=1")
	})
}

func TestCommitTimestampIsAboveParticipantClocks(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.openInstance(withFastClock, func(settings *config.Config) { settings.DedicatedStatus = false }).commitValues("b=1")
		c.openInstance(withSlowClock).commitValues("a1=2", "a2=2", "b=2")
		c.requireHistory("b", "1", "2")
	})
}

// The copy read a=old, so no snapshot may have a=new without the copy.
func TestWriteIsOrderedAfterCommittedReadLock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=old")
		c.openInstance(withFastClock).commitTransaction(copyValue("a", "b"))
		overwrite := c.operator.commitValues("a=new")
		requireEqual(c.t, "snapshot", c.operator.scanDatabase(ledger.AsOf(overwrite.Timestamp)), "a=new b=old")
	})
}

func TestSplitKeepsClock(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.openInstance(withFastClock).commitValues("b=1")
		c.splitAt("b")
		c.operator.commitValues("b=2")
		c.requireHistory("b", "1", "2")
	})
}

// A cursor inside one head lists the pending writer instead of pushing it.
func TestCursorExcludesWriterThatCommitsBelowItsTimestamp(t *testing.T) {
	for name, isFlushed := range map[string]bool{"buffered": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("a1=old", "a2=old", "a3=old", "a4=old")
				paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a1=new", "a3=new", "a4="+absent, "a5=new"))
				newest := c.openInstance(withClockOffset(time.Minute)).commitValues("a6=old")
				query, reader := ledger.Query{Prefix: "a", Limit: 1}, c.openInstance()
				reader.ClearRequests()
				first := reader.listPage(query, "")
				requireEqual(c.t, "putCount", len(reader.GetRequests(matchPut)), 0)
				requireEqual(c.t, "isBelowSnapshot", paused.resumeFlip().requireCommit().Timestamp < newest.Timestamp, true)
				if time.Sleep(time.Second); isFlushed {
					c.flushHead("a")
				}
				requireEqual(c.t, "listing", c.openInstance().listRemainder(query, first), "a1=old a2=old a3=old a4=old a6=old")
			})
		})
	}
}

// The first page finds the intent on a1 committed, above every version in its revision of the head.
func TestCursorInOneHeadIncludesCommittedIntent(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.commitWithoutResolving(putValues("a1=1", "a2=1", "a3=1"), withDedicatedStatus, withLongExpiry)
		query := ledger.Query{Prefix: "a", Limit: 1}
		first := c.openInstance().listPage(query, "")
		requireEqual(c.t, "listing", c.openInstance().listRemainder(query, first), "a1=1 a2=1 a3=1")
	})
}

func TestCursorSurvivesOverwritesSplitsAndGarbageCollection(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		keys := formatKeys("key%02d", 40)
		c.operator.commitValues(makePairs(keys, "old")...)
		c.flushHead("key")
		query, reader := ledger.Query{Limit: 7, Reverse: true}, c.openInstance()
		first := reader.listPage(query, "")
		c.operator.commitValues(makePairs(keys[:20], absent)...)
		c.operator.commitValues(makePairs(keys[10:], "new")...)
		c.splitAt("key15")
		c.compactDatabase()
		c.collectGarbage()
		slices.Reverse(keys)
		for _, i := range []*instance{reader, c.openInstance()} {
			requireEqual(c.t, "listing", i.listRemainder(query, first), joinPairs(makePairs(keys, "old")))
		}
	}, withSmallNodes)
}

func TestForeignCursorIsRefused(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		other := (&cluster{t: c.t, store: memstore.NewStore(), instanceCount: 1000}).openInstance()
		for _, i := range []*instance{c.operator, other} {
			i.commitValues("a1=1", "a2=1", "a3=1")
		}
		query := ledger.Query{Prefix: "a", Limit: 1}
		cursor := c.operator.listPage(query, "").Cursor
		token, _ := c.leaveInDoubt(true, putValues("b=1"))
		cases := map[string]struct {
			db     *instance
			query  ledger.Query
			cursor string
		}{
			"another database":  {other, query, cursor},
			"another prefix":    {c.operator, ledger.Query{Prefix: "a1"}, cursor},
			"another end":       {c.operator, ledger.Query{Prefix: "a", End: "a3"}, cursor},
			"another direction": {c.operator, ledger.Query{Prefix: "a", Reverse: true}, cursor},
			"truncated":         {c.operator, query, cursor[:len(cursor)-2]},
			"another case":      {c.operator, query, strings.ToLower(cursor)},
			"oversized":         {c.operator, query, strings.Repeat(cursor, 10000)},
			"token":             {c.operator, query, token},
		}
		for name, test := range cases {
			if page, err := test.db.ListPage(c.t.Context(), test.query, test.cursor); !errors.Is(err, ledger.ErrInvalidArgument) || len(page.Entries) > 0 {
				c.t.Errorf("%s: entries=%v err=%v, expected ErrInvalidArgument", name, page.Entries, err)
			}
		}
		requireEqual(c.t, "second page", formatEntries(c.operator.listPage(ledger.Query{Prefix: "a"}, cursor).Entries), "a2=1 a3=1")
	})
}
