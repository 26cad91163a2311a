package tenant

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// commitBatch halves a transaction that is too large.
func (w *ParentWriter) commitBatch(ctx context.Context, groups []changeGroup) error {
	changes, err := w.newBatch(groups)
	if err != nil {
		return err
	}
	switch _, err := w.job.RunBatch(ctx, func(batch *jobs.Batch) error { return w.writeChanges(batch, changes) }); {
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

func (w *ParentWriter) writeChanges(batch *jobs.Batch, changes []tableChange) error {
	// The commit validates these reads, and the history shows the versions that precede them.
	stored, err := batch.Transaction.GetStoredEntries(batch.Context, listChangedKeys(changes)...)
	if err != nil {
		return err
	}
	later, err := w.loadLaterVersions(batch.Context, changes, stored)
	if err != nil {
		return err
	}
	state, hasWrite, isInsertion := indexing.GetRunState(batch.Run), false, true
	for position, change := range changes {
		if isWritten, err := w.isChangeWritten(&change.ParentRecord, &stored[position], later[change.Key]); err != nil {
			return err
		} else if !isWritten {
			continue
		}
		hasWrite, isInsertion = true, isInsertion && stored[position].IsTombstone()
		write := transfer.NewWrite(&change.Entry)
		if change.table == nil {
			state.Transaction.AddWrite(write)
		} else {
			state.AddRecordWrite(change.table.TableDeclaration, write, true)
			state.ChangesByKey[write.Key].IsCopy = true
		}
		if change.origin.Timestamp != 0 {
			state.Transaction.AddWrite(transfer.NewWrite(&tree.Entry{Key: change.Key + txn.OriginSuffix, Value: txn.EncodeOrigin(change.origin)}))
		}
	}
	if hasWrite {
		batch.LogVersions(isInsertion)
	}
	return nil
}

// laterVersions describes the versions of a key after the one that its change replaces.
type laterVersions struct {
	// hasOwn means that the job has written one. mayBeTrimmed means that a retention policy may have removed one.
	hasAny, hasOwn, mayBeTrimmed bool
}

// loadLaterVersions describes the keys of changes, which ascend. A read does not show the versions of a key that has no value.
func (w *ParentWriter) loadLaterVersions(ctx context.Context, changes []tableChange, stored []tree.Entry) (map[string]laterVersions, error) {
	var keys []string
	replacedTimestamps := map[string]uint64{}
	for position, change := range changes {
		replacedTimestamp := max(change.replacedTimestamp, w.job.Cutoff)
		if current := &stored[position]; !recordremoval.HasSameValue(&change.Entry, current) && (current.IsTombstone() || current.Timestamp > replacedTimestamp) {
			keys, replacedTimestamps[change.Key] = append(keys, change.Key), replacedTimestamp
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	span := keyrange.ForKey(keys[0]).ExtendRange(keyrange.ForKey(keys[len(keys)-1]))
	versions, gaps, err := listVersionsAfter(ctx, w.RecordRange, span, w.job.Cutoff, math.MaxInt, func(version *tree.Entry) bool {
		replacedTimestamp, isChanged := replacedTimestamps[version.Key]
		return isChanged && version.Timestamp > replacedTimestamp
	})
	if err == nil {
		err = w.batchLog.LoadBatchesOf(ctx, versions)
	}
	// An erasure in the job's scope interrupts the job, so these floors hide no version from after the cutoff.
	trims, later := head.HistoryFloors(slices.DeleteFunc(gaps, head.HistoryFloor.IsErasure)), map[string]laterVersions{}
	for _, key := range keys {
		later[key] = laterVersions{mayBeTrimmed: trims.GetRemovalTimestamp(key, head.RemovalNone) > replacedTimestamps[key]}
	}
	for _, version := range versions {
		later[version.Key] = laterVersions{hasAny: true, hasOwn: later[version.Key].hasOwn || w.batchLog.HasVersion(&version)}
	}
	return later, err
}

// isChangeWritten returns ErrParentChanged if the job would have to replace a later commit. A cancellation skips such a key.
func (w *ParentWriter) isChangeWritten(change *ParentRecord, stored *tree.Entry, later laterVersions) (bool, error) {
	isUnchanged := later == laterVersions{}
	switch {
	case recordremoval.HasSameValue(&change.Entry, stored), later.hasOwn:
		return false, nil
	case w.job.State == jobs.StateCanceling:
		return isUnchanged, nil
	case w.Parent.GetIdempotencyKeys().ContainsKey(change.Key):
		// The record of a commit stays, and replaces that of a failed call.
		return txn.OutranksRecord(&change.Entry, stored), nil
	case !isUnchanged && !later.hasAny:
		return false, fmt.Errorf("%w: a retention policy has removed versions of %s since the start of the job", ledger.ErrHistoryUnavailable, w.Parent.DescribeRecord(change.Key))
	case !isUnchanged:
		return false, fmt.Errorf("%w: it has written %s since the start of the job", ErrParentChanged, w.Parent.DescribeRecord(change.Key))
	}
	return true, nil
}
