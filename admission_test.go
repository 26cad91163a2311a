package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// withLag adds lag to each measurement of the scheduling delay, which is 0 in virtual time.
func withLag(lag time.Duration) ledger.Option {
	return func(settings *config.Config) {
		settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
			return background.MeasureSchedulingDelay(ctx, interval) + lag
		}
	}
}

func TestProcessThatIsShortOfCPURefusesFurtherCalls(t *testing.T) {
	for name, test := range map[string]struct {
		lag, expectedWait time.Duration
		expectedError     error
	}{
		"with spare CPU": {time.Millisecond, 0, ledger.ErrNotFound},
		"without":        {100 * time.Millisecond, time.Second, ledger.ErrRetryable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db := openInstance(t, memstore.NewStore(), withLag(test.lag))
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

// The store refuses three of four requests, so a Commit that is sent often has no outcome by its deadline.
func TestCommitToCongestedHeadIsRefusedBeforeItIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		profile := faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond}
		store := faultstore.NewStore(memstore.NewStore(), profile, 1)
		defer store.Close()
		db := openInstance(t, store)
		defer closeInstance(t, db)
		setThrottleRate := func(rate float64) {
			profile.ThrottleRate = rate
			if err := store.SetProfile(profile); err != nil {
				t.Fatal(err)
			}
		}
		setThrottleRate(0.75)
		const callCount = 200
		var refusedKeys []string
		unknownCount := 0
		for index := range callCount {
			ctx, cancel := context.WithTimeout(t.Context(), 800*time.Millisecond)
			key := fmt.Sprint("key", index)
			_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
				tx.PutValue(key, nil)
				return nil
			})
			if cancel(); errors.Is(err, ledger.ErrUnknownOutcome) {
				unknownCount++
			} else if errors.Is(err, ledger.ErrRetryable) {
				refusedKeys = append(refusedKeys, key)
			}
		}
		if unknownCount > callCount/50 || len(refusedKeys) == 0 {
			t.Errorf("unknownCount=%d refusedCount=%d, expected at most %d and some", unknownCount, len(refusedKeys), callCount/50)
		}
		setThrottleRate(0)
		time.Sleep(time.Minute)
		for _, key := range refusedKeys {
			if _, err := db.GetValue(t.Context(), key); !errors.Is(err, ledger.ErrNotFound) {
				t.Errorf("key=%q: err=%v after ErrRetryable, expected ErrNotFound", key, err)
			}
		}
	})
}

// Neither store has a limit on its capacity.
func TestStoreThatIsSlowOrSporadicallyRefusesIsNotOverloaded(t *testing.T) {
	for name, profile := range map[string]faultstore.Profile{
		"slow":     {MinLatency: 300 * time.Millisecond, MaxLatency: 600 * time.Millisecond},
		"sporadic": {MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond, ThrottleRate: 0.03},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}, 1)
				defer store.Close()
				db := openInstance(t, store)
				defer closeInstance(t, db)
				const readCount = 2000
				var reads sync.WaitGroup
				var totalLatency atomic.Int64
				for index := range readCount {
					if index == readCount/10 {
						if err := store.SetProfile(profile); err != nil {
							t.Fatal(err)
						}
					}
					reads.Go(func() {
						startedAt := time.Now()
						if _, err := db.GetRange(t.Context(), ledger.Query{Prefix: "key", Limit: 1}); err != nil {
							t.Error(err)
						}
						totalLatency.Add(int64(time.Since(startedAt)))
					})
					time.Sleep(10 * time.Millisecond)
				}
				reads.Wait()
				if mean := time.Duration(totalLatency.Load() / readCount); mean > profile.MaxLatency {
					t.Errorf("mean latency=%v, expected at most that of the slowest request, %v", mean, profile.MaxLatency)
				}
			})
		})
	}
}
