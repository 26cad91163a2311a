package removal

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
)

// maxScanCount bounds the scans of one call that other removals overtake.
const maxScanCount = 5

// Plan is the work of one removal job. Batches delete the values up to the cutoff in key order, and an erasure then purges them.
// The first batch is part of the job's start, so a removal that fits in one batch is atomic at its cutoff.
type Plan struct {
	// Keys has the keys that the batches cover.
	Keys keyrange.Set
	// PrepareBatch returns the transaction for the first of keys. It may take longer than the timeout of a step.
	PrepareBatch func(ctx context.Context, keys keyrange.Set) (func(*Batch) error, error)
	// EraseVersions is nil if the history stays. All values up to cutoff have been deleted or replaced at endTimestamp.
	EraseVersions func(ctx context.Context, cutoff, endTimestamp uint64) error
}

// Planner derives the Plan of a job from its stored definition.
type Planner func(*engine.Engine, jobs.Definition) Plan

var planners = map[jobs.Kind]Planner{}

// RegisterPlanner is jobs.RegisterHandler for a kind that RunRemoval runs.
func RegisterPlanner(kind jobs.Kind, planner Planner) {
	planners[kind] = planner
	jobs.RegisterHandler(kind, jobs.Handler{Resume: runPlan, CleanUp: finishPlan})
}

// Result is the stored result of a Plan.
type Result struct {
	BatchCount int `json:"batch_count"`
	// RewrittenCount counts the keys that have a value both at the cutoff and, from a later commit, at their batch.
	RewrittenCount int `json:"rewritten_count,omitempty"`
}

// progress is the stored progress of a Plan.
type progress struct {
	Result
	// NextKey starts the next batch. It is empty after the last one.
	NextKey []byte `json:"next_key,omitempty"`
}

// RunRemoval runs the job of request as an operation of e. checks run first in the transaction that starts it.
func RunRemoval(ctx context.Context, e *engine.Engine, request jobs.Request, checks ...func(*engine.Run) error) error {
	plan := planners[request.Kind](e, jobs.Definition{Scope: request.Scope, Parameters: request.Parameters})
	request.PrepareStart = func(ctx context.Context) (func(*jobs.Batch) error, error) {
		firstBatch, err := plan.prepareTransaction(ctx, progress{}, head.MaxTimestamp)
		return func(batch *jobs.Batch) error {
			for _, check := range checks {
				if err := check(batch.Run); err != nil {
					return err
				}
			}
			return firstBatch(batch)
		}, err
	}
	name := engine.OperationErase
	if !request.Kind.IsErasure() {
		name = "delete_parent"
	}
	return e.RunUnboundedOperation(ctx, name, func(ctx context.Context) error {
		_, err := jobs.RunJob(ctx, e, request, runPlan)
		return err
	})
}

// finishPlan is a jobs.Handler.CleanUp, so every call that finds the job complete reports the values that it has kept.
func finishPlan(ctx context.Context, e *engine.Engine, record jobs.Record) error {
	erasureErr := EraseDefinition(ctx, e, record)
	if erasureErr != nil && !errors.Is(erasureErr, failure.ErrVersionedBucket) {
		return erasureErr
	}
	var result Result
	if err := json.Unmarshal(record.Result, &result); err != nil || result.RewrittenCount == 0 {
		return cmp.Or(err, erasureErr)
	}
	return errors.Join(fmt.Errorf("%w: job %q is complete, and has kept the later values of %d keys; remove those with a new job ID", failure.ErrConcurrentWrite, record.ID, result.RewrittenCount), erasureErr)
}

// runPlan is a jobs.Runner.
func runPlan(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	for plan := planners[job.Kind](job.Engine, job.Definition); ; {
		stored, err := job.LoadProgress(ctx)
		if err != nil {
			return nil, err
		}
		var reached progress
		if err := json.Unmarshal(stored.Value, &reached); err != nil {
			return nil, fmt.Errorf("%w: the progress of job %q: %w", failure.ErrCorrupt, job.ID, err)
		}
		if len(reached.NextKey) == 0 {
			if plan.EraseVersions != nil {
				err = RepeatScan(func() error { return plan.EraseVersions(ctx, job.Cutoff, stored.Timestamp) })
			}
			return stored.Value, err
		}
		run, err := plan.prepareTransaction(ctx, reached, job.Cutoff)
		if err != nil {
			return nil, err
		}
		_, err = job.RunBatch(ctx, func(batch *jobs.Batch) error {
			if current, err := batch.GetProgress(); err != nil || current.Timestamp != stored.Timestamp {
				return err // Another call has committed this batch.
			}
			return run(batch)
		})
		if err != nil {
			return nil, err
		}
	}
}

// prepareTransaction returns the batch that follows reached.
func (p Plan) prepareTransaction(ctx context.Context, reached progress, cutoff uint64) (func(*jobs.Batch) error, error) {
	keys := p.Keys.IntersectRange(keyrange.Range{Start: string(reached.NextKey)})
	var deleteValues func(*Batch) error
	err := RepeatScan(func() (err error) {
		deleteValues, err = p.PrepareBatch(ctx, keys)
		return err
	})
	return func(transaction *jobs.Batch) error {
		batch := &Batch{Run: transaction.Run, Keys: keys, cutoff: cutoff, isErasure: p.EraseVersions != nil}
		if err := deleteValues(batch); err != nil {
			return err
		}
		if err := batch.deleteSelectedRanges(); err != nil {
			return err
		}
		rewrittenCount, err := batch.countRewrittenKeys()
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(progress{Result{reached.BatchCount + 1, reached.RewrittenCount + rewrittenCount}, []byte(batch.NextKey)})
		transaction.SetProgress(encoded)
		return err
	}, err
}

// RepeatScan calls scan, which opens its own snapshots, and again if a removal has overtaken one of them.
func RepeatScan(scan func() error) (err error) {
	for range maxScanCount {
		if err = scan(); !errors.Is(err, failure.ErrHistoryUnavailable) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", failure.ErrRetryable, err)
}

// NewJobPurge returns the purge of the definitions and progress of jobs that had ended at timestamp.
// Those contain keys, so every erasure that destroys keys includes it.
func NewJobPurge(timestamp uint64) head.Purge {
	keys := jobs.GetUnfinishedKeys()
	return head.Purge{Ranges: keyrange.Set{keys}, Scope: keys, Removal: head.RemovalJobCleanup, MaxTimestamp: timestamp, MaxEndTimestamp: timestamp}
}

// EraseDefinition is a jobs.Handler.CleanUp that leaves only the digest of an erased scope. It then
// removes the store's own copies, whichever call has completed the job, or returns ErrVersionedBucket.
func EraseDefinition(ctx context.Context, e *engine.Engine, record jobs.Record) error {
	if !record.Kind.IsErasure() {
		return nil
	}
	r, purges := NewRemover(e), []head.Purge{NewJobPurge(record.UpdateTimestamp)}
	err := r.prepareErasure(ctx, purges)
	if err == nil {
		_, err = r.runPurges(ctx, purges, maxErasureStepCount)
	}
	if err == nil {
		err = r.sweepObjects(ctx, purges)
	}
	if err != nil && !errors.Is(err, failure.ErrReadOnly) { // A replay succeeds there too. The next erasure removes the definition.
		return err
	}
	return r.partitions.Store.FinishErasure(ctx)
}
