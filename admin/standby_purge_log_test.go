package admin_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Two calls run one job. The first has found the index entries, logs their purges only at the end of the second, and is killed then.
func TestErasureUnlogsPurgesOfItsSlowerCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		primary := openDatabase(t, store)
		putSecrets(t, primary)
		copyOnce(t, memstore.NewStore(), primary)
		erase := func(ctx context.Context, beforeLogPut func(), isAlive func() bool) error {
			return employees.EraseRecord(ctx, openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
				if strings.HasSuffix(name, "/standby/purges") {
					beforeLogPut()
				} else if !isAlive() {
					return errDisconnected
				}
				return nil
			}}), accountKey{"acme", "ada"}, ledger.WithJobID("removal"))
		}
		var isResumed atomic.Bool
		resumed := make(chan struct{})
		go func() { _ = erase(t.Context(), func() { <-resumed }, func() bool { return !isResumed.Load() }) }()
		time.Sleep(5 * time.Second)
		var putCount atomic.Int64
		mustSucceed(t, erase(t.Context(), func() {
			const unlogIndex = 3 // The two stages precede it.
			index := putCount.Add(1)
			if index == unlogIndex {
				isResumed.Store(true)
				close(resumed)
			}
			if index >= unlogIndex {
				time.Sleep(3 * time.Second)
			}
		}, func() bool { return true }))
		requireNoRemnant(t, store, "secret-record")
	})
}
