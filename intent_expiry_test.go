package ledger_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// An instance lengthens the expiry of its intents while its store requests are slow.
func TestAbandonedIntentOfSlowInstanceExpiresWithinLimit(t *testing.T) {
	const slowLatency, warmUpCount = 5 * time.Second, 100
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		fast := openInstance(t, store, ledger.WithOperationTimeout(20*time.Second))
		defer closeInstance(t, fast)
		slowStore := faultstore.NewStore(store, faultstore.Profile{MinLatency: slowLatency, MaxLatency: slowLatency}, 1)
		defer slowStore.Close()
		var flipError error
		slow := openInstance(t, slowStore, ledger.WithStatusPlacement(ledger.DedicatedStatus), ledger.WithOperationTimeout(time.Hour),
			func(c *config.Config) { c.BeforeFlip = func(context.Context) error { return flipError } })
		defer closeInstance(t, slow)
		putValue := func(db *ledger.DB) error {
			_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.PutValue("key", nil)
				return nil
			})
			return err
		}
		for range warmUpCount {
			if err := putValue(slow); err != nil {
				t.Fatal(err)
			}
		}
		flipError = errors.New("writer is killed")
		if err := putValue(slow); !errors.Is(err, flipError) {
			t.Fatalf("err=%v, expected %v", err, flipError)
		}
		if err := putValue(fast); err != nil {
			t.Errorf("write after an abandoned intent: %v", err)
		}
	})
}

// Readers abort the first attempts as abandoned, because they outlast their expiry.
func TestExpiryGrowsUntilSlowTransactionCommits(t *testing.T) {
	const intentExpiry, flipDelay = 10 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		reader := openInstance(t, store)
		defer closeInstance(t, reader)
		writer := openInstance(t, store, ledger.WithStatusPlacement(ledger.DedicatedStatus), func(c *config.Config) {
			c.IntentExpiry = intentExpiry
			c.BeforeFlip = func(ctx context.Context) error {
				for range flipDelay / intentExpiry {
					time.Sleep(intentExpiry)
					if _, err := reader.GetValue(ctx, "key"); !errors.Is(err, ledger.ErrNotFound) {
						return err
					}
				}
				return nil
			}
		})
		defer closeInstance(t, writer)
		runCount := 0
		_, err := writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			runCount++
			tx.PutValue("key", nil)
			return nil
		})
		if err != nil || runCount < 2 {
			t.Errorf("err=%v runCount=%d, expected a commit after an abort", err, runCount)
		}
	})
}
