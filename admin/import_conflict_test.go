package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const (
	equalLine    = `{"key":"slug","value":"live"}` + "\n"
	changingLine = `{"key":"slug","value":"imported"}` + "\n"
	deletingLine = `{"key":"slug","deleted":true}` + "\n"
)

func requireConflict(t *testing.T, db *ledger.DB, err error) {
	t.Helper()
	if conflict, isConflict := errors.AsType[*ledger.ConditionError](err); !isConflict || conflict.Key != "slug" || !errors.Is(err, ledger.ErrKeyExists) {
		t.Errorf("err=%v, expected ErrKeyExists for key slug", err)
	}
	if history := readHistory(t, db, "slug"); len(history) != 1 {
		t.Errorf("history=%v, expected only the live value", history)
	}
}

func TestLiveImportChangesValuesOnlyWithOverwrite(t *testing.T) {
	for _, lines := range []string{changingLine, deletingLine, equalLine + changingLine} {
		// The value of key a is in an earlier batch than the second version of slug.
		store, input := memstore.NewStore(), `{"key":"a","value":"1"}`+"\n"+lines
		db := openDatabase(t, store)
		mustPutValue(t, db, "slug", []byte("live"))
		mustSucceed(t, getError(importText(t.Context(), store, equalLine)))
		requireConflict(t, db, getError(importText(t.Context(), store, input)))
		requireError(t, "key a after the refusal", getError(db.GetValue(t.Context(), "a")), ledger.ErrNotFound)

		mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, strings.NewReader(input), admin.ImportOptions{JobID: "import", Overwrite: true})))
		if history := readHistory(t, db, "slug"); len(history) != 1+strings.Count(lines, "\n") {
			t.Errorf("history=%v, expected a version for each line of %q", history, lines)
		}
	}
}

func TestLiveImportKeepsValueCommittedAfterItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, input := range []string{changingLine, deletingLine} {
			store := memstore.NewStore()
			db := openDatabase(t, store)
			claimSlug := sync.OnceFunc(func() { mustPutValue(t, db, "slug", []byte("live")) })
			_, err := admin.ImportRecords(t.Context(), store, strings.NewReader(input), admin.ImportOptions{JobID: "import", OnProgress: func(progress admin.Progress) {
				if progress.Unit == "records compared" {
					claimSlug()
				}
			}})
			requireConflict(t, db, err)
		}
	})
}

func TestLiveImportKeepsLoadedValueWithoutTransactionID(t *testing.T) {
	for _, line := range []string{changingLine, deletingLine} {
		synctest.Test(t, func(t *testing.T) {
			store := memstore.NewStore()
			mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, formatValue("slug", "live", 100)+"\n"))
			err := importFiles(t.Context(), store, admin.ImportOptions{}, line)
			if value, readErr := openDatabase(t, store).GetValue(t.Context(), "slug"); !errors.Is(err, ledger.ErrKeyExists) || string(value) != "live" {
				t.Errorf("err=%v value=%q readErr=%v, expected ErrKeyExists and the loaded value", err, value, readErr)
			}
		})
	}
}

func formatLines(count int, value string) string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, `{"key":"%05d","value":%q}`+"\n", index, value)
	}
	return lines.String()
}

func TestLiveImportCommitsNoRecordOfChangedInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 24_000
		store, original := memstore.NewStore(), formatLines(recordCount, "first")
		db, input := openDatabase(t, store), []byte(original)
		mustPutValue(t, db, "other", []byte("first"))
		_, err := admin.ImportRecords(t.Context(), store, bytes.NewReader(input), admin.ImportOptions{JobID: "import", OnProgress: func(progress admin.Progress) {
			if progress.Unit == "records compared" && progress.Count == recordCount {
				copy(input, formatLines(recordCount, "other"))
			}
		}})
		mustSucceed(t, err)
		valueCounts := map[string]int{}
		for entry, err := range db.ScanEntries(t.Context(), ledger.Query{}) {
			mustSucceed(t, err)
			valueCounts[string(entry.Value)]++
		}
		if valueCounts["first"] != recordCount+1 {
			t.Errorf("valueCounts=%v, expected %d values of the original input", valueCounts, recordCount+1)
		}
	})
}

func TestLiveImportKeepsValueThatWasCopiedWithItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination, input := memstore.NewStore(), memstore.NewStore(), formatLines(4000, "imported")+changingLine
		sourceDB, destinationDB := openDatabase(t, source), openDatabase(t, destination)
		mustPutValue(t, sourceDB, "other", nil)
		mustPutValue(t, destinationDB, "other", nil)
		requireConflict(t, sourceDB, importFiles(t.Context(), source, admin.ImportOptions{OnProgress: func(progress admin.Progress) {
			if progress.Unit == "records compared" && progress.Count == progress.Total {
				mustPutValue(t, sourceDB, "slug", []byte("live"))
			}
		}}, input))
		_, err := sourceDB.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Prefix: "0"}) // The rest of the database fits one transaction.
			return nil
		})
		mustSucceed(t, err)
		mustSucceed(t, importFiles(t.Context(), destination, admin.ImportOptions{}, exportDatabase(t, sourceDB, admin.ExportOptions{})))
		requireConflict(t, destinationDB, importFiles(t.Context(), destination, admin.ImportOptions{}, input))
	})
}

func TestImportWritesValuesThatInterruptedCopyLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination, input := memstore.NewStore(), memstore.NewStore(), formatLines(4100, "imported")
		sourceDB, destinationDB := openDatabase(t, source), openDatabase(t, destination)
		mustPutValue(t, sourceDB, "other", nil)
		mustPutValue(t, destinationDB, "other", nil)
		mustSucceed(t, importFiles(t.Context(), source, admin.ImportOptions{}, input))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := importFiles(ctx, destination, admin.ImportOptions{OnProgress: func(progress admin.Progress) {
			if progress.Unit == "records imported" && progress.Count > 0 {
				cancel()
			}
		}}, exportDatabase(t, sourceDB, admin.ExportOptions{}))
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("err=%v, expected the cancellation of the copy", err)
		}
		mustSucceed(t, importFiles(t.Context(), destination, admin.ImportOptions{}, input))
		mustSucceed(t, getError(destinationDB.GetValue(t.Context(), "04099")))
	})
}
