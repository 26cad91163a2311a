package table

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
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
// several transactions, each of which leaves the indexes exact, so stop the parent's writers first. A record may be absent in
// between, if another takes its unique value. If a transaction is refused, the earlier ones are undone.
// After a retryable error, or a crash, call it again on any instance.
func (g *Group[P]) RestoreParent(ctx context.Context, db *ledger.DB, parent P, timestamp ledger.Timestamp, options RestoreOptions) (report ChangeReport, err error) {
	err = g.runParentOperation(ctx, db, "restore_parent", parent, func(ctx context.Context, r *recordRange) (err error) {
		job := &parentRestore{}
		if job.currentTimestamp, err = r.getCurrentTimestamp(ctx); err != nil {
			return err
		}
		if job.parentSnapshot, err = r.openParentSnapshot(ctx, uint64(timestamp)); err != nil {
			return err
		}
		defer job.protection.Release(ctx)
		if job.selected, err = job.selectCollections(ctx, db, options.Exclude, false); err != nil {
			return err
		}
		if err := job.requireValue(ctx, job.selected, "restore"); err != nil {
			return err
		}
		writer := job.newWriter(options.Tables)
		report, err = writer.checkChanges(ctx, job.visitChanges)
		if report.ErasedCount = job.erasedCount; err != nil || options.DryRun {
			return err
		}
		// These come first, so that no call finds its effects restored and its record absent.
		if err := job.restoreIdempotencyRecords(ctx); err != nil {
			return err
		}
		return writer.commitOrUndoChanges(ctx, job.visitChanges, job.selected, job.currentTimestamp)
	})
	return report, err
}

// parentRestore compares an earlier state of a parent with that at currentTimestamp.
type parentRestore struct {
	*parentSnapshot
	selected         keyrange.Set
	currentTimestamp uint64
	// isReplaceable, if set, selects the current versions that the restore may replace.
	isReplaceable func(*tree.Entry) bool
	erasedCount   int64
}

func (j *parentRestore) newWriter(tables []Declaration) *parentWriter {
	writer := newParentWriter(j.parentSnapshot, tables)
	writer.validateBatch = j.requireUnerasedValues
	return writer
}

// requireUnerasedValues fails if an erasure of a value of batch has returned, or returns before the commit.
func (j *parentRestore) requireUnerasedValues(run *engine.Run, batch []tableChange) error {
	if _, err := run.Transaction.GetStoredEntries(run.Context, erasureKey); err != nil {
		return err
	}
	err := j.checkStoredValues(run.Context, batch)
	if errors.Is(err, read.ErrVersionErased) {
		return fmt.Errorf("a value was erased during the restore; repeat the restore, which then skips it: %w", err)
	}
	return err
}

func (j *parentRestore) checkStoredValues(ctx context.Context, batch []tableChange) error {
	if j.parent.getIdempotencyKeys().ContainsKey(batch[0].Key) {
		return j.checkStoredRecords(ctx, batch)
	}
	_, err := j.engine.GetReader().NewSnapshotSession(j.scanOptions.AsOf, nil).GetEntries(ctx, listChangedKeys(batch)...)
	return err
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
			if last := len(page) - 1; last >= 0 && page[last].Key == version.Key {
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
func (j *parentRestore) comparePage(ctx context.Context, current []tree.Entry, visit func(parentRecord) error) (int, error) {
	current = slices.DeleteFunc(current, func(version tree.Entry) bool {
		isManifest, _ := j.finder.isManifestKey(version.Key) // addIndexValues reports the error.
		// The earlier value of an expired key is older still.
		return isManifest || version.Flags&head.FlagExpired != 0 || j.isReplaceable != nil && !j.isReplaceable(&version)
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
		case version.Flags&head.FlagErased != 0:
			j.erasedCount++
		case !hasSameValue(&version, &current[index]):
			var record parentRecord
			if record, err = j.addIndexValues(ctx, version, manifests[index]); err == nil {
				err = visit(record)
			}
		}
	}
	return getNextPageSize(earlier), err
}
