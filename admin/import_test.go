package admin_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// deriveJobID gives the same ID to inputs that differ only in white space.
func deriveJobID(input string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(strings.Fields(input), ""))))
}

func importText(ctx context.Context, store objectstore.Store, text string, options ...ledger.Option) (admin.ImportReport, error) {
	return admin.ImportRecords(ctx, store, strings.NewReader(text), admin.ImportOptions{JobID: deriveJobID(text), DatabaseOptions: options})
}

func restoreDatabase(t *testing.T, export string) *ledger.DB {
	t.Helper()
	store := memstore.NewStore()
	if report, err := importText(t.Context(), store, export, useSmallThresholds); err != nil || !report.IsBulkLoad {
		t.Fatalf("report=%+v err=%v, expected a bulk load", report, err)
	}
	verifyDatabase(t, store)
	return openDatabase(t, store)
}

// stallingStore suspends the reads of nodes and values for 3 s in every 5 s, so that
// other instances reclaim nodes under a scan.
type stallingStore struct{ objectstore.Store }

func (s *stallingStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if phase := time.Duration(time.Now().UnixNano()) % (5 * time.Second); isWriteOnceObject(name) && phase < 3*time.Second {
		time.Sleep(3*time.Second - phase)
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

func subtractLines(text, other string) (difference string) {
	for line := range strings.Lines(text) {
		if !strings.Contains(other, line) {
			difference += line
		}
	}
	return difference
}

// An export that runs beside writers equals a later one of the same timestamp,
// has whole transactions, and restores to the same histories.
func TestExportIsSnapshotThatRestores(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		store, w := newSlowStore(t, seed), &workload{}
		db := openDatabase(t, &stallingStore{Store: store}, useSmallThresholds, ledger.WithCacheSize(4<<10))
		exports := map[*admin.ExportOptions]string{}
		repeatUntil(w.startWriters(t, store, seed, 25*time.Second), func() {
			var output strings.Builder
			options := admin.ExportOptions{History: len(exports)%2 == 0}
			report, err := admin.ExportRecords(t.Context(), db, &output, options)
			mustSucceed(t, err)
			if options.AsOf = report.Timestamp; report.Timestamp != 0 {
				exports[&options] = output.String()
			}
			if appendCount := int64(strings.Count(output.String(), `"key":"log/`)); options.History && report.RecordCount != 3*appendCount {
				t.Errorf("an export has %d records and %d appends, expected 3 records per transaction", report.RecordCount, appendCount)
			}
		})
		for options, export := range exports {
			if repeated := exportDatabase(t, db, *options); repeated != export {
				t.Fatalf("the export with %+v lost the lines\n%sand gained\n%s", *options, subtractLines(export, repeated), subtractLines(repeated, export))
			}
			if restored := exportDatabase(t, restoreDatabase(t, export), *options); getRecordLines(restored) != getRecordLines(export) {
				t.Fatalf("the export with %+v restored to other records", *options)
			}
		}
		w.checkAcknowledged(t, restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{History: true})))
	})
}

func TestRestoredDatabaseReplaysIdempotentCommit(t *testing.T) {
	db := openDatabase(t, memstore.NewStore())
	runOnce := func(db *ledger.DB) ledger.Commit {
		commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.AddValue("counter", 1)
			tx.PutValue("empty", nil)
			return nil
		}, ledger.WithIdempotencyKey("request"))
		mustSucceed(t, err)
		return commit
	}
	first := runOnce(db)
	restored := restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{}))
	if replay := runOnce(restored); !replay.IsReplay || replay.Timestamp != first.Timestamp {
		t.Fatalf("commit=%+v, expected a replay of %+v", replay, first)
	}
	if export := exportDatabase(t, restored, admin.ExportOptions{Prefix: "e"}); strings.Count(export, "\n") != 3 || !strings.Contains(export, `{"key":"empty","value":"",`) {
		t.Fatalf("export of one prefix:\n%s", export)
	}
}

const tableLine = `{"namespace":"table","key":"row","value":"v","timestamp":5}` + "\n"

func TestTablesAreRestoredButNotMerged(t *testing.T) {
	const input = `{"key":"a","value":"1"}` + "\n" + tableLine
	if export := exportDatabase(t, restoreDatabase(t, input), admin.ExportOptions{}); !strings.Contains(export, strings.TrimSuffix(tableLine, "}\n")) {
		t.Errorf("export lacks the table:\n%s", export)
	}
	store := memstore.NewStore()
	db := openDatabase(t, store)
	if _, err := importText(t.Context(), store, input); !errors.Is(err, ledger.ErrInvalidArgument) || len(readHistory(t, db, "a")) > 0 {
		t.Errorf("err=%v, expected ErrInvalidArgument and no write", err)
	}
	report, err := admin.ImportRecords(t.Context(), store, strings.NewReader(input), admin.ImportOptions{JobID: "import", SkipTables: true})
	if err != nil || report.RecordCount != 1 || len(readHistory(t, db, "a")) != 1 || strings.Contains(exportDatabase(t, db, admin.ExportOptions{}), `"table"`) {
		t.Errorf("report=%+v err=%v, expected only key a", report, err)
	}
}

func TestImportNamesBadLineAndWritesNothing(t *testing.T) {
	const header, record = `{"ledger_export":{"version":1}}` + "\n", `{"key":"a","value":"1"}` + "\n"
	for input, expected := range map[string]string{
		record + `{"key":"b"}`:                                                           `line 2: invalid argument: field "value" is missing`,
		record + `{"value":"b"}`:                                                         `line 2: invalid argument: field "key" is missing`,
		record + `{"key":"","value":""}`:                                                 "line 2: invalid argument: the key is empty",
		record + `{"key":"b","value":7}`:                                                 `line 2: invalid argument: field "value" is a JSON number`,
		record + `{"key":"b","key_base64":"Yg==","value":""}`:                            "line 2: invalid argument: both",
		record + `{"key":"b","value_base64":"?"}`:                                        "line 2: invalid argument: illegal base64",
		record + `{"key":"b","value":"","deleted":true}`:                                 "line 2: invalid argument: a deletion has a value",
		record + `{"namespace":"status","key":"b","value":""}`:                           "line 2: invalid argument: namespace",
		record + `{"key":"b","value":"","transaction_id":"ab"}`:                          "line 2: invalid argument: transaction_id",
		record + `{"key":"b","value":"","timestamp":9000000000000000}`:                   "line 2: invalid argument: timestamp",
		record + `{"key":"` + strings.Repeat("b", ledger.MaxKeySize+1) + `","value":""}`: "line 2: size limit exceeded",
		`{"namespace":"table","key":"a","value":""}` + "\n" + record:                     "record 2 of the input is out of that order",
		header + record:          "the export is truncated",
		header + record + header: "line 3: invalid argument: the export is truncated",
		header + record + `{"ledger_export_end":{"record_count":2}}`: "line 3: invalid argument: the export has 1 records, expected 2",
		`{"ledger_export":{"version":4}}`:                            "line 1: stored data has a newer format",
	} {
		store := memstore.NewStore()
		if _, err := importText(t.Context(), store, input); err == nil || !strings.Contains(err.Error(), expected) || len(listObjects(t, store)) > 0 {
			t.Errorf("input=%.100q: err=%v, expected %q and an empty store", input, err, expected)
		}
	}
}

func TestImportOfEmptyExportCreatesNoDatabase(t *testing.T) {
	store := memstore.NewStore()
	if report, err := importText(t.Context(), store, exportDatabase(t, openDatabase(t, memstore.NewStore()), admin.ExportOptions{})); err != nil || report.RecordCount != 0 || len(listObjects(t, store)) > 0 {
		t.Fatalf("report=%+v err=%v, expected no records and an empty store", report, err)
	}
}

// createInput returns versionCount versions of each of keyCount keys, sorted by key.
func createInput(keyCount, versionCount int) string {
	var input strings.Builder
	for index := range keyCount * versionCount {
		fmt.Fprintf(&input, `{"key":"key/%06d","value":"%0*d"}`+"\n", index/versionCount, 20+index%7/6*100, index%versionCount)
	}
	return input.String()
}

func checkImportedHistories(t *testing.T, store objectstore.Store, keyCount, versionCount int) {
	t.Helper()
	export := exportDatabase(t, openDatabase(t, store), admin.ExportOptions{History: true, Prefix: "key/"})
	lines, expected := strings.Split(getRecordLines(export), "\n"), strings.Split(createInput(keyCount, versionCount), "\n")
	if len(lines) != len(expected)+1 {
		t.Fatalf("the database has %d versions, expected %d", len(lines)-2, len(expected)-1)
	}
	for index, line := range expected {
		if !strings.HasPrefix(lines[index], strings.TrimSuffix(line, "}")) {
			t.Fatalf("version %d is %s, expected %s", index, lines[index], line)
		}
	}
}

// importWithInterruptions repeats an import, cutting off each attempt after a few more PUTs.
func importWithInterruptions(t *testing.T, store objectstore.Store, input string, step int64, options ...ledger.Option) (report admin.ImportReport, attemptCount int64) {
	for attemptCount = 1; ; attemptCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		var putCount atomic.Int64
		connection := &interceptedStore{Store: store, beforePut: func(string, []byte) error {
			if putCount.Add(1) <= attemptCount*step {
				return nil
			}
			cancel()
			return errDisconnected
		}}
		// Other line endings do not make it another import.
		report, err := importText(ctx, connection, strings.Replace(input, "\n", "\r\n\r\n", int(attemptCount)), options...)
		cancel()
		if err == nil {
			return report, attemptCount
		}
		if ctx.Err() == nil || putCount.Load() <= attemptCount*step {
			t.Fatalf("attempt %d: %v", attemptCount, err)
		}
		time.Sleep(time.Minute)
	}
}

func TestInterruptedBulkImportResumesWithoutGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, versionCount, step = 100, 3, 15
		store, input := memstore.NewStore(), createInput(keyCount, versionCount)
		report, attemptCount := importWithInterruptions(t, store, input, step, useSmallThresholds)
		if objectCount := int64(len(listObjects(t, store))); !report.IsBulkLoad || attemptCount < 3 || attemptCount*step > objectCount || countGarbage(t, store) != 0 {
			t.Errorf("report=%+v attemptCount=%d objectCount=%d, expected a resumed bulk load without garbage", report, attemptCount, objectCount)
		}
		databaseID, _, _ := strings.Cut(findPartition(t, openDatabase(t, store), "").Object, "/")
		for _, object := range listObjects(t, store) {
			if isWriteOnceObject(object.Name) && !strings.HasPrefix(object.Name, databaseID) {
				t.Fatalf("object %q belongs to an abandoned attempt", object.Name)
			}
		}
		if report, err := importText(t.Context(), store, input); err != nil || report.ResumedCount != report.RecordCount {
			t.Errorf("repeated import: report=%+v err=%v", report, err)
		}
		checkImportedHistories(t, store, keyCount, versionCount)
	})
}

func TestInterruptedLiveImportAppliesEachRecordOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, versionCount = 2500, 4
		store, input := newSlowStore(t, 1), createInput(keyCount, versionCount)
		openDatabase(t, store)
		report, attemptCount := importWithInterruptions(t, store, input, 2)
		if report.IsBulkLoad || attemptCount < 3 || report.ResumedCount == 0 {
			t.Errorf("report=%+v attemptCount=%d, expected resumed transactions", report, attemptCount)
		}
		checkImportedHistories(t, store, keyCount, versionCount)
	})
}

func TestConcurrentImportsApplyEachRecordOnce(t *testing.T) {
	for _, isLive := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const keyCount, versionCount = 20, 6
			store := newSlowStore(t, 2)
			if isLive {
				openDatabase(t, store)
			}
			var importers sync.WaitGroup
			for range 3 {
				importers.Go(func() {
					if _, err := importText(t.Context(), store, createInput(keyCount, versionCount)); err != nil {
						t.Error(err)
					}
				})
			}
			importers.Wait()
			checkImportedHistories(t, store, keyCount, versionCount)
		})
	}
}

func TestUnsortedImportKeepsLineOrder(t *testing.T) {
	const input = `{"key":"b","value":"1"}` + "\n" + `{"key":"a","value":"2"}` + "\n" + `{"key":"b","deleted":true}`
	store := memstore.NewStore()
	for _, id := range []string{"first", "first", "again"} {
		if report, err := admin.ImportRecords(t.Context(), store, strings.NewReader(input), admin.ImportOptions{JobID: id, Overwrite: id == "again"}); err != nil || report.IsBulkLoad {
			t.Fatalf("id=%q: report=%+v err=%v", id, report, err)
		}
	}
	if history := readHistory(t, openDatabase(t, store), "b"); len(history) != 4 || string(history[2].Value) != "1" || history[3].Exists {
		t.Fatalf("history=%v, expected a value and a deletion for each of two IDs", history)
	}
}

// changingInput has other content after its first end.
type changingInput struct {
	*strings.Reader
	next string
}

func (c changingInput) Seek(offset int64, whence int) (int64, error) {
	if c.Len() == 0 {
		c.Reset(c.next)
	}
	return c.Reader.Seek(offset, whence)
}

func TestImportOfChangingInputCreatesNoDatabase(t *testing.T) {
	store := memstore.NewStore()
	_, importErr := admin.ImportRecords(t.Context(), store, changingInput{strings.NewReader(createInput(2, 1)), createInput(1, 1)}, admin.ImportOptions{JobID: "import"})
	if _, err := ledger.OpenDatabase(t.Context(), store, ledger.WithoutCreate()); importErr == nil || !errors.Is(err, ledger.ErrDatabaseNotFound) {
		t.Fatalf("ImportRecords: %v; OpenDatabase: %v; expected both to fail", importErr, err)
	}
}

func TestExportReportsWriteError(t *testing.T) {
	reader, writer := io.Pipe()
	mustSucceed(t, reader.Close())
	if _, err := admin.ExportRecords(t.Context(), openDatabase(t, loadRecords(t, 10)), writer, admin.ExportOptions{}); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("err=%v, expected the writer's error", err)
	}
}
