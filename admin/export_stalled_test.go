package admin_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestErasureReturnsBesideStalledPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, passCount := memstore.NewStore(), 0
		db, exporter := openDatabase(t, store), openDatabase(t, store)
		mustPutValue(t, db, "key", []byte("secret"))
		_, err := removal.NewRemover(engine.UnwrapHandle(exporter)).RepeatPass(t.Context(), 0, policy.MaxUndelayedPassCount+1, func() (bool, error) {
			if passCount++; passCount <= policy.MaxUndelayedPassCount {
				return false, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*policy.ErasureDelayDuration)
			defer cancel()
			return true, db.EraseKey(ctx, "key", jobtest.WithNewID()) // The pass makes no progress until the erasure returns.
		})
		mustSucceed(t, err)
		requireNoRemnants(t, store, "secret")
	})
}
