package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// pauseSlowAppend leaves a pending append to a/log that sorts below later ones unless it is pushed.
func (c *cluster) pauseSlowAppend() *call {
	return c.openInstance(withSlowClock, withDedicatedStatus, withLongExpiry).pauseBeforeFlip(appendValue("a/log", "slow"))
}

func countRoundTrips(run func()) int {
	startTime := time.Now()
	run()
	return int(time.Since(startTime) / scenario.RoundTrip)
}

func TestListingPushesAppendDuringStatusLookup(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		slow := c.pauseSlowAppend()
		consumer := &logConsumer{instance: c.openInstance(), readRange: rangeReaders["ListPage"]}
		c.operator.commitTransaction(appendValue("a/log", "fast"))
		view := consumer.loadView(c.loadHead("a").Keys.Start)
		consumer.loadView(view.Intents[0].PrimaryKey) // A PUT needs a recent revision of the status object.
		requireEqual(c.t, "roundTripCount", countRoundTrips(func() { consumer.requireConsumed("fast") }), 2)
		slow.resumeFlip().requireCommit()
		consumer.requireConsumed("fast slow")
	})
}

func TestPageWaitsForPushOfPendingAppend(t *testing.T) {
	runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
		slow := c.pauseSlowAppend()
		c.operator.commitTransaction(appendValue("a/log", "fast"))
		consumer := &logConsumer{instance: c.openInstance(), readRange: readRange}
		push, waitForPage := consumer.SuspendRequests(matchPut), consumer.startPage()
		c.waitForMatch(push)
		time.Sleep(4 * scenario.RoundTrip) // The status lookup finds the append pending.
		slow.resumeFlip().requireCommit()
		push.ReleaseRequests()
		waitForPage()
		consumer.requireConsumed("slow fast")
	})
}

// The loser's cached status object lacks the winner's push. A GET after the refused PUT would be a second round trip.
func TestPushFindsConcurrentPushDuringItsPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		slow, query := c.pauseSlowAppend(), ledger.Query{Prefix: "a/log"}
		attempt := c.loadHead("a").Intents[0].Attempt
		winner, loser := c.openInstance(), c.openInstance()
		loser.listPage(query, "")
		commit := c.operator.commitTransaction(appendValue("a/log", "fast"))
		winner.listPage(query, "")
		requireEqual(c.t, "roundTripCount", countRoundTrips(func() {
			_, err := loser.getResolver().PushAttempt(c.t.Context(), attempt, uint64(commit.Timestamp))
			requireNoError(c.t, err)
		}), 1)
		slow.resumeFlip().requireCommit()
		(&logConsumer{instance: loser, readRange: rangeReaders["ListPage"]}).requireConsumed("fast slow")
	})
}

// The last key in the head's buffer is a tombstone, so the last value is in a node.
func TestPendingAppendIsPushedPastFlushedAppend(t *testing.T) {
	runWithEachRangeReader(t, func(c *cluster, readRange rangeReader) {
		slow := c.pauseSlowAppend()
		c.operator.commitTransaction(appendValue("a/log", "flushed"))
		deletedKey := c.operator.commitTransaction(appendValue("a/log", "deleted")).GetAppendKey("a/log", 0)
		c.flushHead("a")
		c.operator.commitValues(deletedKey + "=" + absent)
		consumer := &logConsumer{instance: c.openInstance(), readRange: readRange}
		consumer.requireConsumed("flushed")
		slow.resumeFlip().requireCommit()
		consumer.requireConsumed("flushed slow")
	})
}
