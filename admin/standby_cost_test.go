package admin_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var measuresStandby = flag.Bool("admin.measure-standby", false, "print the lag of a standby and the time of its promotion, in virtual time")

func TestMeasureStandby(t *testing.T) {
	if !*measuresStandby {
		t.Skip("it needs -admin.measure-standby")
	}
	for _, erasedKeyCount := range []int{0, 1, 20_000} {
		for seed := range uint64(3) {
			synctest.Test(t, func(t *testing.T) { measureStandby(t, seed, erasedKeyCount) })
		}
	}
}

// measureStandby writes ten times a second for a minute, and erases three ranges of erasedKeyCount keys meanwhile.
func measureStandby(t *testing.T, seed uint64, erasedKeyCount int) {
	const rangeCount = 3
	ctx, objects, standbyObjects := t.Context(), memstore.NewStore(), memstore.NewStore()
	loader := openDatabase(t, objects)
	for first := 0; first < rangeCount*erasedKeyCount; first += 1000 {
		commitWrites(t, loader, func(tx *ledger.Tx) {
			for index := first; index < min(first+1000, rangeCount*erasedKeyCount); index++ {
				tx.PutValue(fmt.Sprintf("range/%d/%06d", index/erasedKeyCount, index), largeValue[:100])
			}
		})
	}
	primary := openDatabase(t, newSlowConnection(t, objects, seed))
	source := &interceptedStore{Store: newSlowConnection(t, objects, seed+10)}
	store := &interceptedStore{Store: newSlowConnection(t, standbyObjects, seed+20)}
	var calls sync.WaitGroup
	calls.Go(func() {
		mustSucceed(t, admin.ReplicateDatabase(ctx, store, openDatabase(t, source), admin.ReplicateOptions{}))
	})
	observer := waitUntilCurrent(t, standbyObjects)
	time.Sleep(10 * time.Second)
	countRequests := func() int64 {
		return source.getCount.Load() + source.putCount.Load() + source.listCount.Load() + store.getCount.Load() + store.putCount.Load() + store.listCount.Load()
	}
	firstCount := countRequests()
	measured, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	calls.Go(func() {
		for background.SleepFor(measured, 100*time.Millisecond) == nil {
			calls.Go(func() { mustPutValue(t, primary, "key", nil) })
		}
	})
	calls.Go(func() {
		for index := 0; index < rangeCount && erasedKeyCount > 0; index++ {
			mustSucceed(t, primary.EraseRange(ctx, ledger.KeyRange{Prefix: fmt.Sprintf("range/%d/", index)}, jobtest.WithNewID()))
		}
	})
	var lags []time.Duration
	var pendingTime time.Duration
	for background.SleepFor(measured, 100*time.Millisecond) == nil {
		status, err := admin.GetStandbyStatus(ctx, observer)
		if mustSucceed(t, err); status.HasPendingRemovals {
			pendingTime += 100 * time.Millisecond
		}
		lags = append(lags, time.Since(status.CurrentAt).Round(10*time.Millisecond))
	}
	requestCount := countRequests() - firstCount
	time.Sleep(2 * time.Second)
	standby, startedAt := openDatabase(t, store), time.Now()
	mustSucceed(t, getError(admin.PromoteStandby(ctx, standby, admin.PromoteOptions{Primary: primary})))
	promotionTime := time.Since(startedAt).Round(10 * time.Millisecond)
	calls.Wait()
	slices.Sort(lags)
	t.Logf("erasedKeyCount=%d seed=%d: lag p50 %v, p99 %v; pending removals %v; %d requests; promotion %v", erasedKeyCount, seed, lags[len(lags)/2], lags[len(lags)*99/100], pendingTime, requestCount, promotionTime)
}
