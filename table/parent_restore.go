package table

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// RestoreOptions configure Group.RestoreParent. The zero value is valid.
type RestoreOptions struct {
	// Exclude names tables, logs and counters that stay as they are, as "group/name". An audit log usually should.
	Exclude []string
	// Tables compute the index values of their records. That is needed for an index that was not ready at the timestamp.
	Tables []Declaration
	// DryRun checks and counts the changes, and writes none.
	DryRun bool
}

// RestoreParent gives the records, events and counters of parent the values that they had at timestamp, as new versions, and deletes
// the later ones. No history is lost, so another restore undoes it. It leaves a record as it is if the value of that time has been
// erased or has expired. Idempotency records stay, and those that DeleteParent has deleted since return. Its cost follows the changes since timestamp.
//
// It checks all changes before it writes one. A unique value that another record now has gives a *UniquenessError. It then takes
// several transactions, each of which leaves the indexes exact. If a transaction is refused, the earlier ones are undone. It
// returns ErrParentChanged if another call writes a record before it does, or if a later import, restore, deletion or erasure of parent
// supersedes it. A superseded call writes and undoes nothing more. After a retryable error, a crash or a hang, call it again on any instance.
func (g *Group[P]) RestoreParent(ctx context.Context, db *ledger.DB, parent P, timestamp ledger.Timestamp, options RestoreOptions) (report ChangeReport, err error) {
	err = g.runParentOperation(ctx, db, "restore_parent", parent, func(ctx context.Context, r *recordRange) error {
		return r.runWithClaim(ctx, func(claim *parentClaim) (err error) {
			job := &parentRestore{claim: claim}
			report, err = job.restoreState(ctx, db, uint64(timestamp), options)
			report.ErasedCount = job.erasedCount
			return err
		})
	})
	return report, err
}

// parentRestore compares an earlier state of a parent with that at currentTimestamp.
type parentRestore struct {
	*parentSnapshot
	claim            *parentClaim
	selected         keyrange.Set
	currentTimestamp uint64
	erasedCount      int64
	// isUndo restricts the restore to the versions of claim. hasSkippedChange then means that another call has replaced one of those.
	isUndo           bool
	hasSkippedChange atomic.Bool
}

func (j *parentRestore) restoreState(ctx context.Context, db *ledger.DB, timestamp uint64, options RestoreOptions) (report ChangeReport, err error) {
	if j.currentTimestamp, err = j.claim.loadCheckTimestamp(ctx); err != nil {
		return report, err
	}
	if j.parentSnapshot, err = j.claim.openParentSnapshot(ctx, timestamp); err != nil {
		return report, err
	}
	defer j.protection.Release(ctx)
	if j.selected, err = j.selectCollections(ctx, db, options.Exclude, false); err != nil {
		return report, err
	}
	j.selected = j.omitDroppingTables(j.selected)
	if err := j.protection.CheckEarlierTrims(ctx, j.selected); err != nil {
		return report, err
	}
	if err := j.requireValue(ctx, j.selected, "restore"); err != nil {
		return report, err
	}
	writer := j.newWriter(options.Tables, j.checkStoredValues)
	j.declared = writer.declared
	checked, err := writer.checkChanges(ctx, j.visitChanges)
	if err != nil || options.DryRun {
		return checked.ChangeReport, err
	}
	if err := j.checkRepetition(ctx, checked, j.currentTimestamp); err != nil {
		return report, err
	}
	if err := j.claim.acquireClaim(ctx, j.currentTimestamp); err != nil {
		return report, err
	}
	// These come first, so that no call finds its effects restored and its record absent.
	if err := j.restoreIdempotencyRecords(ctx); err != nil {
		return report, err
	}
	return writer.commitOrUndoChanges(ctx, j.visitChanges, j.selected, j.currentTimestamp)
}

const erasureKey = removal.ErasureKey

// newWriter returns a writer whose transactions fail if an erasure of one of their values has returned, or returns
// before the commit. checkValues returns read.ErrVersionErased for a batch with an erased value.
func (j *parentRestore) newWriter(tables []Declaration, checkValues func(context.Context, []tableChange) error) *parentWriter {
	writer := newParentWriter(j.parentSnapshot, j.claim, tables)
	writer.validateBatch = func(run *engine.Run, batch []tableChange) error {
		if _, err := run.Transaction.GetStoredEntries(run.Context, erasureKey); err != nil {
			return err
		}
		err := checkValues(run.Context, batch)
		if errors.Is(err, read.ErrVersionErased) {
			return fmt.Errorf("a value was erased during the restore; repeat the restore, which then skips it: %w", err)
		}
		return err
	}
	return writer
}

func (j *parentRestore) checkStoredValues(ctx context.Context, batch []tableChange) error {
	_, err := j.engine.GetReader().NewSnapshotSession(j.scanOptions.AsOf, nil).GetEntries(ctx, listChangedKeys(batch)...)
	return err
}

// skipChange is the parentWriter.resolveConflict of an undo.
func (j *parentRestore) skipChange(_, _ *tree.Entry) (isWritten bool, err error) {
	j.hasSkippedChange.Store(true)
	return false, nil
}

// visitChanges is a changeSource.
func (j *parentRestore) visitChanges(ctx context.Context, visit func(parentRecord) error) error {
	timestamp := j.scanOptions.AsOf.Timestamp
	j.erasedCount = 0
	for _, keys := range j.selected {
		var page []tree.Entry
		var gaps []head.HistoryFloor
		pageSize, byteCount := minPageSize, 0
		err := consumeEntries(func(visit func(tree.Entry) bool) (err error) {
			_, gaps, err = j.engine.GetReader().ScanVersionsAfter(ctx, keys, timestamp, max(timestamp, j.currentTimestamp), visit)
			return err
		}, func(version tree.Entry) (_ bool, err error) {
			// addIndexValues reports the error.
			if isManifest, _ := j.finder.isManifestKey(version.Key); isManifest || j.parent.getFencingKeys().ContainsKey(version.Key) {
				return true, nil
			}
			if last := len(page) - 1; last >= 0 && page[last].Key == version.Key {
				if j.isUndo && j.claim.isOwnVersion(&page[last]) && !j.claim.isOwnVersion(&version) {
					j.hasSkippedChange.Store(true)
				}
				version.Flags |= page[last].Flags & head.FlagExpired
				page = page[:last]
			} else if len(page) >= pageSize || byteCount >= targetPageBytes {
				pageSize, err = j.comparePage(ctx, page, visit)
				page, byteCount = nil, 0
			}
			page, byteCount = append(page, version), byteCount+version.GetSize()
			return true, err
		})
		if err == nil && len(gaps) > 0 {
			err = fmt.Errorf("%w: an erasure, a drop or a retention policy has removed versions up to timestamp %d; restore to a later time, or exclude the collection",
				ledger.ErrHistoryUnavailable, gaps[0].Timestamp)
		}
		if err == nil {
			_, err = j.comparePage(ctx, page, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// comparePage passes the earlier states that differ from the current versions to visit. It returns the size of the next page.
// A current version has head.FlagExpired if its key has expired at any time since the snapshot.
func (j *parentRestore) comparePage(ctx context.Context, current []tree.Entry, visit func(parentRecord) error) (int, error) {
	current = slices.DeleteFunc(current, func(version tree.Entry) bool {
		return version.IsTombstone() && version.Flags&head.FlagExpired != 0 || j.isUndo && !j.claim.isOwnVersion(&version)
	})
	if len(current) == 0 {
		return minPageSize, nil
	}
	earlier, manifests := make([]tree.Entry, len(current)), make([]string, len(current))
	err := background.RunParallel(ctx, len(current), func(ctx context.Context, index int) error {
		key := current[index].Key
		entries, err := j.engine.GetReader().NewSnapshotSession(j.scanOptions.AsOf, nil).GetEntries(ctx, key, key+manifestSuffix)
		if errors.Is(err, read.ErrVersionErased) {
			earlier[index], err = tree.Entry{Key: key, Flags: head.FlagErased}, nil
		} else if err == nil {
			earlier[index], manifests[index] = entries[0], entries[1].Value
		}
		return err
	})
	for index := 0; index < len(earlier) && err == nil; index++ {
		switch version := earlier[index]; {
		case current[index].Flags&head.FlagExpired != 0 && !version.IsTombstone():
			// The earlier value is the expired one, or older still.
		case version.Flags&head.FlagErased != 0:
			j.erasedCount++
		case !hasSameValue(&version, &current[index]):
			var record parentRecord
			if record, err = j.addIndexValues(ctx, version, manifests[index]); err == nil {
				record.replacedTimestamp = getValueTimestamp(&current[index])
				err = visit(record)
			}
		}
	}
	return getNextPageSize(earlier), err
}
