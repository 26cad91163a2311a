package migration

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// addRestoreFloor makes the history of a database start at the time at which version 0.1 has restored it without history.
// That version stored no floor, so a read of an earlier time lacked every value that had been replaced or deleted since.
func (u *upgrade) addRestoreFloor(ctx context.Context) error {
	record, err := bulk.FindRecord(ctx, u.partitions.Store, u.partitions.Directory.Names.ID)
	if err != nil || record.Version != 1 {
		return err
	}
	floor := head.HistoryFloor{Keys: keyrange.Range{Start: keyrange.IdempotencyNamespace}, Timestamp: record.LoadTime}
	// Only an export with history has a deletion, or two versions of a key. Records without timestamps got the load time.
	reader, lastKey, hasHistory := u.engine.GetReader(), "", false
	reader.IgnoresFloors = true
	_, err = reader.ScanVersions(read.WithoutValues(ctx), floor.Keys, record.LoadTime-1, func(version tree.Entry) bool {
		hasHistory, lastKey = version.IsTombstone() || version.Key == lastKey, version.Key
		return !hasHistory
	})
	if err != nil || hasHistory || lastKey == "" {
		return err
	}
	return u.submitToAllHeads(ctx, head.NewUpgrade(u.target, floor))
}
