package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// CancelJob stops the job with id, and reverts its writes with the Handler of its kind. It is safe to repeat.
func CancelJob(ctx context.Context, e *engine.Engine, id string) (Record, error) {
	for {
		job, err := LoadJob(ctx, e, id)
		switch {
		case err != nil:
			return Record{}, err
		case job.State == StateCanceled:
			return job.Record, nil
		case job.State.IsFinished():
			return job.Record, fmt.Errorf("%w: job %q is %s, so it cannot be canceled", failure.ErrInvalidArgument, id, job.State)
		case job.Kind.IsErasure():
			return job.Record, fmt.Errorf("%w: job %q of kind %s may have destroyed versions, so it cannot be canceled; resume it", failure.ErrInvalidArgument, id, job.Kind)
		case job.State == StateCanceling:
			job.Record, err = job.advanceState(ctx, StateCanceled, revertJob, nil)
		case job.Kind.IsRemoval():
			job.Record, err = job.advanceState(ctx, StateCanceling, nil, nil)
		default:
			if err = finishRemovals(ctx, e, job.Scope); err == nil {
				job.Record, err = job.advanceState(ctx, StateCanceling, checkRevert, func(run *engine.Run) (bool, error) { return false, job.checkReversal(run) })
			}
		}
		if job.State == StateCanceled || err != nil && !errors.Is(err, errRemovalUnfinished) {
			return job.Record, err
		}
	}
}

// revertJob is the Runner of Handler.Revert.
func revertJob(ctx context.Context, job *Job) (json.RawMessage, error) {
	revert := handlers[job.Kind].Revert
	if revert == nil {
		return nil, nil
	}
	if err := job.shareBatchLog(ctx); err != nil {
		return nil, err
	}
	return revert(ctx, job)
}

// checkRevert is the Runner of Handler.CheckRevert.
func checkRevert(ctx context.Context, job *Job) (json.RawMessage, error) {
	if check := handlers[job.Kind].CheckRevert; check != nil {
		return nil, check(ctx, job)
	}
	return nil, nil
}

// checkReversal refuses the cancellation of an import or restore while a later one may rely on its writes.
func (j *Job) checkReversal(run *engine.Run) error {
	imports, err := readOverlappingJobs(run, importDefinitionPrefix, j.Scope)
	if err != nil {
		return err
	}
	for _, later := range imports {
		if slices.Contains(later.Predecessors, j.ID) {
			return fmt.Errorf("%w: job %q has started after job %q on the same keys; finish or cancel job %[2]q first", failure.ErrInvalidArgument, later.ID, j.ID)
		}
	}
	return j.requireNoRemoval(run)
}
