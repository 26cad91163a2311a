package storeio_test

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestSlowdownOfStoreIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{}, 1)
		defer store.Close()
		client, err := storeio.NewClient(store, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		for index, latency := range []time.Duration{50 * time.Millisecond, 600 * time.Millisecond} {
			if err := store.SetProfile(faultstore.Profile{MinLatency: latency, MaxLatency: latency}); err != nil {
				t.Fatal(err)
			}
			var requests sync.WaitGroup
			for range 32 << index {
				requests.Go(func() {
					if _, err := client.GetObject(t.Context(), "absent", objectstore.NoETag); !errors.Is(err, objectstore.ErrNotFound) {
						t.Errorf("err=%v, expected ErrNotFound", err)
					}
				})
			}
			if requests.Wait(); client.GetRoundTrip() != latency {
				t.Errorf("GetRoundTrip()=%v after one round of GETs, expected %v", client.GetRoundTrip(), latency)
			}
		}
	})
}
