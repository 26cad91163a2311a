package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// RestoreSettings is table.RestoreOptions with untyped declarations.
type RestoreSettings struct {
	Exclude []string
	Tables  []*catalog.TableDeclaration
	DryRun  bool
}

// ParentRestore compares an earlier state of a parent with that at currentTimestamp.
type ParentRestore struct {
	*ParentSnapshot
	Claim            *recordremoval.ParentClaim
	selected         keyrange.Set
	currentTimestamp uint64
	ErasedCount      int64
	// isUndo restricts the restore to the versions of claim. hasSkippedChange then means that another call has replaced one of those.
	isUndo           bool
	hasSkippedChange atomic.Bool
}

func (j *ParentRestore) RestoreState(ctx context.Context, db *ledger.DB, timestamp uint64, options RestoreSettings) (report tabletype.ChangeReport, err error) {
	if j.currentTimestamp, err = loadCheckTimestamp(ctx, j.Claim); err != nil {
		return report, err
	}
	if j.ParentSnapshot, err = openParentSnapshot(ctx, j.Claim.RecordRange, timestamp); err != nil {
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
	checked, err := writer.CheckChanges(ctx, j.visitChanges)
	if err != nil || options.DryRun {
		return checked.ChangeReport, err
	}
	if err := j.checkRepetition(ctx, checked, j.currentTimestamp); err != nil {
		return report, err
	}
	if err := j.Claim.AcquireClaim(ctx, j.currentTimestamp); err != nil {
		return report, err
	}
	// These come first, so that no call finds its effects restored and its record absent.
	if err := j.restoreIdempotencyRecords(ctx); err != nil {
		return report, err
	}
	if report, err = writer.commitOrUndoChanges(ctx, j.visitChanges, j.selected, j.currentTimestamp); err != nil {
		return report, err
	}
	return report, j.restoreGaps(ctx)
}

const erasureKey = removal.ErasureKey

// newWriter returns a writer whose transactions fail if an erasure of one of their values has returned, or returns
// before the commit. checkValues returns read.ErrVersionErased for a batch with an erased value.
func (j *ParentRestore) newWriter(tables []*catalog.TableDeclaration, checkValues func(context.Context, []tableChange) error) *ParentWriter {
	writer := NewParentWriter(j.ParentSnapshot, j.Claim, tables)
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

func (j *ParentRestore) checkStoredValues(ctx context.Context, batch []tableChange) error {
	_, err := j.Engine.GetReader().NewSnapshotSession(j.ScanOptions.AsOf, nil).GetEntries(ctx, listChangedKeys(batch)...)
	return err
}

// skipChange is the ParentWriter.resolveConflict of an undo.
func (j *ParentRestore) skipChange(_, _ *tree.Entry) (isWritten bool, err error) {
	j.hasSkippedChange.Store(true)
	return false, nil
}

// visitChanges is a changeSource.
func (j *ParentRestore) visitChanges(ctx context.Context, visit func(ParentRecord) error) error {
	timestamp := j.ScanOptions.AsOf.Timestamp
	j.ErasedCount = 0
	for _, keys := range j.selected {
		var page []tree.Entry
		var gaps []head.HistoryFloor
		pageSize, byteCount := catalog.MinPageSize, 0
		err := catalog.ConsumeEntries(func(visit func(tree.Entry) bool) (err error) {
			_, gaps, err = j.Engine.GetReader().ScanVersionsAfter(ctx, keys, timestamp, max(timestamp, j.currentTimestamp), visit)
			return err
		}, func(version tree.Entry) (_ bool, err error) {
			// addIndexValues reports the error.
			if isManifest, _ := j.Finder.IsManifestKey(version.Key); isManifest || j.Parent.GetFencingKeys().ContainsKey(version.Key) {
				return true, nil
			}
			if last := len(page) - 1; last >= 0 && page[last].Key == version.Key {
				if j.isUndo && j.Claim.IsOwnVersion(&page[last]) && !j.Claim.IsOwnVersion(&version) {
					j.hasSkippedChange.Store(true)
				}
				version.Flags |= page[last].Flags & head.FlagExpired
				page = page[:last]
			} else if len(page) >= pageSize || byteCount >= catalog.TargetPageBytes {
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
func (j *ParentRestore) comparePage(ctx context.Context, current []tree.Entry, visit func(ParentRecord) error) (int, error) {
	current = slices.DeleteFunc(current, func(version tree.Entry) bool {
		return version.IsTombstone() && version.Flags&head.FlagExpired != 0 || j.isUndo && !j.Claim.IsOwnVersion(&version)
	})
	if len(current) == 0 {
		return catalog.MinPageSize, nil
	}
	earlier, manifests := make([]tree.Entry, len(current)), make([]string, len(current))
	err := background.RunParallel(ctx, len(current), func(ctx context.Context, index int) error {
		key := current[index].Key
		entries, err := j.Engine.GetReader().NewSnapshotSession(j.ScanOptions.AsOf, nil).GetEntries(ctx, key, key+catalog.ManifestSuffix)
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
			j.ErasedCount++
		case !recordremoval.HasSameValue(&version, &current[index]):
			var record ParentRecord
			if record, err = j.addIndexValues(ctx, version, manifests[index]); err == nil {
				record.replacedTimestamp = getValueTimestamp(&current[index])
				err = visit(record)
			}
		}
	}
	return catalog.GetNextPageSize(earlier), err
}
