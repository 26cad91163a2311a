package scenario_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// commitBesideSplit has a Commit of b3 and b5 reach its owner after a split at separator. From the reply on, all members refuse calls.
func (c *cluster) commitBesideSplit(separator string) (*member, error) {
	f := c.openFleet(3)
	caller := f.openMember(ledger.WithoutPeerWork())
	time.Sleep(joinTime)
	caller.commitValues("b3=1", "b5=1")
	request, reply := caller.suspendCalls("late"), caller.suspendCallReplies("late")
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	errs := make(chan error, 1)
	go func() { errs <- getError(caller.RunTransaction(ctx, putValues("b3=late", "b5=late"))) }()
	time.Sleep(scenario.RoundTrip)
	f.splitInOwner(f.findOwner(caller, "b"), separator)
	request.releaseCalls()
	waitForChannel(c.t, "reply", reply.matched)
	for _, m := range f.members {
		if m != caller {
			defer m.refuseCalls(overload.PriorityInDoubt)()
		}
	}
	reply.releaseCalls()
	return caller, <-errs
}

func TestCommitThatSpansSplitIsNotInDoubt(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		caller, err := c.commitBesideSplit("b4")
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		c.mergeHead("b4")
		time.Sleep(time.Second)
		caller.repeatCalls()
		c.requireHistory("b3", "1")
		c.requireHistory("b5", "1")
	}, withFixedLayout)
}

func TestCommitThatSplitHasMovedIsNotInDoubt(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "split-leaves-commits-in-doubt")
	runScenario(t, threePartitions, func(c *cluster) {
		if _, err := c.commitBesideSplit("b2"); errors.Is(err, ledger.ErrUnknownOutcome) {
			bug.Errorf("RunTransaction: %v, expected ErrRetryable", err)
		} else {
			requireErrorIs(c.t, err, ledger.ErrRetryable)
		}
	}, withFixedLayout)
}
