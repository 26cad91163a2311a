package admin_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// runWithEarlierEvents passes a database with one append at position, and the export of three earlier ones, to script.
func runWithEarlierEvents(t *testing.T, script func(t *testing.T, store objectstore.Store, db *ledger.DB, export, position string)) {
	synctest.Test(t, func(t *testing.T) {
		store, source := memstore.NewStore(), openDatabase(t, memstore.NewStore())
		db := openDatabase(t, store)
		for range 3 {
			appendEvent(t, source)
		}
		export := exportDatabase(t, source, admin.ExportOptions{})
		time.Sleep(time.Second)
		script(t, store, db, export, appendEvent(t, db))
	})
}

func TestCancellationKeepsReturnMarkerOnlyWithItsEvents(t *testing.T) {
	for _, expectedErr := range []error{nil, ledger.ErrHistoryUnavailable} {
		runWithEarlierEvents(t, func(t *testing.T, store objectstore.Store, db *ledger.DB, export, position string) {
			interruptImport(t, store, admin.ImportOptions{JobID: "first"}, export)
			if expectedErr != nil {
				mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{JobID: "second"}, export))
			}
			mustSucceed(t, getError(admin.CancelJob(t.Context(), db, "first")))
			requireError(t, "the listing after the append", getError(db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: position})), expectedErr)
		})
	}
}

func TestListingContinuesAfterEventsThatImportHasReturned(t *testing.T) {
	runWithEarlierEvents(t, func(t *testing.T, store objectstore.Store, db *ledger.DB, export, _ string) {
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, export))
		events, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", Limit: 2})
		mustSucceed(t, err)
		if rest, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: events[1].Key}); err != nil || len(rest) != 2 {
			t.Errorf("eventCount=%d err=%v, expected the other 2", len(rest), err)
		}
	})
}

func TestImportWritesKeysBetweenManyDeletedRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const userCount, rangeCount = 6000, 1920
		store, options := memstore.NewStore(), admin.ImportOptions{JobID: "import"}
		db := openDatabase(t, store)
		var lines strings.Builder
		for index := range userCount {
			fmt.Fprintf(&lines, `{"key":"user/%06d/profile","value":"imported"}`+"\n", index)
		}
		interruptImport(t, store, options, lines.String())
		for first := userCount - rangeCount; first < userCount; first += 64 {
			mustSucceed(t, getError(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				for index := first; index < first+64; index++ {
					tx.DeleteRange(ledger.KeyRange{Prefix: fmt.Sprintf("user/%06d/session/", index)})
				}
				return nil
			})))
		}
		mustSucceed(t, importFiles(t.Context(), store, options, lines.String()))
		if valueCount := len(readValues(t, db)); valueCount != userCount {
			t.Errorf("valueCount=%d, expected %d", valueCount, userCount)
		}
	})
}

func TestNewListingContinuesAfterAppendThatPrecedesImport(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "raw-append-before-import-is-refused")
	runWithEarlierEvents(t, func(t *testing.T, store objectstore.Store, db *ledger.DB, export, _ string) {
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, export))
		events, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/"})
		mustSucceed(t, err)
		if _, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: events[len(events)-1].Key}); errors.Is(err, ledger.ErrHistoryUnavailable) {
			expectation.Errorf("err=%v, expected nil for a listing that has all events", err)
		} else {
			mustSucceed(t, err)
		}
	})
}

func TestConsumerIsRefusedAfterImportReturnsDeletedAppendThatItHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), memstore.NewStore()
		db := openDatabase(t, store)
		deleted, last := appendEvent(t, db), appendEvent(t, db)
		export := exportDatabase(t, db, admin.ExportOptions{})
		mustSucceed(t, getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.DeleteValue(deleted)
			return nil
		})))
		if events, err := db.GetRange(ctx, ledger.Query{Prefix: "log/"}); err != nil || len(events) != 1 || events[0].Key != last {
			t.Fatalf("events=%v err=%v, expected only %q", events, err, last)
		}
		mustSucceed(t, importFiles(ctx, store, admin.ImportOptions{}, export))
		mustSucceed(t, getError(db.GetValue(ctx, deleted)))
		if _, err := db.GetRange(ctx, ledger.Query{Prefix: "log/", After: last}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("err=%v, expected ErrHistoryUnavailable for a consumer that has missed %q", err, deleted)
		}
	})
}
