package feed_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// listBatchKeys returns the keys of each batch of a feed that ends.
func listBatchKeys(t *testing.T, db *ledger.DB, options ledger.FeedOptions) (batches [][]string) {
	t.Helper()
	for batch, err := range db.FollowChanges(t.Context(), ledger.Query{}, options) {
		requireNoError(t, err)
		var keys []string
		for _, change := range batch.Changes {
			keys = append(keys, change.Key)
		}
		batches = append(batches, keys)
	}
	return batches
}

func TestBatchExceedsMaxChangeCountOnlyForOneWholeTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.NewDatabase(t).OpenInstance().DB
		var until ledger.Timestamp
		for index, keyCount := range []int{100, 100, 100, 600, 100} {
			until = putValues(t, db, fmt.Sprint(index), keyCount, 1).Timestamp
		}
		for options, expectedCounts := range map[ledger.FeedOptions][]int{
			{}:                                     {0, 250, 250, 250, 250},
			{MaxChangeCount: 400}:                  {0, 400, 400, 200},
			{IsOrdered: true}:                      {0, 200, 100, 600, 100},
			{IsOrdered: true, MaxChangeCount: 900}: {0, 900, 100},
			{IsOrdered: true, SplitsTransactions: true}: {0, 250, 250, 250, 250},
		} {
			options.Until = until
			var counts []int
			for _, keys := range listBatchKeys(t, db, options) {
				counts = append(counts, len(keys))
			}
			if !slices.Equal(counts, expectedCounts) {
				t.Errorf("options=%+v: counts=%v, expected %v", options, counts, expectedCounts)
			}
			summarizeFeed(t, db, options, 1000, true)
		}
		for _, err := range db.FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{MaxChangeCount: -1}) {
			if !errors.Is(err, ledger.ErrInvalidArgument) {
				t.Fatalf("MaxChangeCount=-1: err=%v, expected ErrInvalidArgument", err)
			}
		}
	})
}

// loadRecords returns a database that has records in one partition.
func loadRecords(t *testing.T, records []admin.Record) *ledger.DB {
	t.Helper()
	plan, err := admin.NewLoadPlan(nil, 0)
	requireNoError(t, err)
	database := ledgertest.NewDatabase(t)
	requireNoError(t, plan.LoadPartition(t.Context(), database.GetStore(), 0, slices.Values(records)))
	time.Sleep(time.Minute)
	requireNoError(t, plan.CreateDatabase(t.Context(), database.GetStore()))
	return database.OpenInstance().DB
}

func TestOrderedFeedBoundsBatchesOfLoadWithoutTransactionIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := loadDatabase(t, 3, 6000).OpenInstance().DB
		summary := summarizeFeed(t, db, ledger.FeedOptions{IsOrdered: true, Until: ledger.Timestamp(time.Now().UnixMicro())}, 6000, false)
		if count := slices.Max(summary.partSizes[ledger.TransactionID{}]); count != 250 {
			t.Errorf("the largest batch has %d changes, expected 250", count)
		}
	})
}

// Transactions with different status objects can append to one stream at one timestamp. A load stands in for them.
func TestAppendsStayInOrderBesideLargeTransaction(t *testing.T) {
	const timestamp, valueSize = 1000, 4000
	for _, totalSize := range []int{10 << 20, 24 << 20} {
		synctest.Test(t, func(t *testing.T) {
			var records []admin.Record
			var expectedKeys []string
			addRecord := func(key string, id tree.TransactionID) {
				records = append(records, admin.Record{Key: key, Versions: []admin.Version{{Value: make([]byte, valueSize), Timestamp: timestamp, TransactionID: ledger.TransactionID(id)}}})
			}
			for _, id := range []tree.TransactionID{{1}, {2}, {3}} {
				expectedKeys = append(expectedKeys, head.GetAppendKey("events/", timestamp, id, 0))
				addRecord(expectedKeys[len(expectedKeys)-1], id)
			}
			for index := range totalSize / valueSize {
				addRecord(formatKey(index), tree.TransactionID{2})
			}
			keys := slices.Concat(listBatchKeys(t, loadRecords(t, records), ledger.FeedOptions{IsOrdered: true, Until: timestamp})...)
			if len(keys) != len(records) {
				t.Errorf("totalSize=%d: the feed has %d changes, expected %d", totalSize, len(keys), len(records))
			}
			if keys = slices.DeleteFunc(keys, func(key string) bool { return !slices.Contains(expectedKeys, key) }); !slices.Equal(keys, expectedKeys) {
				t.Errorf("totalSize=%d: appends=%q, expected %q", totalSize, keys, expectedKeys)
			}
		})
	}
}

// Each empty batch stands for a round over all heads of the feed.
func TestOrderedFeedSkipsIdleTimeBetweenBursts(t *testing.T) {
	const burstCount, keyCount, maxRoundsPerBurst = 8, 200, 2
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.NewDatabase(t).OpenInstance(ledger.WithCacheSize(0), func(settings *config.Config) { settings.MinFeedBatchSize = 4 << 10 }).DB
		options := ledger.FeedOptions{IsOrdered: true}
		for index := range burstCount {
			time.Sleep(24 * time.Hour)
			options.Until = putValues(t, db, fmt.Sprint(index), keyCount, 100).Timestamp
		}
		batches := listBatchKeys(t, db, options)
		changeCount := len(slices.Concat(batches...))
		emptyCount := len(slices.DeleteFunc(batches, func(keys []string) bool { return len(keys) > 0 }))
		if changeCount != burstCount*keyCount || emptyCount > maxRoundsPerBurst*burstCount {
			t.Errorf("changeCount=%d emptyCount=%d, expected %d and at most %d", changeCount, emptyCount, burstCount*keyCount, maxRoundsPerBurst*burstCount)
		}
	})
}

// After the pause, the buffered changes are old enough to have been erased.
func TestLateBatchesShareOneCheckForErasures(t *testing.T) {
	const changeCount, maxGetCount = 100, 10
	synctest.Test(t, func(t *testing.T) {
		consumer := loadDatabase(t, 1, changeCount).OpenInstance()
		deliveredCount, initial := 0, consumer.GetRequestCounts()
		for batch, err := range consumer.FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{MaxChangeCount: 1}) {
			requireNoError(t, err)
			if deliveredCount += len(batch.Changes); deliveredCount == 1 {
				time.Sleep(5 * time.Second)
				initial = consumer.GetRequestCounts()
			} else if deliveredCount == changeCount {
				break
			}
		}
		if getCount := consumer.GetRequestCounts().GetCount - initial.GetCount; getCount > maxGetCount {
			t.Errorf("getCount=%d for %d batches, expected at most %d", getCount, changeCount-1, maxGetCount)
		}
	})
}
