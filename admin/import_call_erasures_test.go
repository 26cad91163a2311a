package admin_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestImportPassesOnErasureOfCallResult(t *testing.T) {
	getOptions := func(key string) []ledger.TransactionOption {
		return []ledger.TransactionOption{ledger.WithIdempotencyKey(key), ledger.WithIdempotencyPrefix("calls/")}
	}
	runCall := func(t *testing.T, db *ledger.DB, key, result string) string {
		commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.SetResult([]byte(result))
			return nil
		}, getOptions(key)...)
		mustSucceed(t, err)
		return string(commit.Result)
	}
	for name, erase := range map[string]func(*testing.T, *ledger.DB) error{
		"records": func(t *testing.T, db *ledger.DB) error {
			return errors.Join(db.EraseIdempotencyRecord(t.Context(), append(getOptions("copied"), jobtest.WithNewID())...),
				db.EraseIdempotencyRecord(t.Context(), append(getOptions("shared"), jobtest.WithNewID())...))
		},
		"range": func(t *testing.T, db *ledger.DB) error {
			return db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "calls/"}, jobtest.WithNewID())
		},
	} {
		for _, hasHistory := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					ctx, store := t.Context(), memstore.NewStore()
					source, destination := openDatabase(t, memstore.NewStore()), openDatabase(t, store)
					runCall(t, source, "copied", "secret-result")
					mustSucceed(t, getError(importText(ctx, store, exportDatabase(t, source, admin.ExportOptions{}))))
					runCall(t, source, "shared", "own result")
					runCall(t, destination, "shared", "own result")
					var export strings.Builder
					report, err := admin.ExportRecords(ctx, source, &export, admin.ExportOptions{History: hasHistory})
					mustSucceed(t, errors.Join(err, erase(t, source)))
					increment := exportDatabase(t, source, admin.ExportOptions{History: hasHistory, Since: report.Timestamp})
					options := admin.ImportOptions{JobID: "chain", Overwrite: true, Increments: []io.ReadSeeker{strings.NewReader(increment)}}
					mustSucceed(t, getError(admin.ImportRecords(ctx, store, strings.NewReader(export.String()), options)))
					requireNoRemnant(t, store, "secret-result")
					if result := runCall(t, destination, "shared", "repeated"); result != "own result" {
						t.Errorf("result=%q, expected the replay of the destination's own call", result)
					}
				})
			})
		}
	}
}

// runPrefixedCall returns the result of the call with prefix, which is result unless it is a replay.
func runPrefixedCall(t *testing.T, db *ledger.DB, prefix, result string) string {
	commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		tx.SetResult([]byte(result))
		return nil
	}, ledger.WithIdempotencyKey("copied"), ledger.WithIdempotencyPrefix(prefix))
	mustSucceed(t, err)
	return string(commit.Result)
}

// expireCalls deletes and trims the idempotency records that are over an hour old.
func expireCalls(t *testing.T, db *ledger.DB) {
	mustSucceed(t, errors.Join(db.DeclareIdempotencyRetention(time.Hour), db.ApplyRetention(t.Context())))
	time.Sleep(10 * time.Minute)
	mustSucceed(t, db.ApplyRetention(t.Context()))
}

// The floor from "a/" to "z/" also covers a record that is intact, and one that has expired only in the source.
func TestImportPassesOnErasureOfCallResultUnderJoinedFloor(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		for _, hasExpiry := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				ctx, store, database := t.Context(), memstore.NewStore(), ledgertest.NewDatabase(t)
				database.EnableStoreTime()
				source := openDatabase(t, database.GetStore(), func(c *config.Config) { c.MaxErasureFloorCount = 1 })
				runPrefixedCall(t, source, "expired/", "kept")
				time.Sleep(2 * time.Hour)
				for prefix, result := range map[string]string{"a/": "secret-result", "intact/": "kept", "z/": "secret-result"} {
					runPrefixedCall(t, source, prefix, result)
				}
				var export strings.Builder
				report, err := admin.ExportRecords(ctx, source, &export, admin.ExportOptions{History: hasHistory})
				mustSucceed(t, errors.Join(err, getError(importText(ctx, store, export.String()))))
				for _, prefix := range []string{"a/", "z/"} {
					mustSucceed(t, source.EraseRange(ctx, ledger.KeyRange{Prefix: prefix}, jobtest.WithNewID()))
				}
				if hasExpiry {
					expireCalls(t, source)
				}
				increment := exportDatabase(t, source, admin.ExportOptions{History: hasHistory, Since: report.Timestamp})
				options := admin.ImportOptions{JobID: "again", Overwrite: true, Increments: []io.ReadSeeker{strings.NewReader(increment)}}
				mustSucceed(t, getError(admin.ImportRecords(ctx, store, strings.NewReader(export.String()), options)))
				destination := openDatabase(t, store)
				for _, prefix := range []string{"expired/", "intact/"} {
					if result := runPrefixedCall(t, destination, prefix, "repeated"); result != "kept" {
						t.Errorf("hasHistory=%t hasExpiry=%t prefix=%q result=%q, expected a replay", hasHistory, hasExpiry, prefix, result)
					}
				}
				if !hasExpiry {
					requireNoRemnant(t, store, "secret-result")
				}
			})
		}
	}
}

func TestImportPassesOnErasureOfCallResultWithoutExactFloor(t *testing.T) {
	for name, isIncrement := range map[string]bool{"full export": false, "joined floor and expiry": true} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.ExpectFailure(t, "import-keeps-erased-call")
			synctest.Test(t, func(t *testing.T) {
				ctx, store, prefixes := t.Context(), memstore.NewStore(), []string{"first/", "second/"}
				database := ledgertest.NewDatabase(t)
				database.EnableStoreTime()
				source := openDatabase(t, database.GetStore(), func(c *config.Config) { c.MaxErasureFloorCount = 1 })
				runPrefixedCall(t, source, "expired/", "")
				time.Sleep(2 * time.Hour)
				for _, prefix := range prefixes {
					runPrefixedCall(t, source, prefix, "secret-result")
				}
				var export strings.Builder
				report, err := admin.ExportRecords(ctx, source, &export, admin.ExportOptions{})
				mustSucceed(t, errors.Join(err, getError(importText(ctx, store, export.String()))))
				for _, prefix := range prefixes {
					mustSucceed(t, source.EraseRange(ctx, ledger.KeyRange{Prefix: prefix}, jobtest.WithNewID()))
				}
				expireCalls(t, source)
				input, options := export.String(), admin.ImportOptions{JobID: "again", Overwrite: true}
				if isIncrement {
					options.Increments = []io.ReadSeeker{strings.NewReader(exportDatabase(t, source, admin.ExportOptions{Since: report.Timestamp}))}
				} else {
					input = exportDatabase(t, source, admin.ExportOptions{})
				}
				mustSucceed(t, getError(admin.ImportRecords(ctx, store, strings.NewReader(input), options)))
				if result := runPrefixedCall(t, openDatabase(t, store), prefixes[0], "repeated"); result != "repeated" {
					bug.Errorf("result=%q, expected no replay of the erased call", result)
				}
			})
		})
	}
}
