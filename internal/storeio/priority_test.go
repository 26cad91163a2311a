package storeio

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestPrioritizedObjectGetsMoreTriesUntilItIsUnmarked(t *testing.T) {
	const name, timeout = failedPrefix + "head", 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store := &partlyFailedStore{failure: objectstore.ErrThrottled}
		client, err := NewClient(store, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		countTries := func() int64 {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, _ = client.GetObject(ctx, name, objectstore.NoETag) // Every try is refused.
			return store.failedCount.Swap(0)
		}
		unmark := client.Overload.Objects.PrioritizeObject(name, timeout)
		if tryCount := countTries(); tryCount < 15 || tryCount > 30 {
			t.Errorf("tryCount=%d with priority, expected 15 to 30", tryCount)
		}
		unmark()
		if tryCount := countTries(); tryCount > 10 {
			t.Errorf("tryCount=%d, expected at most 10", tryCount)
		}
		if err := client.Close(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
