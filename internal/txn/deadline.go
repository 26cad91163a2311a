package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// checkTimeToCommit returns failure.ErrRetryable if a Commit would probably have no outcome
// by the deadline of ctx, and none is on its way.
func (a *attempt) checkTimeToCommit(ctx context.Context) error {
	required := a.store.EstimateWriteTime(a.partitions.GetHeadName(a.statusView.Keys.Start), a.statusView.Load.Group != 0)
	remaining := getRemainingTime(ctx)
	if a.isInDoubt || remaining >= required {
		return nil
	}
	a.Telemetry.CountEvent(telemetry.CommitOverloaded)
	return fmt.Errorf("%w: the commit needs about %v, and %v remain until the deadline", failure.ErrRetryable, required.Round(time.Millisecond), remaining.Round(time.Millisecond))
}

// runBeforeCommit calls run. On an overloaded store, it ends that once too little time remains for the Commit.
func (a *attempt) runBeforeCommit(ctx context.Context, run func(context.Context) error) error {
	if !a.store.IsOverloaded() {
		return run(ctx)
	}
	// Half of the time is always left to run, whose GETs correct an outdated estimate.
	reserved := min(a.store.EstimateWriteTime("", false), getRemainingTime(ctx)/2)
	runContext, cancel := context.WithTimeout(ctx, getRemainingTime(ctx)-reserved)
	defer cancel()
	err := run(runContext)
	if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	a.Telemetry.CountEvent(telemetry.CommitOverloaded)
	cause := a.store.ExplainTimeout(err, a.call.startedAt).Error() // Not wrapped, because ctx has not ended.
	return fmt.Errorf("%w: the store is overloaded, and too little time remains for the commit: %s", failure.ErrRetryable, cause)
}

// prioritizeHead gives the requests for the head at start priority until unmark is called.
func (a *attempt) prioritizeHead(ctx context.Context, start string) (unmark func()) {
	return a.store.PrioritizeObject(a.partitions.GetHeadName(start), getRemainingTime(ctx))
}
