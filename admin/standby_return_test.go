package admin_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// A promotion is killed at each of its PUTs in turn. The operator returns to the primary, and later promotes again.
func TestRepeatedPromotionLosesNoCommitAfterReturnToPrimary(t *testing.T) {
	refusalCount := 0
	for killIndex, isPromoted := int64(1), false; !isPromoted && !t.Failed(); killIndex++ {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
			mustPutValue(t, primary, "key", []byte("copied"))
			standby := copyOnce(t, store, primary)
			firstContext, cancel := context.WithCancel(ctx)
			defer cancel()
			var putCount atomic.Int64
			var isStarted atomic.Bool
			killed := openDatabase(t, &interceptedStore{Store: store, beforePut: func(string, []byte) error {
				if isStarted.Load() && putCount.Add(1) >= killIndex {
					cancel()
					return context.Canceled
				}
				return nil
			}})
			isStarted.Store(true)
			_, firstErr := admin.PromoteStandby(firstContext, killed, admin.PromoteOptions{Primary: primary})
			killInstance(killed)
			status, err := admin.GetStandbyStatus(ctx, standby)
			mustSucceed(t, err)
			if isPromoted = status.IsPromoted || firstErr == nil; isPromoted {
				return
			}
			if err = admin.SetReadOnly(ctx, primary, false); errors.Is(err, admin.ErrReplacedByStandby) && status.IsSealed {
				err = admin.ForceWritable(ctx, primary)
			}
			mustSucceed(t, err)
			mustPutValue(t, primary, "key", []byte("later"))
			mustSucceed(t, admin.SetReadOnly(ctx, primary, true))
			_, err = admin.PromoteStandby(ctx, standby, admin.PromoteOptions{Primary: primary})
			if errors.Is(err, ledger.ErrInvalidArgument) {
				refusalCount++
				promoteStandby(t, store, admin.PromoteOptions{Force: true})
				return
			}
			mustSucceed(t, err)
			if value, err := openDatabase(t, store).GetValue(ctx, "key"); string(value) != "later" {
				t.Errorf("killIndex=%d: value=%q err=%v, expected the primary's last commit", killIndex, value, err)
			}
		})
	}
	if refusalCount == 0 {
		t.Error("refusalCount=0, expected a kill after the last pass")
	}
}

// interruptAfterSeal runs a promotion that calls onSealed once the standby is sealed, and fails with its error.
func interruptAfterSeal(t *testing.T, store objectstore.Store, options admin.PromoteOptions, onSealed func() error) error {
	observer, callOnce := openDatabase(t, store), sync.OnceValue(onSealed)
	_, err := admin.PromoteStandby(t.Context(), openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
		if strings.HasSuffix(name, "/origin") {
			if status, err := admin.GetStandbyStatus(t.Context(), observer); err != nil || !status.IsSealed || status.IsPromoted {
				t.Errorf("status=%+v err=%v, expected a seal without a promotion", status, err)
			}
			return callOnce()
		}
		return nil
	}}), options)
	return err
}

func TestPlannedPromotionRefusesToFinishForcedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "key", []byte("copied"))
		standby := copyOnce(t, store, primary)
		if state, err := admin.GetReadOnlyState(ctx, standby); err != nil || !state.IsStandby || state.WritablePartitionCount > 0 {
			t.Errorf("state=%+v err=%v, expected a read-only standby", state, err)
		}
		requireError(t, "the interrupted promotion", interruptAfterSeal(t, store, admin.PromoteOptions{Force: true}, func() error { return objectstore.ErrRejected }), objectstore.ErrRejected)
		mustPutValue(t, primary, "key", []byte("later"))
		planned := admin.PromoteOptions{Primary: primary}
		_, err := admin.PromoteStandby(ctx, standby, planned)
		if status, _ := admin.GetStandbyStatus(ctx, standby); status.IsPromoted || !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), "a forced promotion has ended") {
			t.Errorf("status=%+v err=%v, expected a refusal", status, err)
		}
		_, promoted := promoteStandby(t, store, admin.PromoteOptions{Force: true})
		requireError(t, "a planned promotion after the forced one", getError(admin.PromoteStandby(ctx, promoted, planned)), ledger.ErrInvalidArgument)
	})
}

// A concurrent promotion stops the primary again, after the first has sealed the standby.
func TestRepeatedReadOnlyRefusesNoPromotion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "key", []byte("copied"))
		copyOnce(t, store, primary)
		mustSucceed(t, interruptAfterSeal(t, store, admin.PromoteOptions{Primary: primary}, func() error { return admin.SetReadOnly(t.Context(), primary, true) }))
	})
}
