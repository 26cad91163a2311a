package admin_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

type accountKey struct{ Tenant, Name string }

var (
	tenants  = table.NewGroup[string]("tenants")
	accounts = table.NewTable[accountKey, string]("accounts", table.InGroup(tenants))
	// A value is an email, a space and a password.
	accountsByEmail = table.NewUniqueIndex(accounts, "email", func(_ accountKey, value string) string { return strings.Fields(value)[0] })
)

func putAccount(ctx context.Context, db *ledger.DB, key accountKey, value string) error {
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		accounts.PutRecord(tx, key, value)
		return nil
	})
	return err
}

// interruptedOutput calls interrupt once, at the first write that contains trigger.
type interruptedOutput struct {
	content   strings.Builder
	trigger   string
	interrupt func()
}

func (o *interruptedOutput) Write(lines []byte) (int, error) {
	if interrupt := o.interrupt; interrupt != nil && strings.Contains(string(lines), o.trigger) {
		o.interrupt = nil
		interrupt()
	}
	return o.content.Write(lines)
}

// separateIndexesFromRecords puts more partitions between the two than an export reads at once.
func separateIndexesFromRecords(t *testing.T, db *ledger.DB) {
	var starts []string
	for index := range 10 {
		starts = append(starts, fmt.Sprint(keyrange.TableNamespace, "s", index))
	}
	manager := engine.UnwrapHandle(db).GetResolver().Partitions
	view, err := manager.LoadHead(t.Context(), head.IndexEntryPrefix, manager.RequireFresh())
	mustSucceed(t, err)
	mustSucceed(t, manager.Maintenance.SplitHead(t.Context(), view, starts))
}

func TestExportBesideErasureRestoresLaterState(t *testing.T) {
	ada, bob := accountKey{"acme", "ada"}, accountKey{"globex", "bob"}
	removals := map[string]func(context.Context, *ledger.DB) error{
		"record": func(ctx context.Context, db *ledger.DB) error {
			return accounts.EraseRecord(ctx, db, ada, jobtest.WithNewID())
		},
		"parent": func(ctx context.Context, db *ledger.DB) error {
			return tenants.EraseParent(ctx, db, ada.Tenant, jobtest.WithNewID())
		},
		"index": func(ctx context.Context, db *ledger.DB) error {
			return accounts.DropIndex(ctx, db, accountsByEmail.GetName(), jobtest.WithNewID())
		},
		"password": func(ctx context.Context, db *ledger.DB) error {
			return errors.Join(putAccount(ctx, db, ada, "ada@test rotated"), accounts.EraseHistory(ctx, db, ada, jobtest.WithNewID()))
		},
		"exchanged_email": func(ctx context.Context, db *ledger.DB) error {
			return errors.Join(putAccount(ctx, db, bob, "new@test kept"), putAccount(ctx, db, ada, "bob@test rotated"), accounts.EraseHistory(ctx, db, ada, jobtest.WithNewID()))
		},
	}
	for name, remove := range removals {
		for phase, trigger := range map[string]string{"before_records": "ledger_export", "before_entries": "leaked"} {
			t.Run(name+"/"+phase, func(t *testing.T) {
				runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
					ctx, db := t.Context(), openDatabase(t, memstore.NewStore())
					mustSucceed(t, errors.Join(putAccount(ctx, db, ada, "ada@test leaked"), putAccount(ctx, db, bob, "bob@test kept")))
					separateIndexesFromRecords(t, db)
					output := &interruptedOutput{trigger: trigger, interrupt: func() { mustSucceed(t, remove(ctx, db)) }}
					report, err := admin.ExportRecords(ctx, db, output, chain.options)
					mustSucceed(t, err)
					restored := restoreDatabase(t, output.content.String())
					if indexes, err := accounts.VerifyIndexes(ctx, restored); output.interrupt != nil || err != nil || indexes.FaultCount > 0 {
						t.Fatalf("report=%+v err=%v, expected an interruption and no fault", indexes, err)
					}
					chain.files, chain.options.Since = []string{output.content.String()}, report.Timestamp
					chain.addExport(t, db)
					restored = chain.requireSameExport(t, db, chain.files...)
					if versions := exportDatabase(t, restored, admin.ExportOptions{History: true}); name != "index" && strings.Contains(versions, "leaked") {
						t.Fatalf("the restored database has the erased value:\n%s", versions)
					}
					if phase == "before_records" {
						requireSameState(t, restoreDatabase(t, chain.files[0]), db, admin.ExportOptions{})
					}
				})
			})
		}
	}
	// No history floor overlaps Prefix, so only the stub of the erased value can cause the second pass.
	t.Run("key_without_floor", func(t *testing.T) {
		runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
			ctx, db := t.Context(), openDatabase(t, memstore.NewStore())
			mustPutValue(t, db, "password", []byte("leaked"))
			output := &interruptedOutput{trigger: "ledger_export", interrupt: func() {
				mustPutValue(t, db, "password", []byte("rotated"))
				mustSucceed(t, db.EraseHistory(ctx, "password", jobtest.WithNewID()))
			}}
			chain.options.Prefix = "password"
			mustSucceed(t, getError(admin.ExportRecords(ctx, db, output, chain.options)))
			history := readHistory(t, restoreDatabase(t, output.content.String()), "password")
			if len(history) == 0 || string(history[len(history)-1].Value) != "rotated" {
				t.Errorf("history=%v, expected the last value %q", history, "rotated")
			}
		})
	})
}

func TestExportWithoutItsContinuationIsRefused(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		ctx, db := t.Context(), openDatabase(t, memstore.NewStore())
		first := mustPutValue(t, db, "password", []byte("leaked"))
		output := &interruptedOutput{trigger: "ledger_export", interrupt: func() {
			mustPutValue(t, db, "password", []byte("rotated"))
			mustSucceed(t, db.EraseHistory(ctx, "password", jobtest.WithNewID()))
		}}
		_, err := admin.ExportRecords(ctx, db, output, chain.options)
		mustSucceed(t, err)
		export := output.content.String()
		err = importFiles(ctx, memstore.NewStore(), admin.ImportOptions{}, export[:strings.LastIndex(export, `{"ledger_export":`)])
		if !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), "it continues") {
			t.Errorf("import of the first pass: err=%v, expected ErrInvalidArgument for the truncation", err)
		}
		chain.options.AsOf = first.Timestamp
		if _, err := admin.ExportRecords(ctx, db, io.Discard, chain.options); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("export as of the erased value: err=%v, expected ErrHistoryUnavailable", err)
		}
	})
}

func TestRetentionWaitsForExport(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("session/", ledger.Retention{MaxAge: time.Hour}))
		chain.options.AsOf = mustPutValue(t, db, "session/1", []byte("token")).Timestamp
		output := &interruptedOutput{trigger: "ledger_export", interrupt: func() { time.Sleep(3 * time.Hour) }}
		if report, err := admin.ExportRecords(t.Context(), database.OpenInstance().DB, output, chain.options); err != nil || report.RecordCount != 1 {
			t.Errorf("report=%+v err=%v, expected the record that has expired since", report, err)
		}
		if _, err := db.GetValue(t.Context(), "session/1"); !errors.Is(err, ledger.ErrNotFound) {
			t.Errorf("err=%v, expected that the record has expired", err)
		}
	})
}

func TestIncrementPassesOnErasureOfEndedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, chain := openDatabase(t, memstore.NewStore()), &exportChain{options: admin.ExportOptions{History: true}}
		mustPutValue(t, db, "password", []byte("leaked"))
		mustPutValue(t, db, "password", []byte("second"))
		chain.addExport(t, db)
		mustSucceed(t, db.EraseHistory(t.Context(), "password", jobtest.WithNewID()))
		chain.addExport(t, db)
		mustPutValue(t, db, "password", []byte("third"))
		chain.addExport(t, db)
		history := readHistory(t, chain.requireSameExport(t, db, chain.files...), "password")
		if len(history) != 3 || history[0].Removal != ledger.RemovalErased || string(history[1].Value) != "second" {
			t.Errorf("history=%v, expected that only the first of three values is erased", history)
		}
	})
}

func TestChainStartsBeforeFirstCommit(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		db := openDatabase(t, memstore.NewStore())
		chain.addExport(t, db)
		chain.addExport(t, db)
		mustPutValue(t, db, "key", []byte("value"))
		chain.addExport(t, db)
		chain.requireSameExport(t, db, chain.files...)
	})
}

func copyStore(t *testing.T, store objectstore.Store) objectstore.Store {
	copied := memstore.NewStore()
	for _, info := range listObjects(t, store) {
		object, err := store.GetObject(t.Context(), info.Name, objectstore.NoETag)
		mustSucceed(t, err)
		_, err = copied.PutObject(t.Context(), info.Name, object.Body, objectstore.NoETag)
		mustSucceed(t, err)
	}
	return copied
}

// The job that takes increments continues after a return to the state of the full export.
func TestIncrementOfRestoredDatabaseIsRefused(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		store := memstore.NewStore()
		db := openDatabase(t, store)
		mustPutValue(t, db, "first", nil)
		chain.addExport(t, db)
		replacements := map[string]*ledger.DB{"it is of database": restoreDatabase(t, chain.files[0]), "a copy of a bucket": openDatabase(t, copyStore(t, store))}
		mustPutValue(t, db, "lost", nil)
		if report := chain.addExport(t, db); report.LacksPredecessor {
			t.Errorf("report=%+v, expected a predecessor", report)
		}
		for expected, replacement := range replacements {
			continued := *chain
			report := continued.addExport(t, replacement)
			err := importFiles(t.Context(), memstore.NewStore(), admin.ImportOptions{}, continued.files...)
			if !report.LacksPredecessor || !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), expected) {
				t.Errorf("report=%+v err=%v, expected no predecessor and ErrInvalidArgument with %q", report, err, expected)
			}
		}
	})
}

var eraserCount = flag.Int("admin.erasers", 1, "count of concurrent series of erasures in TestSlowExportEndsBesideContinuousErasures")

// slowOutput takes longer for each write than an erasure does.
type slowOutput struct{ content strings.Builder }

func (o *slowOutput) Write(lines []byte) (int, error) {
	time.Sleep(10 * time.Second)
	return o.content.Write(lines)
}

func TestSlowExportEndsBesideContinuousErasures(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		store := newSlowStore(t, rand.Uint64())
		db, output := openDatabase(t, store), &slowOutput{}
		mustSucceed(t, putAccount(t.Context(), db, accountKey{"acme", "ada"}, "ada@test"))
		ctx, cancel := context.WithCancel(t.Context())
		var erasers sync.WaitGroup
		defer erasers.Wait()
		defer cancel()
		for index := range *eraserCount {
			erasers.Go(func() {
				for key, number := (accountKey{"globex", fmt.Sprint(index)}), 0; ctx.Err() == nil; number++ {
					_ = errors.Join(putAccount(ctx, db, key, fmt.Sprintf("%d.%d@test", index, number)), accounts.EraseHistory(ctx, db, key, jobtest.WithNewID())) // The last is canceled.
				}
			})
		}
		mustSucceed(t, getError(admin.ExportRecords(ctx, openDatabase(t, store), output, chain.options)))
		passCount := strings.Count(output.content.String(), "ledger_export_end")
		report, err := accounts.VerifyIndexes(ctx, restoreDatabase(t, output.content.String()))
		if t.Logf("passCount=%d", passCount); err != nil || report.FaultCount > 0 || report.RecordCount != uint64(1+*eraserCount) || passCount < 2 {
			t.Errorf("report=%+v err=%v, expected %d records without a fault, from several passes", report, err, 1+*eraserCount)
		}
	})
}
