package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var (
	reclaimedMarker = codec.SealEnvelope(codec.KindReclaimed, nil)
	largeValue      = bytes.Repeat([]byte("large "), 1000)
)

// useSmallThresholds makes a few writes flush, split and store values separately.
func useSmallThresholds(c *config.Config) {
	c.FlushSize, c.ResidentSize, c.LeafSize, c.NodeBufferSize, c.MaxFanout, c.MaxRootFanout = 256, 64, 128, 128, 3, 2
	c.SplitRequestCount, c.SplitEntryCount, c.DirectoryPageSize, c.MaxInlineValueSize = 12, 8, 4, 64
	c.Logger = slog.New(slog.DiscardHandler)
}

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSlowStore returns a store with the standard latency and faults, for synctest.
func newSlowStore(t *testing.T, seed uint64) objectstore.Store {
	return newSlowConnection(t, memstore.NewStore(), seed)
}

func newSlowConnection(t *testing.T, target objectstore.Store, seed uint64) objectstore.Store {
	store := faultstore.NewStore(target, faultstore.GetStandardProfile(), seed)
	t.Cleanup(store.Close)
	return &retryingLister{store}
}

// retryingLister keeps the lost requests of the standard profile away from listObjects.
type retryingLister struct{ objectstore.Store }

func (s *retryingLister) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	for {
		if page, err := s.Store.ListObjects(ctx, prefix, token); err == nil || ctx.Err() != nil {
			return page, err
		}
	}
}

// interceptedStore is one instance's connection to a store.
type interceptedStore struct {
	objectstore.Store
	// beforePut, if set, can delay or fail a PUT.
	beforePut                     func(name string, body []byte) error
	getCount, putCount, listCount atomic.Int64
}

var errDisconnected = errors.New("the instance is disconnected")

func (s *interceptedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	s.getCount.Add(1)
	return s.Store.GetObject(ctx, name, cachedETag)
}

func (s *interceptedStore) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	s.listCount.Add(1)
	return s.Store.ListObjects(ctx, prefix, token)
}

func (s *interceptedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if s.beforePut != nil {
		if err := s.beforePut(name, body); err != nil {
			return objectstore.NoETag, err
		}
	}
	s.putCount.Add(1)
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

func isWriteOnceObject(name string) bool { return strings.Contains(name, "/objects/") }

func openDatabase(t testing.TB, store objectstore.Store, options ...ledger.Option) *ledger.DB {
	t.Helper()
	db, err := ledger.OpenDatabase(t.Context(), store, options...)
	mustSucceed(t, err)
	t.Cleanup(func() { killInstance(db) })
	return db
}

// killInstance stops db without letting it finish its background work.
func killInstance(db *ledger.DB) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = db.Close(ctx)
}

func putValue(ctx context.Context, db *ledger.DB, key string, value []byte) (ledger.Commit, error) {
	return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.PutValue(key, value)
		return nil
	})
}

func mustPutValue(t testing.TB, db *ledger.DB, key string, value []byte) ledger.Commit {
	t.Helper()
	commit, err := putValue(t.Context(), db, key, value)
	mustSucceed(t, err)
	return commit
}

func listObjects(t testing.TB, store objectstore.Store) (objects []objectstore.ObjectInfo) {
	t.Helper()
	for token := ""; ; {
		page, err := store.ListObjects(t.Context(), "", token)
		mustSucceed(t, err)
		if objects, token = append(objects, page.Objects...), page.NextToken; token == "" {
			return objects
		}
	}
}

func verifyDatabase(t testing.TB, store objectstore.Store) admin.VerifyReport {
	t.Helper()
	report, err := admin.VerifyDatabase(t.Context(), store, admin.VerifyOptions{})
	if err != nil || len(report.Faults) > 0 {
		t.Fatalf("VerifyDatabase: faults=%v err=%v", report.Faults, err)
	}
	return report
}

// countGarbage returns the count of nodes and values that are stored and unreachable.
func countGarbage(t testing.TB, store objectstore.Store) int64 {
	t.Helper()
	report := verifyDatabase(t, store)
	count := -report.NodeCount - report.ValueCount
	for _, object := range listObjects(t, store) {
		if isWriteOnceObject(object.Name) && object.Size > int64(len(reclaimedMarker)) {
			count++
		}
	}
	return count
}

func exportDatabase(t testing.TB, db *ledger.DB, options admin.ExportOptions) string {
	t.Helper()
	var output strings.Builder
	_, err := admin.ExportRecords(t.Context(), db, &output, options)
	mustSucceed(t, err)
	return output.String()
}

// databaseIDPattern matches the ID, the inherited state and the lineage in a header. Its group has the fields between them.
var databaseIDPattern = regexp.MustCompile(`,"database_id":"[0-9a-f]{16}"([^}]*})(?:,"value(?:_base64)?":"[^"]*")*`)

// removeDatabaseID makes the exports of a database and of its restored copy comparable.
func removeDatabaseID(export string) string { return databaseIDPattern.ReplaceAllString(export, "$1") }

// getRecordLines returns an export without its header, which has the snapshot's timestamp.
func getRecordLines(export string) string {
	_, records, _ := strings.Cut(export, "\n")
	return records
}

func readHistory(t testing.TB, db *ledger.DB, key string) (entries []ledger.Entry) {
	t.Helper()
	for entry, err := range db.ScanHistory(t.Context(), key, ledger.HistoryQuery{}) {
		mustSucceed(t, err)
		entries = append(entries, entry)
	}
	return entries
}

// workload writes two keys and an append per transaction, from instances that it kills at random.
type workload struct {
	mutex sync.Mutex
	// acknowledged has the versions of the commits that returned success.
	acknowledged []ledger.Entry
}

func (w *workload) runWriters(t *testing.T, store objectstore.Store, seed uint64, duration time.Duration) {
	const writerCount = 4
	var writers sync.WaitGroup
	deadline := time.Now().Add(duration)
	for writer := range uint64(writerCount) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, writer))
			for time.Now().Before(deadline) {
				db, err := ledger.OpenDatabase(t.Context(), store, useSmallThresholds, ledger.WithStatusPlacement(ledger.StatusPlacement(writer%2)))
				if err != nil {
					t.Error(err)
					return
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(6*time.Second))))
				for ctx.Err() == nil {
					w.commitRandomWrites(ctx, db, random)
				}
				cancel()
				killInstance(db)
			}
		})
	}
	writers.Wait()
}

func (w *workload) commitRandomWrites(ctx context.Context, db *ledger.DB, random *rand.Rand) {
	// The keys contain the bytes that history keys escape.
	createKey := func() string {
		return fmt.Sprintf("%s/%d", []string{"a", "a\x00", "a\x00\x01", "b\xff"}[random.IntN(4)], random.IntN(12))
	}
	createValue := func() []byte { return fmt.Appendf(nil, "%0*d", 20+random.IntN(2)*100, random.Uint64()) }
	entries := []ledger.Entry{
		{Key: createKey(), Value: createValue(), Exists: true}, {Key: createKey() + "/deleted"}, {Key: "log/", Value: createValue(), Exists: true},
	}
	if random.IntN(2) == 0 {
		entries[1].Value, entries[1].Exists = createValue(), true
	}
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.PutValue(entries[0].Key, entries[0].Value)
		if tx.DeleteValue(entries[1].Key); entries[1].Exists {
			tx.PutValue(entries[1].Key, entries[1].Value)
		}
		tx.AppendValue(entries[2].Key, entries[2].Value)
		return nil
	})
	if err != nil {
		return
	}
	entries[2].Key = commit.GetAppendKey(entries[2].Key, 0)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range entries {
		entry.Timestamp, entry.TransactionID = commit.Timestamp, commit.TransactionID
		w.acknowledged = append(w.acknowledged, entry)
	}
}

// checkAcknowledged checks that every acknowledged version is in its key's history.
func (w *workload) checkAcknowledged(t *testing.T, db *ledger.DB) {
	t.Helper()
	const minVersionCount = 30
	if len(w.acknowledged) < minVersionCount {
		t.Fatalf("only %d versions were acknowledged", len(w.acknowledged))
	}
	histories := map[string]string{}
	for _, entry := range w.acknowledged {
		if histories[entry.Key] == "" {
			histories[entry.Key] = fmt.Sprint(readHistory(t, db, entry.Key))
		}
		if !strings.Contains(histories[entry.Key], fmt.Sprint(entry)) {
			t.Fatalf("the history of key %q lacks the version at %d", entry.Key, entry.Timestamp)
		}
	}
}

// repeatUntil calls work until done is closed.
func repeatUntil(done <-chan struct{}, work func()) {
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Second):
			work()
		}
	}
}

// startWriters runs w in the background. The channel is closed when it has ended.
func (w *workload) startWriters(t *testing.T, store objectstore.Store, seed uint64, duration time.Duration) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.runWriters(t, store, seed, duration)
	}()
	t.Cleanup(func() { <-done })
	return done
}
