package tenant

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// restoreIdempotencyRecords writes the records of commits again that were deleted after the snapshot, so that their calls replay.
func (j *ParentRestore) restoreIdempotencyRecords(ctx context.Context) error {
	hasDeletion, timestamp := false, j.ScanOptions.AsOf.Timestamp
	_, _, err := j.Engine.GetReader().ScanVersionsAfter(ctx, j.Parent.GetIdempotencyKeys(), timestamp, max(timestamp, j.currentTimestamp), func(version tree.Entry) bool {
		hasDeletion = j.isLaterDeletion(&version)
		return !hasDeletion
	})
	if err != nil || !hasDeletion {
		return err
	}
	_, err = j.newWriter(nil, j.checkStoredRecords).commitChanges(ctx, j.visitDeletedRecords)
	return err
}

func (j *ParentRestore) isLaterDeletion(version *tree.Entry) bool {
	return version.IsTombstone() && version.Flags&head.FlagExpired == 0 && version.Timestamp > j.ScanOptions.AsOf.Timestamp
}

// visitDeletedRecords is a changeSource.
func (j *ParentRestore) visitDeletedRecords(ctx context.Context, visit func(ParentRecord) error) error {
	// commit is the last record of a commit among the versions read.
	var commit tree.Entry
	isDeleted := false
	addVersion := func(version tree.Entry) (_ bool, err error) {
		if isDeleted && version.Key != commit.Key {
			record := ParentRecord{Entry: commit}
			if record.origin, err = loadOrigin(ctx, j.RecordRange, &commit, version.Key, j.currentTimestamp); err != nil {
				return false, err
			}
			commit, isDeleted, err = tree.Entry{}, false, visit(record)
		}
		switch {
		case isOriginKey(j.Parent, version.Key), read.HasValue(&version) && txn.IsRefusalValue(version.Value):
		case read.HasValue(&version):
			commit, isDeleted = version, false
		case version.Key == commit.Key && j.isLaterDeletion(&version):
			isDeleted = true
		default:
			commit, isDeleted = tree.Entry{}, false
		}
		return true, err
	}
	err := catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
		_, err := j.Engine.GetReader().ScanVersions(ctx, j.Parent.GetIdempotencyKeys(), j.currentTimestamp, visit)
		return err
	}, addVersion)
	if err == nil {
		_, err = addVersion(tree.Entry{Flags: tree.FlagTombstone})
	}
	return err
}

// checkStoredRecords returns read.ErrVersionErased unless the history still has each version of batch.
func (j *ParentRestore) checkStoredRecords(ctx context.Context, batch []tableChange) error {
	return background.RunParallel(ctx, len(batch), func(ctx context.Context, index int) error {
		record, isStored := batch[index], false
		_, _, err := j.Engine.GetReader().ScanVersionsAfter(ctx, keyrange.ForKey(record.Key), record.Timestamp-1, record.Timestamp, func(version tree.Entry) bool {
			isStored = version.Timestamp == record.Timestamp && read.HasValue(&version)
			return true
		})
		if err == nil && !isStored {
			return read.ErrVersionErased
		}
		return err
	})
}

// requireUnerasedRecords returns errLaterRemoval if an idempotency record of batch, whose keys ascend, has been written and erased since the check.
// Another call's deletion counts too, because an erasure deletes the record before it purges it. So does a history gap, which may hide both.
func requireUnerasedRecords(ctx context.Context, c *recordremoval.ParentClaim, batch []tableChange) error {
	idempotencyKeys := c.Parent.GetIdempotencyKeys()
	keys := slices.DeleteFunc(listChangedKeys(batch), func(key string) bool { return !idempotencyKeys.ContainsKey(key) })
	if len(keys) == 0 {
		return nil
	}
	span := keyrange.ForKey(keys[0]).ExtendRange(keyrange.ForKey(keys[len(keys)-1]))
	isErased, gaps, err := c.FindVersionAfter(read.WithoutValues(ctx), span, max(c.CheckedTimestamp, minGapTimestamp), func(version *tree.Entry) bool {
		isDeleted := version.IsTombstone() && version.Flags&head.FlagExpired == 0 && !c.IsOwnVersion(version)
		return (isDeleted || version.Flags&head.FlagErased != 0) && slices.Contains(keys, version.Key)
	})
	hasGap := slices.ContainsFunc(keys, func(key string) bool { return head.HistoryFloors(gaps).GetRemovalTimestamp(key, head.RemovalNone) != 0 })
	if err == nil && (isErased || hasGap) {
		return errLaterRemoval
	}
	return err
}
