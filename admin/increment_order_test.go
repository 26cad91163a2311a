package admin_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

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
