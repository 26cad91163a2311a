package filestore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestBurstOfPutsTakesBoundedThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := OpenStore(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		var activeCount atomic.Int64
		release := make(chan struct{})
		store.syncDirectory = func(string) error {
			activeCount.Add(1)
			<-release
			return nil
		}
		var puts sync.WaitGroup
		defer puts.Wait()
		defer close(release)
		for index := range 2 * maxActivePutCount {
			puts.Go(func() {
				if _, err := store.PutObject(t.Context(), fmt.Sprint(index), nil, objectstore.NoETag); err != nil {
					t.Error(err)
				}
			})
		}
		if synctest.Wait(); activeCount.Load() != maxActivePutCount {
			t.Fatalf("activeCount=%d, expected %d", activeCount.Load(), maxActivePutCount)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := store.PutObject(ctx, "queued", nil, objectstore.NoETag); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err=%v, expected that a queued PUT ends with its context", err)
		}
	})
}
