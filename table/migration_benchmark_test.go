package table_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// getScatteredAgent returns a record of about 200 bytes. Consecutive numbers are far apart in the table and in the index of names.
func getScatteredAgent(number, orgCount int) (agentKey, agent) {
	random := rand.NewPCG(uint64(number), 0)
	return agentKey{getOrg(number * 7919 % orgCount), int(random.Uint64() >> 1)}, agent{
		Name: fmt.Sprintf("%016x@example.test", random.Uint64()), Region: fmt.Sprint("region-", random.Uint64()%20),
		Tags: []string{fmt.Sprintf("%050x", random.Uint64()), fmt.Sprintf("%050x", random.Uint64())},
	}
}

// splitOrgs gives each of the orgs, which share a partition, its own.
func splitOrgs(t testing.TB, db *ledger.DB, orgCount int) {
	partitions := engine.UnwrapHandle(db).GetResolver().Partitions
	var starts []string
	for org := range orgCount {
		starts = append(starts, Orgs.GetParentBoundary(getOrg(org)))
	}
	slices.Sort(starts)
	for separators := range slices.Chunk(starts, 500) {
		view := requireResult(partitions.LoadHead(t.Context(), separators[0], partitions.RequireFresh()))(t)
		requireSuccess(t, partitions.Maintenance.SplitHead(t.Context(), view, separators))
	}
}

// copyingStore drops the spare capacity of bodies, so that a memory store retains only the bytes that were put.
type copyingStore struct{ objectstore.Store }

func (s copyingStore) PutObject(ctx context.Context, name string, body []byte, eTag objectstore.ETag) (objectstore.ETag, error) {
	return s.Store.PutObject(ctx, name, slices.Clone(body), eTag)
}

// runPeriodically calls work at each interval until stop is called.
func runPeriodically(interval time.Duration, work func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var calls sync.WaitGroup
	calls.Go(func() {
		for background.SleepFor(ctx, interval) == nil {
			calls.Go(work)
		}
	})
	return func() {
		cancel()
		calls.Wait()
	}
}

// BenchmarkMigration times a bulk load, pages of parents and index builds in real time, under the
// standard store profile, each on a new instance. Run it with -benchtime 1x, -records and -orgs.
func BenchmarkMigration(b *testing.B) {
	agentCount, orgCount := *scaleRecordCount, *scaleOrgCount
	plans := table.NewTable[string, string]("plans", table.InGroup(Orgs))
	var store *faultstore.Store
	var mutex sync.Mutex
	loadDatabase := func(b *testing.B, s schema, stagerCount int) {
		mutex.Lock()
		store = faultstore.NewStore(copyingStore{memstore.NewStore()}, faultstore.GetStandardProfile(), 1)
		runtime.GC()
		mutex.Unlock()
		b.Cleanup(store.Close)
		load := table.NewBulkLoad(table.BulkLoadOptions{JobID: jobtest.NewID()}, plans, s.agents)
		defer load.Close()
		var stagers sync.WaitGroup
		for first := range stagerCount {
			stagers.Go(func() {
				for number := first; number < agentCount; number += stagerCount {
					key, value := getScatteredAgent(number, orgCount)
					if number < orgCount {
						_ = plans.StageRecord(load, getOrg(number), "gold")
					}
					_ = s.agents.StageRecord(load, key, value) // CreateDatabase returns the first error.
				}
			})
		}
		stagers.Wait()
		requireSuccess(b, load.CreateDatabase(b.Context(), store))
	}
	openDatabase := func(b *testing.B) *ledger.DB {
		db := requireResult(ledger.OpenDatabase(b.Context(), store))(b)
		b.Cleanup(func() { db.Close(context.Background()) })
		return db
	}
	measureCall := func(name string, call func()) {
		before, startedAt := store.GetCounts(), time.Now()
		call()
		after := store.GetCounts()
		fmt.Printf("%-44s %7.2f s %8d GET %7d PUT\n", name, time.Since(startedAt).Seconds(), after.GetCount-before.GetCount, after.PutCount-before.PutCount)
	}

	for _, stagerCount := range []int{1, 4} {
		b.Run(fmt.Sprint("load/goroutines=", stagerCount), func(b *testing.B) {
			var maxSize int64
			stop := runPeriodically(20*time.Millisecond, func() {
				samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
				mutex.Lock()
				defer mutex.Unlock()
				metrics.Read(samples)
				maxSize = max(maxSize, int64(samples[0].Value.Uint64())-store.GetCounts().PutBytes)
			})
			loadDatabase(b, newSchema("name", "placement"), stagerCount)
			stop()
			b.ReportMetric(float64(agentCount)/b.Elapsed().Seconds(), "records/s")
			b.ReportMetric(float64(maxSize>>20), "live-MiB")
			b.ReportMetric(float64(store.GetCounts().PutCount), "PUTs")
		})
	}
	b.Run("pages", func(b *testing.B) {
		loadDatabase(b, newSchema(), 4)
		for _, partitionCount := range []int{1, orgCount} {
			if db := openDatabase(b); partitionCount > 1 {
				splitOrgs(b, db, orgCount)
				requireSuccess(b, db.Close(b.Context()))
			}
			query := table.Query{Limit: min(orgCount, ledger.MaxPageSize)}
			var page table.Page[string, string]
			db := openDatabase(b)
			measureCall(fmt.Sprint("LoadRange, partitions=", partitionCount), func() { page.Records = requireResult(plans.LoadRange(b.Context(), db, query))(b) })
			recordCount, db := len(page.Records), openDatabase(b)
			measureCall(fmt.Sprint("ListPage, partitions=", partitionCount), func() { page = requireResult(plans.ListPage(b.Context(), db, query, ""))(b) })
			if recordCount != query.Limit || len(page.Records) != query.Limit {
				b.Fatalf("the pages have %d and %d records, expected %d", recordCount, len(page.Records), query.Limit)
			}
		}
	})
	for _, name := range []string{"staged name", "placement"} {
		for _, partitionCount := range []int{1, orgCount} {
			b.Run(fmt.Sprint("build/", name, "/partitions=", partitionCount), func(b *testing.B) {
				loadDatabase(b, newSchema(), 4)
				if db := openDatabase(b); partitionCount > 1 {
					splitOrgs(b, db, orgCount)
					requireSuccess(b, db.Close(b.Context()))
				}
				s, builder, writer := newSchema(name), openDatabase(b), openDatabase(b)
				var latencies []time.Duration
				stop := runPeriodically(time.Second/20, func() {
					key, value := getScatteredAgent(rand.IntN(agentCount), orgCount)
					value.Name, value.Revision = fmt.Sprintf("%016x", rand.Uint64()), 1
					startedAt := time.Now()
					if err := s.putAgent(b, writer, key, value); err != nil {
						b.Error(err)
					}
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(startedAt).Round(time.Millisecond))
				})
				measureCall(b.Name(), func() {
					defer stop()
					if s.byName != nil {
						requireSuccess(b, s.buildNameIndex(b.Context(), builder))
					} else {
						requireSuccess(b, s.byPlacement.BuildIndex(b.Context(), builder, table.BuildOptions{}))
					}
				})
				slices.Sort(latencies)
				fmt.Printf("updates meanwhile: p50 %v, p99 %v\n", latencies[len(latencies)/2], latencies[len(latencies)*99/100])
				entryCount, scan := 0, read.Scan{Keys: keyrange.ForPrefix(table.GetEntryPrefix(1))}
				requireSuccess(b, engine.UnwrapHandle(builder).GetReader().ScanEntries(b.Context(), scan, read.Options{}, func(tree.Entry) bool { entryCount++; return true }))
				if entryCount != agentCount {
					b.Fatalf("entryCount=%d, expected %d", entryCount, agentCount)
				}
			})
		}
	}
}
