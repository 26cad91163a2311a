package bulk

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// loadTimeMargin, in microseconds, covers the successive timestamps that a load gives to the versions of one key.
const loadTimeMargin = 1000

func getLastTimestampObject(client *storeio.Client, names storeio.Names) storeio.ListObject[uint64] {
	return storeio.ListObject[uint64]{
		Client: client, Name: names.GetLastLoadedTimestampName(), Kind: codec.KindImport, PutItem: (*codec.Encoder).PutUint, GetItem: (*codec.Decoder).GetUint,
	}
}

// StoreLastTimestamp records the highest timestamp of the loaded heads at starts. It must precede the creation of the database.
func StoreLastTimestamp(ctx context.Context, client *storeio.Client, names storeio.Names, starts []string) error {
	var last atomicmax.Uint64
	err := background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		object, err := client.GetObject(ctx, names.GetHeadName(head.GetID(starts[index])), objectstore.NoETag)
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil // The partition is empty.
		} else if err != nil {
			return err
		}
		stored, _, err := head.DecodeHead(starts[index], object.Body)
		if err == nil && stored.Revision == firstRevision { // A later revision has commits, and an earlier call has covered it.
			last.RaiseValue(stored.MaxCommitTimestamp)
		}
		return err
	})
	var record Record
	if err == nil {
		record, err = FindRecord(ctx, client, names.ID)
	}
	// The records without a timestamp have that of the load's start, and their age begins only now.
	if err == nil && record.LoadTime != 0 && last.GetValue() >= record.LoadTime {
		err = client.ReportDelay(ctx, names, time.UnixMicro(int64(record.LoadTime)), time.UnixMicro(int64(record.LoadTime+loadTimeMargin)))
	}
	if err != nil {
		return err
	}
	_, err = getLastTimestampObject(client, names).UpdateItems(ctx, func(stored []uint64) []uint64 { return []uint64{slices.Max(append(stored, last.GetValue()))} })
	return err
}

// FindLastTimestamp returns the highest timestamp of the load that created a database. Versions up to 0.4 stored only the time of the load's start.
func FindLastTimestamp(ctx context.Context, client *storeio.Client, names storeio.Names) (uint64, error) {
	stored, err := getLastTimestampObject(client, names).ReadItems(ctx)
	if err != nil || len(stored) > 0 {
		return slices.Max(append(stored, 0)), err
	}
	record, err := FindRecord(ctx, client, names.ID)
	return record.LoadTime + loadTimeMargin, err
}
