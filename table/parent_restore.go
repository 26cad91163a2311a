package table

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
// the later ones. No history is lost, so another restore undoes it. Idempotency records stay as they are, and so does a record whose
// value of that time has been erased. Its cost follows the changes since timestamp.
//
// It checks all changes before it writes one. A unique value that another record now has gives a *UniquenessError. It then takes
// several transactions, each of which leaves the indexes exact, so stop the parent's writers first. A record may be absent in
// between, if another takes its unique value. After any error, or a crash, call it again on any instance.
func (g *Group[P]) RestoreParent(ctx context.Context, db *ledger.DB, parent P, timestamp ledger.Timestamp, options RestoreOptions) (report ChangeReport, err error) {
	err = g.runParentOperation(ctx, db, "restore_parent", parent, func(ctx context.Context, r *recordRange) (err error) {
		job := &parentRestore{}
		if job.selected, err = r.selectCollections(ctx, db, options.Exclude, false); err != nil {
			return err
		}
		if job.currentTimestamp, err = r.GetTimestamp(ctx, r.keys); err != nil {
			return err
		}
		if job.parentSnapshot, err = r.openParentSnapshot(ctx, uint64(timestamp)); err != nil {
			return err
		}
		if err := job.requireValue(ctx); err != nil {
			return err
		}
		writer := newParentWriter(job.parentSnapshot, options.Tables)
		report, err = writer.checkChanges(ctx, job.visitChanges)
		if report.ErasedCount = job.erasedCount; err != nil || options.DryRun {
			return err
		}
		writer.validateBatch = job.requireUnerasedValues
		return writer.commitChanges(ctx, job.visitChanges)
	})
	return report, err
}

// parentRestore compares an earlier state of a parent with that at currentTimestamp.
type parentRestore struct {
	*parentSnapshot
	selected         keyrange.Set
	currentTimestamp uint64
	erasedCount      int64
}

// requireValue refuses a restore that would only delete the parent, which suggests a mistake in the time or the parent.
func (j *parentRestore) requireValue(ctx context.Context) error {
	hasValue, timestamp := false, ledger.Timestamp(j.scanOptions.AsOf.Timestamp)
	for _, keys := range j.selected {
		err := j.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys, Limit: 1}, j.scanOptions, func(tree.Entry) bool {
			hasValue = true
			return false
		})
		if hasValue || errors.Is(err, read.ErrVersionErased) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: parent %v had nothing to restore at timestamp %d (%s)", ledger.ErrNotFound, describeKey(j.parent.key), timestamp, timestamp.GetTime().UTC().Format(time.RFC3339))
}

// requireUnerasedValues fails if an erasure of a value of batch has returned, or returns before the commit.
func (j *parentRestore) requireUnerasedValues(run *engine.Run, batch []tableChange) error {
	if _, err := run.Transaction.GetStoredEntries(run.Context, erasureKey); err != nil {
		return err
	}
	_, err := j.engine.GetReader().NewSnapshotSession(j.scanOptions.AsOf, nil).GetEntries(run.Context, listChangedKeys(batch)...)
	if errors.Is(err, read.ErrVersionErased) {
		return fmt.Errorf("a value was erased during the restore; repeat the restore, which then skips it: %w", err)
	}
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
		return isManifest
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
