package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func withEarlyCommit(settings *config.Config) { settings.EarlyCommit = true }

// openEarlyWriter returns a writer that knows that another instance combines the
// partition of a. It posts the Commit of a transaction on a and b before its Prewrite on b.
func (c *cluster) openEarlyWriter() (writer, combiner *instance) {
	c.t.Helper()
	writer = c.openInstance(withCombining, withEarlyCommit, withLongExpiry)
	combiner = c.electCombiner()
	writer.commitValues("a/warm-up=1")
	return writer, combiner
}

// runWithEarlyCommit runs script with the writer of openEarlyWriter.
func runWithEarlyCommit(t *testing.T, prepare func(c *cluster), script func(c *cluster, writer *instance)) {
	runScenario(t, threePartitions, func(c *cluster) {
		prepare(c)
		writer, combiner := c.openEarlyWriter()
		receivedCount := combiner.getCounter("combining:received")
		script(c, writer)
		writer.requireEvent("combining:early")
		requireEqual(c.t, "isReceived", combiner.getCounter("combining:received") > receivedCount, true)
	})
}

func prepareNothing(*cluster) {}

func TestEarlyCommitWaitsForItsPrewrite(t *testing.T) {
	runWithEarlyCommit(t, prepareNothing, func(c *cluster, writer *instance) {
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		increment := writer.startTransaction(incrementValues("a", "b"))
		time.Sleep(time.Second)
		c.requireValues("a="+absent, "b="+absent)
		prewrite.ReleaseRequests()
		increment.requireCommit()
		c.requireHistory("a", "1")
		c.requireHistory("b", "1")
	})
}

// The read makes the head record the rejection, where the combiner finds it.
func TestEarlyCommitDoesNotApplyAfterRejectedPrewrite(t *testing.T) {
	runWithEarlyCommit(t, func(c *cluster) { c.operator.commitValues("b=not a number") }, func(c *cluster, writer *instance) {
		_, err := writer.RunTransaction(c.t.Context(), joinClosures(copyValue("b1"), incrementValues("a", "b")))
		requireErrorIs(c.t, err, ledger.ErrConditionFailed)
		time.Sleep(time.Second)
		c.requireValues("a=" + absent)
	})
}

func TestEarlyCommitDoesNotClaimSlugThatIsInTree(t *testing.T) {
	runWithEarlyCommit(t, func(c *cluster) {
		c.operator.commitValues("b=owner")
		c.flushHead("b")
	}, func(c *cluster, writer *instance) {
		_, err := writer.RunTransaction(c.t.Context(), joinClosures(incrementValues("a"), insertValue("b", "rival")))
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		time.Sleep(time.Second)
		c.requireValues("a="+absent, "b=owner")
	})
}

func TestEarlyCommitDoesNotClaimSlugFlushedAfterItsCheck(t *testing.T) {
	runWithEarlyCommit(t, prepareNothing, func(c *cluster, writer *instance) {
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		matchReadBack := c.matchHead(scenario.MethodGet, "b")
		claim := writer.startTransaction(joinClosures(incrementValues("a"), insertValue("b", "rival")))
		c.waitForMatch(prewrite)
		readBacks := writer.SuspendRequests(matchReadBack)
		c.operator.commitValues("b=owner")
		c.flushHead("b")
		prewrite.ReleaseRequests()
		readBacks.ReleaseRequests()
		requireErrorIs(c.t, getError(claim.waitForResult()), ledger.ErrKeyExists)
		c.requireValues("a="+absent, "b=owner")
	})
}

func TestEarlyCommitIsAboveParticipantClock(t *testing.T) {
	runWithEarlyCommit(t, func(c *cluster) { c.openInstance(withFastClock).commitValues("b=1") }, func(c *cluster, writer *instance) {
		writer.commitValues("a=2", "b=2")
		c.requireHistory("b", "1", "2")
	})
}

// The sender never learns that its Prewrite succeeded, and the combiner commits the transaction.
func TestEarlyCommitWithUnconfirmedPrewriteHasUnknownOutcome(t *testing.T) {
	runWithEarlyCommit(t, prepareNothing, func(c *cluster, writer *instance) {
		matchPrewrite := c.matchHead(scenario.MethodPut, "b")
		readBacks := writer.SuspendRequests(scenario.MatchAfter(matchPrewrite, c.matchHead(scenario.MethodGet, "b")))
		prewrite := writer.SuspendReplies(matchPrewrite)
		time.Sleep(time.Second / 2) // The writer extrapolates its base revision past the head's.
		increment := writer.startTransaction(incrementValues("a", "b"))
		c.waitForMatch(prewrite)
		time.Sleep(time.Second)
		token := increment.cancelForToken()
		prewrite.ReleaseRequests()
		readBacks.ReleaseRequests()
		time.Sleep(time.Second)
		_, isCommitted := c.openInstance().resolveToken(token)
		requireEqual(c.t, "isCommitted", isCommitted, true)
		c.requireValues("a=1", "b=1")
	})
}

// A hint outlives the head's cache entry, and is checked against the head before the Prewrite is sent.
func TestEarlyCommitFromOutdatedHintIsDroppedAndCommitsOnce(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, _ := c.openEarlyWriter()
		time.Sleep(10 * time.Second)
		c.operator.commitValues("a/cold=1") // The idle head leaves its group.
		writer.startTransaction(incrementValues("a", "b")).requireCommit()
		writer.requireEvent("combining:outdated")
		time.Sleep(2 * time.Second)
		c.requireHistory("a", "1")
		c.requireHistory("b", "1")
	})
}

// The sender writes the hot head itself and sees its insert fail. The early Commit is read after the key is deleted.
func TestRejectedCommitDoesNotApplyFromEarlyCopyLater(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=taken")
		var claim *call
		var writer *instance
		suspendedPuts := make(chan *scenario.Rule, 1)
		c.postWithoutCombiner(func(i *instance) {
			writer = i
			writer.requireValues("a=taken")
			writer.beforeFlip <- func() {
				time.Sleep(2 * scenario.RoundTrip) // The writer finds that there is no combiner.
				<-startPointRead(writer, "a")      // A rejection without a PUT needs a current head.
				suspendedPuts <- writer.SuspendRequests(matchPut)
			}
			claim = writer.startTransaction(joinClosures(insertValue("a", "rejected"), putValues("b=1")))
		}, withEarlyCommit).ReleaseRequests()
		put := <-suspendedPuts
		c.waitForMatch(put)
		select {
		case <-claim.done: // The PUTs are the Abort and the Resolve in the background, which a crash would lose.
		case <-time.After(scenario.RoundTrip):
			put.ReleaseRequests()
		}
		requireErrorIs(c.t, getError(claim.waitForResult()), ledger.ErrKeyExists)
		writer.requireEvent("combining:early")
		c.operator.commitValues("a=" + absent)
		c.electCombiner().requireEvent("combining:received")
		time.Sleep(time.Second)
		c.requireValues("a="+absent, "b="+absent)
	})
}
