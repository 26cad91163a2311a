package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func appendEvent(t *testing.T, db *ledger.DB) (key string) {
	t.Helper()
	return commitWrites(t, db, func(tx *ledger.Tx) { tx.AppendValue("log/", nil) }).GetAppendKey("log/", 0)
}

func TestRestoreWithoutHistoryReportsExpiryAfterOverwrittenAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, backup, chain := ledgertest.NewDatabase(t), memstore.NewStore(), &exportChain{}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{MaxAge: 4 * time.Hour}))
		overwritten, expired := appendEvent(t, db), []string{appendEvent(t, db), appendEvent(t, db)}
		time.Sleep(3 * time.Hour)
		mustPutValue(t, db, overwritten, []byte("processed"))
		backUpDatabase(t, db, backup, false)
		chain.addExport(t, db)
		time.Sleep(3 * time.Hour)
		current := []string{appendEvent(t, db), appendEvent(t, db)}
		backUpDatabase(t, db, backup, false)
		chain.addExport(t, db)
		_, imported := importIntoNewStore(t, chain.files...)
		for name, reader := range map[string]*ledger.DB{
			"source":     db,
			"export":     restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{})),
			"increments": imported,
			"backups":    restoreBackup(t, memstore.NewStore(), backup, restoreOptions),
		} {
			for _, end := range []string{"", expired[1]} {
				if _, err := reader.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: overwritten, End: end}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("%s, End=%q: err=%v, expected ErrHistoryUnavailable", name, end, err)
				}
			}
			if events, err := reader.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: current[0]}); err != nil || len(events) != 1 {
				t.Errorf("%s: eventCount=%d err=%v, expected the event after a current one", name, len(events), err)
			}
		}
	})
}

func TestExportHasExpiryThatHeadDoesNotShowYet(t *testing.T) {
	for _, isIntent := range []bool{false, true} {
		t.Run(fmt.Sprint("isIntent=", isIntent), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := memstore.NewStore()
				db := openDatabase(t, store)
				overwritten, expired := appendEvent(t, db), appendEvent(t, db)
				mustPutValue(t, db, overwritten, []byte("processed"))
				headPutCount, placement := 0, ledger.StatusPlacement(0)
				if isIntent {
					placement = ledger.DedicatedStatus
				}
				// The intent is in the first PUT of the partition's head, and its resolution fails.
				expirer := openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, body []byte) error {
					if strings.Contains(name, "/heads/") && bytes.Contains(body, []byte("processed")) {
						if headPutCount++; isIntent && headPutCount > 1 {
							return errDisconnected
						}
					}
					return nil
				}}, ledger.WithStatusPlacement(placement), func(c *config.Config) { c.GetWallTime = func() time.Time { return time.Now().Add(-time.Minute) } })
				expireEvent := sync.OnceFunc(func() {
					mustSucceed(t, getError(engine.UnwrapHandle(expirer).GetRunner().RunTransaction(t.Context(), nil, func(tx *txn.Transaction) error {
						tx.AddWrite(head.Write{Operation: head.OperationExpire, Key: keyrange.UserNamespace + expired})
						return nil
					})))
					killInstance(expirer)
				})
				if time.Sleep(2 * time.Minute); isIntent {
					expireEvent()
				}
				// Otherwise the expiry commits just before the export raises the clock of the head.
				exporter := openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
					if strings.Contains(name, "/heads/") {
						expireEvent()
					}
					return nil
				}})
				export := exportDatabase(t, exporter, admin.ExportOptions{Prefix: "log/", AsOf: ledger.Timestamp(time.Now().UnixMicro())})
				if events, err := restoreDatabase(t, export).GetRange(t.Context(), ledger.Query{Prefix: "log/", After: overwritten}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("events=%v err=%v, expected ErrHistoryUnavailable after the import of:\n%s", events, err, export)
				}
			})
		})
	}
}

func TestCopyFromExportWithoutGapsReportsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, chain := openDatabase(t, memstore.NewStore()), &exportChain{}
		overwritten, expired, _ := appendEvent(t, db), appendEvent(t, db), appendEvent(t, db)
		mustPutValue(t, db, overwritten, []byte("processed"))
		mustSucceed(t, getError(engine.UnwrapHandle(db).GetRunner().RunTransaction(t.Context(), nil, func(tx *txn.Transaction) error {
			tx.AddWrite(head.Write{Operation: head.OperationExpire, Key: keyrange.UserNamespace + expired})
			return nil
		})))
		chain.addExport(t, db)
		mustPutValue(t, db, "other", nil)
		chain.addExport(t, db)
		listEvents := func(fullExport string) error {
			_, imported := importIntoNewStore(t, fullExport, chain.files[1])
			return getError(imported.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: overwritten}))
		}
		if err := listEvents(chain.files[0]); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Fatalf("err=%v with the full export of this release, expected ErrHistoryUnavailable", err)
		}
		if err := listEvents(removeGaps(chain.files[0])); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("err=%v, expected ErrHistoryUnavailable for the expired append %q", err, expired)
		}
	})
}

// removeGaps returns export as version 0.3 would have written it.
func removeGaps(export string) string {
	return regexp.MustCompile(`.*"removal":"expired".*\n|,"removal":"gap"`).ReplaceAllString(export, "")
}

func TestCopyFromExportWithoutGapsRefusesOnlyDoubtfulPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openDatabase(t, memstore.NewStore())
		var keys []string
		for range 3 {
			keys = append(keys, appendEvent(t, db))
			mustPutValue(t, db, keys[len(keys)-1], []byte("processed"))
		}
		export := exportDatabase(t, db, admin.ExportOptions{})
		requireRefusedKeys(t, restoreDatabase(t, export), keys, 0)
		requireRefusedKeys(t, restoreDatabase(t, removeGaps(export)), keys, 1)
	})
}

// requireRefusedKeys requires ErrHistoryUnavailable after the first refusedCount of keys, and no error after the others.
func requireRefusedKeys(t *testing.T, db *ledger.DB, keys []string, refusedCount int) {
	t.Helper()
	for index, key := range keys {
		var expected error
		if index < refusedCount {
			expected = ledger.ErrHistoryUnavailable
		}
		if _, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: key}); !errors.Is(err, expected) {
			t.Errorf("after keys[%d]: err=%v, expected %v", index, err, expected)
		}
	}
}

func TestEveryCopyRefusesSamePositionsOfRawAppends(t *testing.T) {
	for name, test := range map[string]struct {
		removeAppends func(context.Context, *ledger.DB) error
		refusedCount  int
	}{
		"expiry": {func(ctx context.Context, db *ledger.DB) error {
			time.Sleep(2 * time.Hour)
			return errors.Join(db.DeclareRetention("log/", ledger.Retention{MaxAge: time.Hour}), db.ApplyRetention(ctx))
		}, 2},
		"erasure": {func(ctx context.Context, db *ledger.DB) error {
			return db.EraseRange(ctx, ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID())
		}, 3},
	} {
		for _, hasHistory := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " history=", hasHistory), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					database, backup, existingStore := ledgertest.NewDatabase(t), memstore.NewStore(), memstore.NewStore()
					database.EnableStoreTime()
					db, existing := database.OpenInstance().DB, openDatabase(t, existingStore)
					keys := []string{appendEvent(t, db), appendEvent(t, db)}
					backUpDatabase(t, db, backup, hasHistory)
					keys = append(keys, appendEvent(t, db))
					mustSucceed(t, test.removeAppends(t.Context(), db))
					keys = append(keys, appendEvent(t, db))
					backUpDatabase(t, db, backup, hasHistory)
					export := exportDatabase(t, db, admin.ExportOptions{Prefix: "log/", History: hasHistory})
					mustSucceed(t, getError(admin.ImportRecords(t.Context(), existingStore, strings.NewReader(export), admin.ImportOptions{JobID: "import"})))
					for _, copied := range []*ledger.DB{db, existing, restoreDatabase(t, export), restoreBackup(t, memstore.NewStore(), backup, restoreOptions)} {
						requireRefusedKeys(t, copied, keys, test.refusedCount)
						requireRefusedKeys(t, restoreDatabase(t, exportDatabase(t, copied, admin.ExportOptions{})), keys, test.refusedCount)
					}
				})
			})
		}
	}
}
