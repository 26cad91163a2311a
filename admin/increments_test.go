package admin_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// exportChain is a full export and its increments.
type exportChain struct {
	options admin.ExportOptions
	files   []string
}

func (c *exportChain) addExport(t *testing.T, db *ledger.DB) admin.ExportReport {
	t.Helper()
	var output strings.Builder
	report, err := admin.ExportRecords(t.Context(), db, &output, c.options)
	mustSucceed(t, err)
	c.options.Since, c.files = report.Timestamp, append(c.files, output.String())
	return report
}

func importFiles(ctx context.Context, store objectstore.Store, options admin.ImportOptions, files ...string) error {
	options.JobID = cmp.Or(options.JobID, deriveJobID(strings.Join(files, "")))
	for _, file := range files[1:] {
		options.Increments = append(options.Increments, strings.NewReader(file))
	}
	_, err := admin.ImportRecords(ctx, store, strings.NewReader(files[0]), options)
	return err
}

// requireSameExport restores files, and compares the result with a full export of db at the end of c.
func (c *exportChain) requireSameExport(t *testing.T, db *ledger.DB, files ...string) *ledger.DB {
	t.Helper()
	store, options := memstore.NewStore(), admin.ExportOptions{History: c.options.History, AsOf: c.options.Since}
	mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, files...))
	restored := openDatabase(t, store)
	if actual, expected := exportDatabase(t, restored, options), exportDatabase(t, db, options); removeDatabaseID(actual) != removeDatabaseID(expected) {
		t.Fatalf("export of the restored database:\n%.3000s\nexpected:\n%.3000s", actual, expected)
	}
	verifyDatabase(t, store)
	return restored
}

func runWithAndWithoutHistory(t *testing.T, run func(*testing.T, *exportChain)) {
	for _, hasHistory := range []bool{false, true} {
		t.Run(fmt.Sprint("history=", hasHistory), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { run(t, &exportChain{options: admin.ExportOptions{History: hasHistory}}) })
		})
	}
}

func TestIncrementsBesideWritersRestoreTheLastState(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		store := newSlowStore(t, 1)
		db := openDatabase(t, store, useSmallThresholds)
		mustPutValue(t, db, "first", nil)
		first := chain.addExport(t, db)
		repeatUntil(new(workload).startWriters(t, store, 1, 6*time.Second), func() {
			time.Sleep(500 * time.Millisecond)
			chain.addExport(t, db)
		})
		chain.requireSameExport(t, db, chain.files...)
		chain.options.Since = first.Timestamp
		chain.addExport(t, db) // It overlaps all other increments.
		chain.requireSameExport(t, db, chain.files...)
		chain.requireSameExport(t, db, chain.files[0], chain.files[len(chain.files)-1])
	})
}

func TestIncrementPassesOnRemovalsOfRecordsAndIndexEntries(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		orgs := table.NewGroup[string]("orgs")
		contacts, notes := table.NewTable[string, string]("contacts", table.InGroup(orgs)), table.NewTable[string, string]("notes", table.InGroup(orgs))
		table.NewUniqueIndex(contacts, "email", func(_, email string) string { return email })
		ctx, db := t.Context(), openDatabase(t, newSlowStore(t, 1))
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			// The floor of the erased index value also covers the value of "existing", which has the same first byte.
			for _, org := range []string{"deleted", "erased", "existing", "kept"} {
				contacts.InsertRecord(tx, org, org+"@test")
				notes.InsertRecord(tx, org, "dropped@test")
			}
			return nil
		})
		mustSucceed(t, err)
		chain.addExport(t, db)
		mustSucceed(t, errors.Join(orgs.EraseParent(ctx, db, "erased", jobtest.WithNewID()), notes.DropTable(ctx, db, jobtest.WithNewID())))
		chain.addExport(t, db)
		mustSucceed(t, orgs.DeleteParent(ctx, db, "deleted", jobtest.WithNewID()))
		chain.addExport(t, db)
		restored := chain.requireSameExport(t, db, chain.files...)
		if report, err := contacts.VerifyIndexes(ctx, restored); err != nil || report.FaultCount > 0 || report.RecordCount != 2 {
			t.Fatalf("report=%+v err=%v, expected two records and no fault", report, err)
		}
		if versions := exportDatabase(t, restored, admin.ExportOptions{History: true}); strings.Contains(versions, "erased@test") {
			t.Fatalf("the restored database has the erased index value:\n%s", versions)
		}
	})
}

// The floor of such an erasure is the timestamp of the deletion, so the increment has no replaced keys.
func TestIncrementPassesOnErasureOfEarlierVersions(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		orgs := table.NewGroup[string]("orgs")
		contacts := table.NewTable[string, string]("contacts", table.InGroup(orgs))
		table.NewUniqueIndex(contacts, "email", func(_, email string) string { return email })
		ctx, db := t.Context(), openDatabase(t, newSlowStore(t, 1))
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			contacts.InsertRecord(tx, "first", "secret@test")
			contacts.InsertRecord(tx, "second", "kept@test")
			for _, key := range []string{"erased/rewritten", "erased/secret"} {
				tx.PutValue(key, []byte("secret"))
			}
			tx.PutValue("kept", []byte("old"))
			return nil
		})
		mustSucceed(t, err)
		chain.addExport(t, db)
		mustPutValue(t, db, "kept", []byte("new"))
		_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Prefix: "erased/"})
			return nil
		})
		mustSucceed(t, errors.Join(err, orgs.DeleteParent(ctx, db, "first", jobtest.WithNewID())))
		chain.addExport(t, db)
		mustSucceed(t, errors.Join(orgs.EraseParent(ctx, db, "first", jobtest.WithNewID()), db.EraseRange(ctx, ledger.KeyRange{Prefix: "erased/"}, jobtest.WithNewID())))
		mustPutValue(t, db, "erased/rewritten", []byte("new"))
		chain.addExport(t, db)
		restored := chain.requireSameExport(t, db, chain.files...)
		if versions := exportDatabase(t, restored, admin.ExportOptions{History: true}); strings.Contains(versions, "secret") {
			t.Fatalf("the restored database has an erased key or value:\n%s", versions)
		}
	})
}

func TestIncrementReadsOnlyChangedNodes(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		const recordCount, maxGetCount, maxStateGetCount = 20_000, 20, 7
		var input strings.Builder
		for index := range recordCount {
			fmt.Fprintf(&input, `{"key":"%05d","value":"%0200d"}`+"\n", index, index)
		}
		database := ledgertest.NewDatabase(t)
		mustSucceed(t, importFiles(t.Context(), database.GetStore(), admin.ImportOptions{}, input.String()))
		writer := database.OpenInstance().DB
		chain.options.Since = mustPutValue(t, writer, "00001", nil).Timestamp
		mustPutValue(t, writer, "12345", nil)
		exporter := database.OpenInstance()
		report, requests := chain.addExport(t, exporter.DB), exporter.GetRequestCounts()
		mustSucceed(t, getError(inherit.LoadState(t.Context(), engine.UnwrapHandle(exporter.DB).GetReader().Partitions, nil)))
		if stateGetCount := exporter.GetRequestCounts().GetCount - requests.GetCount; report.RecordCount != 1 || stateGetCount > maxStateGetCount || requests.GetCount-stateGetCount > maxGetCount {
			t.Fatalf("report=%+v requests=%+v, expected 1 record for at most %d GETs beside %d (at most %d) of the inherited state", report, requests, maxGetCount, stateGetCount, maxStateGetCount)
		}
	})
}

func TestIncrementsUpdateExistingDatabase(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		ctx, db, standby := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		for _, key := range []string{"changed", "deleted", "erased"} {
			mustPutValue(t, db, key, []byte("old"))
		}
		chain.addExport(t, db)
		mustPutValue(t, db, "changed", []byte("new"))
		mustSucceed(t, errors.Join(db.EraseKey(ctx, "deleted", jobtest.WithNewID()), db.EraseRange(ctx, ledger.KeyRange{Prefix: "e"}, jobtest.WithNewID())))
		chain.addExport(t, db)
		mustSucceed(t, errors.Join(importFiles(ctx, standby, admin.ImportOptions{}, chain.files[0]), importFiles(ctx, standby, admin.ImportOptions{Overwrite: true}, chain.files...)))
		if entries, err := openDatabase(t, standby).GetRange(ctx, ledger.Query{}); err != nil || len(entries) != 1 || string(entries[0].Value) != "new" {
			t.Fatalf("entries=%v err=%v, expected only the new value", entries, err)
		}
	})
}

func TestBrokenChainOfIncrementsIsRefused(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		db := openDatabase(t, memstore.NewStore())
		for _, key := range []string{"a", "b", "c"} {
			mustPutValue(t, db, key+"1", nil)
			mustPutValue(t, db, key+"2", nil)
			chain.addExport(t, db)
		}
		full, first, second := chain.files[0], chain.files[1], chain.files[2]
		for expected, files := range map[string][]string{
			"has only the changes":                                   {first},
			"each in a file":                                         {full + first},
			"increment 1: invalid argument: it starts":               {full, second},
			"give the oldest first":                                  {full, first, second, first},
			"exactly one incremental export":                         {full, full},
			"not exactly one export":                                 {`{"key":"a","value":"","timestamp":1}`, first},
			"increment 2: invalid argument: the export is truncated": {full, first, second[:strings.LastIndex(second, `{"ledger_export_end`)]},
			"the order that the export gave":                         {full, strings.Replace(first, `"b1"`, `"b3"`, 1)},
			`and prefix "a"`:                                         {full, exportDatabase(t, db, admin.ExportOptions{Since: 1, History: chain.options.History, Prefix: "a"})},
			"it has history=":                                        {full, exportDatabase(t, db, admin.ExportOptions{Since: 1, History: !chain.options.History})},
		} {
			store := memstore.NewStore()
			if err := importFiles(t.Context(), store, admin.ImportOptions{}, files...); !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), expected) || len(listObjects(t, store)) > 0 {
				t.Errorf("err=%v, expected ErrInvalidArgument with %q and an empty store", err, expected)
			}
		}
	})
}

// Back up a database once, then only its changes, and restore both.
func ExampleExportRecords_incremental() {
	ctx := context.Background()
	db := openExampleDatabase(ctx, memstore.NewStore())
	defer db.Close(ctx)

	var full, increment bytes.Buffer
	first, fullErr := admin.ExportRecords(ctx, db, &full, admin.ExportOptions{})
	_, putErr := putValue(ctx, db, "org/globex/active", []byte("v1"))
	second, err := admin.ExportRecords(ctx, db, &increment, admin.ExportOptions{Since: first.Timestamp})
	fmt.Println(second.RecordCount, errors.Join(fullErr, putErr, err))

	options := admin.ImportOptions{JobID: "import", Increments: []io.ReadSeeker{bytes.NewReader(increment.Bytes())}}
	report, err := admin.ImportRecords(ctx, memstore.NewStore(), bytes.NewReader(full.Bytes()), options)
	fmt.Println(report.RecordCount, err)
	// Output:
	// 1 <nil>
	// 2 <nil>
}
