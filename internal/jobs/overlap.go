package jobs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// maxPredecessorCount bounds the batch logs that one transaction writes or deletes.
const maxPredecessorCount = txn.MaxDeletedRangeCount / 2

// errRemovalUnfinished means that an overlapping removal has started since finishRemovals.
var errRemovalUnfinished = errors.New("an overlapping removal is unfinished")

// readOverlappingJobs returns the jobs with a definition under prefix whose scopes overlap scope.
func readOverlappingJobs(run *engine.Run, prefix string, scope keyrange.Set) (overlapping []*Job, _ error) {
	entries, err := run.Source.GetRange(run.Context, read.Scan{Keys: keyrange.ForPrefix(prefix)})
	for _, entry := range entries {
		definition, err := decodeDefinition(entry)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(definition.Scope, scope.OverlapsRange) {
			record, err := readRecord(run, entry.Key[len(prefix):])
			if err != nil {
				return nil, err
			}
			overlapping = append(overlapping, &Job{record, definition, run.Engine})
		}
	}
	return overlapping, err
}

// readRevertibleJobs returns the unfinished imports and restores that overlap scope.
func readRevertibleJobs(run *engine.Run, scope keyrange.Set) ([]*Job, error) {
	// No job precedes the finalization, whose fence refuses the run.
	if len(scope) == 0 || !run.Engine.GetResolver().Partitions.Directory.Format.HasFormat(codec.Format3) {
		return nil, nil
	}
	return readOverlappingJobs(run, importDefinitionPrefix, scope)
}

// finishRemovals completes the started removals that overlap scope.
func finishRemovals(ctx context.Context, e *engine.Engine, scope keyrange.Set) error {
	removals, err := runReadStep(ctx, e, func(run *engine.Run) ([]*Job, error) {
		return readOverlappingJobs(run, removalDefinitionPrefix, scope)
	})
	for _, removal := range removals {
		if _, err := ResumeJob(ctx, e, removal.ID); err != nil && !errors.Is(err, ErrCanceled) && !errors.Is(err, failure.ErrConcurrentWrite) && !errors.Is(err, failure.ErrVersionedBucket) {
			return fmt.Errorf("finish the earlier job %q: %w", removal.ID, err)
		}
	}
	return err
}

// requireNoRemoval keeps an import or restore, or its cancellation, from writing a value that is being removed.
func (j *Job) requireNoRemoval(run *engine.Run) error {
	removals, err := readOverlappingJobs(run, removalDefinitionPrefix, j.Scope)
	if err == nil && len(removals) > 0 {
		return errRemovalUnfinished
	}
	return err
}

// interruptImports stops the imports and restores that overlap j, and their cancellations. It sets j.Predecessors.
func (j *Job) interruptImports(run *engine.Run, keepsJob func(*Job) bool) error {
	imports, err := readOverlappingJobs(run, importDefinitionPrefix, j.Scope)
	for _, earlier := range imports {
		if keepsJob(earlier) {
			continue
		}
		if j.Kind.IsErasure() {
			if hasKeys, err := earlier.mayHaveKeys(run, j.Scope); err != nil {
				return err
			} else if !hasKeys {
				continue
			}
		}
		if !j.Kind.IsRemoval() {
			j.Predecessors = append(j.Predecessors, earlier.ID)
		}
		if earlier.State != StateInterrupted {
			earlier.State, earlier.SupersededBy = StateInterrupted, j.ID
			if err := writeRecord(run.Transaction, earlier.Record); err != nil {
				return err
			}
		}
	}
	if len(j.Predecessors) > maxPredecessorCount {
		return fmt.Errorf("%w: %d unfinished imports and restores overlap job %q, the limit is %d; cancel them first, newest first", failure.ErrTooLarge, len(j.Predecessors), j.ID, maxPredecessorCount)
	}
	return err
}

// supersedeImports is part of the completion of j. No cancellation of an earlier job changes the result of j afterwards.
func (j *Job) supersedeImports(run *engine.Run) (hasMore bool, _ error) {
	if j.Kind.IsErasure() {
		if hasMore, err := deleteObsoleteKeys(run); hasMore || err != nil {
			return hasMore, err
		}
	}
	if !j.Kind.replacesScope() {
		for _, id := range j.Predecessors {
			run.Transaction.DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(getBatchPrefix(id, j.ID))})
		}
		return false, nil
	}
	imports, err := readOverlappingJobs(run, importDefinitionPrefix, j.Scope)
	for index, supersededCount := 0, 0; index < len(imports) && err == nil; index++ {
		earlier, scope := imports[index], imports[index].Scope
		switch earlier.Scope = earlier.Scope.SubtractSet(j.Scope); {
		case supersededCount == maxPredecessorCount-1: // Each finished job, and j, takes two range deletions.
			return true, nil
		case len(earlier.Scope) == 0:
			supersededCount++
			earlier.State, earlier.SupersededBy = StateSuperseded, j.ID
			err = writeRecord(run.Transaction, earlier.Record)
		case !j.Kind.IsErasure(): // An erasure leaves no value to return to, and its keys must not be stored.
			err = earlier.writeDefinition(run.Transaction)
		case earlier.Kind == KindImport:
			earlier.Scope = removeBounds(scope, j.Scope)
			err = earlier.writeDefinition(run.Transaction)
		}
	}
	return false, err
}

// removeBounds widens the scope of a raw import, whose bounds are keys of its input, until none of them is in erased.
func removeBounds(scope, erased keyrange.Set) keyrange.Set {
	ranges := slices.Clone(scope)
	for index, keys := range scope {
		namespace := keyrange.ForPrefix(keys.Start[:1])
		if erased.ContainsKey(keys.Start) {
			if ranges[index].Start = namespace.Start; index > 0 {
				ranges[index].Start = max(namespace.Start, scope[index-1].End)
			}
		}
		if erased.ContainsKey(strings.TrimSuffix(keys.End, "\x00")) {
			if ranges[index].End = namespace.End; index+1 < len(scope) {
				ranges[index].End = min(namespace.End, scope[index+1].Start)
			}
		}
	}
	return keyrange.NewSet(ranges...)
}
