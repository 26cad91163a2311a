package objects

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// limitedStore has the same node under each name, and refuses the next refusalCount GETs.
type limitedStore struct {
	objectstore.Store
	node         *tree.Node
	refusalCount atomic.Int64
}

func (s *limitedStore) GetObject(context.Context, string, objectstore.ETag) (objectstore.Object, error) {
	if time.Sleep(20 * time.Millisecond); s.refusalCount.Add(-1) >= 0 {
		return objectstore.Object{}, objectstore.ErrThrottled
	}
	return objectstore.Object{Body: tree.EncodeNode(s.node), ETag: "1"}, nil
}

// runWithRefusingStore calls run with the Store of a member that has lately had only refusals.
func runWithRefusingStore(t *testing.T, run func(t *testing.T, objects *Store, store *limitedStore)) {
	synctest.Test(t, func(t *testing.T) {
		store := &limitedStore{Store: memstore.NewStore(), node: &tree.Node{ID: tree.ObjectID{BaseRevision: 1}, Entries: []tree.Entry{{Key: "key", Timestamp: 1}}}}
		settings := config.NewConfig()
		settings.Peers = struct{ transport.Transport }{} // A Store calls peers only through RequestNode.
		client, err := storeio.NewClient(store, settings)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		for range 64 {
			client.Overload.RecordStoreRefusal()
		}
		run(t, NewStore(client, storeio.Names{}, settings.CacheSize), store)
	})
}

func TestWaitingReadsOfNodeSendOnePeerCallPerPeriod(t *testing.T) {
	runWithRefusingStore(t, func(t *testing.T, objects *Store, store *limitedStore) {
		const periodCount, readsPerPeriod = 3, 4
		var callCount atomic.Int64
		objects.RequestNode = func(ctx context.Context, _ tree.ObjectID) ([]byte, error) {
			callCount.Add(1)
			return tree.EncodeNode(store.node), background.SleepFor(ctx, periodCount*nodeRequestPeriod)
		}
		var reads sync.WaitGroup
		for range periodCount * readsPerPeriod {
			reads.Go(func() {
				if _, err := objects.GetNode(overload.WithPriority(t.Context(), overload.PriorityRead), store.node.ID); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(nodeRequestPeriod / readsPerPeriod)
		}
		if reads.Wait(); callCount.Load() != periodCount {
			t.Errorf("callCount=%d, expected %d", callCount.Load(), periodCount)
		}
	})
}

func TestCommitLoadsNodeDespiteRefusalsAndReleasesWaitingRead(t *testing.T) {
	runWithRefusingStore(t, func(t *testing.T, objects *Store, store *limitedStore) {
		store.refusalCount.Store(8)
		readContext := overload.WithPriority(t.Context(), overload.PriorityRead)
		_ = objects.client.Overload.WaitUntilFetchIsDue(readContext, nil) // The next fetch of a read is due in 1 s.
		var calls sync.WaitGroup
		startedAt, durations := time.Now(), make([]time.Duration, 2)
		for index, ctx := range []context.Context{readContext, overload.WithPriority(t.Context(), overload.PriorityNewCommit)} {
			calls.Go(func() {
				if _, err := objects.GetStoredNode(ctx, store.node.ID); err != nil {
					t.Error(err)
				}
				durations[index] = time.Since(startedAt)
			})
		}
		if calls.Wait(); slices.Max(durations) > 900*time.Millisecond {
			t.Errorf("durations=%v for the read and the commit, expected at most 900ms", durations)
		}
	})
}
