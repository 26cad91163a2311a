package admin_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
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

// The slower call logs its purges after the other has completed the job, and is killed then. No replicator runs.
func TestSweepUnlogsPurgesOfKilledCall(t *testing.T) {
	for _, isScheduled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store := t.Context(), memstore.NewStore()
			primary := openDatabase(t, store)
			putSecrets(t, primary)
			copyOnce(t, memstore.NewStore(), primary)
			resumed := make(chan struct{})
			slower := openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
				if strings.HasSuffix(name, "/standby/purges") {
					<-resumed
				} else if background.IsClosed(resumed) {
					return errDisconnected
				}
				return nil
			}})
			go func() { _ = employees.EraseRecord(ctx, slower, accountKey{"acme", "ada"}, ledger.WithJobID("removal")) }()
			time.Sleep(5 * time.Second)
			mustSucceed(t, employees.EraseRecord(ctx, primary, accountKey{"acme", "ada"}, ledger.WithJobID("removal")))
			close(resumed)
			time.Sleep(10 * time.Second)
			if killInstance(slower); isScheduled {
				time.Sleep(time.Hour)
			} else {
				mustSucceed(t, getError(admin.CollectGarbage(ctx, primary, admin.GCOptions{Full: true})))
			}
			requireNoRemnant(t, store, "secret-record")
		})
	}
}
