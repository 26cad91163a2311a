package admin_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var seedCount = flag.Int("admin.seeds", 2, "count of seeds in the randomized tests")

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, seed) })
		})
	}
}

func collectGarbage(t testing.TB, db *ledger.DB, isFull bool) admin.GCReport {
	t.Helper()
	report, err := admin.CollectGarbage(t.Context(), db, admin.GCOptions{Full: isFull})
	mustSucceed(t, err)
	return report
}

// Beside writers that are killed, flush and split, collection and verification run
// constantly. At the end no version is lost and no garbage is left.
func TestCollectGarbageBesideKilledWriters(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		store, w := newSlowStore(t, seed), &workload{}
		db := openDatabase(t, store, useSmallThresholds)
		repeatUntil(w.startWriters(t, store, seed, 25*time.Second), func() {
			collectGarbage(t, db, seed%2 == 0)
			verifyDatabase(t, store)
		})
		// Each collection can start a flush, which the next one completes.
		for runCount := 0; ; runCount++ {
			time.Sleep(time.Minute)
			garbageCount := countGarbage(t, store)
			if garbageCount == 0 {
				break
			}
			if runCount == 4 {
				t.Fatalf("garbageCount=%d after %d full collections", garbageCount, runCount)
			}
			collectGarbage(t, db, true)
		}
		w.checkAcknowledged(t, openDatabase(t, store, useSmallThresholds))
	})
}

// pausedWriter is an instance whose PUTs to heads wait, once it has stored a write-once object of one kind.
type pausedWriter struct {
	db     *ledger.DB
	resume func()
}

func newPausedWriter(t *testing.T, store objectstore.Store, kind byte) *pausedWriter {
	var isPaused atomic.Bool
	resumed := make(chan struct{})
	connection := &interceptedStore{Store: store, beforePut: func(name string, body []byte) error {
		if isWriteOnceObject(name) && len(body) > 0 && body[3] == kind {
			isPaused.Store(true)
		} else if isPaused.Load() {
			<-resumed
		}
		return nil
	}}
	writer := &pausedWriter{db: openDatabase(t, connection, useSmallThresholds), resume: sync.OnceFunc(func() { close(resumed) })}
	t.Cleanup(writer.resume)
	return writer
}

func TestPausedWriterCannotInstallReclaimedValue(t *testing.T) {
	for name, write := range map[string]func(*ledger.Tx){
		"put":    func(tx *ledger.Tx) { tx.PutValue("key", largeValue) },
		"append": func(tx *ledger.Tx) { tx.AppendValue("key", largeValue) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := memstore.NewStore()
				db, writer := openDatabase(t, store, useSmallThresholds), newPausedWriter(t, store, 'V')
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				result := make(chan error)
				go func() {
					_, err := writer.db.RunTransaction(ctx, func(tx *ledger.Tx) error { write(tx); return nil })
					result <- err
				}()
				time.Sleep(time.Second)
				if report := collectGarbage(t, db, false); report.ReclaimedCount != 1 {
					t.Errorf("report=%+v, expected the paused writer's value to be reclaimed", report)
				}
				writer.resume()
				mustSucceed(t, <-result)
				entries, err := db.GetRange(t.Context(), ledger.Query{Prefix: "key"})
				if err != nil || len(entries) != 1 || !bytes.Equal(entries[0].Value, largeValue) {
					t.Fatalf("read %d entries, err=%v; expected the value once", len(entries), err)
				}
			})
		})
	}
}

func writeRecords(t testing.TB, db *ledger.DB, prefix string, count int) {
	t.Helper()
	_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		for index := range count {
			tx.PutValue(fmt.Sprintf("%s%04d", prefix, index), []byte("a value of some length"))
		}
		return nil
	})
	mustSucceed(t, err)
}

func TestPausedFlushCannotInstallReclaimedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 30
		store := memstore.NewStore()
		// With default thresholds this instance does not flush, so only the horizon stops the paused flush.
		db, writer := openDatabase(t, store), newPausedWriter(t, store, 'N')
		writeRecords(t, writer.db, "key/", recordCount)
		time.Sleep(time.Second)
		garbageCount := countGarbage(t, store)
		if report := collectGarbage(t, db, false); garbageCount == 0 || report.ReclaimedCount != garbageCount {
			t.Errorf("report=%+v, expected %d reclaimed nodes", report, garbageCount)
		}
		writer.resume()
		time.Sleep(time.Minute)
		verifyDatabase(t, store)
		if entries, err := db.GetRange(t.Context(), ledger.Query{}); err != nil || len(entries) != recordCount {
			t.Fatalf("read %d entries, err=%v", len(entries), err)
		}
	})
}

// The value of an intent stays until its transaction is decided, however far the horizon moves.
func TestValueOfIntentSurvivesCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		db := openDatabase(t, store)
		var report admin.GCReport
		writer := openDatabase(t, store, ledger.WithStatusPlacement(ledger.DedicatedStatus), withBeforeFlip(func() error {
			report = collectGarbage(t, db, true)
			return nil
		}))
		mustPutValue(t, writer, "key", largeValue)
		if value, err := db.GetValue(t.Context(), "key"); err != nil || !bytes.Equal(value, largeValue) || report.DeferredCount != 1 {
			t.Fatalf("err=%v report=%+v, expected the value and one deferred object", err, report)
		}
	})
}

// createOrphanValue leaves the value of a writer that was killed before its commit.
// With isLate, the PUT lands only when the result is called.
func createOrphanValue(t *testing.T, store objectstore.Store, isLate bool) (deliverPut func()) {
	var mutex sync.Mutex
	connection := &interceptedStore{Store: store, beforePut: func(name string, body []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isWriteOnceObject(name) && deliverPut == nil {
			deliverPut = func() {
				_, err := store.PutObject(t.Context(), name, body, objectstore.NoETag)
				mustSucceed(t, err)
			}
		}
		if name == "probe" {
			return nil
		}
		return errDisconnected
	}}
	db := openDatabase(t, connection, useSmallThresholds)
	if _, err := putValue(t.Context(), db, "key/0000", largeValue); err == nil {
		t.Fatal("a disconnected instance committed")
	}
	if killInstance(db); !isLate {
		deliverPut()
	}
	return deliverPut
}

func TestFullCollectionFindsLatePut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		db := openDatabase(t, store, useSmallThresholds)
		deliverPut := createOrphanValue(t, store, true)
		for range 30 {
			mustPutValue(t, db, "key/0000", largeValue)
			time.Sleep(time.Second)
		}
		collectGarbage(t, db, false)
		time.Sleep(time.Minute) // The collection's PUT can start a flush.
		deliverPut()
		garbageCount, report := countGarbage(t, store), collectGarbage(t, db, true)
		time.Sleep(time.Minute)
		if garbageCount != 1 || report.ReclaimedCount != 1 || countGarbage(t, store) != 0 {
			t.Fatalf("garbageCount=%d report=%+v, expected the one object to be reclaimed", garbageCount, report)
		}
	})
}

func TestInstancesSweepWithoutAdministrator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const epochCount = 2
		store := &interceptedStore{Store: memstore.NewStore()}
		db := openDatabase(t, store, useSmallThresholds)
		createOrphanValue(t, store, false)
		for index := 0; findPartition(t, db, "key/").Revision < epochCount*storeio.EpochSize+storeio.EpochSize/2; index++ {
			mustPutValue(t, db, fmt.Sprintf("key/%04d", index%40), largeValue[:40+index%2*40])
			time.Sleep(100 * time.Millisecond)
		}
		mustSucceed(t, db.Close(t.Context()))
		// Of the hundreds of flushes, those that overlap a sweep repeat its LIST.
		if listCount, garbageCount := store.listCount.Load(), countGarbage(t, store); listCount > 5*epochCount || garbageCount != 0 {
			t.Fatalf("listCount=%d garbageCount=%d, expected a few LISTs per epoch and no garbage", listCount, garbageCount)
		}
	})
}

func TestIncrementalCollectionCostDoesNotFollowDatabaseSize(t *testing.T) {
	var requestCounts []int64
	for _, recordCount := range []int{200, 2000} {
		synctest.Test(t, func(t *testing.T) {
			store := &interceptedStore{Store: loadRecords(t, recordCount, useSmallThresholds)}
			createOrphanValue(t, store.Store, false)
			db := openDatabase(t, store, useSmallThresholds)
			if report := collectGarbage(t, db, false); report.CheckedCount != 1 || report.ReclaimedCount != 1 {
				t.Errorf("recordCount=%d: report=%+v, expected one checked and reclaimed object", recordCount, report)
			}
			requestCounts = append(requestCounts, store.getCount.Load()+store.listCount.Load()+store.putCount.Load())
			if report := collectGarbage(t, db, true); report.ReclaimedCount != 0 || report.CheckedCount < int64(recordCount/10) {
				t.Errorf("recordCount=%d: full report=%+v, expected every node to be checked and kept", recordCount, report)
			}
		})
	}
	// The path to the orphan's key is a few nodes longer.
	if requestCounts[1] > requestCounts[0]+10 {
		t.Fatalf("requestCounts=%v", requestCounts)
	}
}

func TestCursorSurvivesCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, pageSize = 60, 10
		store := loadRecords(t, recordCount, useSmallThresholds)
		db, query, cursor := openDatabase(t, store, useSmallThresholds), ledger.Query{Limit: pageSize}, ""
		for start := 0; start < recordCount; start += pageSize {
			page, err := openDatabase(t, store).ListPage(t.Context(), query, cursor)
			if err != nil || len(page.Entries) != pageSize {
				t.Fatalf("start=%d: %d entries, err=%v", start, len(page.Entries), err)
			}
			for index, entry := range page.Entries {
				if expected := newRecord(start + index); entry.Key != expected.Key || !bytes.Equal(entry.Value, expected.Versions[0].Value) {
					t.Fatalf("entry %q=%q, expected the loaded record %q", entry.Key, entry.Value, expected.Key)
				}
			}
			cursor = page.Cursor
			writeRecords(t, db, "key/", recordCount)
			time.Sleep(time.Second)
			collectGarbage(t, db, true)
		}
	})
}

func TestCollectGarbageKeepsCorruptObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		db := openDatabase(t, store)
		mustPutValue(t, db, "key", largeValue)
		for _, object := range listObjects(t, store) {
			if !isWriteOnceObject(object.Name) {
				continue
			}
			_, err := store.PutObject(t.Context(), object.Name, []byte("damaged content"), object.ETag)
			mustSucceed(t, err)
			report, err := admin.CollectGarbage(t.Context(), db, admin.GCOptions{})
			if !errors.Is(err, ledger.ErrCorrupt) || !strings.Contains(err.Error(), object.Name) || report.ReclaimedCount != 0 {
				t.Fatalf("report=%+v err=%v, expected ErrCorrupt for %q", report, err, object.Name)
			}
			return
		}
		t.Fatal("the value is not a separate object")
	})
}
