// Package jobs gives long operations a stored identity: erasures, drops, and deletions, imports and restores of tenants.
// The caller supplies the job's ID, because only the caller knows that two calls are one operation.
//
// Invariants:
//   - One transaction starts a job. Its commit timestamp is the cutoff, which is above every commit in the scope that
//     was acknowledged before the call. Every commit in the scope that follows the job's completion is above the cutoff.
//   - Every batch reads the job's record, and commits only in the state in which its runner found the job. No batch
//     therefore follows the job's completion, cancellation or supersession, however long its instance has stalled.
//   - A job's start supersedes the unfinished imports and restores that overlap it.
//   - No import or restore starts while an overlapping removal is unfinished.
//   - Records are never removed, so a repetition is a replay at any later time.
//
// None of them depends on a clock.
package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Package ledger documents these errors.
var (
	ErrIDReused   = fmt.Errorf("%w: the job ID was used for a different operation", failure.ErrInvalidArgument)
	ErrSuperseded = errors.New("a later job has superseded the job")
	ErrCanceled   = errors.New("the job was canceled")
)

// ErrStateChanged is the error of a batch whose job has left its state. RunJob replaces it with the job's outcome.
var ErrStateChanged = errors.New("another call has changed the state of the job")

// Job is one instance's view of a stored job. It is immutable, and safe for concurrent use.
type Job struct {
	Record
	Definition
	Engine *engine.Engine
}

// RunJob starts the job of request or resumes it, and completes it with run. If the job has completed, it returns the stored
// result. After any error but ErrIDReused, ErrSuperseded and ErrCanceled, the job may be unfinished, and a repetition resumes it.
func RunJob(ctx context.Context, e *engine.Engine, request Request, run Runner) (Record, error) {
	job, err := request.StartJob(ctx, e)
	if err != nil {
		return Record{}, err
	}
	return job.completeJob(ctx, run)
}

// ResumeJob finishes the job with id, or its cancellation, with the Handler of its kind.
func ResumeJob(ctx context.Context, e *engine.Engine, id string) (Record, error) {
	job, err := LoadJob(ctx, e, id)
	switch {
	case err != nil:
		return Record{}, err
	case job.State == StateCanceling:
		return CancelJob(ctx, e, id)
	case job.State == StateRunning && handlers[job.Kind].Resume == nil:
		return job.Record, fmt.Errorf("%w: job %q of kind %s needs the input of its call; repeat that call with the same job ID, or cancel the job", failure.ErrInvalidArgument, id, job.Kind)
	}
	return job.completeJob(ctx, handlers[job.Kind].Resume)
}

func (j *Job) completeJob(ctx context.Context, run Runner) (record Record, err error) {
	if record = j.Record; j.State == StateRunning {
		record, err = j.advanceState(ctx, StateCompleted, func(ctx context.Context, j *Job) (json.RawMessage, error) {
			if err := j.Engine.RunStep(ctx, stepName, func(ctx context.Context) error { return AdvanceClocks(ctx, j.Engine, j.Scope, j.Cutoff) }); err != nil {
				return nil, err
			}
			return run(ctx, j)
		})
	}
	switch cleanUp := handlers[j.Kind].CleanUp; {
	case err == nil && record.State == StateCompleted && cleanUp != nil:
		return record, cleanUp(ctx, j.Engine, record)
	case err != nil || record.State == StateCompleted:
		return record, err
	case record.State == StateSuperseded:
		return record, fmt.Errorf("%w: job %q has stopped job %q", ErrSuperseded, record.SupersededBy, j.ID)
	}
	return record, fmt.Errorf("%w: job %q", ErrCanceled, j.ID)
}

// advanceState calls run, unless that is nil, and then stores state. If another call has changed the job's state first, it returns that record.
func (j *Job) advanceState(ctx context.Context, state State, run Runner) (_ Record, err error) {
	record := j.Record
	if record.State = state; run != nil {
		record.Result, err = run(ctx, j)
	}
	if err == nil {
		var commit txn.Commit
		if commit, err = j.RunBatch(ctx, func(batch *Batch) error { return writeRecord(batch.Transaction, record) }); err == nil {
			record.UpdateTimestamp = commit.Timestamp
			return record, nil
		}
	}
	if errors.Is(err, failure.ErrRetryable) || errors.Is(err, failure.ErrUnknownOutcome) {
		return j.Record, err
	}
	// Any other error may come from the commits that have followed the job.
	current, loadErr := LoadJob(ctx, j.Engine, j.ID)
	switch {
	case loadErr == nil && current.State != j.State:
		return current.Record, nil
	case loadErr != nil && errors.Is(err, ErrStateChanged):
		return j.Record, loadErr
	}
	return j.Record, err
}

// CancelJob stops the job with id, and reverts its writes with the Handler of its kind. It is safe to repeat.
func CancelJob(ctx context.Context, e *engine.Engine, id string) (Record, error) {
	job, err := LoadJob(ctx, e, id)
	if err != nil {
		return Record{}, err
	}
	if job.State == StateRunning {
		if job.Kind.IsErasure() {
			return job.Record, fmt.Errorf("%w: job %q of kind %s may have destroyed versions, so it cannot be canceled; resume it", failure.ErrInvalidArgument, id, job.Kind)
		}
		job.Record, err = job.advanceState(ctx, StateCanceling, nil)
	}
	if err == nil && job.State == StateCanceling {
		job.Record, err = job.advanceState(ctx, StateCanceled, func(ctx context.Context, job *Job) (json.RawMessage, error) {
			if revert := handlers[job.Kind].Revert; revert != nil {
				return nil, revert(ctx, job)
			}
			return nil, nil
		})
	}
	if err == nil && job.State != StateCanceled {
		err = fmt.Errorf("%w: job %q is %s, so it cannot be canceled", failure.ErrInvalidArgument, id, job.State)
	}
	return job.Record, err
}

// Batch is one transaction of a job.
type Batch struct {
	*engine.Run
	jobID string
}

// RunBatch is CommitTransaction that returns ErrStateChanged unless the job is still in j.State at the commit.
func (j *Job) RunBatch(ctx context.Context, run func(*Batch) error) (txn.Commit, error) {
	return CommitTransaction(ctx, j.Engine, func(transaction *engine.Run) error {
		if err := j.ValidateState(transaction); err != nil {
			return err
		}
		return run(&Batch{transaction, j.ID})
	})
}

// ValidateState is the check of RunBatch, for a transaction that another package runs.
func (j *Job) ValidateState(run *engine.Run) error {
	record, err := readRecord(run, j.ID)
	if err == nil && record.State != j.State {
		return ErrStateChanged
	}
	return err
}

// Progress is the argument of the last committed Batch.SetProgress. It is zero before the first one, and once the job has finished.
type Progress struct {
	Value json.RawMessage
	// Timestamp is the commit timestamp of that batch.
	Timestamp uint64
}

// SetProgress commits value with the batch. It may contain keys of the job's scope.
func (b *Batch) SetProgress(value json.RawMessage) {
	b.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: progressPrefix + b.jobID, Value: string(value)})
}

// GetProgress makes the batch conflict with every other one that sets the progress.
func (b *Batch) GetProgress() (Progress, error) {
	entries, err := b.Source.GetEntries(b.Context, progressPrefix+b.jobID)
	if err != nil || entries[0].IsTombstone() {
		return Progress{}, err
	}
	return Progress{json.RawMessage(entries[0].Value), entries[0].Timestamp}, nil
}

// LoadProgress returns the current progress, or ErrStateChanged.
func (j *Job) LoadProgress(ctx context.Context) (Progress, error) {
	return runReadStep(ctx, j.Engine, func(run *engine.Run) (Progress, error) {
		if err := j.ValidateState(run); err != nil {
			return Progress{}, err
		}
		return (&Batch{run, j.ID}).GetProgress()
	})
}
