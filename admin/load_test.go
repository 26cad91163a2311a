package admin_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func newRecord(index int) admin.Record {
	return admin.Record{Key: fmt.Sprintf("key/%04d", index), Versions: []admin.Version{{Value: fmt.Appendf(nil, "loaded %d", index)}}}
}

func generateRecords(count int, createRecord func(int) admin.Record) iter.Seq[admin.Record] {
	return func(yield func(admin.Record) bool) {
		for index := range count {
			if !yield(createRecord(index)) {
				return
			}
		}
	}
}

func loadPartition(t testing.TB, records iter.Seq[admin.Record], options ...ledger.Option) objectstore.Store {
	t.Helper()
	store := memstore.NewStore()
	plan, err := admin.NewLoadPlan(nil, 1)
	mustSucceed(t, err)
	mustSucceed(t, plan.LoadPartition(t.Context(), store, 0, records, options...))
	mustSucceed(t, plan.CreateDatabase(t.Context(), store, options...))
	return store
}

func loadRecords(t testing.TB, count int, options ...ledger.Option) objectstore.Store {
	t.Helper()
	return loadPartition(t, generateRecords(count, newRecord), options...)
}

func TestLoadedDatabaseHasEveryVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, partitionSize = 90, 30
		store := newSlowStore(t, 1)
		var records []admin.Record
		for index := range recordCount {
			record := admin.Record{Key: fmt.Sprintf("\xff%02d\x00", index)}
			for count := range 1 + index%5 {
				version := admin.Version{Timestamp: ledger.Timestamp(1<<50 + index + 100*count), TransactionID: ledger.TransactionID{byte(index), byte(count)}}
				if version.Deleted = (index+count)%4 == 0; !version.Deleted {
					version.Value = largeValue[:1+(index+count)%3*50]
				}
				record.Versions = append(record.Versions, version)
			}
			records = append(records, record)
		}
		original, err := admin.NewLoadPlan([]string{records[partitionSize].Key, records[2*partitionSize].Key}, 0)
		mustSucceed(t, err)
		encoded, err := json.Marshal(original)
		mustSucceed(t, err)
		var plan admin.LoadPlan
		mustSucceed(t, json.Unmarshal(encoded, &plan))
		for index := range plan.GetPartitionCount() {
			if err := original.CreateDatabase(t.Context(), store); !errors.Is(err, ledger.ErrInvalidArgument) {
				t.Fatalf("CreateDatabase before partition %d: err=%v, expected ErrInvalidArgument", index, err)
			}
			mustSucceed(t, plan.LoadPartition(t.Context(), store, index, slices.Values(records[index*partitionSize:][:partitionSize]), useSmallThresholds))
		}
		mustSucceed(t, original.CreateDatabase(t.Context(), store, useSmallThresholds))
		if garbageCount := countGarbage(t, store); garbageCount != 0 {
			t.Errorf("garbageCount=%d", garbageCount)
		}
		db := openDatabase(t, store, useSmallThresholds)
		for _, record := range records {
			// The loaded timestamps are ahead of the virtual clock.
			commit := mustPutValue(t, db, record.Key, []byte("new"))
			expected := append(record.Versions, admin.Version{Value: []byte("new"), Timestamp: commit.Timestamp, TransactionID: commit.TransactionID}) //nolint:gocritic // The record is not used again.
			if history := readHistory(t, db, record.Key); !slices.EqualFunc(history, expected, func(entry ledger.Entry, version admin.Version) bool {
				return bytes.Equal(entry.Value, version.Value) && entry.Exists != version.Deleted && entry.Timestamp == version.Timestamp && entry.TransactionID == version.TransactionID
			}) {
				t.Fatalf("key %q has the history %v, expected %v", record.Key, history, expected)
			}
		}
	})
}

func TestLoadedUpdatedRecordIsReadWithOneGet(t *testing.T) {
	store := &interceptedStore{Store: loadPartition(t, generateRecords(100, func(index int) admin.Record {
		record := newRecord(index)
		record.Versions = append(record.Versions, admin.Version{Value: []byte("updated")})
		return record
	}))}
	synctest.Test(t, func(t *testing.T) {
		// By default, a new instance sends its first GETs twice.
		db := openDatabase(t, store, func(settings *config.Config) { settings.DuplicateDelay = 0 })
		_, err := db.GetValue(t.Context(), "absent") // Loads the directory.
		synctest.Wait()                              // The start of an instance also sends GETs in the background.
		store.getCount.Store(0)
		value, _ := db.GetValue(t.Context(), newRecord(50).Key)
		if !errors.Is(err, ledger.ErrNotFound) || string(value) != "updated" || store.getCount.Load() != 1 {
			t.Fatalf("err=%v value=%q getCount=%d", err, value, store.getCount.Load())
		}
	})
}

func TestLoadRejectsInvalidInput(t *testing.T) {
	store, version := memstore.NewStore(), []admin.Version{{}}
	for _, boundaries := range [][]string{{""}, {"b", "a"}, {"a", "a"}, {"log/@0001"}} {
		if _, err := admin.NewLoadPlan(boundaries, 0); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Errorf("boundaries=%q: err=%v, expected ErrInvalidArgument", boundaries, err)
		}
	}
	plan, err := admin.NewLoadPlan([]string{"m"}, 0)
	mustSucceed(t, err)
	for name, test := range map[string]struct {
		records  []admin.Record
		expected error
	}{
		"empty key":       {[]admin.Record{{"", version}}, ledger.ErrInvalidArgument},
		"duplicate key":   {[]admin.Record{{"a", version}, {"a", version}}, ledger.ErrInvalidArgument},
		"other partition": {[]admin.Record{{"m", version}}, ledger.ErrInvalidArgument},
		"no version":      {[]admin.Record{{"a", nil}}, ledger.ErrInvalidArgument},
		"descending time": {[]admin.Record{{"a", []admin.Version{{Timestamp: 2}, {Timestamp: 2}}}}, ledger.ErrInvalidArgument},
		"nanoseconds":     {[]admin.Record{{"a", []admin.Version{{Timestamp: 1.8e18}}}}, ledger.ErrInvalidArgument},
		"long key":        {[]admin.Record{{strings.Repeat("a", ledger.MaxKeySize+1), version}}, ledger.ErrTooLarge},
		"long value":      {[]admin.Record{{"a", []admin.Version{{Value: make([]byte, ledger.MaxValueSize+1)}}}}, ledger.ErrTooLarge},
	} {
		if err := plan.LoadPartition(t.Context(), store, 0, slices.Values(test.records)); !errors.Is(err, test.expected) {
			t.Errorf("%s: err=%v, expected %v", name, err, test.expected)
		}
	}
	for index := range plan.GetPartitionCount() {
		mustSucceed(t, plan.LoadPartition(t.Context(), store, index, generateRecords(0, newRecord)))
	}
	if err := plan.LoadPartition(t.Context(), store, 0, generateRecords(1, newRecord)); !errors.Is(err, ledger.ErrKeyExists) {
		t.Errorf("second load: err=%v, expected ErrKeyExists", err)
	}
	openDatabase(t, store)
	if err := plan.CreateDatabase(t.Context(), store); !errors.Is(err, ledger.ErrKeyExists) {
		t.Errorf("CreateDatabase over a database: err=%v, expected ErrKeyExists", err)
	}
}

func TestLoadStopsAtRejectedPut(t *testing.T) {
	store := &interceptedStore{Store: memstore.NewStore(), beforePut: func(string, []byte) error { return objectstore.ErrRejected }}
	plan, err := admin.NewLoadPlan(nil, 0)
	mustSucceed(t, err)
	if err := plan.LoadPartition(t.Context(), store, 0, generateRecords(5000, newRecord), useSmallThresholds); !errors.Is(err, objectstore.ErrRejected) {
		t.Fatalf("err=%v, expected ErrRejected", err)
	}
}
