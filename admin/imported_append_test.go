package admin_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestListingContinuesAfterRawAppendThatWasErasedAndImported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		db := openDatabase(t, store)
		firstKey, secondKey := appendEvent(t, db), appendEvent(t, db)
		export := exportDatabase(t, db, admin.ExportOptions{Prefix: "log/"})
		mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, strings.NewReader(export), admin.ImportOptions{JobID: "import"})))
		events, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: firstKey})
		if err != nil || len(events) != 1 || events[0].Key != secondKey {
			t.Errorf("events=%v, err=%v, expected the second append", events, err)
		}
	})
}
