package scenario_test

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

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var busyPartitionCount = flag.Int("busy-partitions", 600, "partitions of TestBackupOfBusyDatabaseFinishesAndStallsNoWriter")

func formatOrgKey(index int) string { return fmt.Sprintf("org/%06d", index) }

// newLoadedCluster returns a database with one partition for each formatOrgKey below partitionCount.
func newLoadedCluster(t *testing.T, partitionCount int) *cluster {
	var boundaries []string
	for index := 1; index < partitionCount; index++ {
		boundaries = append(boundaries, formatOrgKey(index))
	}
	store := memstore.NewStore()
	plan, err := admin.NewLoadPlan(boundaries, 0)
	requireNoError(t, err)
	for index := range plan.GetPartitionCount() {
		record := admin.Record{Key: formatOrgKey(index), Versions: []admin.Version{{Value: []byte("0")}}}
		requireNoError(t, plan.LoadPartition(t.Context(), store, index, slices.Values([]admin.Record{record})))
	}
	requireNoError(t, plan.CreateDatabase(t.Context(), store))
	return newCluster(t, store)
}

func TestBackupOfBusyDatabaseFinishesAndStallsNoWriter(t *testing.T) {
	const writerCount, maxLatency = 20, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, *busyPartitionCount)
		writers := c.openInstances(writerCount)
		measureCommits := func(phase string, run func()) {
			isRunning, stop := context.WithCancel(t.Context())
			latenciesByWriter, phaseStartedAt := make([][]time.Duration, writerCount), time.Now()
			var group sync.WaitGroup
			for index, writer := range writers {
				group.Go(func() {
					for random := rand.New(rand.NewPCG(uint64(index), uint64(len(phase)))); isRunning.Err() == nil; writer.ClearRequests() {
						startedAt := time.Now()
						write := putValues(formatOrgKey(random.IntN(*busyPartitionCount))+"=1", formatOrgKey(random.IntN(*busyPartitionCount))+"=1")
						if _, err := writer.RunTransaction(t.Context(), write); err != nil {
							t.Errorf("%s: %v", phase, err)
						}
						latenciesByWriter[index] = append(latenciesByWriter[index], time.Since(startedAt).Round(time.Millisecond))
					}
				})
			}
			run()
			stop()
			group.Wait()
			latencies := slices.Sorted(slices.Values(slices.Concat(latenciesByWriter...)))
			count := len(latencies)
			t.Logf("%s: duration=%v commits=%d p50=%v p99=%v max=%v", phase, time.Since(phaseStartedAt), count, latencies[count/2], latencies[count*99/100], latencies[count-1])
			if latencies[count-1] > maxLatency {
				t.Errorf("%s: a commit took %v, expected at most %v", phase, latencies[count-1], maxLatency)
			}
		}
		measureCommits("no reader", func() { time.Sleep(5 * time.Second) })
		for _, name := range []string{"BackUpDatabase", "OpenSnapshot"} {
			c.operator.ClearRequests()
			measureCommits(name, func() {
				if _, err := presentReads[name](t.Context(), c.operator.DB); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
			requireEqual(t, name+" has used the oracle", len(c.operator.GetRequests(matchOracle)) > 0, true)
		}
	})
}
