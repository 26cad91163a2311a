package admin_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestReadOnlyDatabaseRefusesWritesUntilItIsWritable(t *testing.T) {
	for _, usesPeers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, database := t.Context(), ledgertest.NewDatabase(t)
			operator, db := database.OpenInstance().DB, database.OpenInstance().DB
			if usesPeers {
				db = database.OpenPeers(3)[0].DB
			}
			mustPutValue(t, db, "key", []byte("old"))
			mustSucceed(t, errors.Join(putAccount(ctx, db, accountKey{"acme", "ada"}, "ada@test"), admin.SetReadOnly(ctx, operator, true), admin.SetReadOnly(ctx, operator, true)))
			manager, view := loadView(t, operator, "key")
			mustSucceed(t, manager.Maintenance.SplitHead(ctx, view, []string{keyrange.UserNamespace + "k"}))
			writeAll := func() []error {
				return []error{
					getError(putValue(ctx, db, "key", largeValue)), putAccount(ctx, db, accountKey{"acme", "bob"}, "bob@test"),
					getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
						tx.DeleteRange(ledger.KeyRange{Prefix: "k"})
						return nil
					}, ledger.WithIdempotencyKey("request"))),
				}
			}
			for index, err := range writeAll() {
				if !errors.Is(err, ledger.ErrReadOnly) || !errors.Is(err, ledger.ErrRetryable) {
					t.Errorf("usesPeers=%t write %d: err=%v, expected ErrReadOnly", usesPeers, index, err)
				}
			}
			mustSucceed(t, getError(accountsByEmail.LoadRecord(ctx, db, "ada@test")))
			if value, err := db.GetValue(ctx, "key"); err != nil || string(value) != "old" {
				t.Errorf("value=%.20q err=%v, expected \"old\"", value, err)
			}
			if state, err := admin.GetReadOnlyState(ctx, db); err != nil || state.WritablePartitionCount != 0 {
				t.Errorf("state=%+v err=%v, expected no writable partition", state, err)
			}
			backup := memstore.NewStore()
			backUpDatabase(t, db, backup, false)
			mustPutValue(t, restoreBackup(t, memstore.NewStore(), backup, restoreOptions), "key", nil)
			mustSucceed(t, admin.SetReadOnly(ctx, operator, false))
			for index, err := range writeAll() {
				if err != nil {
					t.Errorf("usesPeers=%t write %d: err=%v, expected a writable database", usesPeers, index, err)
				}
			}
		})
	}
}

// An owner applies its own requests to the head that it has cached.
func TestCachedReadOnlyHeadRefusesNoLaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		db := database.OpenPeers(1)[0].DB
		mustSucceed(t, errors.Join(admin.SetReadOnly(t.Context(), db, true), admin.SetReadOnly(t.Context(), database.OpenInstance().DB, false)))
		mustPutValue(t, db, "key", nil)
	})
}

func TestPausedWriterCannotCommitInReadOnlyDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, resumed, results := memstore.NewStore(), make(chan struct{}), make(chan error, 1)
		writer := openDatabase(t, store, ledger.WithStatusPlacement(ledger.DedicatedStatus), withBeforeFlip(func() error { <-resumed; return nil }))
		go func() { results <- getError(putValue(t.Context(), writer, "key", nil)) }()
		time.Sleep(time.Second)
		mustSucceed(t, admin.SetReadOnly(t.Context(), openDatabase(t, store), true))
		if close(resumed); !errors.Is(<-results, ledger.ErrReadOnly) {
			t.Error("expected ErrReadOnly for a transaction whose writes were intents already")
		}
	})
}
