package recordremoval

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// wasErasedBeforeRestore reports whether the database was restored from a backup in which c.keys had lost versions to an erasure.
// If that was running, the backup may have index entries from before it, and manifests from after it.
func (c *entryCollector) wasErasedBeforeRestore(ctx context.Context) (bool, error) {
	timestamp := c.getMinErasureTimestamp()
	if timestamp == head.MaxTimestamp {
		return false, nil
	}
	partitions := c.Engine.GetReader().Partitions
	restoreTimestamp, err := bulk.FindRestoreTimestamp(ctx, partitions.Store, partitions.Directory.Names)
	return timestamp <= restoreTimestamp, err
}

// listRestoredTombstonePurges returns a purge of each of indexes that has tombstones from before a restore without history.
// Earlier releases have stored those, and nothing says to which records they belong. No read can reach them.
func (c *entryCollector) listRestoredTombstonePurges(ctx context.Context, indexes []*catalog.BoundIndex) (purges []head.Purge, err error) {
	floorIndex := slices.IndexFunc(c.floors, head.HistoryFloor.IsRestore)
	if floorIndex < 0 {
		return nil, nil
	}
	timestamp := c.floors[floorIndex].Timestamp
	for _, index := range indexes {
		hasTombstone := false
		err := c.Engine.GetReader().VisitEndedVersions(ctx, index.GetAllKeys(), func(*partition.View) uint64 { return timestamp }, func(version tree.Entry) {
			hasTombstone = hasTombstone || version.IsTombstone()
		})
		if err != nil {
			return nil, err
		}
		if hasTombstone {
			purges = append(purges, removal.NewKeyPurge(timestamp, index.GetAllKeys(), index.GetAllKeys()))
		}
	}
	return purges, nil
}
