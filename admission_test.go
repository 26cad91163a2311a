package ledger_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/config"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Time is virtual, so every probe of the scheduler is late only if the maximum delay is 0.
func TestProcessThatIsShortOfCPURefusesFurtherCalls(t *testing.T) {
	for name, test := range map[string]struct {
		maxDelay, expectedWait time.Duration
		expectedError          error
	}{
		"with spare CPU": {time.Millisecond, 0, ledger.ErrNotFound},
		"without":        {0, time.Second, ledger.ErrRetryable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db := openInstance(t, memstore.NewStore(), func(settings *config.Config) { settings.MaxSchedulingDelay = test.maxDelay })
				defer closeInstance(t, db)
				var calls sync.WaitGroup
				defer calls.Wait()
				for range 100 {
					calls.Go(func() {
						err := db.RunReadTransaction(t.Context(), func(*ledger.ReadTx) error {
							time.Sleep(10 * time.Second)
							return nil
						})
						if err != nil {
							t.Error(err)
						}
					})
				}
				time.Sleep(time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				startTime := time.Now()
				if _, err := db.GetValue(ctx, "key"); !errors.Is(err, test.expectedError) || time.Since(startTime) != test.expectedWait {
					t.Errorf("err=%v after %v, expected %v after %v", err, time.Since(startTime), test.expectedError, test.expectedWait)
				}
			})
		})
	}
}
