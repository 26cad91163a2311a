package storeio

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func newTestClient(t *testing.T, store objectstore.Store) *Client {
	t.Helper()
	client, err := NewClient(store, config.NewConfig())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close(t.Context()) })
	return client
}

func TestConvergentClockFollowsOnlyPlausibleClocksAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, memstore.NewStore())
		var wallOffset time.Duration
		client.Settings.GetWallTime = func() time.Time { return time.Now().Add(wallOffset) }
		for _, step := range []struct{ wallOffset, observedOffset, expectedOffset time.Duration }{
			{0, -time.Minute, 0},
			{0, 3 * time.Minute, 3 * time.Minute},
			{0, time.Minute, 3 * time.Minute},
			{0, 1000 * time.Hour, 3 * time.Minute},
			// A corrected wall clock does not add to the lead.
			{2 * time.Minute, 0, 3 * time.Minute},
			// What the instance followed while its own clock was absurd ends with that.
			{1000 * time.Hour, 1000*time.Hour + time.Minute, 1000*time.Hour + time.Minute},
			{0, 0, 0},
			{0, time.Minute, time.Minute},
		} {
			wallOffset = step.wallOffset
			client.ObserveConvergentMicros(uint64(time.Now().Add(step.observedOffset).UnixMicro()))
			client.ObserveConvergentMicros(math.MaxUint64)
			time.Sleep(time.Second)
			if offset := time.Until(time.UnixMicro(int64(client.GetConvergentMicros()))); offset != step.expectedOffset {
				t.Fatalf("step=%+v: offset=%v, expected %v", step, offset, step.expectedOffset)
			}
		}
	})
}
