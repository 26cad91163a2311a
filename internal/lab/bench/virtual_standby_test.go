package bench

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var virtualHasStandby = flag.Bool("standby", false, "replicate the database of -dataset to a store with the standard profile, and print the lag")

// startStandby replicates the dataset once that exists. The result stops it, and prints the lag since the standby first caught up.
func (c *virtualCluster) startStandby(t *testing.T, datasetName string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	store, done := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), 1), make(chan error)
	var lags []time.Duration
	options := admin.ReplicateOptions{OnStatus: func(status admin.StandbyStatus) {
		if lag := time.Since(status.CurrentAt); len(lags) > 0 || lag < 3*time.Second {
			lags = append(lags, lag)
		}
	}}
	go func() {
		var primary *ledger.DB
		err := ledger.ErrDatabaseNotFound
		for ; errors.Is(err, ledger.ErrDatabaseNotFound); time.Sleep(100 * time.Millisecond) {
			primary, err = ledger.OpenDatabase(ctx, &meteredStore{inner: c.Store, prefix: "bench/data/" + datasetName + "/"}, ledger.WithoutCreate())
		}
		if err == nil {
			err = admin.ReplicateDatabase(ctx, store, primary, options)
			_ = primary.Close(ctx) // ctx has ended.
		}
		done <- err
	}()
	return func() {
		cancel()
		err := <-done
		if store.Close(); !errors.Is(err, context.Canceled) || len(lags) == 0 {
			t.Errorf("err=%v sampleCount=%d, expected a standby that has caught up", err, len(lags))
			return
		}
		slices.Sort(lags)
		fmt.Printf("Standby lag of %d samples: p50 %v, p99 %v\n", len(lags), lags[len(lags)/2], lags[len(lags)*99/100])
	}
}
