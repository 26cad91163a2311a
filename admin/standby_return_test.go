package admin_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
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
			mustSucceed(t, admin.SetReadOnly(ctx, primary, false))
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
