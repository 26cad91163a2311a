package admin_test

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// runWithTwoStandbys passes the stores of two standbys of one primary to script.
func runWithTwoStandbys(t *testing.T, script func(t *testing.T, planned admin.PromoteOptions, stores []objectstore.Store)) {
	synctest.Test(t, func(t *testing.T) {
		primary, stores := openDatabase(t, memstore.NewStore()), []objectstore.Store{memstore.NewStore(), memstore.NewStore()}
		mustPutValue(t, primary, "key", []byte("copied"))
		for _, store := range stores {
			copyOnce(t, store, primary)
		}
		script(t, admin.PromoteOptions{Primary: primary}, stores)
	})
}

// requireRefusedPromotion checks that the standby in store stays one, and can still replicate.
func requireRefusedPromotion(t *testing.T, store objectstore.Store, planned admin.PromoteOptions) {
	t.Helper()
	requireError(t, "the second promotion", getError(admin.PromoteStandby(t.Context(), openDatabase(t, store), planned)), admin.ErrOtherStandbyPromoted)
	if status, err := admin.GetStandbyStatus(t.Context(), openDatabase(t, store)); err != nil || status.IsSealed {
		t.Errorf("status=%+v err=%v, expected a standby without a seal", status, err)
	}
}

func TestPrimaryHasOneSuccessor(t *testing.T) {
	runWithTwoStandbys(t, func(t *testing.T, planned admin.PromoteOptions, stores []objectstore.Store) {
		promoteStandby(t, stores[0], planned)
		requireRefusedPromotion(t, stores[1], planned)
		promoteStandby(t, stores[0], planned)
	})
}

func TestOneOfTwoConcurrentPromotionsSucceeds(t *testing.T) {
	runWithTwoStandbys(t, func(t *testing.T, planned admin.PromoteOptions, stores []objectstore.Store) {
		var errs [2]error
		var calls sync.WaitGroup
		for index, store := range stores {
			standby := openDatabase(t, store)
			calls.Go(func() { _, errs[index] = admin.PromoteStandby(t.Context(), standby, planned) })
		}
		if calls.Wait(); (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs[:]...), admin.ErrOtherStandbyPromoted) {
			t.Errorf("errs=%v, expected nil and ErrOtherStandbyPromoted", errs)
		}
	})
}

func TestReturnToPrimaryEndsClaimOfInterruptedPromotion(t *testing.T) {
	runWithTwoStandbys(t, func(t *testing.T, planned admin.PromoteOptions, stores []objectstore.Store) {
		requireError(t, "the interrupted promotion", interruptAfterSeal(t, stores[0], planned, func() error { return objectstore.ErrRejected }), objectstore.ErrRejected)
		requireRefusedPromotion(t, stores[1], planned)
		mustSucceed(t, admin.SetReadOnly(t.Context(), planned.Primary, false))
		promoteStandby(t, stores[1], planned)
		requireError(t, "the repetition of the interrupted promotion", getError(admin.PromoteStandby(t.Context(), openDatabase(t, stores[0]), planned)), ledger.ErrInvalidArgument)
	})
}
