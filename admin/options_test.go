package admin_test

import (
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestInvalidOptionsAndNilStoreAreRefused(t *testing.T) {
	plan, err := admin.NewLoadPlan(nil, 0)
	mustSucceed(t, err)
	checkRefusal := func(name string, store objectstore.Store, options ...ledger.Option) {
		requireError(t, name+": ImportRecords", getError(importText(t.Context(), store, equalLine, options...)), ledger.ErrInvalidArgument)
		requireError(t, name+": LoadPartition", plan.LoadPartition(t.Context(), store, 0, slices.Values([]admin.Record{}), options...), ledger.ErrInvalidArgument)
		requireError(t, name+": CreateDatabase", plan.CreateDatabase(t.Context(), store, options...), ledger.ErrInvalidArgument)
	}
	checkRefusal("nil store", nil)
	for name, option := range map[string]ledger.Option{
		"nil option":         nil,
		"nil meter provider": ledger.WithMeterProvider(nil),
		"zero timeout":       ledger.WithOperationTimeout(0),
	} {
		store := memstore.NewStore()
		if checkRefusal(name, store, option); len(listObjects(t, store)) > 0 {
			t.Errorf("%s: the store has objects, expected none", name)
		}
	}
}
