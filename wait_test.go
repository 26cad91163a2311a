package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// measureGoroutines returns the bytes of heap and stack that each of count goroutines holds while it runs wait.
func measureGoroutines(ctx context.Context, count int, wait func(ctx context.Context, index int)) (heapSize, stackSize float64) {
	var running, ended runtime.MemStats
	readStats := func(stats *runtime.MemStats) {
		time.Sleep(8 * time.Second) // Owners drop ended subscriptions within that time.
		for range 4 {               // Each collection halves a stack at most.
			runtime.GC()
		}
		runtime.ReadMemStats(stats)
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { wait(ctx, index) })
	}
	readStats(&running)
	cancel()
	group.Wait()
	readStats(&ended)
	return (float64(running.HeapAlloc) - float64(ended.HeapAlloc)) / float64(count), (float64(running.StackInuse) - float64(ended.StackInuse)) / float64(count)
}

// The instance is its own owner, so the heap includes the owner's part of a subscription.
func BenchmarkWaitMemory(b *testing.B) {
	const waitCount = 20_000
	db := ledgertest.NewDatabase(b).OpenPeers(1)[0]
	for b.Loop() {
		heapSize, stackSize := measureGoroutines(b.Context(), waitCount, func(ctx context.Context, index int) {
			err := db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
				_, err := tx.GetEntries(fmt.Sprintf("org/%06d/pointer", index))
				return false, err
			})
			if ctx.Err() == nil {
				b.Errorf("wait %d ended early: %v", index, err)
			}
		})
		b.ReportMetric(heapSize, "heap-B/wait")
		b.ReportMetric(stackSize, "stack-B/wait")
	}
}

func TestOverloadDelaysWaitsWithoutEndingThem(t *testing.T) {
	const waitCount = 1000
	synctest.Test(t, func(t *testing.T) {
		db := openInstance(t, memstore.NewStore(), ledger.WithOperationTimeout(time.Second), withLag(100*time.Millisecond))
		defer closeInstance(t, db)
		var waits sync.WaitGroup
		defer waits.Wait()
		var startedCount atomic.Int64
		for range waitCount {
			waits.Go(func() {
				err := db.WaitUntil(t.Context(), func(*ledger.ReadTx) (bool, error) {
					startedCount.Add(1)
					time.Sleep(200 * time.Millisecond)
					return true, nil
				})
				if err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if _, err := db.GetValue(t.Context(), "key"); !errors.Is(err, ledger.ErrNotFound) || startedCount.Load() == waitCount {
			t.Errorf("err=%v after %d waits, expected ErrNotFound before the last wait", err, startedCount.Load())
		}
	})
}
