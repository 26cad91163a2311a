package scenario_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// requireUsedUpKey checks that a charge with options is refused, and that no charge has committed.
func (i *instance) requireUsedUpKey(options ...ledger.TransactionOption) {
	i.t.Helper()
	i.requireFailure(ledger.ErrEarlierCallFailed, addCharge("later"), options...)
	i.requireValues("a/charges=" + absent)
}

func TestFinalFailureRejectsLateFlip(t *testing.T) {
	for expected, repetition := range map[error]closure{errDeclined: declineCharge, ledger.ErrConditionFailed: withdrawCredit} {
		for _, prefix := range []string{"", "a/", "b/"} {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				options := withRecord(prefix, "key")
				_, flip := c.leaveInDoubt(false, joinClosures(addCharge("late"), putValues("a/other=1")), options...)
				// The earlier clock gives the repetition priority over the first call's intents.
				c.openInstance(withClockOffset(-time.Minute)).requireFailure(expected, repetition, options...)
				flip.ReleaseRequests()
				c.openInstance().requireUsedUpKey(options...)
			})
		}
	}
}

func TestFinalFailureRejectsCallPausedBeforeFirstRequest(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		options := withRecord("b/", "key")
		resumeCall := c.pauseBeforeFirstRequest(addCharge("late"), options)
		c.operator.requireFailure(errDeclined, declineCharge, options...)
		requireErrorIs(c.t, resumeCall(), ledger.ErrEarlierCallFailed)
		c.openInstance().requireUsedUpKey(options...)
	})
}

func TestFinalFailureRejectsCallToReplicatedHead(t *testing.T) {
	runWithReplicatedRecord(t, func(f *replicaFleet, options []ledger.TransactionOption) {
		pause := interleaveStep(func() { f.upper.requireFailure(errDeclined, declineCharge, options...) })
		f.caller.requireFailure(ledger.ErrEarlierCallFailed, joinClosures(pause, addCharge("late")), options...)
		f.caller.requireUsedUpKey(options...)
	})
}

func TestOneOfConcurrentFailuresUsesUpKey(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		options, declinedCount := withRecord("b/", "key"), 0
		for _, started := range startOnEach(c.openInstances(8), declineCharge, options...) {
			if _, err := started.waitForResult(); errors.Is(err, errDeclined) {
				declinedCount++
			} else {
				requireErrorIs(c.t, err, ledger.ErrEarlierCallFailed)
			}
		}
		requireEqual(c.t, "declinedCount", declinedCount, 1)
		c.compactDatabase()
		c.openInstance().requireUsedUpKey(options...)
	})
}
