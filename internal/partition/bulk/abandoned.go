package bulk

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// FindRestoreTimestamp returns the timestamp up to which a database may be a copy of another, or 0.
// Without an origin it is the load time, because earlier releases store none for an export of version 0.2.
// With a damaged origin it is head.MaxTimestamp.
func FindRestoreTimestamp(ctx context.Context, client *storeio.Client, names storeio.Names) (uint64, error) {
	origin, err := directory.LoadOrigin(ctx, client, names)
	if errors.Is(err, failure.ErrCorrupt) {
		return head.MaxTimestamp, nil
	}
	if err != nil || origin.Timestamp != 0 {
		return origin.Timestamp, err
	}
	record, err := FindRecord(ctx, client, names.ID)
	return record.LoadTime, err
}

// ReclaimAbandonedLoads overwrites the objects of every load but the one that created the database
// currentID. The descriptor never names another ID, so those loads can no longer complete.
func ReclaimAbandonedLoads(ctx context.Context, client *storeio.Client, currentID storeio.DatabaseID) error {
	records, err := client.ListObjects(ctx, RecordPrefix)
	for index := 0; err == nil && index < len(records); index++ {
		var record Record
		if record, err = ReadRecord(ctx, client, records[index].Name); err == nil && record.DatabaseID != currentID {
			err = reclaimLoad(ctx, client, record.DatabaseID, currentID)
		}
	}
	return err
}

// listLoadObjects includes the scratch objects of a first copy. A promotion registers those as a load, whose counterpart is the database currentID.
func listLoadObjects(ctx context.Context, client *storeio.Client, loadID, currentID storeio.DatabaseID) ([]objectstore.ObjectInfo, error) {
	names := storeio.NewNames(loadID)
	objects, err := client.ListObjects(ctx, names.GetDatabasePrefix())
	if err != nil || names.GetScratchNames().ID == currentID {
		return objects, err
	}
	scratch, err := client.ListObjects(ctx, names.GetScratchNames().GetDatabasePrefix())
	return append(objects, scratch...), err
}

func reclaimLoad(ctx context.Context, client *storeio.Client, loadID, currentID storeio.DatabaseID) error {
	objects, err := listLoadObjects(ctx, client, loadID, currentID)
	if err != nil {
		return err
	}
	// If an operator has deleted the descriptor under this instance, the load is the successor of its database.
	if storedID, err := directory.ReadDatabaseID(ctx, client); err != nil || storedID != currentID {
		return err
	}
	return OverwriteObjects(ctx, client, objects)
}

// ReclaimObjects overwrites the objects of l, which must be unable to create its database.
func (l Load) ReclaimObjects(ctx context.Context) error {
	if err := l.Client.WaitForAbandonedPuts(ctx); err != nil { // The listing would miss those of a part that was interrupted.
		return err
	}
	objects, err := listLoadObjects(ctx, l.Client, l.Record.DatabaseID, storeio.DatabaseID{})
	if err != nil {
		return err
	}
	return OverwriteObjects(ctx, l.Client, objects)
}

// OverwriteObjects empties those of objects that have not changed since their listing.
func OverwriteObjects(ctx context.Context, client *storeio.Client, objects []objectstore.ObjectInfo) error {
	objects = slices.DeleteFunc(objects, func(info objectstore.ObjectInfo) bool { return info.Size == 0 })
	return background.RunParallel(ctx, len(objects), func(ctx context.Context, index int) error {
		_, _, err := client.SwapObject(ctx, storeio.Swap{Name: objects[index].Name, ExpectedETag: objects[index].ETag})
		return err
	})
}
