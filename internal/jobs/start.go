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
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/txn"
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

// errRemovalUnfinished means that an overlapping removal has started since finishRemovals.
var errRemovalUnfinished = errors.New("an overlapping removal is unfinished")

// StartJob returns the job with r.ID, which it stores first if there is none.
func (r Request) StartJob(ctx context.Context, e *engine.Engine) (*Job, error) {
	if err := CheckID(r.ID); err != nil {
		return nil, err
	}
	if err := e.RunStep(ctx, stepName, e.GetResolver().Partitions.Directory.Format.RequireCurrentFormat); err != nil {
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
			// The check may have failed on the writes of a repetition.
			if job, loadErr := LoadJob(ctx, e, r.ID); loadErr == nil {
				return job, nil
			}
			return nil, err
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
		job = &Job{Record: r.newRecord(), Definition: Definition{r.Scope, r.Description, r.Parameters}, Engine: e}
		run.Transaction.RequireCommitAfter(minCutoff)
		if err := job.writeStart(run); err != nil || firstBatch == nil {
			return err
		}
		return firstBatch(&Batch{run, r.ID})
	})
	if err == nil && job.Cutoff == 0 {
		job.Cutoff, job.UpdateTimestamp = commit.Timestamp, commit.Timestamp
	}
	return job, err
}

// writeStart stores j, and supersedes the imports and restores that overlap it.
func (j *Job) writeStart(run *engine.Run) error {
	// Overlapping removals are safe beside each other, so their starts need not conflict.
	if !j.Kind.IsRemoval() {
		if ids, err := readOverlappingIDs(run, removalDefinitionPrefix, j.Scope); err != nil {
			return err
		} else if len(ids) > 0 {
			return errRemovalUnfinished
		}
	}
	ids, err := readOverlappingIDs(run, importDefinitionPrefix, j.Scope)
	if err != nil {
		return err
	}
	for _, id := range ids {
		superseded, err := readRecord(run, id)
		if err != nil {
			return err
		}
		superseded.State, superseded.SupersededBy = StateSuperseded, j.ID
		if err := writeRecord(run.Transaction, superseded); err != nil {
			return err
		}
	}
	definition, err := j.encodeDefinition()
	if err != nil {
		return err
	}
	if len(definition) > txn.MaxValueSize {
		return fmt.Errorf("%w: the keys and parameters of job %q take %d bytes, the limit is %d; divide it into several jobs", failure.ErrTooLarge, j.ID, len(definition), txn.MaxValueSize)
	}
	run.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: j.getDefinitionKey(), Value: string(definition)})
	return writeRecord(run.Transaction, j.Record)
}

// finishRemovals completes the started removals that overlap scope.
func finishRemovals(ctx context.Context, e *engine.Engine, scope keyrange.Set) error {
	ids, err := runReadStep(ctx, e, func(run *engine.Run) ([]string, error) {
		return readOverlappingIDs(run, removalDefinitionPrefix, scope)
	})
	for _, id := range ids {
		if _, err := ResumeJob(ctx, e, id); err != nil && !errors.Is(err, ErrCanceled) {
			return fmt.Errorf("finish the earlier job %q: %w", id, err)
		}
	}
	return err
}
