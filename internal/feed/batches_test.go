package feed_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

// putValues commits keyCount values of valueSize bytes in one transaction.
func putValues(t *testing.T, db *ledger.DB, prefix string, keyCount, valueSize int, otherKeys ...string) ledger.Commit {
	t.Helper()
	commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		for index := range keyCount {
			tx.PutValue(fmt.Sprintf("%s/%05d", prefix, index), make([]byte, valueSize))
		}
		for _, key := range otherKeys {
			tx.PutValue(key, nil)
		}
		return nil
	})
	requireNoError(t, err)
	return commit
}

// feedSummary describes the batches of a feed in which each key changes once.
type feedSummary struct {
	maxBatchSize, maxCursorSize int
	// partSizes has the count of changes of each transaction in each of its batches.
	partSizes         map[ledger.TransactionID][]int
	isAboveCheckpoint map[ledger.TransactionID]bool
}

// summarizeFeed requires expectedCount changes up to options.Until. If restarts is set, a new feed continues each batch that has changes.
func summarizeFeed(t *testing.T, db *ledger.DB, options ledger.FeedOptions, expectedCount int, restarts bool) feedSummary {
	t.Helper()
	summary := feedSummary{partSizes: map[ledger.TransactionID][]int{}, isAboveCheckpoint: map[ledger.TransactionID]bool{}}
	isDelivered := map[string]bool{}
	for checkpoint := ledger.Timestamp(0); checkpoint < options.Until; {
		for batch, err := range db.FollowChanges(t.Context(), ledger.Query{}, options) {
			requireNoError(t, err)
			size, counts := 0, map[ledger.TransactionID]int{}
			for _, change := range batch.Changes {
				if isDelivered[change.Key] || change.Timestamp <= checkpoint {
					t.Fatalf("key %q at timestamp %d is a duplicate, or follows checkpoint %d", change.Key, change.Timestamp, checkpoint)
				}
				isDelivered[change.Key], size = true, size+len(change.Value)
				if counts[change.TransactionID]++; change.Timestamp > batch.Checkpoint {
					summary.isAboveCheckpoint[change.TransactionID] = true
				}
			}
			for id, count := range counts {
				summary.partSizes[id] = append(summary.partSizes[id], count)
			}
			summary.maxBatchSize, summary.maxCursorSize = max(summary.maxBatchSize, size), max(summary.maxCursorSize, len(batch.Cursor))
			if options.Cursor, checkpoint = batch.Cursor, batch.Checkpoint; restarts && len(batch.Changes) > 0 {
				break
			}
		}
	}
	if len(isDelivered) != expectedCount {
		t.Fatalf("the feed has %d changes, expected %d", len(isDelivered), expectedCount)
	}
	return summary
}

func (s feedSummary) requireWholeTransaction(t *testing.T, id ledger.TransactionID) {
	t.Helper()
	if len(s.partSizes[id]) != 1 || s.isAboveCheckpoint[id] {
		t.Errorf("transaction %v has partSizes=%v and isAboveCheckpoint=%t, expected one part at or below its checkpoint", id, s.partSizes[id], s.isAboveCheckpoint[id])
	}
}

func TestOrderedFeedKeepsSmallTransactionWholeBeforeBacklog(t *testing.T) {
	const backlogCount, backlogKeyCount = 30, 200
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.NewDatabase(t).OpenInstance().DB
		small, options := putValues(t, db, "a", ledger.MaxTransactionKeys-1, 1, "z"), ledger.FeedOptions{IsOrdered: true}
		for index := range backlogCount {
			options.Until = putValues(t, db, fmt.Sprintf("m/%040d", index), backlogKeyCount, 4090).Timestamp
		}
		summarizeFeed(t, db, options, ledger.MaxTransactionKeys+backlogCount*backlogKeyCount, false).requireWholeTransaction(t, small.TransactionID)
	})
}

// The keys of a small and of two large transactions alternate, and all have one timestamp.
func TestOrderedFeedKeepsSmallTransactionWholeAtTimestampOfLargeOnes(t *testing.T) {
	const timestamp, totalSize = 1000, 26 << 20
	smallID := ledger.TransactionID{1}
	for _, valueSize := range []int{4000, 256 << 10} {
		t.Run(fmt.Sprint("valueSize=", valueSize), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				records := make([]admin.Record, totalSize/valueSize)
				for index := range records {
					version := admin.Version{Value: make([]byte, valueSize), Timestamp: timestamp, TransactionID: ledger.TransactionID{byte(2 + index%2)}}
					if index == 0 || index == len(records)/2 || index == len(records)-1 {
						version.TransactionID = smallID
					}
					records[index] = admin.Record{Key: formatKey(index), Versions: []admin.Version{version}}
				}
				plan, err := admin.NewLoadPlan(nil, 0)
				requireNoError(t, err)
				database := ledgertest.NewDatabase(t)
				requireNoError(t, plan.LoadPartition(t.Context(), database.GetStore(), 0, slices.Values(records)))
				requireNoError(t, plan.CreateDatabase(t.Context(), database.GetStore()))
				for _, restarts := range []bool{false, true} {
					summary := summarizeFeed(t, database.OpenInstance().DB, ledger.FeedOptions{IsOrdered: true, Until: timestamp}, len(records), restarts)
					if summary.requireWholeTransaction(t, smallID); summary.maxBatchSize > 20<<20 {
						t.Errorf("restarts=%t: maxBatchSize=%d, expected at most 20 MiB", restarts, summary.maxBatchSize)
					}
				}
				if size := summarizeFeed(t, database.OpenInstance().DB, ledger.FeedOptions{Until: timestamp}, len(records), true).maxCursorSize; size > 500 {
					t.Errorf("maxCursorSize=%d without IsOrdered, expected at most 500 bytes", size)
				}
			})
		})
	}
}

func TestBatchSizeCountsLoadedValues(t *testing.T) {
	const singleCount, wholeKeyCount, largeKeyCount = 40, 8, 15
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.NewDatabase(t).OpenInstance().DB
		whole := putValues(t, db, "whole", wholeKeyCount, ledger.MaxValueSize-100)
		for index := range singleCount {
			putValues(t, db, fmt.Sprint("single", index), 1, ledger.MaxValueSize)
		}
		until := putValues(t, db, "large", largeKeyCount, ledger.MaxValueSize).Timestamp
		for _, isOrdered := range []bool{false, true} {
			for _, restarts := range []bool{false, true} {
				options := ledger.FeedOptions{IsOrdered: isOrdered, After: whole.Timestamp, Until: until}
				maxSize := 4 << 20
				if isOrdered && restarts {
					maxSize = 8 << 20 // A new feed keeps the remainder of the large transaction whole.
				}
				if size := summarizeFeed(t, db, options, singleCount+largeKeyCount, restarts).maxBatchSize; size > maxSize {
					t.Errorf("isOrdered=%t restarts=%t: maxBatchSize=%d, expected at most %d", isOrdered, restarts, size, maxSize)
				}
			}
		}
		summarizeFeed(t, db, ledger.FeedOptions{IsOrdered: true, Until: whole.Timestamp}, wholeKeyCount, false).requireWholeTransaction(t, whole.TransactionID)
	})
}

func TestSmallCacheNeitherSlowsFeedNorSplitsTransactions(t *testing.T) {
	const commitCount, keyCount = 10, 100
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		writer := database.OpenInstance().DB
		var last ledger.Commit
		for index := range commitCount {
			last = putValues(t, writer, strings.Repeat("k", index+1), keyCount, 4200)
		}
		for _, cacheSize := range []int{0, 4 << 10, 48 << 20} {
			for _, isOrdered := range []bool{false, true} {
				reader := database.OpenInstance(ledger.WithCacheSize(cacheSize))
				reader.SetProfile(faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond})
				startedAt := time.Now()
				summary := summarizeFeed(t, reader.DB, ledger.FeedOptions{IsOrdered: isOrdered, Until: last.Timestamp}, commitCount*keyCount, false)
				if duration := time.Since(startedAt); duration > 3*time.Second {
					t.Errorf("cacheSize=%d isOrdered=%t: the feed took %v, expected at most 3 s", cacheSize, isOrdered, duration)
				}
				if isOrdered {
					summary.requireWholeTransaction(t, last.TransactionID)
				}
			}
		}
	})
}
