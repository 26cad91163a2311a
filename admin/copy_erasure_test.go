package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// replicateUntilPut runs a replicator, and kills it before the first PUT for which isLast returns true. It reports whether there was one within a minute.
func replicateUntilPut(t *testing.T, store objectstore.Store, primary *ledger.DB, isLast func(name string) bool) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_ = admin.ReplicateDatabase(ctx, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
		if ctx.Err() == nil && isLast(name) {
			cancel()
		}
		return ctx.Err()
	}}, primary, admin.ReplicateOptions{DatabaseOptions: []ledger.Option{useSmallThresholds}})
	return errors.Is(ctx.Err(), context.Canceled)
}

var secretRemovals = map[string]func(context.Context, *ledger.DB) error{
	"key": func(ctx context.Context, db *ledger.DB) error {
		return db.EraseKey(ctx, "key/token", ledger.WithJobID("removal"))
	},
	"range": func(ctx context.Context, db *ledger.DB) error {
		return db.EraseRange(ctx, ledger.KeyRange{Prefix: "range/"}, ledger.WithJobID("removal"))
	},
	"record": func(ctx context.Context, db *ledger.DB) error {
		return employees.EraseRecord(ctx, db, accountKey{"acme", "ada"}, ledger.WithJobID("removal"))
	},
	"drop": func(ctx context.Context, db *ledger.DB) error {
		return notes.DropTable(ctx, db, ledger.WithJobID("removal"))
	},
}

var notes = table.NewTable[int, string]("notes")

// putSecrets writes the value "secret-NAME" for each name of secretRemovals.
func putSecrets(t *testing.T, db *ledger.DB) ledger.Timestamp {
	putEmployee(t, db, accountKey{"acme", "ada"}, employee{"secret-record@test", "admin"})
	commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		tx.PutValue("key/token", []byte("secret-key"))
		tx.PutValue("range/token", []byte("secret-range"))
		notes.PutRecord(tx, 1, "secret-drop")
		return nil
	})
	mustSucceed(t, err)
	return commit.Timestamp
}

// The replicator is killed at each of its PUTs in turn.
func TestStandbyReportsNoErasureBeforeItsEnd(t *testing.T) {
	for name, remove := range secretRemovals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for killIndex, isKilled := int64(1), true; isKilled && !t.Failed(); killIndex += 1 + killIndex/12 {
				synctest.Test(t, func(t *testing.T) {
					ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
					putSecrets(t, primary)
					standby := copyOnce(t, store, primary)
					mustSucceed(t, remove(ctx, primary))
					var putCount atomic.Int64
					isKilled = replicateUntilPut(t, store, primary, func(string) bool { return putCount.Add(1) >= killIndex })
					if job, _ := admin.GetJob(ctx, standby, "removal"); job.State == admin.JobCompleted {
						if export := exportDatabase(t, standby, admin.ExportOptions{History: true}); strings.Contains(export, "secret-"+name) {
							t.Errorf("killIndex=%d: the export has the completed job and its value", killIndex)
						}
						if status, err := admin.GetStandbyStatus(ctx, standby); err == nil && !status.HasPendingRemovals {
							requireNoRemnant(t, store, "secret-"+name)
						}
					}
					copyOnce(t, store, primary)
					requireNoRemnant(t, store, "secret-"+name)
				})
			}
		})
	}
}

// The first erasure overtakes the first pass of the backup. The second has purged its value, and not yet logged that, when the next pass runs.
func TestStandbyAppliesErasureThatRunsDuringItsFirstCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, objects, store := t.Context(), memstore.NewStore(), memstore.NewStore()
		primary := openDatabase(t, objects)
		mustPutValue(t, primary, "first", nil)
		mustPutValue(t, primary, "second", []byte("secret-value"))
		resumed, eraserStore := make(chan struct{}), &stalledListStore{Store: objects}
		startReplicator(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
			if strings.HasSuffix(name, "seed/parts/000000/claims/000000") {
				<-resumed
			}
			return nil
		}}, primary)
		time.Sleep(3 * time.Second)
		mustSucceed(t, primary.EraseKey(ctx, "first", jobtest.WithNewID()))
		erased, eraser := make(chan error, 1), openDatabase(t, eraserStore)
		eraserStore.isStalled.Store(true)
		go func() { erased <- eraser.EraseKey(ctx, "second", jobtest.WithNewID()) }()
		time.Sleep(5 * time.Second)
		mustPutValue(t, primary, "third", nil)
		close(resumed)
		if time.Sleep(2 * time.Second); len(erased) > 0 || countObjectsMatching(t, store, "/seed/starts/000001/results") != 1 {
			t.Errorf("finishedCount=%d passCount=%d, expected an unfinished erasure, and a second pass of the backup", len(erased), countObjectsMatching(t, store, "/seed/ends/")/2)
		}
		eraserStore.isStalled.Store(false)
		mustSucceed(t, <-erased)
		requireSameVersions(t, waitUntilCurrent(t, store), primary, 0)
		requireNoRemnant(t, store, "secret-value")
	})
}

func TestAbandonedBlockKeepsNoErasedValue(t *testing.T) {
	for _, name := range []string{"key", "range"} {
		synctest.Test(t, func(t *testing.T) {
			primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
			copyOnce(t, store, primary)
			for range 10 {
				mustPutValue(t, primary, name+"/token", bytes.Repeat([]byte("secret-value...."), 1<<16-1))
			}
			if !replicateUntilPut(t, store, primary, func(name string) bool { return strings.HasSuffix(name, "/standby/pass") }) || countObjectsMatching(t, store, "/blocks/") == 0 {
				t.Fatal("expected a block without its pass")
			}
			mustSucceed(t, secretRemovals[name](t.Context(), primary))
			// The start of a replicator keeps the blocks that may belong to a running capture.
			copyOnce(t, store, primary)
			requireNoRemnant(t, store, "secret-value")
		})
	}
}

func TestStandbyErasesStartKeyOfTrimmedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, primaryStore, store := t.Context(), newTimedStore(t), memstore.NewStore()
		plan, err := admin.NewLoadPlan([]string{"user/secret-name/phone"}, 0)
		mustSucceed(t, err)
		for index := range plan.GetPartitionCount() {
			mustSucceed(t, plan.LoadPartition(ctx, primaryStore, index, func(func(admin.Record) bool) {}))
		}
		mustSucceed(t, plan.CreateDatabase(ctx, primaryStore))
		primary := openDatabase(t, primaryStore)
		hasStartKey := func(db *ledger.DB) bool {
			info, err := admin.InspectDatabase(ctx, db)
			mustSucceed(t, err)
			return strings.Contains(fmt.Sprint(info.Partitions), "secret-name")
		}
		mustPutValue(t, primary, "user/secret-name/email", nil)
		mustPutValue(t, primary, "user/secret-name/phone-2", nil)
		mustSucceed(t, getError(primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Prefix: "user/"})
			return nil
		})))
		copyOnce(t, store, primary)
		mustSucceed(t, primary.DeclareRetention("user/", ledger.Retention{HistoryAge: time.Minute}))
		time.Sleep(2 * time.Minute)
		mustSucceed(t, primary.ApplyRetention(ctx))
		if !hasStartKey(copyOnce(t, store, primary)) {
			t.Fatal("expected the start key in the standby before the erasure")
		}
		mustSucceed(t, primary.EraseRange(ctx, ledger.KeyRange{Prefix: "user/"}, jobtest.WithNewID()))
		if hasStartKey(primary) || hasStartKey(copyOnce(t, store, primary)) {
			t.Error("expected that the erasure removes the start key in both databases")
		}
	})
}

type versionedStore struct{ objectstore.Store }

func (versionedStore) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.BucketSettings{IsVersioned: true}
}

func TestStandbyReportsVersionedBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, memstore.NewStore()), versionedStore{memstore.NewStore()}
		putSecrets(t, primary)
		for _, expected := range []bool{false, true} {
			if status, err := admin.GetStandbyStatus(t.Context(), copyOnce(t, store, primary)); err != nil || status.HasNoncurrentVersions != expected {
				t.Errorf("status=%+v err=%v, expected HasNoncurrentVersions=%t", status, err, expected)
			}
			mustSucceed(t, secretRemovals["key"](t.Context(), primary))
		}
	})
}

func TestAbandonedFirstCopyIsReclaimed(t *testing.T) {
	for name, reclaim := range map[string]func(*testing.T, objectstore.Store){
		"erasure": func(t *testing.T, store objectstore.Store) {
			mustSucceed(t, secretRemovals["key"](t.Context(), openDatabase(t, store)))
		},
		"cancellation": func(t *testing.T, store objectstore.Store) {
			loads, err := admin.ListLoads(t.Context(), store)
			mustSucceed(t, err)
			mustSucceed(t, getError(admin.CancelLoad(t.Context(), store, loads[0].ID)))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
			putSecrets(t, primary)
			if !replicateUntilPut(t, store, primary, func(name string) bool { return strings.Contains(name, "/heads/") }) || countObjectsMatching(t, store, "/seed/records/") == 0 {
				t.Fatal("expected a first backup without its database")
			}
			reclaim(t, store)
			for _, object := range listObjects(t, store) {
				if strings.Contains(object.Name, "/seed/") && object.Size > 0 {
					t.Errorf("%s: object %q has %d bytes, expected 0", name, object.Name, object.Size)
				}
			}
		})
	}
}

func TestEarlierRestoreReturnsNoErasedValue(t *testing.T) {
	for _, name := range []string{"key", "range", "record"} {
		for _, hasHistory := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hasHistory=%t", name, hasHistory), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					ctx, source, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
					backUp := func() ledger.Timestamp {
						report, err := admin.BackUpDatabase(ctx, source, backup, admin.BackupOptions{History: hasHistory})
						mustSucceed(t, err)
						return report.Timestamp
					}
					putSecrets(t, source)
					withValues := backUp()
					mustSucceed(t, getError(source.RunTransaction(ctx, func(tx *ledger.Tx) error {
						tx.DeleteValue("key/token")
						tx.DeleteValue("range/token")
						employees.DeleteRecord(tx, accountKey{"acme", "ada"})
						return nil
					})))
					afterDeletion := backUp()
					mustSucceed(t, secretRemovals[name](ctx, source))
					backUp()
					restore := func(options admin.RestoreOptions) (objectstore.Store, error) {
						store := memstore.NewStore()
						if options.JobID = "restore"; hasHistory {
							options.AsOf, options.Until = options.Until, 0
						}
						return store, getError(admin.RestoreDatabase(ctx, store, backup, options))
					}
					store, err := restore(admin.RestoreOptions{Until: withValues})
					requireError(t, "the restore of a state with the value", err, admin.ErrStateErased)
					if loads, err := admin.ListLoads(ctx, store); err != nil || loads[0].State != admin.JobCanceled {
						t.Errorf("loads=%+v err=%v, expected a canceled one", loads, err)
					}
					requireNoRemnant(t, store, "secret")
					store, err = restore(admin.RestoreOptions{Until: afterDeletion})
					mustSucceed(t, err)
					requireNoRemnant(t, store, "secret-"+name)
					verifyDatabase(t, store)
					store, err = restore(admin.RestoreOptions{Until: withValues, KeepErased: true})
					if mustSucceed(t, err); !strings.Contains(exportDatabase(t, openDatabase(t, store), admin.ExportOptions{}), "secret-"+name) {
						t.Error("expected the value with KeepErased")
					}
				})
			})
		}
	}
}

// The stream is erased and a tenant export of it is imported. Its last position is refused exactly if a later event was erased.
func TestImportIntoCopyMarksErasedEvents(t *testing.T) {
	for _, hasLaterEvent := range []bool{false, true} {
		runWithCopyMethods(t, func(t *testing.T, _ bool, beginCopy func(*ledger.DB) func() objectstore.Store) {
			ctx, source := t.Context(), openDatabase(t, memstore.NewStore())
			group := table.NewGroup[string]("tenants")
			events := table.NewLog[string, int]("events", table.InGroup(group))
			appendEvent := func(db *ledger.DB) {
				time.Sleep(time.Second)
				mustSucceed(t, getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
					events.AppendRecord(tx, "acme", 1)
					return nil
				})))
			}
			appendEvent(source)
			listed, err := events.LoadRange(ctx, source, table.Query{Prefix: tuple.Tuple{"acme"}})
			mustSucceed(t, err)
			var export bytes.Buffer
			mustSucceed(t, getError(group.ExportParent(ctx, source, "acme", &export, table.ExportOptions{})))
			finishCopy := beginCopy(source)
			if hasLaterEvent {
				appendEvent(source)
			}
			time.Sleep(time.Second)
			mustSucceed(t, events.EraseStream(ctx, source, "acme", jobtest.WithNewID()))
			copied := openDatabase(t, finishCopy())
			mustSucceed(t, getError(group.ImportParent(ctx, copied, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: "return"})))
			appendEvent(copied)
			reportFailure := t.Errorf
			if !hasLaterEvent && strings.Contains(t.Name(), "/import") { // An export has only the time of the erasure.
				reportFailure = knownbug.ExpectFailure(t, "complete-stream-is-refused").Errorf
			}
			if _, err := events.LoadRange(ctx, copied, table.Query{Prefix: tuple.Tuple{"acme"}, After: listed[0].Position}); errors.Is(err, ledger.ErrHistoryUnavailable) != hasLaterEvent {
				reportFailure("hasLaterEvent=%t: err=%v, expected a refusal exactly then", hasLaterEvent, err)
			}
		})
	}
}
