package admin_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func getAsOfOptions(timestamp ledger.Timestamp) admin.RestoreOptions {
	options := restoreOptions
	options.AsOf = timestamp
	return options
}

func TestRestoreAsOfHasExactlyThatState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backup, w := newSlowStore(t, 1), memstore.NewStore(), &workload{}
		db := openDatabase(t, store, useSmallParts)
		repeatUntil(w.startWriters(t, store, 1, 10*time.Second), func() { backUpDatabase(t, db, backup, true) })
		backUpDatabase(t, db, backup, true)
		for index := 0; index < len(w.acknowledged); index += len(w.acknowledged) / 4 {
			timestamp := w.acknowledged[index].Timestamp
			restored := restoreBackup(t, memstore.NewStore(), backup, getAsOfOptions(timestamp))
			if actual, expected := exportDatabase(t, restored, admin.ExportOptions{History: true}), exportDatabase(t, db, admin.ExportOptions{History: true, AsOf: timestamp}); removeDatabaseID(actual) != removeDatabaseID(expected) {
				t.Fatalf("the restore as of %d lacks:\n%sand has in addition:\n%s", timestamp, subtractLines(expected, actual), subtractLines(actual, expected))
			}
		}
	})
}

func TestRestoreAsOfBesideRemovalsIsExactOrRefused(t *testing.T) {
	for seed := range *comparisonSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				database, random, backup := ledgertest.NewDatabase(t), rand.New(rand.NewPCG(seed, 0)), memstore.NewStore()
				database.EnableStoreTime()
				db, states := database.OpenInstance(useSmallThresholds).DB, map[ledger.Timestamp]answers{}
				source := &comparedSource{t: t, db: db, emails: map[accountKey][]string{}, tokens: map[accountKey][]string{}, positions: map[table.Position]string{}}
				mustSucceed(t, logins.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}))
				for step := range 24 {
					source.applyRandomOperation(random, step)
					timestamp := mustPutValue(t, db, "step", nil).Timestamp
					if states[timestamp] = source.readState(db, ledger.AsOf(timestamp)); step%4 == 3 {
						backUpDatabase(t, db, backup, true)
					}
				}
				exactCount := 0
				for timestamp, state := range states {
					store := memstore.NewStore()
					_, err := admin.RestoreDatabase(t.Context(), store, backup, getAsOfOptions(timestamp))
					if errors.Is(err, admin.ErrStateErased) {
						store = memstore.NewStore()
						_, err = admin.RestoreDatabase(t.Context(), store, backup, admin.RestoreOptions{JobID: "restore", AsOf: timestamp, KeepErased: true})
					}
					if errors.Is(err, ledger.ErrHistoryUnavailable) {
						continue
					}
					mustSucceed(t, err)
					exactCount++
					actual := source.readState(openDatabase(t, store))
					for read, expected := range state {
						if actual[read] != expected {
							t.Fatalf("as of %d, %s:\n%s\nexpected:\n%s", timestamp, read, actual[read], expected)
						}
					}
				}
				if exactCount <= len(states)/4 {
					t.Errorf("exactCount=%d, expected more than the %d states at which a backup was taken", exactCount, len(states)/4)
				}
			})
		})
	}
}

func TestRestoreAsOfRefusesStatesThatBackupLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, backup, plain := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore(), memstore.NewStore()
		erased := mustPutValue(t, db, "key", []byte("secret")).Timestamp
		cursor := putAndReadCursor(t, db, "replaced")
		mustSucceed(t, db.EraseHistory(ctx, "key", jobtest.WithNewID()))
		kept := mustPutValue(t, db, "key", []byte("kept")).Timestamp
		_, ahead, err := readFeed(ctx, db, cursor, mustPutValue(t, db, "key", []byte("lost")).Timestamp)
		mustSucceed(t, err)
		last := backUpDatabase(t, db, backup, true).Timestamp
		backUpDatabase(t, db, plain, false)
		for timestamp, expected := range map[ledger.Timestamp]error{erased: ledger.ErrHistoryUnavailable, 1: ledger.ErrHistoryUnavailable, last + 1: ledger.ErrInvalidArgument} {
			requireError(t, fmt.Sprint("as of ", timestamp), getError(admin.RestoreDatabase(ctx, memstore.NewStore(), backup, getAsOfOptions(timestamp))), expected)
		}
		requireError(t, "without history", getError(admin.RestoreDatabase(ctx, memstore.NewStore(), plain, getAsOfOptions(kept))), ledger.ErrInvalidArgument)

		restored := restoreBackup(t, memstore.NewStore(), backup, getAsOfOptions(kept))
		until := mustPutValue(t, restored, "key", []byte("new")).Timestamp
		if values, _, err := readFeed(ctx, restored, cursor, until); err != nil || values != "keptnew" {
			t.Errorf("values=%q err=%v, expected the changes after the cursor", values, err)
		}
		_, _, err = readFeed(ctx, restored, ahead, until)
		requireError(t, "the cursor beyond the timestamp", err, ledger.ErrInvalidArgument)
	})
}

// The policy removes only a version that was written after the restored instant.
func TestLaterTrimRefusesNoRestoreAsOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bug := knownbug.ExpectFailure(t, "later-trim-refuses-restore")
		db, backup := openDatabase(t, newTimedStore(t)), memstore.NewStore()
		instant := mustPutValue(t, db, "plan", nil).Timestamp
		mustPutValue(t, db, "lease", []byte("acquired"))
		mustPutValue(t, db, "lease", []byte("renewed"))
		mustSucceed(t, db.DeclareRetention("lease", ledger.Retention{HistoryAge: time.Hour}))
		time.Sleep(2 * time.Hour)
		mustSucceed(t, db.ApplyRetention(t.Context()))
		backUpDatabase(t, db, backup, true)
		_, err := admin.RestoreDatabase(t.Context(), memstore.NewStore(), backup, getAsOfOptions(instant))
		if errors.Is(err, ledger.ErrHistoryUnavailable) && strings.Contains(err.Error(), "a retention policy has removed versions before the next backup, which therefore cannot show") {
			bug.Errorf("err=%v, expected the complete state", err)
		} else {
			mustSucceed(t, err)
		}
	})
}
