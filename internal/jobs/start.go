package jobs

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const digestSize = 16

// Request is one call of a job. Calls with the same ID must have the same Kind, Scope, Parameters and InputDigest.
type Request struct {
	ID   string
	Kind Kind
	// Scope has the keys that the job removes or writes, without their index entries.
	Scope keyrange.Set
	// Description names Scope in a listing.
	Description string
	// Parameters is the stored input. InputDigest identifies any other input.
	Parameters  json.RawMessage
	InputDigest string
	// KeyFilter, if not nil, has all keys that a job of KindImport writes.
	KeyFilter KeyFilter
	// SourceTimestamp is that of the Definition.
	SourceTimestamp uint64
	// KeepsRawImports lets the overlapping jobs of KindImport continue, unless their IDs are in HolderIDs, which
	// PrepareStart may fill. The batches must then leave the keys of those jobs alone: see ReadHolders.
	KeepsRawImports bool
	HolderIDs       map[string]bool
	// PrepareStart, if not nil, is called if no job has ID. After an error, no job is stored. firstBatch, if not nil, runs in the
	// transaction that starts the job, so no commit lies between its writes and the cutoff.
	PrepareStart func(context.Context) (firstBatch func(*Batch) error, err error)
}

// newRecord salts the digests with the ID, so that they do not reveal which jobs had the same scope.
func (r Request) newRecord() Record {
	bounds := []string{r.ID}
	for _, keys := range r.Scope {
		bounds = append(bounds, keys.Start, keys.End)
	}
	return Record{ID: r.ID, Kind: r.Kind, State: StateRunning, ScopeDigest: computeDigest(bounds...), InputDigest: computeDigest(r.ID, string(r.Parameters), r.InputDigest)}
}

// HasParameters reports whether r is the job of a Request with parameters, and without an InputDigest.
func (r Record) HasParameters(parameters json.RawMessage) bool {
	return r.InputDigest == Request{ID: r.ID, Parameters: parameters}.newRecord().InputDigest
}

func computeDigest(parts ...string) string {
	digest := sha256.New()
	for _, part := range parts {
		fmt.Fprintf(digest, "%d:%s", len(part), part)
	}
	return hex.EncodeToString(digest.Sum(nil)[:digestSize])
}

// checkRepetition returns ErrIDReused unless stored is the job of r.
func (r Request) checkRepetition(stored Record) error {
	switch expected := r.newRecord(); {
	case stored.Kind != expected.Kind:
		return fmt.Errorf("%w: job %q has the kind %s, and this call has %s", ErrIDReused, r.ID, stored.Kind, r.Kind)
	case stored.ScopeDigest != expected.ScopeDigest:
		return fmt.Errorf("%w: job %q has other keys", ErrIDReused, r.ID)
	case stored.InputDigest != expected.InputDigest:
		return fmt.Errorf("%w: job %q has other input or options", ErrIDReused, r.ID)
	}
	return nil
}

// StartJob returns the job with r.ID, which it stores first if there is none.
func (r Request) StartJob(ctx context.Context, e *engine.Engine) (*Job, error) {
	if err := CheckID(r.ID); err != nil {
		return nil, err
	}
	format := e.GetResolver().Partitions.Directory.Format
	if err := e.RunStep(ctx, stepName, func(ctx context.Context) error { return format.RequireFormat(ctx, codec.Format3) }); err != nil {
		return nil, err
	}
	for {
		job, err := LoadJob(ctx, e, r.ID)
		if errors.Is(err, failure.ErrNotFound) {
			job, err = r.createJob(ctx, e)
		}
		if err == nil {
			return job, r.checkRepetition(job.Record)
		}
		if !errors.Is(err, errRemovalUnfinished) {
			return nil, err
		}
	}
}

func (r Request) createJob(ctx context.Context, e *engine.Engine) (job *Job, err error) {
	if err := finishRemovals(ctx, e, r.Scope); err != nil {
		return nil, err
	}
	var firstBatch func(*Batch) error
	if r.PrepareStart != nil {
		if firstBatch, err = r.PrepareStart(ctx); err != nil {
			return r.resolveRefusal(ctx, e, err)
		}
	}
	minCutoff, err := loadMaxCommitTimestamp(ctx, e, r.Scope)
	if err != nil {
		return nil, err
	}
	commit, err := CommitTransaction(ctx, e, func(run *engine.Run) (err error) {
		if job, err = readJob(run, r.ID); !errors.Is(err, failure.ErrNotFound) {
			return err
		}
		job = &Job{Record: r.newRecord(), Definition: Definition{Scope: r.Scope, Description: r.Description, Parameters: r.Parameters, SourceTimestamp: r.SourceTimestamp}, Engine: e}
		run.Transaction.RequireCommitAfter(minCutoff)
		if r.KeyFilter != nil {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: getRunningKey(r.ID, keyFilterTag), Value: string(r.KeyFilter)})
		}
		if err := job.writeStart(run, r.keepsJob); err != nil || firstBatch == nil {
			return err
		}
		return firstBatch(&Batch{run, job})
	})
	if err != nil {
		return r.resolveRefusal(ctx, e, err)
	}
	if job.Cutoff == 0 {
		job.Cutoff, job.UpdateTimestamp = commit.Timestamp, commit.Timestamp
	}
	return job, nil
}

// resolveRefusal returns the job of r if a repetition has started it, and otherwise err. PrepareStart and its
// firstBatch may have failed on the writes of that repetition, because they also read outside the transaction.
func (r Request) resolveRefusal(ctx context.Context, e *engine.Engine, err error) (*Job, error) {
	if !errors.Is(err, failure.ErrRetryable) && !errors.Is(err, failure.ErrUnknownOutcome) {
		if job, loadErr := LoadJob(ctx, e, r.ID); loadErr == nil {
			return job, nil
		}
	}
	return nil, err
}

// keepsJob reports whether earlier, an overlapping import or restore, continues beside the job of r.
func (r Request) keepsJob(earlier *Job) bool {
	return r.KeepsRawImports && earlier.Kind == KindImport && !r.HolderIDs[earlier.ID]
}

// writeStart stores j, and interrupts the imports and restores that overlap it.
func (j *Job) writeStart(run *engine.Run, keepsJob func(*Job) bool) error {
	// Overlapping removals are safe beside each other, so their starts need not conflict.
	if !j.Kind.IsRemoval() {
		if err := j.requireNoRemoval(run); err != nil {
			return err
		}
	}
	if err := j.interruptImports(run, keepsJob); err != nil {
		return err
	}
	if err := j.writeDefinition(run.Transaction); err != nil {
		return err
	}
	return writeRecord(run.Transaction, j.Record)
}
