package faultstore_test

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestCapacityLimitsEachPrefix(t *testing.T) {
	for name, capacity := range map[string]faultstore.Capacity{
		"requests":    {RequestRate: 100},
		"bytes":       {RequestRate: 1000, ByteRate: float64(100 * len(body))},
		"exempt PUTs": {RequestRate: 100, ExemptsPuts: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{}, 1)
				defer store.Close()
				capacity.MaxQueueDelay = 95 * time.Millisecond
				store.SetCapacity(func(string) faultstore.Capacity { return capacity })
				if _, err := store.PutObject(t.Context(), "a/1", body, objectstore.NoETag); err != nil || !hasObject(t, store, "a/1") {
					t.Fatalf("err=%v, expected the object to be created", err)
				}
				time.Sleep(time.Second)

				const requestCount, expectedRefusedCount = 50, 40
				var requests sync.WaitGroup
				defer requests.Wait()
				for range requestCount {
					requests.Go(func() { _, _ = store.GetObject(t.Context(), "a/1", objectstore.NoETag) })
				}
				synctest.Wait()
				if refusedCount := store.GetCounts().RefusedCount; refusedCount != expectedRefusedCount {
					t.Errorf("refusedCount=%d, expected %d", refusedCount, expectedRefusedCount)
				}
				for name, expectsRefusal := range map[string]bool{"a/2": !capacity.ExemptsPuts, "a/b/2": false} {
					if _, err := store.PutObject(t.Context(), name, body, objectstore.NoETag); errors.Is(err, objectstore.ErrThrottled) != expectsRefusal {
						t.Errorf("name=%q: err=%v, expectsRefusal=%t", name, err, expectsRefusal)
					}
				}
			})
		})
	}
}

func TestServerIsChargedForBytesOfGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{}, 1)
		defer store.Close()
		store.SetCapacity(func(string) faultstore.Capacity {
			return faultstore.Capacity{Server: "shared", ByteRate: float64(len(body)), MaxQueueDelay: time.Minute}
		})
		if _, err := store.PutObject(t.Context(), "a/1", body, objectstore.NoETag); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		for range 4 {
			hasObject(t, store, "a/1")
		}
		// Each body is charged to the next GET, and delays the one after that.
		if elapsed := time.Since(startedAt); elapsed != 2*time.Second {
			t.Errorf("elapsed=%v, expected 2s", elapsed)
		}
	})
}
