package engine_test

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// meteredStore delays each GET, and counts the bytes of the replies.
type meteredStore struct {
	objectstore.Store

	totalSize, inFlightSize atomic.Int64
	maxInFlightSize         atomicmax.Uint64
	// isStalling withholds the replies to the GETs whose context has stalledGetsKey.
	isStalling atomic.Bool
}

type stalledGetsKey struct{}

func (s *meteredStore) GetObject(ctx context.Context, name string, eTag objectstore.ETag) (objectstore.Object, error) {
	if ctx.Value(stalledGetsKey{}) != nil && s.isStalling.Load() {
		<-ctx.Done()
		return objectstore.Object{}, ctx.Err()
	}
	object, err := s.Store.GetObject(ctx, name, eTag)
	size := int64(len(object.Body))
	s.totalSize.Add(size)
	s.maxInFlightSize.RaiseValue(uint64(s.inFlightSize.Add(size)))
	defer s.inFlightSize.Add(-size)
	time.Sleep(20 * time.Millisecond)
	return object, err
}

// The database of openMeteredInstance has rangeCount ranges of 8 MiB.
const rangeCount, rangeKeyCount, rangeValueSize = 16, 2048, 4096

func formatRangeKey(rangeIndex, index int) string { return fmt.Sprintf("%02d/%04d", rangeIndex, index) }

func openMeteredInstance(t *testing.T) (*ledger.DB, *meteredStore) {
	t.Helper()
	store, random := &meteredStore{Store: memstore.NewStore()}, rand.NewChaCha8([32]byte{})
	plan, err := admin.NewLoadPlan(nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := plan.LoadPartition(t.Context(), store.Store, 0, func(yield func(admin.Record) bool) {
		for index := range rangeCount * rangeKeyCount {
			value := make([]byte, rangeValueSize)
			_, _ = random.Read(value) // It never fails. Nodes are compressed.
			if !yield(admin.Record{Key: formatRangeKey(index/rangeKeyCount, index%rangeKeyCount), Versions: []admin.Version{{Value: value}}}) {
				return
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
	if err := plan.CreateDatabase(t.Context(), store.Store); err != nil {
		t.Fatal(err)
	}
	db, err := ledger.OpenDatabase(t.Context(), store)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := db.Close(context.Background()); err != nil {
			t.Error(err)
		}
	})
	return db, store
}

func TestScansShareReadAheadBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, store := openMeteredInstance(t)
		var scans []func() (ledger.Entry, error, bool)
		var stops []func()
		startScan := func(query ledger.Query) {
			next, stop := iter.Pull2(db.ScanEntries(t.Context(), query))
			t.Cleanup(stop)
			if _, err, found := next(); err != nil || !found {
				t.Fatalf("scan %d has no entry: %v", len(scans), err)
			}
			scans, stops = append(scans, next), append(stops, stop)
			time.Sleep(time.Second)
		}
		for index := range rangeCount {
			startScan(ledger.Query{Prefix: fmt.Sprintf("%02d/", rangeCount-1-index)})
		}
		if size, limit := store.totalSize.Load()>>20, int64(48+rangeCount+2); size > limit {
			t.Errorf("%d idle scans have loaded %d MiB, expected at most %d", rangeCount, size, limit)
		}
		startedAt := time.Now()
		for index := 1; index < rangeKeyCount; index++ {
			if entry, err, _ := scans[rangeCount-1](); entry.Key != formatRangeKey(0, index) {
				t.Fatalf("entry %d of the scan without budget has key %q: %v", index, entry.Key, err)
			}
		}
		if duration := time.Since(startedAt); duration > time.Second {
			t.Errorf("the scan without budget took %v, expected at most 1 s", duration)
		}
		for _, stop := range stops {
			stop()
		}
		initialSize := store.totalSize.Load()
		if startScan(ledger.Query{}); store.totalSize.Load()-initialSize < 20<<20 {
			t.Errorf("a scan read %d bytes ahead after the others had ended, expected at least 20 MiB", store.totalSize.Load()-initialSize)
		}
	})
}

// startReadBurst reads every leaf of the first count ranges at burstAt.
func startReadBurst(ctx context.Context, t *testing.T, db *ledger.DB, count int, burstAt time.Time) *sync.WaitGroup {
	t.Helper()
	var calls sync.WaitGroup
	for rangeIndex := range count {
		var keys []string
		for index := 0; index < rangeKeyCount; index += 8 { // One per leaf.
			keys = append(keys, formatRangeKey(rangeIndex, index))
		}
		calls.Go(func() {
			if err := db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
				if _, err := tx.GetEntry(keys[0]); err != nil {
					return err
				}
				time.Sleep(time.Until(burstAt)) // The calls receive the head at different times.
				_, err := tx.GetEntries(keys...)
				return err
			}); err != nil {
				t.Error(err)
			}
		})
	}
	return &calls
}

func TestNodeFetchesInFlightAreBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, store := openMeteredInstance(t)
		calls := startReadBurst(t.Context(), t, db, rangeCount, time.Now().Add(time.Second))
		if calls.Wait(); store.maxInFlightSize.GetValue()>>20 > 96 {
			t.Errorf("%d MiB of GETs were in flight, expected at most 96", store.maxInFlightSize.GetValue()>>20)
		}
	})
}

func TestStalledNodeFetchesDoNotBlockOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, store := openMeteredInstance(t)
		calls := startReadBurst(context.WithValue(t.Context(), stalledGetsKey{}, true), t, db, rangeCount-1, time.Now().Add(time.Second))
		time.Sleep(900 * time.Millisecond)
		store.isStalling.Store(true)
		time.Sleep(200 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := db.GetValue(ctx, formatRangeKey(rangeCount-1, rangeKeyCount/2)); err != nil {
			t.Errorf("read of a node that the store serves: %v", err)
		}
		store.isStalling.Store(false)
		calls.Wait()
	})
}
