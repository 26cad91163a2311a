package feed_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const maxLoadedBatchSize = 20 << 20

// newLoadedRecords returns 32 MiB at timestamp, in transactions of two distant keys.
func newLoadedRecords(timestamp ledger.Timestamp, valueSize int) []admin.Record {
	records := make([]admin.Record, 32<<20/valueSize)
	for index := range records {
		number := index % (len(records) / 2)
		version := admin.Version{Value: make([]byte, valueSize), Timestamp: timestamp, TransactionID: ledger.TransactionID{1, byte(number), byte(number >> 8)}}
		records[index] = admin.Record{Key: formatKey(index), Versions: []admin.Version{version}}
	}
	return records
}

// summarizeLoadedFeed loads newLoadedRecords, and follows them with an ordered feed.
func summarizeLoadedFeed(t *testing.T, timestamp ledger.Timestamp, valueSize int, restarts bool) feedSummary {
	t.Helper()
	records := newLoadedRecords(timestamp, valueSize)
	db := loadRecords(t, records)
	options := ledger.FeedOptions{IsOrdered: true, Until: ledger.Timestamp(time.Now().UnixMicro())}
	return summarizeFeed(t, db, options, len(records), restarts)
}

func TestOrderedFeedDividesLoadWithTransactionIDs(t *testing.T) {
	for _, test := range []struct {
		timestamp ledger.Timestamp
		valueSize int
		restarts  bool
	}{{0, 4000, false}, {0, 256 << 10, true}, {1000, 4000, true}, {1000, 256 << 10, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				maxSize := 5 << 20
				if test.restarts {
					maxSize = maxLoadedBatchSize // A new feed keeps the remainder of the timestamp whole.
				}
				if size := summarizeLoadedFeed(t, test.timestamp, test.valueSize, test.restarts).maxBatchSize; size > maxSize {
					t.Errorf("maxBatchSize=%d, expected at most %d", size, maxSize)
				}
			})
		})
	}
}

func TestOrderedFeedDividesLoadAfterLoadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		summary := summarizeLoadedFeed(t, ledger.Timestamp(time.Now().Add(time.Second).UnixMicro()), 4000, false)
		if summary.maxBatchSize > maxLoadedBatchSize {
			t.Errorf("maxBatchSize=%d, expected at most %d", summary.maxBatchSize, maxLoadedBatchSize)
		}
	})
}

// A load by version 0.4 or earlier has not stored its last timestamp.
func TestOrderedFeedDividesLoadOfEarlierVersionAfterLoadTime(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "ordered-batch-holds-whole-load")
	synctest.Test(t, func(t *testing.T) {
		records := newLoadedRecords(ledger.Timestamp(time.Now().Add(time.Second).UnixMicro()), 4000)
		db := loadRecords(t, records)
		partitions := engine.UnwrapHandle(db).GetResolver().Partitions
		_, err := storeio.ListObject[uint64]{
			Client: partitions.Store, Name: partitions.Directory.Names.GetLastLoadedTimestampName(), Kind: codec.KindImport, PutItem: (*codec.Encoder).PutUint, GetItem: (*codec.Decoder).GetUint,
		}.UpdateItems(t.Context(), func([]uint64) []uint64 { return nil })
		requireNoError(t, err)
		summary := summarizeFeed(t, db, ledger.FeedOptions{IsOrdered: true, Until: ledger.Timestamp(time.Now().UnixMicro())}, len(records), false)
		if summary.maxBatchSize > maxLoadedBatchSize {
			expectation.Errorf("maxBatchSize=%d, expected at most %d", summary.maxBatchSize, maxLoadedBatchSize)
		}
	})
}
