package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// runWithReplicatedRecord runs script with an idempotency key whose head has a tree and replicas.
func runWithReplicatedRecord(t *testing.T, script func(f *replicaFleet, options []ledger.TransactionOption)) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitTransaction(joinClosures(insertValue("a0", "0"), insertValue("b-taken", "first")))
		c.flushHead("a")
		f := c.openReplicaFleet()
		for _, m := range f.members {
			m.commitValues("a=0", "b=0") // It loads the directory.
		}
		script(f, withRecord("a/", "key"))
	})
}

func TestIdempotentCallToReplicatedHeadSendsNoGet(t *testing.T) {
	runWithReplicatedRecord(t, func(f *replicaFleet, options []ledger.TransactionOption) {
		countGets := func() int { return len(f.owner.GetRequests(f.matchHead(scenario.MethodGet, "a"))) }
		earlierCount := countGets()
		f.caller.commitTransaction(joinClosures(addCharge("first"), insertValue("b-free", "first")), options...)
		f.caller.requireFailure(ledger.ErrKeyExists, joinClosures(addCharge("second"), insertValue("b-taken", "second")), withRecord("a/", "other")...)
		f.caller.requireFailure(ledger.ErrKeyExists, joinClosures(addCharge("second"), insertValue("b-taken", "second")), withReusableRecord("a/", "reusable")...)
		requireEqual(f.t, "GETs of the record's head", countGets()-earlierCount, 0)
		f.caller.requireReplay("first", joinClosures(addCharge("third"), insertValue("b-free", "third")), options...)
	})
}

// The replica's revision precedes the first commit, so only the write of the refusal finds its record.
func TestFailedInsertReplaysCommitThatReplicaHasNotSeen(t *testing.T) {
	runWithReplicatedRecord(t, func(f *replicaFleet, options []ledger.TransactionOption) {
		f.caller.requireValues("a0=0")
		f.upper.commitTransaction(joinClosures(addCharge("first"), insertValue("b-free", "first")), options...)
		f.caller.requireReplay("first", joinClosures(addCharge("second"), insertValue("b-free", "second")), options...)
	})
}

func TestCallWithoutFirstReadCommitsOverEarlierRefusal(t *testing.T) {
	for _, closureTime := range []time.Duration{0, 3 * time.Second} {
		runWithReplicatedRecord(t, func(f *replicaFleet, options []ledger.TransactionOption) {
			options = append(options, ledger.WithReusableKey())
			f.upper.requireFailure(errDeclined, declineCharge, options...)
			f.caller.commitTransaction(joinClosures(interleaveStep(func() { time.Sleep(closureTime) }), addCharge("first")), options...)
			f.requireValues("a/charges=1")
		})
	}
}

func TestFailedRepetitionRejectsCallWithoutFirstRead(t *testing.T) {
	for _, killsOwner := range []bool{false, true} {
		runWithReplicatedRecord(t, func(f *replicaFleet, options []ledger.TransactionOption) {
			options = append(options, ledger.WithReusableKey())
			pause := interleaveStep(func() {
				f.upper.requireFailure(errDeclined, declineCharge, options...)
				if time.Sleep(time.Second); killsOwner {
					f.owner.killMember()
				}
			})
			f.caller.requireFailure(ledger.ErrRetryable, joinClosures(pause, addCharge("late")), options...)
			f.requireValues("a/charges=" + absent)
			f.caller.requireUnusedKey(options...)
		})
	}
}
