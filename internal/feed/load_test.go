package feed_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
)

const maxLoadedBatchSize = 20 << 20

// summarizeLoadedFeed loads 32 MiB at timestamp, in transactions of two distant keys, and follows them with an ordered feed.
func summarizeLoadedFeed(t *testing.T, timestamp ledger.Timestamp, valueSize int, restarts bool) feedSummary {
	t.Helper()
	records := make([]admin.Record, 32<<20/valueSize)
	for index := range records {
		number := index % (len(records) / 2)
		version := admin.Version{Value: make([]byte, valueSize), Timestamp: timestamp, TransactionID: ledger.TransactionID{1, byte(number), byte(number >> 8)}}
		records[index] = admin.Record{Key: formatKey(index), Versions: []admin.Version{version}}
	}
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
