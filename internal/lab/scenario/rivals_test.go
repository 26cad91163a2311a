package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// openRacer returns an instance that has just lost a race for the key a, so that its next call has a ticket.
func (c *cluster) openRacer() *instance {
	racer := c.openInstance(withLongExpiry)
	loser := racer.pauseBeforeFlip(appendSuffix("a", ""))
	c.operator.commitTransaction(appendSuffix("a", ""))
	loser.resumeFlip().requireCommit()
	return racer
}

func rewriteAndInsert(index int) closure {
	return joinClosures(appendSuffix("a", "1"), insertValue(fmt.Sprint("b", index), "1"))
}

func TestRacerSkipsPrewritesBehindManyOlderRivals(t *testing.T) {
	for rivalCount, expectsPrewrite := range map[int]bool{policy.MaxRivalCount - 1: true, policy.MaxRivalCount: false} {
		runScenario(t, threePartitions, func(c *cluster) {
			c.operator.commitValues("a=0")
			rival := c.openRacer()
			commits := rival.HoldRequests(c.matchHead(scenario.MethodPut, "a"))
			for index := range rivalCount {
				rival.startTransaction(rewriteAndInsert(index))
			}
			time.Sleep(6 * scenario.RoundTrip)
			requireEqual(c.t, "intentCount", len(c.loadHead("b").Intents), rivalCount)
			racer := c.openInstance()
			own := racer.HoldRequests(c.matchHead(scenario.MethodPut, "a"))
			last := racer.startTransaction(rewriteAndInsert(rivalCount))
			time.Sleep(6 * scenario.RoundTrip)
			requireEqual(c.t, "hasPrewritten", len(racer.GetRequests(c.matchHead(scenario.MethodPut, "b"))) > 0, expectsPrewrite)
			commits.ReleaseRequests()
			own.ReleaseRequests()
			last.requireCommit()
		})
	}
}

func TestPrewriteOfRacerResolvesOnlyEndedRivals(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		pending := c.openRacer().pauseBeforeFlip(rewriteAndInsert(1))
		winner := c.openRacer()
		committed := winner.pauseBeforeFlip(rewriteAndInsert(2))
		winner.HoldRequests(c.matchHead(scenario.MethodPut, "b"))
		committed.resumeFlip().requireCommit()
		c.openInstance().pauseBeforeFlip(rewriteAndInsert(3))
		view := c.loadHead("b")
		requireEqual(c.t, "intentCount", len(view.Intents), 2)
		_, isResolved := view.FindBufferedVersion(makeInternalKey("b2"))
		requireEqual(c.t, "isResolved", isResolved, true)
		pending.resumeFlip().requireCommit()
		c.requireValues("a=011", "b1=1", "b2=1")
	})
}
