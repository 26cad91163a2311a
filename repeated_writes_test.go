package ledger_test

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestRepeatedAddsCommitOrAreRefused(t *testing.T) {
	const repeatCount = 1_000_000
	for name, test := range map[string]struct {
		deltas        []int64
		repeatCount   int
		expectedValue string
		expectedErr   error
	}{
		"one sign":          {[]int64{2}, repeatCount, "2000000", nil},
		"alternating signs": {[]int64{1, -1}, repeatCount, "", ledger.ErrTooLarge},
		"few of each sign":  {[]int64{3, 4, -1, -1, 0}, 100, "500", nil},
		"sum of deltas":     {[]int64{math.MinInt64, math.MaxInt64, math.MaxInt64}, 1, "9223372036854775806", nil},
		"overflow":          {[]int64{math.MaxInt64, 1, -1}, 1, "", ledger.ErrConditionFailed},
		"underflow":         {[]int64{math.MinInt64, math.MinInt64}, 1, "", ledger.ErrConditionFailed},
	} {
		synctest.Test(t, func(t *testing.T) {
			db := ledgertest.OpenDatabase(t)
			_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				for index := range test.repeatCount * len(test.deltas) {
					tx.AddValue("c", test.deltas[index%len(test.deltas)])
				}
				return nil
			})
			if value, _ := db.GetValue(t.Context(), "c"); !errors.Is(err, test.expectedErr) || string(value) != test.expectedValue {
				t.Errorf("%s: value=%q err=%v, expected %q and %v", name, value, err, test.expectedValue, test.expectedErr)
			}
		})
	}
}

// Each put replaces the one before it, also after a conditional write of the key.
func TestRepeatedPutsAfterConditionalWriteCountOnce(t *testing.T) {
	const repeatCount = 150_000
	for name, test := range map[string]struct {
		writeFirst  func(*ledger.Tx)
		expectedErr error
	}{
		"insert":        {func(tx *ledger.Tx) { tx.InsertValue("k", nil) }, nil},
		"two adds":      {func(tx *ledger.Tx) { tx.AddValue("k", 1); tx.AddValue("k", -1) }, nil},
		"failed insert": {func(tx *ledger.Tx) { tx.PutValue("k", nil); tx.InsertValue("k", nil) }, ledger.ErrKeyExists},
	} {
		synctest.Test(t, func(t *testing.T) {
			db := ledgertest.OpenDatabase(t)
			_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				test.writeFirst(tx)
				for range repeatCount {
					tx.DeleteValue("k")
					tx.PutValue("k", []byte("1"))
				}
				tx.AddValue("k", 1)
				return nil
			})
			if value, _ := db.GetValue(t.Context(), "k"); !errors.Is(err, test.expectedErr) || err == nil && string(value) != "2" {
				t.Errorf("%s: value=%q err=%v, expected \"2\" or %v", name, value, err, test.expectedErr)
			}
		})
	}
}
