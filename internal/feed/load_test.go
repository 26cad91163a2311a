package feed_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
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

// loadAsEarlierVersion is loadRecords for version 0.4 or earlier, which did not store the last timestamp of a load.
func loadAsEarlierVersion(t *testing.T, records []admin.Record) *ledger.DB {
	t.Helper()
	db := loadRecords(t, records)
	partitions := engine.UnwrapHandle(db).GetResolver().Partitions
	_, err := storeio.ListObject[uint64]{
		Client: partitions.Store, Name: partitions.Directory.Names.GetLastLoadedTimestampName(), Kind: codec.KindImport, PutItem: (*codec.Encoder).PutUint, GetItem: (*codec.Decoder).GetUint,
	}.UpdateItems(t.Context(), func([]uint64) []uint64 { return nil })
	requireNoError(t, err)
	return db
}

// summarizeEarlierLoad follows a load whose first rewrittenShare of the records has been rewritten since.
func summarizeEarlierLoad(t *testing.T, valueSize int, rewrittenShare float64) feedSummary {
	t.Helper()
	timestamp := ledger.Timestamp(time.Now().Add(time.Second).UnixMicro())
	records := newLoadedRecords(timestamp, valueSize)
	db := loadAsEarlierVersion(t, records)
	for batch := range slices.Chunk(records[:int(rewrittenShare*float64(len(records)))], ledger.MaxTransactionKeys) {
		_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			for _, record := range batch {
				tx.PutValue(record.Key, nil)
			}
			return nil
		})
		requireNoError(t, err)
	}
	return summarizeFeed(t, db, ledger.FeedOptions{IsOrdered: true, Until: timestamp}, len(records), false)
}

func TestOrderedFeedDividesLoadOfEarlierVersionAfterLoadTime(t *testing.T) {
	for _, test := range []struct {
		valueSize      int
		rewrittenShare float64
	}{{4000, 0}, {4000, 0.5}, {256 << 10, 0.5}} {
		synctest.Test(t, func(t *testing.T) {
			if size := summarizeEarlierLoad(t, test.valueSize, test.rewrittenShare).maxBatchSize; size > maxLoadedBatchSize {
				t.Errorf("%+v: maxBatchSize=%d, expected at most %d", test, size, maxLoadedBatchSize)
			}
		})
	}
}

func TestOrderedFeedDividesRewrittenLoadOfEarlierVersion(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "ordered-batch-holds-whole-load")
	synctest.Test(t, func(t *testing.T) {
		if size := summarizeEarlierLoad(t, 4000, 1).maxBatchSize; size > maxLoadedBatchSize {
			expectation.Errorf("maxBatchSize=%d, expected at most %d", size, maxLoadedBatchSize)
		}
	})
}

// A feed would divide concurrent commits if it took one of their versions for a loaded one.
func TestCommittedVersionDoesNotCountAsLoaded(t *testing.T) {
	const loadedTimestamp, keyCount = 1000, 500
	synctest.Test(t, func(t *testing.T) {
		var records []admin.Record
		for _, key := range []string{"deleted/00000", "kept", "rewritten/00000"} {
			records = append(records, admin.Record{Key: key, Versions: []admin.Version{{Value: []byte{1}, Timestamp: loadedTimestamp}}})
		}
		db := loadAsEarlierVersion(t, records)
		putValues(t, db, "rewritten", keyCount, 4000)
		_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.DeleteValue("deleted/00000")
			tx.PutValue("buffered", nil)
			return nil
		})
		requireNoError(t, err)
		time.Sleep(time.Minute)
		for key, expected := range map[string]uint64{"kept": loadedTimestamp, "rewritten/00000": 0, "rewritten/00250": 0, "deleted/00000": 0, "buffered": 0, "absent": 0} {
			timestamp, err := engine.UnwrapHandle(db).GetReader().FindLoadedTimestamp(t.Context(), []string{keyrange.UserNamespace + key})
			if requireNoError(t, err); timestamp != expected {
				t.Errorf("key=%q: timestamp=%d, expected %d", key, timestamp, expected)
			}
		}
	})
}
