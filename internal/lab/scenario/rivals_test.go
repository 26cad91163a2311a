package scenario_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// pauseRacer returns a call of rewriteAndInsert that has its intent. Its first run only loses a race, which gives it a ticket.
func (c *cluster) pauseRacer(racer *instance, index int) *call {
	runCount := 0
	return racer.pauseBeforeFlip(func(tx *ledger.Tx) error {
		if runCount++; runCount > 1 {
			return rewriteAndInsert(index)(tx)
		}
		pause := <-racer.beforeFlip
		racer.beforeFlip <- func() {
			c.operator.commitTransaction(appendSuffix("a", ""))
			racer.beforeFlip <- pause
		}
		return appendSuffix("a", "")(tx)
	})
}

func rewriteAndInsert(index int) closure {
	return joinClosures(appendSuffix("a", "1"), insertValue(fmt.Sprint("b", index), "1"))
}

func TestRacerSkipsPrewritesBehindManyOlderRivals(t *testing.T) {
	for rivalCount, expectsPrewrite := range map[int]bool{policy.MaxOlderAttemptCount - 1: true, policy.MaxOlderAttemptCount: false} {
		runScenario(t, threePartitions, func(c *cluster) {
			c.operator.commitValues("a=0")
			var oldest *call
			for index := range rivalCount {
				oldest = cmp.Or(oldest, c.pauseRacer(c.openInstance(withLongExpiry), index))
			}
			racer := c.openInstance()
			last := racer.startTransaction(rewriteAndInsert(rivalCount))
			time.Sleep(10 * scenario.RoundTrip)
			requireEqual(c.t, "hasPrewritten", len(racer.GetRequests(c.matchHead(scenario.MethodPut, "b"))) > 0, expectsPrewrite)
			oldest.resumeFlip().requireCommit()
			last.requireCommit()
		})
	}
}

func TestPrewriteOfRacerResolvesOnlyEndedRivals(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		pending := c.pauseRacer(c.openInstance(withLongExpiry), 1)
		winner := c.openInstance(withLongExpiry)
		committed := c.pauseRacer(winner, 2)
		winner.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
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
