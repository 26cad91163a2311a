package shard

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

func TestNodeRefusesRequestsByRoundTripOfFastestNeighbor(t *testing.T) {
	const requestCount, idleRoundTrip = 1000, 40 * time.Millisecond
	for name, test := range map[string]struct {
		addedDelays          [2]time.Duration
		admitsGet, admitsPut bool
	}{
		"distant neighbors": {[2]time.Duration{0, 0}, true, true},
		"one slow neighbor": {[2]time.Duration{0, time.Second}, true, true},
		"short queue":       {[2]time.Duration{putGrace + minSheddingDelay, time.Second}, false, true},
		"long queue":        {[2]time.Duration{time.Second, time.Second}, false, false},
	} {
		monitor := newHealthMonitor(2, []int{0, 1})
		for _, addedDelays := range [][2]time.Duration{{}, test.addedDelays} {
			for nodeIndex, delay := range addedDelays {
				monitor.finishProbe(nodeIndex, &probe{}, idleRoundTrip+delay)
			}
		}
		admitsGet, admitsPut := true, true
		for range requestCount {
			admitsGet, admitsPut = admitsGet && monitor.queue.admitRequest(false), admitsPut && monitor.queue.admitRequest(true)
		}
		if admitsGet != test.admitsGet || admitsPut != test.admitsPut {
			t.Errorf("%s: admitsGet=%t admitsPut=%t, expected %t and %t", name, admitsGet, admitsPut, test.admitsGet, test.admitsPut)
		}
	}
}

// The only node has not joined its shard, so it refuses every try.
func TestNodeRetriesOnlyFewRequestsOfUnavailableShard(t *testing.T) {
	store, err := OpenStore(Options{Addresses: []string{"127.0.0.1:1"}, Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	store.hasFounders.Store(true)
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			var requests sync.WaitGroup
			var retriedCount atomic.Int64
			for range 3 * maxRetryingCount {
				requests.Go(func() {
					if _, err := store.routeRequest(t.Context(), request{Put: &disk.Put{}}, time.Now()); !errors.Is(err, ErrOverloaded) {
						retriedCount.Add(1)
					}
				})
			}
			if requests.Wait(); retriedCount.Load() != maxRetryingCount {
				t.Errorf("retriedCount=%d, expected %d", retriedCount.Load(), maxRetryingCount)
			}
		}
	})
}
