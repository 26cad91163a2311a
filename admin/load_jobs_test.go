package admin_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// A process pauses before each of its PUTs in turn. Either the cancellation is refused and the database is whole, or none ever appears.
func TestPausedLoadCreatesNoDatabaseAfterCancellation(t *testing.T) {
	for _, kind := range []string{"load", "restore"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, source, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
			mustPutValue(t, source, "key", []byte("secret"))
			backUpDatabase(t, source, backup, false)
			export := exportDatabase(t, source, admin.ExportOptions{})
			runJob := func(store objectstore.Store) error {
				if kind == "load" {
					return importFiles(ctx, store, admin.ImportOptions{JobID: "job"}, export)
				}
				return getError(admin.RestoreDatabase(ctx, store, backup, admin.RestoreOptions{JobID: "job"}))
			}
			canceledCount := 0
			for pausedIndex := int64(1); ; pausedIndex++ {
				store, resumed := memstore.NewStore(), make(chan struct{})
				var putCount atomic.Int64
				var process sync.WaitGroup
				var jobErr error
				process.Go(func() {
					jobErr = runJob(&interceptedStore{Store: store, beforePut: func(string, []byte) error {
						if putCount.Add(1) >= pausedIndex {
							<-resumed
						}
						return nil
					}})
				})
				synctest.Wait()
				listed, listErr := admin.ListLoads(ctx, store)
				_, cancelErr := admin.CancelLoad(ctx, store, "job")
				close(resumed)
				process.Wait()
				if mustSucceed(t, listErr); cancelErr != nil {
					mustSucceed(t, jobErr)
					requireSameState(t, openDatabase(t, store), source, admin.ExportOptions{})
					if putCount.Load() < pausedIndex {
						break
					}
					continue
				}
				if canceledCount++; len(listed) != 1 || listed[0].Kind != kind || listed[0].State != admin.JobRunning {
					t.Fatalf("listed=%+v, expected a running job of kind %s", listed, kind)
				}
				_, openErr := ledger.OpenDatabase(ctx, store, ledger.WithoutCreate())
				if !errors.Is(jobErr, ledger.ErrJobCanceled) || !errors.Is(runJob(store), ledger.ErrJobCanceled) || !errors.Is(openErr, ledger.ErrDatabaseNotFound) {
					t.Fatalf("%s, pausedIndex=%d: jobErr=%v openErr=%v, expected a canceled job and no database", kind, pausedIndex, jobErr, openErr)
				}
				requireNoRemnant(t, store, "secret")
			}
			if canceledCount < 3 {
				t.Errorf("%s: canceledCount=%d, expected at least 3", kind, canceledCount)
			}
		})
	}
}

// A process pauses before each of its PUTs in turn. Another job then creates the database, and a sweep empties the objects of the first.
func TestPausedLoadReportsDatabaseOfAnotherJob(t *testing.T) {
	for kind, expected := range map[string]error{"load": ledger.ErrRetryable, "restore": ledger.ErrKeyExists} {
		synctest.Test(t, func(t *testing.T) {
			ctx, source, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
			mustPutValue(t, source, "key", []byte("value"))
			backUpDatabase(t, source, backup, false)
			export := exportDatabase(t, source, admin.ExportOptions{})
			runJob := func(store objectstore.Store, id string) error {
				if kind == "load" {
					return importFiles(ctx, store, admin.ImportOptions{JobID: id}, export)
				}
				return getError(admin.RestoreDatabase(ctx, store, backup, admin.RestoreOptions{JobID: id}))
			}
			for pausedIndex, hasReachedDescriptor := int64(1), false; !hasReachedDescriptor; pausedIndex++ {
				store, resumed, result := memstore.NewStore(), make(chan struct{}), make(chan error)
				var putCount atomic.Int64
				var isAtDescriptor atomic.Bool
				go func() {
					result <- runJob(&interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
						if putCount.Add(1) >= pausedIndex || name == "descriptor" {
							isAtDescriptor.CompareAndSwap(false, name == "descriptor")
							<-resumed
						}
						return nil
					}}, "loser")
				}()
				time.Sleep(10 * time.Second) // It exceeds the wait for the clocks of the source.
				hasReachedDescriptor = isAtDescriptor.Load()
				mustSucceed(t, runJob(store, "winner"))
				db := openDatabase(t, store)
				mustSucceed(t, db.EraseKey(ctx, "key", ledger.WithJobID("erasure")))
				close(resumed)
				if err := <-result; !errors.Is(err, expected) || errors.Is(err, ledger.ErrCorrupt) {
					t.Errorf("%s, pausedIndex=%d: err=%v, expected %v", kind, pausedIndex, err, expected)
				}
			}
		})
	}
}

func TestResumedRestoreKeepsItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, source, backup, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore(), memstore.NewStore()
		mustPutValue(t, source, "key", []byte("first"))
		first := backUpDatabase(t, source, backup, false)
		interrupted := &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
			if name == "descriptor" {
				return objectstore.ErrRejected
			}
			return nil
		}}
		requireError(t, "the first call", getError(admin.RestoreDatabase(ctx, interrupted, backup, restoreOptions)), objectstore.ErrRejected)
		mustPutValue(t, source, "key", []byte("second"))
		backUpDatabase(t, source, backup, false)
		requireError(t, "other options", getError(admin.RestoreDatabase(ctx, store, backup, admin.RestoreOptions{JobID: "restore", Until: first.Timestamp})), ledger.ErrJobIDReused)
		db := restoreBackup(t, store, backup, restoreOptions)
		requireSameState(t, db, source, admin.ExportOptions{AsOf: first.Timestamp})
		if job, err := admin.GetJob(ctx, db, "restore"); err != nil || job.State != admin.JobCompleted {
			t.Errorf("job=%+v err=%v, expected a completed one", job, err)
		}
	})
}
