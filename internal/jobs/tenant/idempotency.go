package tenant

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// restoreIdempotencyRecords writes the records of commits again that were deleted after the snapshot, so that their calls replay.
func (j *parentRestore) restoreIdempotencyRecords(ctx context.Context) error {
	hasDeletion, timestamp := false, j.ScanOptions.AsOf.Timestamp
	_, _, err := j.Engine.GetReader().ScanVersionsAfter(ctx, j.Parent.GetIdempotencyKeys(), timestamp, max(timestamp, j.currentTimestamp), func(version tree.Entry) bool {
		hasDeletion = j.isLaterDeletion(&version)
		return !hasDeletion
	})
	if err != nil || !hasDeletion {
		return err
	}
	_, err = j.commitIndependentChanges(ctx, j.visitDeletedRecords)
	return err
}

func (j *parentRestore) isLaterDeletion(version *tree.Entry) bool {
	return version.IsTombstone() && version.Flags&head.FlagExpired == 0 && version.Timestamp > j.ScanOptions.AsOf.Timestamp
}

// visitDeletedRecords is a changeSource.
func (j *parentRestore) visitDeletedRecords(ctx context.Context, visit func(ParentRecord) error) error {
	// commit is the last version read if that is the record of a commit. deleted has the earlier ones of key that have a later deletion.
	var commit tree.Entry
	var deleted []tree.Entry
	key := ""
	addVersion := func(version tree.Entry) (_ bool, err error) {
		if version.Key != key {
			if commit.Key == "" {
				err = j.visitLastRecord(ctx, deleted, version.Key, visit)
			}
			commit, deleted, key = tree.Entry{}, nil, version.Key
		}
		switch {
		case isOriginKey(j.Parent, version.Key), read.HasValue(&version) && txn.IsRefusalValue(version.Value):
		case read.HasValue(&version):
			commit = version
		case commit.Key != "" && j.isLaterDeletion(&version):
			commit, deleted = tree.Entry{}, append(deleted, commit)
		case !j.isLaterDeletion(&version) || version.Flags&head.FlagErased != 0:
			commit, deleted = tree.Entry{}, nil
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

// visitLastRecord passes the last of deleted, the versions of one idempotency record, to visit. It omits the copies that
// follow the snapshot. Their calls have committed in another database, and a cancellation has reverted their effects here.
func (j *parentRestore) visitLastRecord(ctx context.Context, deleted []tree.Entry, nextKey string, visit func(ParentRecord) error) error {
	for _, commit := range slices.Backward(deleted) {
		isCopy, err := isCopiedRecord(ctx, j.RecordRange, &commit)
		if err != nil {
			return err
		}
		if !isCopy || commit.Timestamp <= j.ScanOptions.AsOf.Timestamp {
			record := ParentRecord{Entry: commit}
			if record.origin, err = loadOrigin(ctx, j.RecordRange, &commit, nextKey, j.currentTimestamp); err != nil {
				return err
			}
			return visit(record)
		}
	}
	return nil
}
