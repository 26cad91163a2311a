package admin_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestResumedImportKeepsLaterCommits(t *testing.T) {
	for name, testCase := range map[string]struct {
		overwrites bool
		write      func(*ledger.Tx)
		expected   string
	}{
		"put":                      {true, func(tx *ledger.Tx) { tx.PutValue("04099", []byte("later")) }, "later"},
		"deletion":                 {true, func(tx *ledger.Tx) { tx.DeleteValue("04099") }, ""},
		"range deletion":           {true, func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "04099"}) }, ""},
		"deletion, no overwrite":   {false, func(tx *ledger.Tx) { tx.DeleteValue("04099") }, ""},
		"range only, no overwrite": {false, func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "04099"}) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, input, options := memstore.NewStore(), formatLines(4100, "imported"), admin.ImportOptions{JobID: "import", Overwrite: testCase.overwrites}
				db := openDatabase(t, store)
				interruptImport(t, store, options, input)
				mustSucceed(t, getError(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { testCase.write(tx); return nil })))
				requireError(t, "the repetition", importFiles(t.Context(), store, options, input), ledger.ErrConcurrentWrite)
				job, err := admin.ResumeJob(t.Context(), db, "import")
				requireError(t, "the replay", err, ledger.ErrConcurrentWrite)
				if values := readValues(t, db); values["04099"] != testCase.expected || values["04098"] != "imported" || string(job.Result) != `{"record_count":4100,"kept_count":1}` {
					t.Errorf("values=%q %q result=%s, expected %q, the imported value and one kept key", values["04099"], values["04098"], job.Result, testCase.expected)
				}
			})
		})
	}
}

func TestCancellationKeepsImportThatFollowsCanceledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, input := t.Context(), memstore.NewStore(), formatLines(4100, "right")
		db := openDatabase(t, store)
		interruptImport(t, store, admin.ImportOptions{JobID: "first"}, input)
		interruptImport(t, store, admin.ImportOptions{JobID: "second", Overwrite: true}, formatLines(4100, "wrong"))
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "second")))
		mustSucceed(t, importFiles(ctx, store, admin.ImportOptions{JobID: "third"}, input))
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "first")))
		if valueCount := len(readValues(t, db)); valueCount != 4100 {
			t.Errorf("valueCount=%d, expected all 4100 of the completed import", valueCount)
		}
	})
}

func TestCancellationsOfTwoImportsOfOneKeyLeaveEarlierState(t *testing.T) {
	for name, secondInput := range map[string]string{"equal values": formatLines(4100, "imported"), "deleted key": `{"key":"0","value":"second"}`} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, store := t.Context(), memstore.NewStore()
				db := openDatabase(t, store)
				mustPutValue(t, db, "0", []byte("earlier"))
				interruptImport(t, store, admin.ImportOptions{JobID: "first", Overwrite: true}, formatLines(4100, "imported")+`{"key":"0","deleted":true}`)
				interruptImport(t, store, admin.ImportOptions{JobID: "second"}, secondInput)
				mustSucceed(t, getError(admin.CancelJob(ctx, db, "second")))
				mustSucceed(t, getError(admin.CancelJob(ctx, db, "first")))
				if values := readValues(t, db); len(values) != 1 || values["0"] != "earlier" {
					t.Errorf("valueCount=%d value=%q, expected only the earlier value", len(values), values["0"])
				}
			})
		})
	}
}

func TestBatchIsRefusedKeysOfImportThatStartedAfterItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, input := t.Context(), memstore.NewStore(), formatLines(4100, "imported")
		db := openDatabase(t, store)
		options := admin.ImportOptions{JobID: "second", OnProgress: func(progress admin.Progress) {
			if progress.Unit == "records compared" && progress.Count == progress.Total {
				interruptImport(t, store, admin.ImportOptions{JobID: "first"}, input)
			}
		}}
		if err := importFiles(ctx, store, options, input); !errors.Is(err, ledger.ErrKeyExists) || !strings.Contains(err.Error(), `job "first"`) {
			t.Fatalf("err=%v, expected ErrKeyExists with the ID of the first job", err)
		}
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "second")))
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "first")))
		if valueCount := len(readValues(t, db)); valueCount != 0 {
			t.Errorf("valueCount=%d, expected 0", valueCount)
		}
	})
}

func TestUnfinishedImportProtectsReplacedValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database := t.Context(), ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustPutValue(t, db, "00000", []byte("earlier"))
		interruptImport(t, database.GetStore(), admin.ImportOptions{JobID: "import", Overwrite: true}, formatLines(4100, "imported"))
		mustSucceed(t, db.DeclareRetention("0", ledger.Retention{HistoryAge: time.Hour}))
		time.Sleep(2 * time.Hour)
		mustSucceed(t, db.ApplyRetention(ctx))
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "import")))
		if values := readValues(t, db); len(values) != 1 || values["00000"] != "earlier" {
			t.Errorf("valueCount=%d value=%q, expected only the earlier value", len(values), values["00000"])
		}
	})
}

func TestConsumerIsRefusedAfterImportWritesBehindItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, source := memstore.NewStore(), openDatabase(t, memstore.NewStore())
		db := openDatabase(t, store)
		appendEvent(t, source)
		input := formatLines(4000, "imported") + strings.SplitAfter(getRecordLines(exportDatabase(t, source, admin.ExportOptions{})), "\n")[0]
		interruptImport(t, store, admin.ImportOptions{JobID: "import"}, input)
		time.Sleep(time.Second)
		query := ledger.Query{Prefix: "log/", After: appendEvent(t, db)}
		mustSucceed(t, getError(db.GetRange(t.Context(), query)))
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{JobID: "import"}, input))
		requireError(t, "the listing after the append", getError(db.GetRange(t.Context(), query)), ledger.ErrHistoryUnavailable)
	})
}

func TestErasureBetweenKeysOfLargeImportDoesNotStopIt(t *testing.T) {
	var lines strings.Builder
	for index := range 4100 {
		fmt.Fprintf(&lines, `{"key":"user/%05d/email","value":"imported"}`+"\n", 2*index)
	}
	for name, testCase := range map[string]struct {
		prefix      string
		expectedErr error
	}{"between": {"user/08151/", nil}, "inside": {"user/08150/", ledger.ErrJobSuperseded}} {
		for kind, erase := range map[string]func(context.Context, *ledger.DB) error{
			"key": func(ctx context.Context, db *ledger.DB) error {
				return db.EraseKey(ctx, testCase.prefix+"email", ledger.WithJobID("erasure"))
			},
			"range": func(ctx context.Context, db *ledger.DB) error {
				return db.EraseRange(ctx, ledger.KeyRange{Prefix: testCase.prefix}, ledger.WithJobID("erasure"))
			},
		} {
			t.Run(name+" "+kind, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store, options := memstore.NewStore(), admin.ImportOptions{JobID: "import"}
					db := openDatabase(t, store)
					mustPutValue(t, db, "user/08151/email", []byte("earlier"))
					interruptImport(t, store, options, lines.String())
					mustSucceed(t, erase(t.Context(), db))
					requireError(t, "the repetition", importFiles(t.Context(), store, options, lines.String()), testCase.expectedErr)
					requireError(t, "the erased key", getError(db.GetValue(t.Context(), testCase.prefix+"email")), ledger.ErrNotFound)
				})
			})
		}
	}
}

func TestCancellationKeepsGapOfCompletedImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database, store := t.Context(), ledgertest.NewDatabase(t), memstore.NewStore()
		database.EnableStoreTime()
		source, db := database.OpenInstance().DB, openDatabase(t, store)
		position := appendEvent(t, db)
		mustSucceed(t, source.DeclareRetention("log/", ledger.Retention{MaxAge: time.Hour}))
		time.Sleep(time.Second)
		appendEvent(t, source)
		time.Sleep(2 * time.Hour)
		mustSucceed(t, source.ApplyRetention(ctx))
		mustPutValue(t, source, "other", []byte("value"))
		export := exportDatabase(t, source, admin.ExportOptions{})
		interruptImport(t, store, admin.ImportOptions{JobID: "first"}, export)
		mustSucceed(t, importFiles(ctx, store, admin.ImportOptions{JobID: "second"}, export))
		mustSucceed(t, getError(admin.CancelJob(ctx, db, "first")))
		requireError(t, "a listing across the gap", getError(db.GetRange(ctx, ledger.Query{Prefix: "log/", After: position})), ledger.ErrHistoryUnavailable)
	})
}

func TestResumedImportKeepsEqualValuesOfCompletedImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, input, options := memstore.NewStore(), formatLines(4100, "wrong"), admin.ImportOptions{JobID: "first", Overwrite: true}
		db := openDatabase(t, store)
		mustPutValue(t, db, "04099", []byte("right"))
		interruptImport(t, store, options, input)
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{JobID: "second"}, `{"key":"04099","value":"right"}`))
		requireError(t, "the repetition", importFiles(t.Context(), store, options, input), ledger.ErrConcurrentWrite)
		if value := readValues(t, db)["04099"]; value != "right" {
			t.Errorf("value=%q, expected that of the completed import", value)
		}
	})
}

func TestImportReplacesValueThatExpiresAfterItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database, input, options := t.Context(), ledgertest.NewDatabase(t), formatLines(4100, "imported"), admin.ImportOptions{JobID: "import", Overwrite: true}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustPutValue(t, db, "04099", []byte("earlier"))
		interruptImport(t, database.GetStore(), options, input)
		mustSucceed(t, db.DeclareRetention("0409", ledger.Retention{MaxAge: time.Hour}))
		time.Sleep(2 * time.Hour)
		mustSucceed(t, db.ApplyRetention(ctx))
		requireError(t, "the expired key", getError(db.GetValue(ctx, "04099")), ledger.ErrNotFound)
		mustSucceed(t, importFiles(ctx, database.GetStore(), options, input))
		if value := readValues(t, db)["04099"]; value != "imported" {
			t.Errorf("value=%q, expected the imported one", value)
		}
	})
}
