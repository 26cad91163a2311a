// Package jobs gives long operations a stored identity: erasures, drops, and deletions, imports and restores of tenants.
// The caller supplies the job's ID, because only the caller knows that two calls are one operation.
//
// Invariants:
//   - One transaction starts a job. Its commit timestamp is the cutoff, which is above every commit in the scope that
//     was acknowledged before the call. Every commit in the scope that follows the job's completion is above the cutoff.
//   - Every batch reads the job's record, and commits only in the state in which its runner found the job. No batch
//     therefore follows the job's completion, cancellation or supersession, however long its instance has stalled.
//   - One job at a time may write or revert a key. A job's start takes over the keys of the unfinished imports and restores
//     that overlap it, and interrupts them for good. Its cancellation hands the keys back, so that those can be canceled in turn.
//     An import that replaces no value takes over only from the imports that hold one of its keys. Its batches are refused the keys of the others.
//   - An import or restore, or its cancellation, writes only the keys that pass Batch.CheckCutoff.
//   - Only an erasure removes the history that an unfinished import or restore needs: see Protection.
//   - No import or restore starts, and none begins its cancellation, while an overlapping removal is unfinished.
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
	ErrSuperseded = failure.NewLoggableError("a later job has superseded the job")
	ErrCanceled   = failure.NewLoggableError("the job was canceled")
)

// ErrStateChanged is the error of a batch whose job has left its state. RunJob replaces it with the job's outcome.
var ErrStateChanged = failure.NewLoggableError("another call has changed the state of the job")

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
	defer func() {
		if explain := handlers[j.Kind].ExplainError; err != nil && explain != nil {
			err = explain(record, err)
		}
	}()
	if record = j.Record; j.State == StateRunning {
		record, err = j.advanceState(ctx, StateCompleted, func(ctx context.Context, j *Job) (json.RawMessage, error) {
			if err := j.Engine.RunStep(ctx, stepName, func(ctx context.Context) error { return AdvanceClocks(ctx, j.Engine, j.Scope, j.Cutoff) }); err != nil {
				return nil, err
			}
			return run(ctx, j)
		}, j.supersedeImports)
	}
	switch cleanUp := handlers[j.Kind].CleanUp; {
	case err == nil && record.State == StateCompleted && cleanUp != nil:
		return record, cleanUp(ctx, j.Engine, record)
	case err != nil || record.State == StateCompleted:
		return record, err
	case record.State == StateInterrupted:
		return record, fmt.Errorf("%w: job %q has stopped job %q, whose writes so far remain; cancel job %[3]q to revert them, or start a new job", ErrSuperseded, record.SupersededBy, j.ID)
	case record.State == StateSuperseded:
		return record, fmt.Errorf("%w: job %q has stopped job %q", ErrSuperseded, record.SupersededBy, j.ID)
	}
	return record, fmt.Errorf("%w: job %q", ErrCanceled, j.ID)
}

// advanceState calls run, repeats lastBatch while that has more to do, and stores state in its last transaction.
// Either may be nil. If another call has changed the job's state first, it returns that record.
func (j *Job) advanceState(ctx context.Context, state State, run Runner, lastBatch func(*engine.Run) (hasMore bool, err error)) (_ Record, err error) {
	record := j.Record
	if record.State = state; run != nil {
		record.Result, err = run(ctx, j)
	}
	for hasMore := false; err == nil; {
		var commit txn.Commit
		commit, err = j.RunBatch(ctx, func(batch *Batch) (err error) {
			if lastBatch != nil {
				if hasMore, err = lastBatch(batch.Run); hasMore || err != nil {
					return err
				}
			}
			return writeRecord(batch.Transaction, record)
		})
		if err == nil && !hasMore {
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
	case loadErr == nil && current.UpdateTimestamp != j.UpdateTimestamp:
		return current.Record, nil
	case loadErr != nil && errors.Is(err, ErrStateChanged):
		return j.Record, loadErr
	}
	return j.Record, err
}

// Batch is one transaction of a job.
type Batch struct {
	*engine.Run
	job *Job
}

// RunBatch is CommitTransaction that returns ErrStateChanged unless the job has stayed in j.State until the commit.
func (j *Job) RunBatch(ctx context.Context, run func(*Batch) error) (txn.Commit, error) {
	return CommitTransaction(ctx, j.Engine, func(transaction *engine.Run) error {
		if err := j.ValidateState(transaction); err != nil {
			return err
		}
		return run(&Batch{transaction, j})
	})
}

// ValidateState is the check of RunBatch, for a transaction that another package runs.
func (j *Job) ValidateState(run *engine.Run) error {
	record, err := readRecord(run, j.ID)
	if err == nil && record.UpdateTimestamp != j.UpdateTimestamp {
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
	b.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: progressPrefix + b.job.ID, Value: string(value)})
}

// GetProgress makes the batch conflict with every other one that sets the progress.
func (b *Batch) GetProgress() (Progress, error) {
	entries, err := b.Source.GetEntries(b.Context, progressPrefix+b.job.ID)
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
		return (&Batch{run, j}).GetProgress()
	})
}
