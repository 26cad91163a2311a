package feed_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

var isMeasuring = flag.Bool("feed.measure", false, "print the costs of docs/benchmarks/task-costs.md")

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func formatKey(index int) string { return fmt.Sprintf("key/%08d", index) }

// loadDatabase returns recordCount values of 128 bytes in partitionCount partitions.
func loadDatabase(t *testing.T, partitionCount, recordCount int) *ledgertest.Database {
	var boundaries []string
	size := recordCount / partitionCount
	for index := 1; index < partitionCount; index++ {
		boundaries = append(boundaries, formatKey(index*size))
	}
	plan, err := admin.NewLoadPlan(boundaries, 0)
	requireNoError(t, err)
	database := ledgertest.NewDatabase(t)
	for partitionIndex := range partitionCount {
		requireNoError(t, plan.LoadPartition(t.Context(), database.GetStore(), partitionIndex, func(yield func(admin.Record) bool) {
			for index := range size {
				if !yield(admin.Record{Key: formatKey(partitionIndex*size + index), Versions: []admin.Version{{Value: make([]byte, 128)}}}) {
					return
				}
			}
		}))
	}
	requireNoError(t, plan.CreateDatabase(t.Context(), database.GetStore()))
	return database
}

func writeKeys(t *testing.T, db *ledger.DB, indexes ...int) ledger.Timestamp {
	commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		for _, index := range indexes {
			tx.PutValue(formatKey(index), make([]byte, 128))
		}
		return nil
	})
	requireNoError(t, err)
	return commit.Timestamp
}

func runMeasurement(t *testing.T, name string, measure func(*testing.T)) {
	if !*isMeasuring {
		t.Skip("needs -feed.measure")
	}
	t.Run(name, func(t *testing.T) { synctest.Test(t, measure) })
}

func TestMeasureCatchingUp(t *testing.T) {
	for _, recordCount := range []int{500_000, 5_000_000} {
		runMeasurement(t, fmt.Sprint("records=", recordCount), func(t *testing.T) {
			database := loadDatabase(t, 10, recordCount)
			writer, indexes := database.OpenInstance().DB, rand.New(rand.NewPCG(1, 1)).Perm(recordCount)
			options := ledger.FeedOptions{Until: writeKeys(t, writer, 0)}
			for _, changeCount := range []int{100, 10_000, 200_000} {
				options.After = options.Until
				for chunk := range slices.Chunk(indexes[:changeCount], 1000) {
					time.Sleep(time.Second)
					options.Until = writeKeys(t, writer, chunk...)
				}
				for _, options.IsOrdered = range []bool{false, true} {
					reader := database.OpenInstance()
					reader.SetProfile(faultstore.GetStandardProfile())
					startedAt, initial, deliveredCount := time.Now(), reader.GetRequestCounts(), 0
					for batch, err := range reader.FollowChanges(t.Context(), ledger.Query{}, options) {
						requireNoError(t, err)
						deliveredCount += len(batch.Changes)
					}
					if deliveredCount != changeCount {
						t.Errorf("deliveredCount=%d, expected %d", deliveredCount, changeCount)
					}
					t.Logf("changes=%d ordered=%t: %v, %d GETs", changeCount, options.IsOrdered, time.Since(startedAt), reader.GetRequestCounts().GetCount-initial.GetCount)
				}
			}
		})
	}
}

func TestMeasureIdlePartitions(t *testing.T) {
	const partitionCount, changeCount, changeInterval = 1800, 100, 10 * time.Second
	for _, peerCount := range []int{0, 6} {
		runMeasurement(t, fmt.Sprint("peers=", peerCount), func(t *testing.T) {
			database, random := loadDatabase(t, partitionCount, 10*partitionCount), rand.New(rand.NewPCG(1, 1))
			instances := []*ledgertest.Instance{database.OpenInstance(), database.OpenInstance()}
			for _, peer := range database.OpenPeers(peerCount) {
				instances = slices.Insert(instances, 0, peer.Instance)
			}
			countRequests := func() (getCount, putCount float64) {
				for _, instance := range instances {
					counts := instance.GetRequestCounts()
					getCount, putCount = getCount+float64(counts.GetCount), putCount+float64(counts.PutCount+counts.ListCount)
				}
				return getCount, putCount
			}
			for _, instance := range instances {
				instance.SetProfile(faultstore.GetStandardProfile())
			}
			ctx, cancel := context.WithCancel(t.Context())
			var lags []time.Duration
			var consumer sync.WaitGroup
			consumer.Go(func() {
				for batch, err := range instances[0].FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{StartsNow: true}) {
					if err != nil && ctx.Err() == nil {
						t.Error(err)
					}
					for _, change := range batch.Changes {
						lags = append(lags, time.Since(change.Timestamp.GetTime()))
					}
				}
			})
			time.Sleep(changeInterval)
			initialGetCount, initialPutCount := countRequests()
			startedAt := time.Now()
			for range changeCount {
				writeKeys(t, instances[1].DB, random.IntN(10*partitionCount))
				time.Sleep(changeInterval)
			}
			getCount, putCount := countRequests()
			cancel()
			if consumer.Wait(); len(lags) != changeCount {
				t.Fatalf("the feed has %d changes, expected %d", len(lags), changeCount)
			}
			seconds := time.Since(startedAt).Seconds()
			t.Logf("%.1f GETs and %.2f PUTs per second, longest lag %v", (getCount-initialGetCount)/seconds, (putCount-initialPutCount)/seconds, slices.Max(lags))
		})
	}
}
