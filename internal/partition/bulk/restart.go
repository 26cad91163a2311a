package bulk

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Attempts with one digest can load different versions. A later one must not replace the heads of an earlier one, which
// may be running and make them visible at any time. It takes a new database ID instead, and the descriptor selects one of the two.

var errHeadMismatch = fmt.Errorf("%w: another load has stored other versions here; repeat it with its own input and release, or load into an empty location", failure.ErrInvalidArgument)

// getSupersededRecordName names the copy of a replaced record, through which ReclaimAbandonedLoads finds the objects of its attempt.
func (l Load) getSupersededRecordName(id storeio.DatabaseID) string {
	return l.getRecordName() + "-" + hex.EncodeToString(id[:])
}

// restartLoad replaces the record superseded, and returns its successor, which may be that of a concurrent call.
func (l Load) restartLoad(ctx context.Context, superseded loadRecord) (loadRecord, error) {
	if err := l.Client.CreateObject(ctx, l.getSupersededRecordName(superseded.databaseID), encodeRecord(superseded.databaseID, superseded.loadTime)); err != nil {
		return loadRecord{}, err
	}
	next := loadRecord{loadTime: l.Client.Settings.GetWallMicros()}
	l.Client.Settings.FillRandom(next.databaseID[:])
	if err := l.replaceRecord(ctx, superseded, next); err != nil {
		return loadRecord{}, err
	}
	return readRecord(ctx, l.Client, l.getRecordName())
}

// revertRestart reports whether a superseded attempt has created the database id. It then
// replaces current with the record of that attempt, because earlier releases read no copy.
func (l Load) revertRestart(ctx context.Context, current loadRecord, id storeio.DatabaseID) (bool, error) {
	superseded, err := readRecord(ctx, l.Client, l.getSupersededRecordName(id))
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = l.replaceRecord(ctx, current, superseded)
	}
	return err == nil, err
}

func (l Load) replaceRecord(ctx context.Context, current, next loadRecord) error {
	_, _, err := l.Client.SwapObject(ctx, storeio.Swap{Name: l.getRecordName(), ExpectedETag: current.eTag, Body: encodeRecord(next.databaseID, next.loadTime)})
	return err
}
