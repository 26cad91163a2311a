//go:build !race

package table_test

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Each large record is an object of its own, so the GETs before the first of them show how many the scan holds.
func TestIndexScanOfLargeRecordsAfterSmallOnesHasBoundedPages(t *testing.T) {
	const smallCount, largeCount, largeSize, maxPageSize = 3000, 300, 512 << 10, 96 << 20
	records := table.NewTable[int, string]("records")
	recordsByKey := table.NewIndex(records, "key", func(key int, _ string) int { return key }, table.WithPagination())
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		writer := d.openDatabase()
		putRecords := func(start, count int, value string) {
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) {
				for key := start; key < start+count; key++ {
					records.ReplaceRecord(tx, key, value)
				}
			}))(t)
		}
		for start := 0; start < smallCount; start += 1000 {
			putRecords(start, 1000, "small")
		}
		for start := smallCount; start < smallCount+largeCount; start += 20 {
			putRecords(start, 20, strings.Repeat("x", largeSize))
		}
		reader := d.database.OpenInstance()
		for record, err := range recordsByKey.ScanRecords(t.Context(), reader.DB, table.Query{}) {
			if requireSuccess(t, err); record.Key < smallCount {
				continue
			}
			if size := reader.GetRequestCounts().GetCount * largeSize; size > maxPageSize+50*largeSize { // The other GETs are of heads and nodes.
				t.Errorf("the scan has loaded about %d MiB before its first large record, expected at most %d", size>>20, maxPageSize>>20)
			}
			break
		}
	})
}

// heapSampler measures the live heap after about every sampleInterval-th GET or large record.
type heapSampler struct{ peakSize atomic.Int64 }

const sampleInterval = 29

func getLiveHeapSize() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (s *heapSampler) sampleHeap() { s.peakSize.Store(max(s.peakSize.Load(), getLiveHeapSize())) }

// watchStore samples until ctx ends, while all goroutines wait, so that no sample has their garbage.
func (s *heapSampler) watchStore(ctx context.Context, store *faultstore.Store) {
	for sampledCount := int64(0); background.SleepFor(ctx, roundTrip) == nil; {
		if synctest.Wait(); store.GetCounts().GetCount >= sampledCount+sampleInterval {
			sampledCount = store.GetCounts().GetCount
			s.sampleHeap()
		}
	}
}

func (s *heapSampler) countRecords(t *testing.T, records iter.Seq2[table.Record[agentKey, []byte], error]) (count int) {
	for record, err := range records {
		if requireSuccess(t, err); len(record.Value) > 1 && count%sampleInterval == 0 {
			s.sampleHeap()
		}
		count++
	}
	return count
}

// The large records have 384 MiB. Up to four transactions of a job run at once, with 16 MiB of values each.
func TestOperationsOnLargeRecordsAfterSmallOnesHoldBoundedMemory(t *testing.T) {
	const smallCount, largeCount, maxGrowth = 1500, 384, 160 << 20
	declareTable := func() (*table.Table[agentKey, []byte], *table.Index[int, agentKey, []byte]) {
		records := table.NewTableWithCodec[agentKey]("records", table.BytesCodec[[]byte]{}, table.InGroup(Orgs))
		return records, table.NewIndex(records, "number", func(key agentKey, _ []byte) int { return key.Number })
	}
	records, byNumber := declareTable()
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		writer, org := d.openDatabase(), getOrg(0)
		orgRecords, sampler := table.Query{Prefix: tuple.Tuple{org}}, new(heapSampler)
		putRecords := func(start, count, size int) ledger.Commit {
			return requireResult(commitWrites(t, writer, func(tx *ledger.Tx) {
				for number := start; number < start+count; number++ {
					records.ReplaceRecord(tx, agentKey{org, number}, make([]byte, size))
				}
			}))(t)
		}
		withoutLarge, withLarge := putRecords(0, smallCount, 1), ledger.Commit{}
		for start := smallCount; start < smallCount+largeCount; start += 12 {
			withLarge = putRecords(start, 12, ledger.MaxValueSize)
		}
		measureOperation := func(name string, run func(db *ledger.DB)) {
			sampler.peakSize.Store(0)
			store := faultstore.NewStore(d.database.GetStore(), fixedLatency, 1)
			defer store.Close()
			db := requireResult(ledger.OpenDatabase(t.Context(), store))(t)
			initialSize := getLiveHeapSize()
			startedAt := time.Now()
			func() {
				defer db.Close(t.Context())
				var watcher sync.WaitGroup
				defer watcher.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				watcher.Go(func() { sampler.watchStore(ctx, store) })
				run(db)
			}()
			t.Logf("%s: %d MiB, %d GETs, %v", name, (sampler.peakSize.Load()-initialSize)>>20, store.GetCounts().GetCount, time.Since(startedAt))
			if growth := sampler.peakSize.Load() - initialSize; growth > maxGrowth {
				t.Errorf("%s: the live heap has grown by %d MiB, expected at most %d", name, growth>>20, maxGrowth>>20)
			}
		}
		requireCount := func(count, expected int) {
			if t.Helper(); count != expected {
				t.Fatalf("count=%d, expected %d", count, expected)
			}
		}
		requireStoredCount := func(expected int) {
			t.Helper()
			requireCount(int(requireResult(byNumber.CountRange(t.Context(), writer, table.Query{}))(t)), expected)
		}
		restoreParent := func(db *ledger.DB, jobID string, commit ledger.Commit) {
			requireResult(Orgs.RestoreParent(t.Context(), db, org, commit.Timestamp, table.RestoreOptions{JobID: jobID, Tables: []table.Declaration{records}}))(t)
		}
		measureOperation("scan of the group", func(db *ledger.DB) {
			requireCount(sampler.countRecords(t, records.ScanRecords(t.Context(), db, table.Query{})), smallCount+largeCount)
		})
		measureOperation("short scan of the index", func(db *ledger.DB) {
			requireCount(sampler.countRecords(t, byNumber.ScanRecords(t.Context(), db, table.Query{Reverse: true, Limit: 256})), 256)
		})
		measureOperation("restore that deletes", func(db *ledger.DB) { restoreParent(db, "without-large", withoutLarge) })
		requireStoredCount(smallCount)
		measureOperation("restore that inserts", func(db *ledger.DB) { restoreParent(db, "with-large", withLarge) })
		requireStoredCount(smallCount + largeCount)
		measureOperation("one deletion", func(db *ledger.DB) {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) { records.DeleteRange(tx, orgRecords) }))(t)
		})
		requireStoredCount(0)
		restoreParent(writer, "after-deletion", withLarge)
		records, byNumber = declareTable()
		bySize := table.NewIndex(records, "size", func(_ agentKey, value []byte) int { return len(value) })
		measureOperation("build", func(db *ledger.DB) { requireSuccess(t, bySize.BuildIndex(t.Context(), db, table.BuildOptions{})) })
		measureOperation("verification", func(db *ledger.DB) {
			report := requireResult(records.VerifyIndexes(t.Context(), db))(t)
			requireCount(int(report.FaultCount), 0)
			requireCount(int(report.EntryCount), 2*(smallCount+largeCount))
		})
		measureOperation("deletion in batches", func(db *ledger.DB) { requireSuccess(t, records.DeleteRangeInBatches(t.Context(), db, orgRecords)) })
		requireStoredCount(0)
	})
}

func TestMultivaluedIndexFetchesLargeRecordOncePerPage(t *testing.T) {
	const recordCount, tagCount, maxGetCount = 8, 500, 400
	records := table.NewTable[int, []int]("records")
	byTag := table.NewMultivaluedIndex(records, "tag", func(_ int, tags []int) []int { return tags }, table.WithPagination())
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		var tags []int
		for tag := range tagCount {
			tags = append(tags, 1e10+tag)
		}
		writer := d.openDatabase()
		for key := range recordCount {
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) { records.InsertRecord(tx, key, tags) }))(t)
		}
		reader, entryCount := d.openInstance(fixedLatency), 0
		for record, err := range byTag.ScanRecords(t.Context(), reader.DB, table.Query{}) {
			if requireSuccess(t, err); record.Key != entryCount%recordCount || !slices.Equal(record.Value, tags) {
				t.Fatalf("entry %d has record %d with %d tags, expected record %d with %d", entryCount, record.Key, len(record.Value), entryCount%recordCount, tagCount)
			}
			entryCount++
		}
		report := requireResult(records.VerifyIndexes(t.Context(), reader.DB))(t)
		getCount := reader.GetRequestCounts().GetCount
		if t.Logf("getCount=%d", getCount); entryCount != recordCount*tagCount || report.FaultCount > 0 || getCount > maxGetCount {
			t.Errorf("entryCount=%d faultCount=%d getCount=%d, expected %d, 0 and at most %d", entryCount, report.FaultCount, getCount, recordCount*tagCount, maxGetCount)
		}
	})
}
