package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	_ "github.com/nuvola-fleet/ledger/table" // It registers the handlers of its jobs.
)

// JobState is the state of a job.
type JobState string

// A job never returns to JobRunning.
const (
	// JobRunning means that the job has started and has not finished. Its call may have failed.
	JobRunning JobState = "running"
	// JobInterrupted means that a later job has stopped an import or restore. Its writes so far remain until CancelJob reverts
	// them, or until later jobs have replaced all its keys, which makes it JobSuperseded.
	JobInterrupted JobState = "interrupted"
	// JobCanceling means that CancelJob has stopped the job, and has not reverted all of its writes yet.
	JobCanceling  JobState = "canceling"
	JobCompleted  JobState = "completed"
	JobCanceled   JobState = "canceled"
	JobSuperseded JobState = "superseded"
)

// Job describes an erasure, a drop, an import, a load, a restore, or the deletion or restore of a tenant.
type Job struct {
	ID string `json:"id"`
	// Kind names the operation, such as "erase-parent".
	Kind  string   `json:"kind"`
	State JobState `json:"state"`
	// Scope names the first key of the job, or its table. It is empty once the job has finished.
	Scope string `json:"scope,omitempty"`
	// Cutoff is the timestamp of the job's start, and UpdateTimestamp that of its last stored progress or state.
	Cutoff          ledger.Timestamp `json:"cutoff"`
	UpdateTimestamp ledger.Timestamp `json:"update_timestamp"`
	// SupersededBy is the ID of the job that has stopped this one.
	SupersededBy string `json:"superseded_by,omitempty"`
	// Result has the counts of a finished job. Its members depend on Kind.
	Result json.RawMessage `json:"result,omitempty"`
}

func convertJobRecord(record jobs.Record) Job {
	return Job{
		ID: record.ID, Kind: string(record.Kind), State: JobState(record.State), SupersededBy: record.SupersededBy, Result: record.Result,
		Cutoff: ledger.Timestamp(record.Cutoff), UpdateTimestamp: ledger.Timestamp(record.UpdateTimestamp),
	}
}

// describeJob is convertJobRecord with the scope and the progress of an unfinished job.
func describeJob(ctx context.Context, stored *jobs.Job) (Job, error) {
	job := convertJobRecord(stored.Record)
	if stored.State.IsFinished() {
		return job, nil
	}
	if job.Scope = stored.Description; job.Scope == "" && len(stored.Scope) > 0 {
		job.Scope = stored.Engine.DescribeKey(stored.Scope[0].Start).String()
	}
	progress, err := stored.LoadProgress(ctx)
	if errors.Is(err, jobs.ErrStateChanged) {
		return job, nil
	}
	job.UpdateTimestamp = max(job.UpdateTimestamp, ledger.Timestamp(progress.Timestamp))
	return job, err
}

// ListJobsOptions configures [ListJobs].
type ListJobsOptions struct {
	IncludeFinished bool
}

// ListJobs returns the unfinished jobs.
func ListJobs(ctx context.Context, db *ledger.DB, options ListJobsOptions) iter.Seq2[Job, error] {
	e := engine.UnwrapHandle(db)
	return engine.NewIterator(ctx, e, "list_jobs", func(ctx context.Context, visit func(Job) bool) (describeErr error) {
		if options.IncludeFinished {
			loads, err := load.ListJobs(ctx, e.GetReader().Store)
			if err != nil || slices.ContainsFunc(loads, func(job *load.Job) bool { return !visit(convertLoadJob(job)) }) {
				return err
			}
		}
		err := jobs.ListJobs(ctx, e, options.IncludeFinished, func(stored *jobs.Job) bool {
			var job Job
			job, describeErr = describeJob(ctx, stored)
			return describeErr == nil && visit(job)
		})
		return errors.Join(err, describeErr)
	})
}

// GetJob returns the job with id, or ledger.ErrNotFound.
func GetJob(ctx context.Context, db *ledger.DB, id string) (job Job, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunUnboundedOperation(ctx, "get_job", func(ctx context.Context) error {
		stored, err := jobs.LoadJob(ctx, e, id)
		if err == nil {
			job, err = describeJob(ctx, stored)
		} else if errors.Is(err, ledger.ErrNotFound) {
			var loaded *load.Job
			loaded, err = load.GetJob(ctx, e.GetReader().Store, id)
			job = convertLoadJob(loaded)
		}
		return err
	})
	return job, err
}

// ResumeJob finishes the job with id, or its cancellation. It is safe while the job's call still runs. An import
// needs its input, so it gets ledger.ErrInvalidArgument: repeat its call with the same job ID instead.
func ResumeJob(ctx context.Context, db *ledger.DB, id string) (Job, error) {
	job, err := GetJob(ctx, db, id)
	if err != nil {
		return job, err
	}
	name := "resume_job"
	if jobs.Kind(job.Kind).IsErasure() {
		name = engine.OperationErase
	}
	return runJobOperation(ctx, db, name, id, jobs.ResumeJob)
}

// CancelJob stops the job with id. An import or restore reverts its own writes, and never a later commit. What the deletion
// of a tenant has deleted stays deleted. An erasure, a drop or a completed job gets ledger.ErrInvalidArgument.
// If a tenant's table has got an index with a key function since the job's start, ctx must come from table.WithJobTables.
func CancelJob(ctx context.Context, db *ledger.DB, id string) (Job, error) {
	return runJobOperation(ctx, db, "cancel_job", id, jobs.CancelJob)
}

func runJobOperation(ctx context.Context, db *ledger.DB, name, id string, run func(context.Context, *engine.Engine, string) (jobs.Record, error)) (job Job, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunUnboundedOperation(ctx, name, func(ctx context.Context) error {
		record, err := run(ctx, e, id)
		job = convertJobRecord(record)
		if errors.Is(err, ledger.ErrNotFound) && record.ID == "" {
			if loaded, loadErr := load.GetJob(ctx, e.GetReader().Store, id); loadErr == nil {
				job, err = convertLoadJob(loaded), fmt.Errorf("%w: job %q of kind %s is %s", ledger.ErrInvalidArgument, id, loaded.Kind, loaded.State)
			}
		}
		return err
	})
	return job, err
}
