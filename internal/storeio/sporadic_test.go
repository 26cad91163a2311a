package storeio_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// measureCongestedShare reads a large object on each of profiles in turn. It returns
// the share of the GETs on the last one after which the object was congested.
func measureCongestedShare(t *testing.T, profiles ...faultstore.Profile) (share float64) {
	const sampleCount = 1000
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{}, 1)
		defer store.Close()
		settings := config.NewConfig()
		client, err := storeio.NewClient(store, settings)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		content := make([]byte, 4*overload.LargeReplySize)
		settings.FillRandom(content)
		if err := client.CreateObject(t.Context(), "head", codec.SealEnvelope(codec.KindProbe, content)); err != nil {
			t.Fatal(err)
		}
		for _, profile := range profiles {
			if err := store.SetProfile(profile); err != nil {
				t.Fatal(err)
			}
			share = 0
			for range sampleCount {
				if _, err := client.GetObject(t.Context(), "head", objectstore.NoETag); err != nil {
					t.Fatal(err)
				}
				if client.IsCongested("head") {
					share += 1.0 / sampleCount
				}
			}
		}
	})
	return share
}

func TestSporadicThrottlingDoesNotPaceLargeObject(t *testing.T) {
	usual := faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}
	throttled := usual
	throttled.ThrottleRate = 0.01
	slower := throttled
	slower.MinLatency, slower.MaxLatency = 3*usual.MinLatency, 3*usual.MaxLatency
	for name, profile := range map[string]faultstore.Profile{"usual latency": throttled, "higher latency": slower} {
		if share := measureCongestedShare(t, usual, profile); share > 0.01 {
			t.Errorf("%s: the object was congested after a share of %.2f of the GETs, expected at most 0.01", name, share)
		}
	}
}

func TestSlowerStoreBecomesBaselineAfterThrottling(t *testing.T) {
	usual := faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}
	overloaded := faultstore.Profile{MinLatency: 150 * time.Millisecond, MaxLatency: 300 * time.Millisecond, ThrottleRate: 0.4}
	slower := overloaded
	slower.ThrottleRate = 0.05
	if share := measureCongestedShare(t, usual, overloaded, slower); share > 0.1 {
		t.Errorf("the object was congested after a share of %.2f of the GETs, expected at most 0.1", share)
	}
}
