package admin_test

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// An export beside writers can end above the last commit, as the one with AsOf does here.
func TestIncrementEndsNoEarlierThanExportsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openDatabase(t, memstore.NewStore())
		mustPutValue(t, db, "key", nil)
		base, err := admin.ExportRecords(t.Context(), db, io.Discard, admin.ExportOptions{})
		mustSucceed(t, err)
		time.Sleep(time.Second)
		first, err := admin.ExportRecords(t.Context(), db, io.Discard, admin.ExportOptions{Since: base.Timestamp, AsOf: db.GetTimestamp()})
		mustSucceed(t, err)
		second, err := admin.ExportRecords(t.Context(), db, io.Discard, admin.ExportOptions{Since: base.Timestamp})
		if err != nil || second.Timestamp < first.Timestamp {
			t.Errorf("timestamp=%d err=%v, expected at least %d", second.Timestamp, err, first.Timestamp)
		}
	})
}

func TestRefusedExportOfFutureStopsNoIncrement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openDatabase(t, memstore.NewStore())
		mustPutValue(t, db, "key", nil)
		base, err := admin.ExportRecords(t.Context(), db, io.Discard, admin.ExportOptions{})
		mustSucceed(t, err)
		future := ledger.Timestamp(time.Now().Add(time.Hour).UnixMicro())
		if _, err := admin.ExportRecords(t.Context(), db, io.Discard, admin.ExportOptions{AsOf: future}); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Fatalf("err=%v, expected ErrInvalidArgument", err)
		}
		increment, err := admin.ExportRecords(t.Context(), db, io.Discard, admin.ExportOptions{Since: base.Timestamp})
		if err != nil || increment.Timestamp != base.Timestamp {
			t.Errorf("timestamp=%d err=%v, expected %d", increment.Timestamp, err, base.Timestamp)
		}
	})
}
