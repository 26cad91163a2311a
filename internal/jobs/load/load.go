// Package load runs the jobs that build a database in an empty location: loads and restores.
// No transaction can store their records, so each has an object of its own, which is named by the job's ID.
//
// Invariants:
//   - The first call with an ID fixes the input, the parameters, the database ID and the load time.
//     Only a restart, before the job has a result, replaces the last two and the encoding of the input.
//   - A job is completed if and only if the descriptor of the location has its database ID.
//   - A job stores its result, with a conditional PUT, before it may store the descriptor. A cancellation needs a
//     record without a result, so no paused process creates the database of a canceled job.
package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// The values are stored.
const (
	KindLoad    jobs.Kind = "load"
	KindRestore jobs.Kind = "restore"
	// KindReplicate is the first copy of a standby.
	KindReplicate jobs.Kind = "replicate"
)

// cancellationPollInterval bounds the work of a process after the cancellation of its job.
const cancellationPollInterval = 5 * time.Second

// Request is one call of a job. Calls with the same ID must have the same Kind, and the same InputDigest or ContentDigest.
type Request struct {
	ID          string
	Kind        jobs.Kind
	InputDigest []byte
	// ContentDigest, if set, identifies the input apart from its encoding. A call with another encoding restarts the job.
	ContentDigest []byte
	// Parameters and FormatVersion are stored by the first call. Those of the others are ignored.
	Parameters json.RawMessage
	// FormatVersion is the storage format of the database, from 3, or 0 for the current one.
	FormatVersion int
	// FollowsSource means that the input is a state of another database, which may have issued later fencing tokens.
	FollowsSource bool
}

// Runner stores the partitions of job, and returns their start keys. Any count of processes may run it at once.
type Runner func(ctx context.Context, job *Job) (starts []string, result json.RawMessage, err error)

// newRecord salts the digest with the ID, as package jobs does.
func (r Request) newRecord() record {
	saltDigest := func(digest []byte) string {
		return fmt.Sprintf("%x", sha256.Sum256(append([]byte(r.ID+" "), digest...)))
	}
	created := record{ID: r.ID, Kind: r.Kind, InputDigest: saltDigest(r.InputDigest), Parameters: r.Parameters}
	if r.ContentDigest != nil {
		created.ContentDigest = saltDigest(r.ContentDigest)
	}
	return created
}

// FindJob returns the job that an earlier call of r has started, or nil. A canceled one gives jobs.ErrCanceled.
func (r Request) FindJob(ctx context.Context, client *storeio.Client) (*Job, error) {
	job, err := GetJob(ctx, client, r.ID)
	switch {
	case errors.Is(err, failure.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	case job.Kind != r.Kind:
		return nil, fmt.Errorf("%w: job %q has the kind %s, and this call has %s", jobs.ErrIDReused, r.ID, job.Kind, r.Kind)
	case job.InputDigest != r.newRecord().InputDigest && (job.ContentDigest == "" || job.ContentDigest != r.newRecord().ContentDigest):
		return nil, fmt.Errorf("%w: job %q has other input or options", jobs.ErrIDReused, r.ID)
	case job.State == jobs.StateCanceled:
		return nil, job.newCanceledError()
	}
	return job, nil
}

func (j *Job) newCanceledError() error { return fmt.Errorf("%w: job %q", jobs.ErrCanceled, j.ID) }

var errLocationInUse = fmt.Errorf("%w: the store already holds a database; this call needs a location without one", failure.ErrKeyExists)

// startJob returns the job with r.ID, which it stores first if there is none.
func (r Request) startJob(ctx context.Context, client *storeio.Client) (*Job, error) {
	// In this order, a database without a job is not that of a concurrent call.
	exists, err := directory.CheckDatabaseExists(ctx, client)
	if err != nil {
		return nil, err
	}
	if job, err := r.FindJob(ctx, client); job != nil || err != nil {
		return job, err
	}
	if exists {
		return nil, errLocationInUse
	}
	if r.FollowsSource { // The clocks of the heads start at the time of the record.
		if err := client.WaitForEarlierTimestamps(ctx); err != nil {
			return nil, err
		}
	}
	encoded, err := json.Marshal(r.newRecord())
	if err == nil {
		err = bulk.CreateRecord(ctx, client, getRecordName(r.ID), encoded, cmp.Or(r.FormatVersion, codec.FormatVersion))
	}
	if err != nil {
		return nil, err
	}
	return r.FindJob(ctx, client)
}

// restartJob gives job a new database ID. Beside the objects of another encoding, its database would keep unreferenced ones, which no erasure finds.
func (r Request) restartJob(ctx context.Context, job *Job) (*Job, error) {
	encoded, err := json.Marshal(r.newRecord())
	if err == nil {
		err = job.RestartLoad(ctx, encoded)
	}
	if err != nil {
		return nil, err
	}
	return r.FindJob(ctx, job.Client)
}

// RunJob starts the job of r or resumes it, and creates the database. If the job has
// completed, it returns the stored result. If the location has another database, the error is failure.ErrKeyExists.
func (r Request) RunJob(ctx context.Context, client *storeio.Client, run Runner) (json.RawMessage, error) {
	job, err := r.startJob(ctx, client)
	for err == nil && job.State == jobs.StateRunning && job.Result == nil && job.InputDigest != r.newRecord().InputDigest {
		job, err = r.restartJob(ctx, job)
	}
	switch {
	case err != nil:
		return nil, err
	case job.State == jobs.StateSuperseded:
		return nil, errLocationInUse
	case job.State == jobs.StateCompleted:
		return job.Result, nil
	}
	own := job.Load
	starts, result, err := job.runUntilCanceled(ctx, run)
	if err == nil {
		err = job.updateRecord(ctx, func(stored *record) { stored.Result = result })
	} else if current, loadErr := GetJob(ctx, client, r.ID); loadErr == nil {
		job = current // The error may come from the objects that a cancellation has reclaimed.
	}
	switch {
	case job.IsCanceled:
		return nil, errors.Join(job.newCanceledError(), own.ReclaimObjects(ctx))
	case job.Record.DatabaseID != own.Record.DatabaseID:
		return nil, errors.Join(fmt.Errorf("%w: a concurrent call has restarted job %q", failure.ErrRetryable, r.ID), own.ReclaimObjects(ctx))
	case err == nil:
		err = job.FinishLoad(ctx, starts)
	}
	if err == nil {
		return job.Result, nil
	}
	if current, loadErr := GetJob(ctx, client, r.ID); loadErr == nil && current.State == jobs.StateSuperseded {
		return nil, errLocationInUse // The sweeps of the other database empty the objects of this job.
	}
	return nil, err
}

func (j *Job) runUntilCanceled(ctx context.Context, run Runner) ([]string, json.RawMessage, error) {
	databaseID := j.Record.DatabaseID
	ctx, cancel := context.WithCancel(ctx)
	defer background.StartPeriodic(ctx, cancellationPollInterval, func() bool {
		if current, err := readJob(ctx, j.Client, getRecordName(j.ID)); err == nil && (current.IsCanceled || current.Record.DatabaseID != databaseID) {
			cancel()
		}
		return true
	})()
	defer cancel()
	starts, result, err := run(ctx, j)
	if result == nil {
		result = json.RawMessage("{}")
	}
	return starts, result, cmp.Or(err, ctx.Err())
}

// CancelJob stops the job with id, and reclaims the objects that it has stored. It is safe to repeat.
func CancelJob(ctx context.Context, client *storeio.Client, id string) (*Job, error) {
	job, err := GetJob(ctx, client, id)
	if err != nil {
		return nil, err
	}
	for job.State == jobs.StateRunning && job.Result == nil && !job.IsCanceled {
		if err := job.updateRecord(ctx, func(stored *record) { stored.IsCanceled = true }); err != nil {
			return nil, err
		}
	}
	switch {
	case job.IsCanceled:
		job.State = jobs.StateCanceled
		return job, job.ReclaimObjects(ctx)
	case job.State == jobs.StateRunning:
		return job, fmt.Errorf("%w: job %q has stored all its data, and may create the database at any time, so it cannot be canceled; repeat its call", failure.ErrInvalidArgument, id)
	}
	return job, fmt.Errorf("%w: job %q is %s, so it cannot be canceled", failure.ErrInvalidArgument, id, job.State)
}
