package admin_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestPassesThatOutlastEveryErasureComeToAnEnd(t *testing.T) {
	for name, copyDatabase := range databaseCopiers {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
				store, key := memstore.NewStore(), accountKey{"acme", "ada"}
				db, done := openDatabase(t, store), make(chan struct{})
				mustSucceed(t, putAccount(t.Context(), db, key, "first@test"))
				var eraser sync.WaitGroup
				defer eraser.Wait()
				defer close(done)
				eraser.Go(func() {
					repeatUntil(done, func() {
						if err := errors.Join(putAccount(t.Context(), db, key, fmt.Sprint(time.Now().Unix(), "@test")), accounts.EraseHistory(t.Context(), db, key, jobtest.WithNewID())); err != nil {
							t.Error(err)
						}
					})
				})
				// A pass records its timestamp before it reads.
				exporter := openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
					if strings.Contains(name, "/exports/") {
						time.Sleep(10 * time.Second)
					}
					return nil
				}})
				report, err := accounts.VerifyIndexes(t.Context(), copyDatabase(t, exporter, chain.options))
				if err != nil || report.FaultCount > 0 || report.RecordCount != 1 {
					t.Errorf("report=%+v err=%v, expected one record and no fault", report, err)
				}
			})
		})
	}
}

func TestErasureWaitsOnlyForALaterPassOfALiveInstance(t *testing.T) {
	const passDuration, erasureDuration = 10 * time.Minute, 10 * time.Second
	for _, test := range []struct {
		passIndex     int
		isKilled      bool
		expectedDelay time.Duration
	}{
		{policy.MaxUndelayedPassCount - 1, false, 0},
		{policy.MaxUndelayedPassCount, false, passDuration},
		{policy.MaxUndelayedPassCount, true, policy.ErasureDelayDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := memstore.NewStore()
			db, exporter := openDatabase(t, store), openDatabase(t, store)
			mustPutValue(t, db, "key", []byte("secret"))
			var export sync.WaitGroup
			defer export.Wait()
			export.Go(func() {
				_, _ = removal.NewRemover(engine.UnwrapHandle(exporter)).RepeatPass(t.Context(), 0, test.passIndex+1, func() (bool, error) {
					time.Sleep(passDuration)
					return false, nil
				})
			})
			time.Sleep(time.Duration(test.passIndex) * passDuration)
			start := time.Now()
			if time.Sleep(time.Second); test.isKilled {
				killInstance(exporter)
			}
			mustSucceed(t, db.EraseKey(t.Context(), "key", jobtest.WithNewID()))
			if duration := time.Since(start); duration < test.expectedDelay || duration > test.expectedDelay+erasureDuration {
				t.Errorf("%+v: the erasure took %v", test, duration)
			}
			requireNoRemnants(t, store, "secret")
		})
	}
}
