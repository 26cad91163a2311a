package admin_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func TestCopiesLoseValuesOfDroppedIndex(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, names := t.Context(), openDatabase(t, memstore.NewStore()), table.NewTable[int, string]("names")
			table.NewIndex(names, "upper", func(_ int, name string) string { return strings.ToUpper(name) })
			for _, name := range []string{"secret-first", "secret-second"} {
				mustSucceed(t, getError(primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
					names.PutRecord(tx, 1, name)
					return nil
				})))
			}
			standbyStore, importedStore, restoredStore, backupStore := memstore.NewStore(), memstore.NewStore(), memstore.NewStore(), memstore.NewStore()
			var export strings.Builder
			report, err := admin.ExportRecords(ctx, primary, &export, admin.ExportOptions{History: hasHistory})
			mustSucceed(t, err)
			mustSucceed(t, getError(admin.BackUpDatabase(ctx, primary, backupStore, admin.BackupOptions{History: hasHistory})))
			copyOnce(t, standbyStore, primary)

			mustSucceed(t, names.DropIndex(ctx, primary, "upper", jobtest.WithNewID()))
			requireSameVersions(t, copyOnce(t, standbyStore, primary), primary, 0)
			increment := exportDatabase(t, primary, admin.ExportOptions{History: hasHistory, Since: report.Timestamp})
			mustSucceed(t, getError(admin.ImportRecords(ctx, importedStore, strings.NewReader(export.String()), admin.ImportOptions{JobID: "import", Increments: []io.ReadSeeker{strings.NewReader(increment)}})))
			mustSucceed(t, getError(admin.BackUpDatabase(ctx, primary, backupStore, admin.BackupOptions{History: hasHistory})))
			mustSucceed(t, getError(admin.RestoreDatabase(ctx, restoredStore, backupStore, admin.RestoreOptions{JobID: "restore"})))
			for _, store := range []*memstore.Store{standbyStore, importedStore, restoredStore} {
				requireNoRemnant(t, store, "SECRET")
				if record, err := names.LoadRecord(ctx, openDatabase(t, store), 1); err != nil || record.Value != "secret-second" {
					t.Errorf("record=%v err=%v, expected the second name", record, err)
				}
			}
		})
	}
}

// createWithDroppedIndex returns a database in format 3 whose manifest has "SECRET".
func createWithDroppedIndex(t *testing.T) *ledger.DB {
	t.Helper()
	ctx, names := t.Context(), table.NewTable[int, string]("names")
	db := openDatabase(t, memstore.NewStore(), createInFormat3)
	table.NewIndex(names, "upper", func(_ int, name string) string { return strings.ToUpper(name) })
	mustSucceed(t, getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		names.PutRecord(tx, 1, "secret")
		return nil
	})))
	mustSucceed(t, names.DropIndex(ctx, db, "upper", jobtest.WithNewID()))
	return db
}

func TestCopiesOfEarlierFormatLoseValuesOfDroppedIndex(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, source := t.Context(), createWithDroppedIndex(t)
			importedStore, restoredStore, backupStore := memstore.NewStore(), memstore.NewStore(), memstore.NewStore()
			export := exportDatabase(t, source, admin.ExportOptions{History: hasHistory})
			mustSucceed(t, getError(admin.BackUpDatabase(ctx, source, backupStore, admin.BackupOptions{History: hasHistory})))
			for range 2 {
				mustSucceed(t, getError(admin.ImportRecords(ctx, importedStore, strings.NewReader(export), admin.ImportOptions{JobID: "import"})))
				mustSucceed(t, getError(admin.RestoreDatabase(ctx, restoredStore, backupStore, admin.RestoreOptions{JobID: "restore"})))
				for _, store := range []*memstore.Store{importedStore, restoredStore} {
					requireNoRemnant(t, store, "SECRET")
					if record, err := table.NewTable[int, string]("names").LoadRecord(ctx, openDatabase(t, store), 1); err != nil || record.Value != "secret" {
						t.Errorf("record=%v err=%v, expected the name", record, err)
					}
				}
			}
		})
	}
}

// The replicator is killed at each PUT of the passes that follow the primary's finalization.
func TestStandbyRecordsNoScrubBeforeItsErasure(t *testing.T) {
	for maxPutCount, isKilled := int64(0), true; isKilled && !t.Failed(); maxPutCount++ {
		hasRecord := false // The standby's checkpoint has the catalog's record of the scrub.
		for _, isPromoted := range []bool{true, false} {
			if !isPromoted && !hasRecord {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				ctx, primary, names := t.Context(), openDatabase(t, memstore.NewStore(), createInFormat3), table.NewTable[int, string]("names")
				table.NewIndex(names, "upper", func(_ int, name string) string { return strings.ToUpper(name) })
				mustSucceed(t, getError(primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
					names.PutRecord(tx, 1, "secret")
					return nil
				})))
				mustSucceed(t, names.DropIndex(ctx, primary, "upper", jobtest.WithNewID()))
				store := memstore.NewStore()
				standby := copyOnce(t, store, primary)
				first, err := admin.GetStandbyStatus(ctx, standby)
				mustSucceed(t, errors.Join(err, admin.FinalizeUpgrade(ctx, primary)))

				lifetime, kill := context.WithTimeout(ctx, 10*time.Second)
				defer kill()
				var putCount atomic.Int64
				_ = admin.ReplicateDatabase(lifetime, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
					if !strings.HasSuffix(name, "/checkpoint") && putCount.Add(1) > maxPutCount {
						kill()
					}
					return lifetime.Err()
				}}, primary, admin.ReplicateOptions{}) // It returns the error of lifetime.
				last, err := admin.GetStandbyStatus(ctx, standby)
				mustSucceed(t, err)
				if isKilled, hasRecord = putCount.Load() > maxPutCount, last.Checkpoint > first.Checkpoint; !isKilled && !hasRecord {
					t.Fatalf("checkpoint=%d, expected a later one after the finalization", last.Checkpoint)
				}

				if isPromoted {
					_, promoted := promoteStandby(t, store, admin.PromoteOptions{Force: true})
					mustSucceed(t, admin.FinalizeUpgrade(ctx, promoted))
					requireNoRemnant(t, store, "SECRET")
					return
				}
				backupStore, restoredStore := memstore.NewStore(), memstore.NewStore()
				// The unfinished purge of the killed replicator can refuse this call.
				if _, err := admin.BackUpDatabase(ctx, standby, backupStore, admin.BackupOptions{History: true}); !errors.Is(err, ledger.ErrRetryable) {
					mustSucceed(t, err)
				}
				mustSucceed(t, getError(admin.BackUpDatabase(ctx, copyOnce(t, store, primary), backupStore, admin.BackupOptions{History: true})))
				mustSucceed(t, getError(admin.RestoreDatabase(ctx, restoredStore, backupStore, admin.RestoreOptions{JobID: "restore"})))
				requireNoRemnant(t, restoredStore, "SECRET")
			})
		}
	}
}
