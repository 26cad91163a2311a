package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// limitedStore rejects PUTs after remainingPutCount of them.
type limitedStore struct {
	objectstore.Store
	remainingPutCount atomic.Int64
}

func (s *limitedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if s.remainingPutCount.Add(-1) < 0 {
		return objectstore.NoETag, objectstore.ErrRejected
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

// The version that the transaction reads without a lock is still an intent, and
// its timestamp is an hour ahead of every clock in the reader's partitions.
func TestUnlockedReadOfCommittedIntentPrecedesCommit(t *testing.T) {
	const sharedKey, instanceCount, warmUpCount = "shared", 4, 20
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		createPartitions(t, store, sharedKey)
		copyValue := func(db *ledger.DB, key string) ledger.Commit {
			commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				entries, err := tx.GetEntries(sharedKey)
				if err == nil {
					tx.PutValue(key, entries[0].Value)
				}
				return err
			})
			if err != nil {
				t.Errorf("key=%q: %v", key, err)
			}
			return commit
		}
		slowStore := faultstore.NewStore(store, faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}, 1)
		defer slowStore.Close()
		var readers sync.WaitGroup
		for instance := range instanceCount {
			readers.Go(func() {
				db := openInstance(t, slowStore)
				defer closeInstance(t, db)
				for index := range warmUpCount {
					copyValue(db, fmt.Sprintf("copy/%d/%d", instance, index))
				}
			})
		}
		readers.Wait()

		writerStore := &limitedStore{Store: store}
		writerStore.remainingPutCount.Store(1000)
		writer := openInstance(t, writerStore, ledger.WithStatusPlacement(ledger.DedicatedStatus), func(c *config.Config) {
			c.CombineRate = 0
			c.GetWallTime = func() time.Time { return time.Now().Add(time.Hour) }
			c.BeforeFlip = func(context.Context) error {
				writerStore.remainingPutCount.Store(1)
				return nil
			}
		})
		written, err := writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.PutValue(sharedKey, []byte("new"))
			return nil
		})
		if closeInstance(t, writer); err != nil {
			t.Fatal(err)
		}

		reader := openInstance(t, store)
		defer closeInstance(t, reader)
		copied := copyValue(reader, "copy/last")
		if counters := reader.GetStats().Counters; counters["ledger.attempts:unlocked_read"] == 0 {
			t.Fatalf("counters=%v, expected an unlocked read", counters)
		}
		if copied.Timestamp <= written.Timestamp {
			t.Errorf("commit timestamp %d, expected one above the version that it read, %d", copied.Timestamp, written.Timestamp)
		}
	})
}

func createPartitions(t *testing.T, store objectstore.Store, boundaries ...string) {
	t.Helper()
	plan, err := admin.NewLoadPlan(boundaries, 1)
	for index := 0; err == nil && index < plan.GetPartitionCount(); index++ {
		err = plan.LoadPartition(t.Context(), store, index, slices.Values([]admin.Record{}))
	}
	if err == nil {
		err = plan.CreateDatabase(t.Context(), store)
	}
	if err != nil {
		t.Fatal(err)
	}
}
