package admin_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestPartitionsOfLoadShareOneTimestamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := memstore.NewStore(), []string{"org", "slug"}
		plan, err := admin.NewLoadPlan(keys[1:], 0)
		mustSucceed(t, err)
		for index, key := range keys {
			mustSucceed(t, plan.LoadPartition(t.Context(), store, index, slices.Values([]admin.Record{{Key: key, Versions: []admin.Version{{}}}})))
			time.Sleep(time.Minute)
		}
		mustSucceed(t, plan.CreateDatabase(t.Context(), store))
		db := openDatabase(t, store)
		if entries, err := db.GetRange(t.Context(), ledger.Query{}, ledger.AsOf(readHistory(t, db, keys[0])[0].Timestamp)); err != nil || len(entries) != len(keys) {
			t.Errorf("entries=%v err=%v, expected all of %q", entries, err, keys)
		}
	})
}
