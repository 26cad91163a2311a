package tenant

import (
	"context"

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
