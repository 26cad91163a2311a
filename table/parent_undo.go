package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// computeStateDigest differs from the digest of every key, because none starts with a digit.
func computeStateDigest(state *tree.Entry) keyDigest {
	return computeKeyDigest(fmt.Sprint(len(state.Key), state.IsTombstone(), state.Key, state.Value))
}

// commitOrUndoChanges is commitChanges for checked changes of selected, which is as it was at timestamp. Another parent's
// commit or an erasure can still refuse a later transaction. No repetition could finish the changes then, so they are undone.
func (w *parentWriter) commitOrUndoChanges(ctx context.Context, source changeSource, selected keyrange.Set, timestamp uint64) error {
	err := w.commitChanges(ctx, source)
	if err == nil || ctx.Err() != nil || errors.Is(err, ledger.ErrRetryable) {
		return err
	}
	if undoErr := w.undoChanges(ctx, selected, timestamp); undoErr != nil {
		return fmt.Errorf("%w; the parent may be partly changed, because the return to timestamp %d failed: %s", err, timestamp, undoErr.Error())
	}
	return err
}

// undoChanges restores only the keys that have a state which w writes, so that the commits of other writers stay.
func (w *parentWriter) undoChanges(ctx context.Context, selected keyrange.Set, timestamp uint64) (err error) {
	for _, contested := range w.contestedEntries {
		w.seenKeys[computeStateDigest(&tree.Entry{Key: contested.holderKey, Flags: tree.FlagTombstone})] = struct{}{}
	}
	job := &parentRestore{selected: selected, isReplaceable: func(current *tree.Entry) bool {
		_, isWritten := w.seenKeys[computeStateDigest(current)]
		return isWritten
	}}
	if job.currentTimestamp, err = w.getCurrentTimestamp(ctx); err != nil {
		return err
	}
	if job.parentSnapshot, err = w.openParentSnapshot(ctx, timestamp); err != nil {
		return err
	}
	defer job.protection.Release(ctx)
	writer := job.newWriter(w.tables)
	if _, err := writer.checkChanges(ctx, job.visitChanges); err != nil {
		return err
	}
	return writer.commitChanges(ctx, job.visitChanges)
}
