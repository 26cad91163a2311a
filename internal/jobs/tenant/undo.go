package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

var (
	errIncompleteUndo = errors.New("other calls have changed or erased some of the written records")
	errChangesMade    = errors.New("if an earlier release has imported or restored the parent meanwhile, its result may include the written records")
)

// commitOrUndoChanges is commitChanges for checked changes of selected, which is as it was at timestamp. Another
// commit or an erasure can still refuse a later transaction. No repetition could finish the changes then, so they are undone.
func (w *ParentWriter) commitOrUndoChanges(ctx context.Context, source changeSource, selected keyrange.Set, timestamp uint64) (tabletype.ChangeReport, error) {
	report, err := w.commitChanges(ctx, source)
	switch {
	case err == nil:
		return report, nil
	case errors.Is(err, recordremoval.ErrSuperseded):
		return tabletype.ChangeReport{}, fmt.Errorf("%w; unless that one succeeds, the parent may be partly changed", err)
	case ctx.Err() != nil || errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome):
		return tabletype.ChangeReport{}, fmt.Errorf("the parent may be partly changed, so repeat the call; its last step: %w", err)
	}
	switch undoErr := w.undoChanges(ctx, source, selected, timestamp); {
	case errors.Is(undoErr, recordremoval.ErrSuperseded):
		return tabletype.ChangeReport{}, fmt.Errorf("%w; unless that one succeeds, the parent may be partly changed; this call had failed: %s", undoErr, err.Error())
	case undoErr != nil:
		return tabletype.ChangeReport{}, fmt.Errorf("%w; the parent may be partly changed, because the return to timestamp %d failed: %s", err, timestamp, undoErr.Error())
	}
	return tabletype.ChangeReport{}, err
}

// undoChanges restores only the keys whose current version w has committed, so that the commits of other writers stay.
// It stops with errChangesMade once a repetition may have finished the changes of source.
func (w *ParentWriter) undoChanges(ctx context.Context, source changeSource, selected keyrange.Set, timestamp uint64) (err error) {
	// This decides the attempts of w that have an unknown outcome.
	if err := w.claim.InvalidateAttempts(ctx, w.Parent.GetUndoKey()); err != nil {
		return err
	}
	watched, err := w.findWatchedChanges(ctx, source)
	if err != nil {
		return err
	}
	job := &ParentRestore{Claim: w.claim, isUndo: true}
	if job.currentTimestamp, err = getCurrentTimestamp(ctx, w.RecordRange); err != nil {
		return err
	}
	if job.ParentSnapshot, err = openParentSnapshot(ctx, w.RecordRange, timestamp); err != nil {
		return err
	}
	defer job.protection.Release(ctx)
	if job.selected, err = job.omitDroppedTables(ctx, selected); err != nil {
		return err
	}
	writer := job.newWriter(w.tables, job.checkStoredValues)
	job.declared, writer.resolveConflict = writer.declared, job.skipChange
	for _, unmade := range watched {
		validateBatch := writer.validateBatch
		writer.validateBatch = func(run *engine.Run, batch []tableChange) error {
			if err := requireUnmadeChange(w.claim, run, unmade); err != nil {
				return err
			}
			return validateBatch(run, batch)
		}
	}
	if _, err := writer.CheckChanges(ctx, job.visitChanges); err != nil {
		return err
	}
	if _, err = writer.commitChanges(ctx, job.visitChanges); err == nil && (job.ErasedCount > 0 || job.hasSkippedChange.Load()) {
		return errIncompleteUndo
	} else if err != nil {
		return err
	}
	return job.restoreGaps(ctx)
}

// findWatchedChanges returns the changes that show a repetition. If the input has changed, a
// repetition may read either its checked content or its current one, so there is a change of each.
func (w *ParentWriter) findWatchedChanges(ctx context.Context, source changeSource) ([]tree.Entry, error) {
	unmade, err := w.findUnmadeChange(ctx, source)
	if unmade.Key == "" {
		unmade = w.lastCheckedChange
	}
	watched := []tree.Entry{unmade}
	if errors.Is(err, errInputChanged) {
		hasChange := false
		unmade, err = w.findUnmadeChange(ctx, func(ctx context.Context, visit func(ParentRecord) error) error {
			return w.replacementSource(ctx, func(change ParentRecord) error {
				hasChange = true
				return visit(change)
			})
		})
		// The current content then equals the state that the undo restores.
		if !hasChange && errors.Is(err, errChangesMade) {
			err = nil
		}
		watched = append(watched, unmade)
	}
	// Any other error is one of a source, and has probably caused the undo.
	if errors.Is(err, errChangesMade) || errors.Is(err, ledger.ErrRetryable) {
		return nil, err
	}
	return slices.DeleteFunc(watched, func(change tree.Entry) bool { return change.Key == "" }), nil
}
