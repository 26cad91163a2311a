package table_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

type numberedVersion struct {
	Number int
	Org    string
}

// openWriterInstances opens three instances.
func (d deployment) openWriterInstances(hasPeers bool) (instances []*ledger.DB) {
	const instanceCount = 3
	if hasPeers {
		for _, peer := range d.database.OpenPeers(instanceCount) {
			peer.SetProfile(fixedLatency)
			instances = append(instances, peer.DB)
		}
	}
	for len(instances) < instanceCount {
		instances = append(instances, d.openDatabase())
	}
	return instances
}

// countFailedInserts runs writerCount closures at once. Each inserts the record whose number follows the result of getLastNumber.
func countFailedInserts(ctx context.Context, t *testing.T, instances []*ledger.DB, writerCount int, versions *table.Table[int, numberedVersion], getLastNumber func(*ledger.Tx) (int, error)) int {
	t.Helper()
	var writers sync.WaitGroup
	var failureCount atomic.Int64
	for index := range writerCount {
		writers.Go(func() {
			_, err := instances[index%len(instances)].RunTransaction(ctx, func(tx *ledger.Tx) error {
				last, err := getLastNumber(tx)
				versions.InsertRecord(tx, last+1, numberedVersion{last + 1, "acme"})
				return err
			})
			if errors.Is(err, ledger.ErrRetryable) {
				failureCount.Add(1)
			} else if err != nil {
				t.Errorf("call %d: %v", index, err)
			}
		})
	}
	startedAt := time.Now()
	writers.Wait()
	t.Logf("duration=%v", time.Since(startedAt))
	records := requireResult(versions.LoadRange(t.Context(), instances[0], table.Query{}))(t)
	if expected := writerCount - int(failureCount.Load()); len(records) != expected || records[expected-1].Key != expected {
		t.Errorf("recordCount=%d, expected the numbers 1 to %d", len(records), expected)
	}
	return int(failureCount.Load())
}

func getFirstKey(records []table.Record[int, numberedVersion], err error) (int, error) {
	if len(records) == 0 {
		return 0, err
	}
	return records[0].Key, err
}

func TestWritersThatScanOneTableAllCommit(t *testing.T) {
	const writerCount = 300
	last, counted := table.NewTable[int, numberedVersion]("last"), table.NewTable[int, numberedVersion]("counted")
	counts := table.DeclareCount[string](counted, "orgs", table.OnField("Org"))
	getLastKey := func(tx *ledger.Tx) (int, error) {
		return getFirstKey(last.GetRange(tx, table.Query{Reverse: true, Limit: 1}))
	}
	getCount := func(tx *ledger.Tx) (int, error) {
		totals, err := counts.GetTotals(tx, table.Query{})
		if len(totals) == 0 {
			return 0, err
		}
		return int(totals[0].Amount), err
	}
	for name, test := range map[string]struct {
		hasPeers      bool
		versions      *table.Table[int, numberedVersion]
		getLastNumber func(*ledger.Tx) (int, error)
	}{"records without peers": {false, last, getLastKey}, "records": {true, last, getLastKey}, "totals": {true, counted, getCount}} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				instances := d.openWriterInstances(test.hasPeers)
				ctx, cancel := context.WithTimeout(t.Context(), writerCount*roundTrip/2) // Closures that each wait for the PUT of the last need twice as long.
				defer cancel()
				if failureCount := countFailedInserts(ctx, t, instances, writerCount, test.versions, test.getLastNumber); failureCount > 0 {
					t.Errorf("failureCount=%d, expected 0", failureCount)
				}
			})
		})
	}
}

func TestWritersThatScanOneIndexAllCommit(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "index-scan-writers-collapse")
	versions := table.NewTable[int, numberedVersion]("versions")
	byNumber := table.DeclareIndex[int](versions, "number", table.OnField("Number"))
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		instances := d.openWriterInstances(true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		failureCount := countFailedInserts(ctx, t, instances, 100, versions, func(tx *ledger.Tx) (int, error) {
			return getFirstKey(byNumber.GetRange(tx, table.Query{Reverse: true, Limit: 1}))
		})
		if failureCount > 0 {
			bug.Errorf("failureCount=%d, expected 0", failureCount)
		}
	})
}
