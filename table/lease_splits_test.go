package table_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

func TestShortLeasesOutlastFirstSplits(t *testing.T) {
	const databaseCount = 3
	expectation := knownbug.ExpectFailure(t, "first-splits-lose-short-leases")
	for range databaseCount {
		if lostCount := countLostLeases(t); lostCount > 0 {
			expectation.Errorf("lostCount=%d, expected 0", lostCount)
			return
		}
	}
}

// countLostLeases makes about 3,000 renewals per second on two store-only instances of a new database, without a fault.
func countLostLeases(t *testing.T) int64 {
	const leaseCount, duration, holdDuration = 960, time.Second, 5 * time.Second
	var lostCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		d := deployment{t, ledgertest.NewDatabase(t)}
		d.database.EnableStoreTime()
		profile := faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}
		instances := []*ledgertest.Instance{d.openInstance(profile), d.openInstance(profile)}
		var holders sync.WaitGroup
		for index := range leaseCount {
			holders.Go(func() {
				err := orgLeases.RunWithLease(t.Context(), instances[index%2].DB, agentKey{getOrg(0), index}, "holder", duration, func(ctx context.Context, _ table.Lease[agentKey]) error {
					select {
					case <-ctx.Done():
					case <-time.After(holdDuration):
					}
					return ctx.Err()
				})
				if errors.Is(err, table.ErrLeaseLost) {
					lostCount.Add(1)
				} else if err != nil {
					t.Errorf("lease %d: %v", index, err)
				}
			})
		}
		holders.Wait()
	})
	return lostCount.Load()
}
