package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// checkTimeToCommit returns failure.ErrRetryable if a Commit would probably have no outcome
// by the deadline of ctx, and none is on its way.
func (a *attempt) checkTimeToCommit(ctx context.Context) error {
	required := a.store.EstimateWriteTime(a.partitions.GetHeadName(a.statusView.Keys.Start), a.statusView.Load.Group != 0)
	if len(a.plan.prewrites) > 1 && len(a.prewritten) == 0 {
		required += policy.PrewriteRoundTrips * a.store.GetRoundTrip()
	}
	if a.call.failureCount > 0 { // Calls that contend would otherwise all send a Commit just before their deadlines.
		required = max(required, a.call.getContendedCommitTime(ctx)/2)
	}
	remaining := getRemainingTime(ctx)
	if required = max(required, a.estimatePostingTime()); a.state == stateInDoubt || remaining >= required {
		return nil
	}
	a.Telemetry.CountEvent(telemetry.CommitOverloaded)
	return fmt.Errorf("%w: the commit needs about %v, and %v remain until the deadline", failure.ErrDeadlineNear, required.Round(time.Millisecond), remaining.Round(time.Millisecond))
}

// waitForAdmission returns overload.ErrShed if the route to a head of the plan has no capacity. It precedes the attempt's first request.
func (a *attempt) waitForAdmission(ctx context.Context) error {
	views := make([]*partition.View, 0, 4)
	for _, p := range a.plan.prewrites {
		views = append(views, p.view)
	}
	return a.partitions.Planner.AdmitTransaction(ctx, append(views, a.statusView))
}

// estimatePostingTime returns the time to allow for the attempt's requests to combiners.
func (a *attempt) estimatePostingTime() time.Duration {
	var prewriteDelay time.Duration
	hasStarted := len(a.prewritten) > 0
	for index := 0; !hasStarted && index < len(a.plan.prewrites); index++ {
		prewriteDelay = max(prewriteDelay, a.partitions.Planner.EstimatePostingDelay(a.plan.prewrites[index].view))
	}
	return policy.EstimatePostingTime(prewriteDelay+a.partitions.Planner.EstimatePostingDelay(a.statusView), hasStarted)
}

// getContendedCommitTime returns how long before the deadline of ctx the call stops to wait for a turn.
func (c *call) getContendedCommitTime(ctx context.Context) time.Duration {
	return policy.GetContendedCommitTime(min(getRemainingTime(ctx), time.Hour)+time.Since(c.startedAt), c.store.GetSlowRoundTrip())
}

// runBeforeCommit calls run. In an overload, or close to the deadline, it ends that once too little time remains for the Commit.
func (c *call) runBeforeCommit(ctx context.Context, run func(context.Context) error) error {
	refusal := overload.ErrShed
	if !c.Overload.HasMetOverload() && !c.store.WasThrottled() {
		if refusal = failure.ErrDeadlineNear; getRemainingTime(ctx) > policy.PrewriteRoundTrips*c.store.GetRoundTrip() {
			return run(ctx)
		}
	}
	// Half of the time is always left to run, whose GETs correct an outdated estimate.
	reserved := min(c.store.EstimateWriteTime("", false), getRemainingTime(ctx)/2)
	runContext, cancel := context.WithTimeout(ctx, getRemainingTime(ctx)-reserved)
	defer cancel()
	err := run(runContext)
	if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	c.Telemetry.CountEvent(telemetry.CommitOverloaded)
	cause := c.store.ExplainTimeout(err, c.startedAt).Error() // Not wrapped, because ctx has not ended.
	return fmt.Errorf("%w, and too little time remains for the commit: %s", refusal, cause)
}

// limitWait returns the context of a wait for blockers while the attempt has intents. It ends while there is still time for an
// Abort. The process may exit once the call returns, and the intents would then block others until they expire.
func (a *attempt) limitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	remaining := getRemainingTime(ctx)
	ctx, cancel := context.WithTimeout(ctx, remaining-policy.GetAbortAllowance(remaining, a.store.GetRoundTrip()))
	return ctx, func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			a.hasWaitTimedOut.Store(true)
		}
		cancel()
	}
}

// waitForAbort returns once the Abort of an attempt that has failed with cause has an outcome, or ctx ends.
// A call reports context.DeadlineExceeded only at its deadline.
func (a *attempt) waitForAbort(ctx context.Context, cause error) {
	if a.hasWaitTimedOut.Load() && errors.Is(cause, context.DeadlineExceeded) {
		<-ctx.Done()
	} else if a.aborted != nil {
		select {
		case <-a.aborted:
		case <-ctx.Done():
		}
	}
}

// prioritizeHead gives the requests for the head at start priority until unmark is called.
func (d *dependencies) prioritizeHead(ctx context.Context, start string) (unmark func()) {
	return d.Overload.Objects.PrioritizeObject(d.partitions.GetHeadName(start), getRemainingTime(ctx))
}
