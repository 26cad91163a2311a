package bulk

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// RegisterLoad lets ReclaimAbandonedLoads find the objects of a load that is not a Load. It must precede their PUTs.
// Every call for id returns the wall time of the first.
func RegisterLoad(ctx context.Context, client *storeio.Client, id storeio.DatabaseID) (loadTime uint64, err error) {
	name := RecordPrefix + hex.EncodeToString(id[:])
	if err := storeRecord(ctx, client, name, id); err != nil {
		return 0, err
	}
	record, err := readRecord(ctx, client, name)
	return record.loadTime, err
}

// FindLoadTime returns the wall time at which the load that created the database id began, or 0 if no load created it.
func FindLoadTime(ctx context.Context, client *storeio.Client, id storeio.DatabaseID) (uint64, error) {
	records, err := client.ListObjects(ctx, RecordPrefix)
	if err != nil {
		return 0, err
	}
	for _, info := range records {
		if record, err := readRecord(ctx, client, info.Name); err != nil || record.databaseID == id {
			return record.loadTime, err
		}
	}
	return 0, nil
}

// FindRestoreTimestamp returns the timestamp up to which a database may be a copy of another, or 0.
// Without an origin it is the load time, because earlier releases store none for an export of the second release.
// With a damaged origin it is head.MaxTimestamp.
func FindRestoreTimestamp(ctx context.Context, client *storeio.Client, names storeio.Names) (uint64, error) {
	origin, err := directory.LoadOrigin(ctx, client, names)
	if errors.Is(err, failure.ErrCorrupt) {
		return head.MaxTimestamp, nil
	}
	if err != nil || origin.Timestamp != 0 {
		return origin.Timestamp, err
	}
	return FindLoadTime(ctx, client, names.ID)
}

// ReclaimAbandonedLoads overwrites the objects of every load but the one that created the database
// currentID. The descriptor never names another ID, so those loads can no longer complete.
func ReclaimAbandonedLoads(ctx context.Context, client *storeio.Client, currentID storeio.DatabaseID) error {
	records, err := client.ListObjects(ctx, RecordPrefix)
	for index := 0; err == nil && index < len(records); index++ {
		var record loadRecord
		if record, err = readRecord(ctx, client, records[index].Name); err == nil && record.databaseID != currentID {
			err = reclaimLoad(ctx, client, record.databaseID, currentID)
		}
	}
	return err
}

func reclaimLoad(ctx context.Context, client *storeio.Client, loadID, currentID storeio.DatabaseID) error {
	objects, err := client.ListObjects(ctx, storeio.NewNames(loadID).GetDatabasePrefix())
	if err != nil {
		return err
	}
	// If an operator has deleted the descriptor under this instance, the load is the successor of its database.
	if storedID, err := directory.ReadDatabaseID(ctx, client); err != nil || storedID != currentID {
		return err
	}
	objects = slices.DeleteFunc(objects, func(info objectstore.ObjectInfo) bool { return info.Size == 0 })
	return background.RunParallel(ctx, len(objects), func(ctx context.Context, index int) error {
		_, _, err := client.SwapObject(ctx, storeio.Swap{Name: objects[index].Name, ExpectedETag: objects[index].ETag})
		return err
	})
}
