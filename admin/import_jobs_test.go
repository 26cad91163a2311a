package admin_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// startErasure stores the job of an erasure of key, as a call does that crashes afterwards.
func startErasure(t *testing.T, db *ledger.DB, id, key string) {
	t.Helper()
	request := jobs.Request{ID: id, Kind: jobs.KindEraseKeys, Scope: keyrange.NewKeySet(keyrange.UserNamespace + key)}
	_, err := jobs.RunJob(t.Context(), engine.UnwrapHandle(db), request, func(context.Context, *jobs.Job) (json.RawMessage, error) { return nil, errDisconnected })
	requireError(t, "the erasure", err, errDisconnected)
}

func TestOnlyRestoreOfWholeDatabaseTakesOverJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := openDatabase(t, memstore.NewStore())
		mustPutValue(t, source, "kept", []byte("value"))
		startErasure(t, source, "erasure", "secret")
		export := exportDatabase(t, source, admin.ExportOptions{})
		records, _, _ := strings.Cut(getRecordLines(export), `{"ledger_export_end"`)
		for name, testCase := range map[string]struct {
			input                           string
			exists, skipsTables, expectsJob bool
		}{
			"existing database":    {input: export, exists: true},
			"without tables":       {input: export, skipsTables: true},
			"without header":       {input: records},
			"with further records": {input: export + `{"key":"secret","value":"other"}`},
			"whole database":       {input: export, expectsJob: true},
		} {
			store := memstore.NewStore()
			if testCase.exists {
				openDatabase(t, store)
			}
			mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{SkipTables: testCase.skipsTables}, testCase.input))
			db := openDatabase(t, store)
			mustSucceed(t, getError(db.GetValue(t.Context(), "kept")))
			if job, err := admin.GetJob(t.Context(), db, "erasure"); errors.Is(err, ledger.ErrNotFound) == testCase.expectsJob {
				t.Errorf("%s: job=%+v err=%v, expected hasJob=%t", name, job, err, testCase.expectsJob)
			}
		}
	})
}

func requireNoRemnant(t *testing.T, store objectstore.Store, secret string) {
	t.Helper()
	if report, err := remnants.SearchStore(t.Context(), store, regexp.MustCompile(secret)); err != nil || len(report.ObjectNames) > 0 {
		t.Errorf("objects %v have %q, err=%v, expected none", report.ObjectNames, secret, err)
	}
}

func TestImportAndRestoreRequireJobID(t *testing.T) {
	store := memstore.NewStore()
	_, importErr := admin.ImportRecords(t.Context(), store, strings.NewReader(equalLine), admin.ImportOptions{})
	_, restoreErr := admin.RestoreDatabase(t.Context(), store, memstore.NewStore(), admin.RestoreOptions{})
	for _, err := range []error{importErr, restoreErr} {
		if !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), "JobID") || len(listObjects(t, store)) > 0 {
			t.Errorf("err=%v, expected a refusal with an example, and an empty store", err)
		}
	}
}

// interruptImport stops an import into the existing database of store after its first batch.
func interruptImport(t *testing.T, store objectstore.Store, options admin.ImportOptions, files ...string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.OnProgress = func(progress admin.Progress) {
		if progress.Unit == "records imported" {
			cancel()
		}
	}
	requireError(t, "the interrupted import", importFiles(ctx, store, options, files...), context.Canceled)
}

func readValues(t *testing.T, db *ledger.DB) map[string]string {
	t.Helper()
	values := map[string]string{}
	for entry, err := range db.ScanEntries(t.Context(), ledger.Query{}) {
		mustSucceed(t, err)
		values[entry.Key] = string(entry.Value)
	}
	return values
}

func TestCanceledImportRevertsOnlyItsOwnWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, options := t.Context(), memstore.NewStore(), admin.ImportOptions{JobID: "import", Overwrite: true}
		db, input := openDatabase(t, store), formatLines(4100, "imported")+`{"key":"0","deleted":true}`
		expected := map[string]string{"0": "deleted", "00001": "replaced", "00002": "later", "04099": "unreached"}
		for key, value := range expected {
			mustPutValue(t, db, key, []byte(strings.Replace(value, "later", "earlier", 1)))
		}
		interruptImport(t, store, options, input)
		mustPutValue(t, db, "00002", []byte("later"))
		if job, err := admin.GetJob(ctx, db, "import"); err != nil || job.State != admin.JobRunning || len(readValues(t, db)) != 4000 {
			t.Fatalf("job=%+v err=%v, expected a running job with one batch", job, err)
		}
		requireError(t, "other input", importFiles(ctx, store, options, equalLine), ledger.ErrJobIDReused)
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "import")))
		requireError(t, "the repetition", importFiles(ctx, store, options, input), ledger.ErrJobCanceled)
		if actual := readValues(t, db); !maps.Equal(actual, expected) {
			t.Errorf("values=%.200v, expected %v", fmt.Sprint(actual), expected)
		}
	})
}

func TestCanceledImportRevertsIdempotencyRecordsAndGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database, store := t.Context(), ledgertest.NewDatabase(t), memstore.NewStore()
		database.EnableStoreTime()
		source, db := database.OpenInstance().DB, openDatabase(t, store)
		runCall := func(db *ledger.DB, prefix string) bool {
			commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error { tx.AddValue("z", 1); return nil }, ledger.WithIdempotencyKey("key"), ledger.WithIdempotencyPrefix(prefix))
			mustSucceed(t, err)
			return commit.IsReplay
		}
		position := appendEvent(t, db)
		mustSucceed(t, source.DeclareRetention("log/", ledger.Retention{MaxAge: time.Hour}))
		time.Sleep(time.Second)
		appendEvent(t, source)
		time.Sleep(2 * time.Hour)
		mustSucceed(t, source.ApplyRetention(ctx))
		runCall(source, "")
		runCall(source, "calls/")
		listEvents := func() error { return getError(db.GetRange(ctx, ledger.Query{Prefix: "log/", After: position})) }

		interruptImport(t, store, admin.ImportOptions{JobID: "import"}, exportDatabase(t, source, admin.ExportOptions{}))
		requireError(t, "a listing across the gap", listEvents(), ledger.ErrHistoryUnavailable)
		if !runCall(db, "") || !runCall(db, "calls/") {
			t.Fatal("isReplay=false, expected the imported idempotency records")
		}
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "import")))
		if mustSucceed(t, listEvents()); runCall(db, "") || runCall(db, "calls/") {
			t.Error("isReplay=true, expected no record of a reverted commit")
		}
	})
}

func TestCancellationKeepsValuesOfLaterImport(t *testing.T) {
	for _, overwrites := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, input := memstore.NewStore(), formatLines(4100, "imported")
			db := openDatabase(t, store)
			interruptImport(t, store, admin.ImportOptions{JobID: "first"}, input)
			mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{JobID: "second", Overwrite: overwrites}, input))
			mustSucceed(t, getError(admin.CancelJob(t.Context(), db, "first")))
			if valueCount := len(readValues(t, db)); valueCount != 4100 {
				t.Errorf("overwrites=%t: valueCount=%d, expected all 4100 of the completed import", overwrites, valueCount)
			}
		})
	}
}

func TestOnlyErasureInItsScopeStopsImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, options := t.Context(), memstore.NewStore(), admin.ImportOptions{JobID: "import"}
		db, input := openDatabase(t, store), formatLines(8100, "imported")+`{"key":"z/secret-key","value":"secret-value"}`
		interruptImport(t, store, options, input)
		mustSucceed(t, db.EraseKey(ctx, "m", ledger.WithJobID("between")))
		if job, err := admin.GetJob(ctx, db, "import"); err != nil || job.State != admin.JobRunning {
			t.Fatalf("job=%+v err=%v, expected it to keep running", job, err)
		}
		mustSucceed(t, db.EraseKey(ctx, "z/secret-key", ledger.WithJobID("inside")))
		requireError(t, "the repetition", importFiles(ctx, store, options, input), ledger.ErrJobSuperseded)
		requireNoRemnant(t, store, "secret-value|secret-key|ei9zZWNyZXQta2V5|L3NlY3JldC1r|ovc2VjcmV0LWtl")
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "import")))
		if values := readValues(t, db); len(values) > 0 {
			t.Errorf("valueCount=%d, expected 0", len(values))
		}
	})
}

func TestImportsOfInterleavedKeysBothComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, input := memstore.NewStore(), formatLines(4100, "first")
		db := openDatabase(t, store)
		interruptImport(t, store, admin.ImportOptions{}, input)
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, strings.ReplaceAll(input, `","value"`, `+","value"`)))
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, input))
		if valueCount := len(readValues(t, db)); valueCount != 8200 {
			t.Errorf("valueCount=%d, expected 8200", valueCount)
		}
	})
}
