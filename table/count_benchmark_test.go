package table_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// BenchmarkCount times calls of a new instance under the standard profile, on one org with 200 or 200,000 records. Run it with -benchtime 1x.
func BenchmarkCount(b *testing.B) {
	org, linux := table.Query{Prefix: tuple.Tuple{getOrg(0)}}, table.Query{Prefix: tuple.Tuple{"linux"}}
	for _, recordCount := range []int{200, 200_000} {
		s, database := newCountedSchema("tag"), ledgertest.NewDatabase(b)
		loader := database.OpenInstance()
		newSchema("tag").insertAgents(b, loader.DB, recordCount, 1)
		requireSuccess(b, loader.Close(b.Context()))
		measureCall := func(name string, call func(context.Context, *ledger.DB) error) {
			b.Run(fmt.Sprintf("%s/%d", name, recordCount), func(b *testing.B) {
				for range b.N {
					b.StopTimer()
					instance := database.OpenInstance()
					requireSuccess(b, table.RegisterTable(b.Context(), instance.DB, s.agents))
					instance.SetProfile(faultstore.GetStandardProfile())
					before := instance.GetRequestCounts()
					b.StartTimer()
					requireSuccess(b, call(b.Context(), instance.DB))
					b.StopTimer()
					after := instance.GetRequestCounts()
					b.ReportMetric(float64(after.GetCount-before.GetCount), "GETs")
					b.ReportMetric(float64(after.PutCount-before.PutCount), "PUTs")
					requireSuccess(b, instance.Close(b.Context()))
				}
			})
		}
		measureCount := func(name string, getCount func(context.Context, *ledger.DB) (int64, error)) {
			measureCall(name, func(ctx context.Context, db *ledger.DB) error {
				count, err := getCount(ctx, db)
				if err == nil && count != int64(recordCount) {
					return fmt.Errorf("count=%d, expected %d", count, recordCount)
				}
				return err
			})
		}
		measureCount("index-scan", func(ctx context.Context, db *ledger.DB) (int64, error) {
			records, err := collectRecords(s.byTag.ScanRecords(ctx, db, linux))
			return int64(len(records)), err
		})
		measureCount("index-count", func(ctx context.Context, db *ledger.DB) (int64, error) { return s.byTag.CountRange(ctx, db, linux) })
		measureCount("table-count", func(ctx context.Context, db *ledger.DB) (int64, error) { return s.agents.CountRange(ctx, db, org) })
		measureCall("build", func(ctx context.Context, db *ledger.DB) error {
			return s.countByOrg.BuildIndex(ctx, db, table.BuildOptions{RefuseOlderWriters: true})
		})
		measureCount("total", func(ctx context.Context, db *ledger.DB) (int64, error) {
			return s.countByOrg.LoadTotal(ctx, db, getOrg(0))
		})
		measureCall("insert", func(_ context.Context, db *ledger.DB) error {
			return getError(commitWrites(b, db, func(tx *ledger.Tx) { s.agents.PutRecord(tx, agentKey{getOrg(0), -1}, agent{}) }))
		})
		measureCall("verify", func(ctx context.Context, db *ledger.DB) error { return getError(s.agents.VerifyIndexes(ctx, db)) })
	}
}

// BenchmarkContendedTotals runs 256 writers on 4 peers under the standard profile. All add to the same total of each count,
// and an empty index between two counts gives each a partition of its own. Run it with -benchtime 8000x.
func BenchmarkContendedTotals(b *testing.B) {
	const writerCount, peerCount = 256, 4
	for aggregateCount := range 4 {
		b.Run(fmt.Sprint("counts=", aggregateCount), func(b *testing.B) {
			database, agents := ledgertest.NewDatabase(b), newSchema().agents
			for number := range aggregateCount {
				table.DeclareCount[string](agents, fmt.Sprint("count-", number), table.OnKeyField("Org"))
				table.DeclareIndex[string](agents, fmt.Sprint("empty-", number), table.OnField("Name"), table.WithoutZeroValue())
			}
			load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, agents)
			defer load.Close()
			requireSuccess(b, load.CreateDatabase(b.Context(), database.GetStore()))
			peers, latencies := database.OpenPeers(peerCount), make([]time.Duration, b.N)
			for _, peer := range peers {
				peer.SetProfile(faultstore.GetStandardProfile())
			}
			b.ResetTimer()
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for number := writer; number < b.N; number += writerCount {
						startedAt := time.Now()
						if _, err := commitWrites(b, peers[writer%peerCount].DB, func(tx *ledger.Tx) { agents.InsertRecord(tx, agentKey{"acme", number}, agent{}) }); err != nil {
							b.Error(err)
							return
						}
						latencies[number] = time.Since(startedAt)
					}
				})
			}
			writers.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
			b.ReportMetric(float64(latencies[b.N/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(latencies[b.N*99/100].Milliseconds()), "p99-ms")
		})
	}
}

// BenchmarkTotalRead measures the CPU time of a read, for a value with as many stripes as its records can have.
func BenchmarkTotalRead(b *testing.B) {
	for _, recordCount := range []int{1, 64, 200_000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			database, numbers := ledgertest.NewDatabase(b), table.NewTable[int, int]("numbers")
			all := table.DeclareCount[struct{}](numbers, "all")
			load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, numbers)
			defer load.Close()
			for key := range recordCount {
				requireSuccess(b, numbers.StageRecord(load, key, 0))
			}
			requireSuccess(b, load.CreateDatabase(b.Context(), database.GetStore()))
			db := database.OpenInstance().DB
			for b.Loop() {
				requireResult(all.LoadTotal(b.Context(), db, struct{}{}))(b)
			}
		})
	}
}
