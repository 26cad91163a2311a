package tenant

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// commitBatch commits groups in as many transactions as the values that they replace need.
func (w *ParentWriter) commitBatch(ctx context.Context, groups []changeGroup) error {
	return read.RunInParts(groups, read.DefaultValueBudget, func(groups []changeGroup, budget *read.ValueBudget) error { return w.commitPart(ctx, groups, budget) })
}

// commitPart halves a transaction that is too large or, in a cancellation, needs a unique value that another record has.
func (w *ParentWriter) commitPart(ctx context.Context, groups []changeGroup, budget *read.ValueBudget) error {
	changes, err := w.newBatch(groups)
	if err != nil {
		return err
	}
	var writeCount int64
	_, err = w.job.RunBatch(ctx, func(batch *jobs.Batch) (err error) {
		batch.Transaction.SetValueBudget(budget)
		indexing.GetRunState(batch.Run).LimitsSubtotals = len(groups) > 1
		writeCount, err = w.writeChanges(batch, changes)
		return err
	})
	switch isConflict := w.isCancellation && errors.As(err, new(*tabletype.UniquenessError)); {
	case isConflict && len(groups) == 1:
		w.conflictCount.Add(writeCount)
		return nil
	case isConflict:
	case !errors.Is(err, ledger.ErrTooLarge) || len(changes) == 1:
		return err
	case len(groups) == 1:
		return fmt.Errorf("%d records pass unique values to one another in a cycle, which takes one transaction; delete one of them, such as %s, and start a new job: %w",
			len(changes), w.Parent.DescribeRecord(changes[0].Key), err)
	}
	if err := w.commitBatch(ctx, groups[:len(groups)/2]); err != nil {
		return err
	}
	return w.commitBatch(ctx, groups[len(groups)/2:])
}

func (w *ParentWriter) writeChanges(batch *jobs.Batch, changes []tableChange) (writeCount int64, _ error) {
	checked := make([]jobs.Change, len(changes))
	for position, change := range changes {
		checked[position] = jobs.Change{Key: change.Key, ReplacedTimestamp: change.replacedTimestamp}
	}
	keyStates, err := batch.CheckCutoff(batch.Context, checked)
	if err != nil {
		return 0, err
	}
	var written []tableChange
	var replaced []tree.Entry
	for position, change := range changes {
		if isWritten, err := w.isChangeWritten(batch.Context, &change, &keyStates[position]); err != nil {
			return 0, err
		} else if isWritten {
			written, replaced = append(written, change), append(replaced, keyStates[position].Stored)
		}
	}
	if err := w.keepLiveLeases(batch, written, replaced); err != nil {
		return 0, err
	}
	state, isInsertion := indexing.GetRunState(batch.Run), true
	var insertedKeys []string
	for position, change := range written {
		writeCount, isInsertion = writeCount+1, isInsertion && replaced[position].IsTombstone()
		if replaced[position].IsTombstone() && w.Parent.GetLogKeys().ContainsKey(change.Key) {
			insertedKeys = append(insertedKeys, change.Key)
		}
		write := transfer.NewWrite(&change.Entry)
		if change.table == nil {
			state.Transaction.AddWrite(write)
		} else {
			state.AddRecordWrite(change.table.TableDeclaration, write, true)
			state.ChangesByKey[write.Key].IsCopy = true
		}
		if !w.isCancellation && w.Parent.GetIdempotencyKeys().ContainsKey(change.Key) {
			state.Transaction.AddWrite(newOriginWrite(&change.ParentRecord))
		}
	}
	if writeCount > 0 {
		batch.LogVersions(isInsertion)
	}
	return writeCount, transfer.MarkReturnedEvents(batch, insertedKeys)
}

// isChangeWritten returns ErrParentChanged if the job would have to replace a later commit. A cancellation skips such a key, and so does any job in a lease table.
func (w *ParentWriter) isChangeWritten(ctx context.Context, change *tableChange, state *jobs.KeyState) (bool, error) {
	switch {
	case recordremoval.HasSameValue(&change.Entry, &state.Stored), state.HasOwnVersion:
		return false, nil
	case w.isCancellation:
		return state.IsWritable(), nil
	case w.Parent.GetIdempotencyKeys().ContainsKey(change.Key):
		// The record of a commit stays, and replaces that of a failed call.
		return txn.OutranksRecord(&change.Entry, &state.Stored), nil
	case state.IsWritable():
		return true, nil
	}
	switch isLease, err := w.isLeaseRecord(ctx, change); {
	case isLease || err != nil:
		return false, err
	case state.HasLaterCommit:
		return false, fmt.Errorf("%w: it has written or deleted %s since the start of the job", ErrParentChanged, w.Parent.DescribeRecord(change.Key))
	}
	return false, fmt.Errorf("%w: versions of %s since the start of the job may be missing", ledger.ErrHistoryUnavailable, w.Parent.DescribeRecord(change.Key))
}
