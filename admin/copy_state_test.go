package admin_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func newTimedStore(t *testing.T) objectstore.Store {
	database := ledgertest.NewDatabase(t)
	database.EnableStoreTime()
	return database.GetStore()
}

func restoreCopy(t *testing.T, source *ledger.DB, store objectstore.Store, options admin.BackupOptions) {
	backup := memstore.NewStore()
	mustSucceed(t, getError(admin.BackUpDatabase(t.Context(), source, backup, options)))
	mustSucceed(t, getError(admin.RestoreDatabase(t.Context(), store, backup, admin.RestoreOptions{JobID: "copy"})))
}

// copyMethod makes store a copy of source. prepareCopy, if set, runs before the source gets the state that a test is about.
type copyMethod struct {
	prepareCopy, finishCopy func(t *testing.T, source *ledger.DB, store objectstore.Store)
	lacksHistory            bool
}

func createStandby(t *testing.T, source *ledger.DB, store objectstore.Store) {
	copyOnce(t, store, source)
}

var copyMethods = map[string]copyMethod{
	"restore": {lacksHistory: true, finishCopy: func(t *testing.T, source *ledger.DB, store objectstore.Store) {
		restoreCopy(t, source, store, admin.BackupOptions{})
	}},
	"restore of a restore": {finishCopy: func(t *testing.T, source *ledger.DB, store objectstore.Store) {
		first := newTimedStore(t)
		restoreCopy(t, source, first, admin.BackupOptions{History: true})
		restoreCopy(t, openDatabase(t, first), store, admin.BackupOptions{History: true})
	}},
	"import": {finishCopy: func(t *testing.T, source *ledger.DB, store objectstore.Store) {
		export := exportDatabase(t, source, admin.ExportOptions{History: true})
		mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, strings.NewReader(export), admin.ImportOptions{JobID: "copy"})))
	}},
	"restore of a standby": {finishCopy: func(t *testing.T, source *ledger.DB, store objectstore.Store) {
		restoreCopy(t, copyOnce(t, newTimedStore(t), source), store, admin.BackupOptions{History: true})
	}},
	"planned promotion": {prepareCopy: createStandby, finishCopy: func(t *testing.T, source *ledger.DB, store objectstore.Store) {
		promoteStandby(t, store, admin.PromoteOptions{Primary: source})
	}},
	"forced promotion": {finishCopy: func(t *testing.T, source *ledger.DB, store objectstore.Store) {
		copyOnce(t, store, source)
		promoteStandby(t, store, admin.PromoteOptions{Force: true})
	}},
}

// runWithCopyMethods calls script for each method. The script calls beginCopy once its source exists, and the result of that for the copy's store.
func runWithCopyMethods(t *testing.T, script func(t *testing.T, lacksHistory bool, beginCopy func(source *ledger.DB) func() objectstore.Store)) {
	for name, method := range copyMethods {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				script(t, method.lacksHistory, func(source *ledger.DB) func() objectstore.Store {
					store := newTimedStore(t)
					if method.prepareCopy != nil {
						method.prepareCopy(t, source, store)
					}
					return func() objectstore.Store {
						method.finishCopy(t, source, store)
						return store
					}
				})
			})
		})
	}
}

// slowClockStore reports a time that is 10 minutes behind.
type slowClockStore struct{ objectstore.Store }

func (slowClockStore) GetTimeBounds() (objectstore.TimeBounds, bool) {
	now := time.Now().Add(-10 * time.Minute)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}

func TestCopyExpiresNoValueEarly(t *testing.T) {
	runWithCopyMethods(t, func(t *testing.T, _ bool, beginCopy func(*ledger.DB) func() objectstore.Store) {
		store := newTimedStore(t)
		source := openDatabase(t, store)
		finishCopy := beginCopy(source)
		time.Sleep(time.Hour)
		if lag := time.Since(mustPutValue(t, openDatabase(t, slowClockStore{store}), "login", nil).Timestamp.GetTime()); lag < 9*time.Minute {
			t.Fatalf("lag=%v, expected a timestamp from the slow clock", lag)
		}
		copied := openDatabase(t, finishCopy())
		mustSucceed(t, copied.DeclareRetention("login", ledger.Retention{MaxAge: 5 * time.Minute}))
		mustSucceed(t, copied.ApplyRetention(t.Context()))
		mustSucceed(t, getError(copied.GetValue(t.Context(), "login")))
		time.Sleep(6 * time.Minute)
		mustSucceed(t, copied.ApplyRetention(t.Context()))
		requireError(t, "a read after the age", getError(copied.GetValue(t.Context(), "login")), ledger.ErrNotFound)
	})
}

func TestCopyRepeatsNoLoadOfItsSource(t *testing.T) {
	runWithCopyMethods(t, func(t *testing.T, _ bool, beginCopy func(*ledger.DB) func() objectstore.Store) {
		runImport := func(store objectstore.Store, value string) error {
			input := strings.NewReader(`{"key":"plan","value":"` + value + `"}`)
			return getError(admin.ImportRecords(t.Context(), store, input, admin.ImportOptions{JobID: "initial-data", Overwrite: true}))
		}
		sourceStore := memstore.NewStore()
		mustSucceed(t, runImport(sourceStore, "trial"))
		source := openDatabase(t, sourceStore)
		finishCopy := beginCopy(source)
		mustPutValue(t, source, "plan", []byte("gold"))
		store := finishCopy()
		mustSucceed(t, runImport(store, "trial"))
		requireError(t, "the job ID with other input", runImport(store, "silver"), ledger.ErrJobIDReused)
		copied := openDatabase(t, store)
		if value, err := copied.GetValue(t.Context(), "plan"); string(value) != "gold" {
			t.Errorf("value=%q err=%v, expected the commit after the import", value, err)
		}
		if job, err := admin.GetJob(t.Context(), copied, "initial-data"); job.State != admin.JobCompleted {
			t.Errorf("job=%+v err=%v, expected a completed one", job, err)
		}
	})
}

func TestCopyHasSettingsOfItsSource(t *testing.T) {
	runWithCopyMethods(t, func(t *testing.T, _ bool, beginCopy func(*ledger.DB) func() objectstore.Store) {
		const maxOffset = 600 * time.Millisecond
		source := openDatabase(t, newTimedStore(t))
		finishCopy := beginCopy(source)
		mustSucceed(t, admin.SetMaxClockOffset(t.Context(), source, maxOffset))
		mustSucceed(t, source.DeclareRetention("login", ledger.Retention{MaxAge: time.Hour}))
		mustPutValue(t, source, "login", nil)
		time.Sleep(10 * time.Minute)
		store := finishCopy()
		copied := openDatabase(t, store)
		if offset, err := admin.GetMaxClockOffset(t.Context(), copied); offset != maxOffset {
			t.Errorf("offset=%v err=%v, expected %v", offset, err, maxOffset)
		}
		mustSucceed(t, copied.DeclareRetention("login", ledger.Retention{MaxAge: time.Minute}))
		mustSucceed(t, copied.ApplyRetention(t.Context()))
		mustSucceed(t, getError(copied.GetValue(t.Context(), "login")))
		verifyDatabase(t, store)
	})
}

func TestCopyProtectsCursorOfLaggingFeed(t *testing.T) {
	runWithCopyMethods(t, func(t *testing.T, lacksHistory bool, beginCopy func(*ledger.DB) func() objectstore.Store) {
		if lacksHistory {
			return
		}
		retention := ledger.Retention{HistoryAge: 2 * time.Second}
		source := openDatabase(t, newTimedStore(t))
		mustSucceed(t, source.DeclareRetention("key", retention))
		finishCopy := beginCopy(source)
		cursor := putAndReadCursor(t, source, "a")
		mustPutValue(t, source, "key", []byte("b"))
		until := mustPutValue(t, source, "key", []byte("c")).Timestamp
		copied := openDatabase(t, finishCopy())
		time.Sleep(time.Minute)
		mustSucceed(t, copied.DeclareRetention("key", retention))
		mustSucceed(t, copied.ApplyRetention(t.Context()))
		if values, _, err := readFeed(t.Context(), copied, cursor, until); values != "bc" {
			t.Errorf("values=%q err=%v, expected bc", values, err)
		}
	})
}

func TestResumedLoadExpiresNoRecordEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), newTimedStore(t)
		plan, err := admin.NewLoadPlan(nil, 0)
		mustSucceed(t, err)
		mustSucceed(t, plan.LoadPartition(ctx, store, 0, slices.Values([]admin.Record{{Key: "login", Versions: []admin.Version{{}}}})))
		time.Sleep(2 * time.Hour)
		mustSucceed(t, plan.CreateDatabase(ctx, store))
		db := openDatabase(t, store)
		mustSucceed(t, db.DeclareRetention("login", ledger.Retention{MaxAge: time.Hour}))
		for _, expected := range []error{nil, ledger.ErrNotFound} {
			time.Sleep(59 * time.Minute)
			if mustSucceed(t, db.ApplyRetention(ctx)); !errors.Is(getError(db.GetValue(ctx, "login")), expected) {
				t.Errorf("err=%v, expected %v", getError(db.GetValue(ctx, "login")), expected)
			}
		}
	})
}
