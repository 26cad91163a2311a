package table_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// requireKeyState makes a call that fails with expected, and then one with the same key that would succeed.
func requireKeyState(t *testing.T, db *ledger.DB, run func(*ledger.Tx) error, expected error, isUsedUp bool) {
	t.Helper()
	key := ledger.WithIdempotencyKey("request")
	requireError(t, getError(db.RunTransaction(t.Context(), run, key)), expected)
	_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		tx.PutValue("other", nil)
		return nil
	}, key)
	if errors.Is(err, ledger.ErrEarlierCallFailed) != isUsedUp || !isUsedUp && err != nil {
		t.Errorf("after %v: err=%v, expected isUsedUp=%v", expected, err, isUsedUp)
	}
}

func TestOnlyAnswersAndOwnErrorsUseUpKey(t *testing.T) {
	for cause, isUsedUp := range map[error]bool{
		errors.New("own"): true, ledger.ErrNotFound: true, ledger.ErrKeyExists: true, ledger.ErrConditionFailed: true,
		table.ErrLeaseLost: false, table.ErrLeaseHeld: false, ledger.ErrEarlierCallFailed: false, ledger.ErrIdempotencyKeyReused: false,
		ledger.ErrDatabaseNotFound: false, ledger.ErrVersionedBucket: false, ledger.ErrTooLarge: false, context.Canceled: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			requireKeyState(t, ledgertest.OpenDatabase(t), func(*ledger.Tx) error { return fmt.Errorf("closure: %w", cause) }, cause, isUsedUp)
		})
	}
}

func TestFencedLeaderLeavesKeyToSuccessor(t *testing.T) {
	runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		lease := requireResult(acquireLease(t, db, "first"))(t)
		requireSuccess(t, releaseLease(t, db, lease))
		requireKeyState(t, db, func(tx *ledger.Tx) error { return orgLeases.CheckLease(tx, lease) }, table.ErrLeaseLost, false)
	})
}

func TestFailedMergeUsesUpKeyUnlessRetryable(t *testing.T) {
	for cause, isUsedUp := range map[error]bool{errors.New("own"): true, ledger.ErrTooLarge: true, ledger.ErrInvalidArgument: true, ledger.ErrRetryable: false} {
		synctest.Test(t, func(t *testing.T) {
			db := ledgertest.NewDatabase(t).OpenInstance(ledger.WithMergeFunction("fail", 1, func([]byte, bool, []byte) ([]byte, error) { return nil, cause })).DB
			requireKeyState(t, db, func(tx *ledger.Tx) error {
				tx.MergeValue("set", "fail", 1, nil)
				return nil
			}, ledger.ErrConditionFailed, isUsedUp)
		})
	}
}
