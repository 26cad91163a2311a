package ledger_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// One call holds the only lease for runTime, while another arrives with timeout. Time is virtual.
func TestCallsWaitAtTheConcurrencyLimit(t *testing.T) {
	for name, test := range map[string]struct {
		runTime, timeout, expectedWait time.Duration
		expectedError                  error
	}{
		"until the running call ends":  {300 * time.Millisecond, time.Minute, 300 * time.Millisecond, ledger.ErrNotFound},
		"until its lease expires":      {10 * time.Second, time.Minute, time.Second, ledger.ErrNotFound},
		"for a quarter of the timeout": {10 * time.Second, 2 * time.Second, 500 * time.Millisecond, ledger.ErrRetryable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db := openInstance(t, memstore.NewStore(), ledger.WithMaxConcurrentCalls(1))
				defer closeInstance(t, db)
				go func() {
					_ = db.RunReadTransaction(t.Context(), func(*ledger.ReadTx) error {
						time.Sleep(test.runTime)
						return nil
					})
				}()
				synctest.Wait()
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				startTime := time.Now()
				if _, err := db.GetValue(ctx, "key"); !errors.Is(err, test.expectedError) || time.Since(startTime) != test.expectedWait {
					t.Errorf("err=%v after %v, expected %v after %v", err, time.Since(startTime), test.expectedError, test.expectedWait)
				}
			})
		})
	}
}
