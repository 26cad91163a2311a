package admin_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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

func TestCopyFromThirdReleaseExportReportsExpiry(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "earlier-export-hides-expiry")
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
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(chain.files[0])), func(line string) bool { return strings.Contains(line, `"removal":"expired"`) })
		listEvents := func(fullExport string) error {
			_, imported := importIntoNewStore(t, fullExport, chain.files[1])
			return getError(imported.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: overwritten}))
		}
		if err := listEvents(chain.files[0]); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Fatalf("err=%v with the full export of this release, expected ErrHistoryUnavailable", err)
		}
		if err := listEvents(strings.Join(lines, "")); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			mustSucceed(t, err)
			bug.Errorf("the listing skips the expired append %q, expected ErrHistoryUnavailable", expired)
		}
	})
}
