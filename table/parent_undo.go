package table

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

var (
	errIncompleteUndo = errors.New("other calls have changed or erased some of the written records")
	errChangesMade    = errors.New("if an earlier release has imported or restored the parent meanwhile, its result may include the written records")
)

// commitOrUndoChanges is commitChanges for checked changes of selected, which is as it was at timestamp. Another
// commit or an erasure can still refuse a later transaction. No repetition could finish the changes then, so they are undone.
func (w *parentWriter) commitOrUndoChanges(ctx context.Context, source changeSource, selected keyrange.Set, timestamp uint64) (ChangeReport, error) {
	report, err := w.commitChanges(ctx, source)
	switch {
	case err == nil:
		return report, nil
	case errors.Is(err, errSuperseded):
		return ChangeReport{}, fmt.Errorf("%w; unless that one succeeds, the parent may be partly changed", err)
	case ctx.Err() != nil || errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome):
		return ChangeReport{}, fmt.Errorf("the parent may be partly changed, so repeat the call; its last step: %w", err)
	}
	switch undoErr := w.undoChanges(ctx, source, selected, timestamp); {
	case errors.Is(undoErr, errSuperseded):
		return ChangeReport{}, fmt.Errorf("%w; unless that one succeeds, the parent may be partly changed; this call had failed: %s", undoErr, err.Error())
	case undoErr != nil:
		return ChangeReport{}, fmt.Errorf("%w; the parent may be partly changed, because the return to timestamp %d failed: %s", err, timestamp, undoErr.Error())
	}
	return ChangeReport{}, err
}

// undoChanges restores only the keys whose current version w has committed, so that the commits of other writers stay.
// It stops with errChangesMade once a repetition may have finished the changes of source.
func (w *parentWriter) undoChanges(ctx context.Context, source changeSource, selected keyrange.Set, timestamp uint64) (err error) {
	// This decides the attempts of w that have an unknown outcome.
	if err := w.claim.invalidateAttempts(ctx, w.parent.getUndoKey()); err != nil {
		return err
	}
	watched, err := w.findWatchedChanges(ctx, source)
	if err != nil {
		return err
	}
	job := &parentRestore{claim: w.claim, isUndo: true}
	if job.currentTimestamp, err = w.getCurrentTimestamp(ctx); err != nil {
		return err
	}
	if job.parentSnapshot, err = w.openParentSnapshot(ctx, timestamp); err != nil {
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
			if err := w.claim.requireUnmadeChange(run, unmade); err != nil {
				return err
			}
			return validateBatch(run, batch)
		}
	}
	if _, err := writer.checkChanges(ctx, job.visitChanges); err != nil {
		return err
	}
	if _, err = writer.commitChanges(ctx, job.visitChanges); err == nil && (job.erasedCount > 0 || job.hasSkippedChange.Load()) {
		return errIncompleteUndo
	}
	return err
}

// findWatchedChanges returns the changes that show a repetition. If the input has changed, a
// repetition may read either its checked content or its current one, so there is a change of each.
func (w *parentWriter) findWatchedChanges(ctx context.Context, source changeSource) ([]tree.Entry, error) {
	unmade, err := w.findUnmadeChange(ctx, source)
	if unmade.Key == "" {
		unmade = w.lastCheckedChange
	}
	watched := []tree.Entry{unmade}
	if errors.Is(err, errInputChanged) {
		hasChange := false
		unmade, err = w.findUnmadeChange(ctx, func(ctx context.Context, visit func(parentRecord) error) error {
			return w.replacementSource(ctx, func(change parentRecord) error {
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
