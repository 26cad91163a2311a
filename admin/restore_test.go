package admin_test

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func requireError(t *testing.T, operation string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("%s: err=%v, expected %v", operation, err, expected)
	}
}

func getScanError(entries iter.Seq2[ledger.Entry, error]) error {
	for _, err := range entries {
		if err != nil {
			return err
		}
	}
	return nil
}

// checkReadsAsOf requires the error expected from every kind of read at timestamp.
func checkReadsAsOf(t *testing.T, db *ledger.DB, timestamp ledger.Timestamp, expected error) {
	t.Helper()
	ctx, asOf := t.Context(), ledger.AsOf(timestamp)
	for operation, err := range map[string]error{
		"GetValue(a)":    getError(db.GetValue(ctx, "a", asOf)),
		"GetValue(z)":    getError(db.GetValue(ctx, "z", asOf)),
		"GetRange":       getError(db.GetRange(ctx, ledger.Query{Prefix: "absent/"}, asOf)),
		"ListPage":       getError(db.ListPage(ctx, ledger.Query{Reverse: true}, "", asOf)),
		"ScanEntries":    getScanError(db.ScanEntries(ctx, ledger.Query{}, asOf)),
		"table":          getError(members.LoadRecord(ctx, db, "ada", asOf)),
		"index":          getError(membersByEmail.LoadRecord(ctx, db, "ada@example.test", asOf)),
		"export":         getError(admin.ExportRecords(ctx, db, io.Discard, admin.ExportOptions{AsOf: timestamp})),
		"history export": getError(admin.ExportRecords(ctx, db, io.Discard, admin.ExportOptions{AsOf: timestamp, History: true})),
	} {
		requireError(t, fmt.Sprintf("%s at %d", operation, timestamp), err, expected)
	}
}

func TestRestoreWithoutHistoryRefusesEarlierReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openDatabase(t, memstore.NewStore())
		mustSucceed(t, putMember(t, db, "ada", "ada@example.test"))
		time.Sleep(time.Second)
		pair, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.PutValue("a", []byte("1"))
			tx.PutValue("z", []byte("1"))
			return nil
		})
		mustSucceed(t, err)
		time.Sleep(time.Second)
		floor := mustPutValue(t, db, "z", []byte("2")).Timestamp
		checkReadsAsOf(t, restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{History: true})), pair.Timestamp, nil)

		export := exportDatabase(t, db, admin.ExportOptions{AsOf: floor})
		lines := slices.Collect(strings.Lines(export))
		secondGeneration := exportDatabase(t, restoreDatabase(t, export), admin.ExportOptions{History: true})
		for _, input := range []string{export, secondGeneration, strings.Join(lines[1:len(lines)-1], "")} {
			restored := restoreDatabase(t, input)
			checkReadsAsOf(t, restored, pair.Timestamp, ledger.ErrHistoryUnavailable)
			checkReadsAsOf(t, restored, floor-1, ledger.ErrHistoryUnavailable)
			checkReadsAsOf(t, restored, floor, nil)
			// The table's last commit is below the floor, and a new snapshot of it must not be.
			mustSucceed(t, getError(members.VerifyIndexes(t.Context(), restored)))
			for _, isReverse := range []bool{false, true} {
				query := ledger.HistoryQuery{After: pair.Timestamp, Reverse: isReverse}
				requireError(t, "history from a kept version", getScanError(restored.ScanHistory(t.Context(), "a", query)), nil)
				requireError(t, "history from a missing version", getScanError(restored.ScanHistory(t.Context(), "z", query)), ledger.ErrHistoryUnavailable)
			}
		}
	})
}

// raiseKeyFloor stores a history floor for one key.
func raiseKeyFloor(t *testing.T, store objectstore.Store, key string, timestamp ledger.Timestamp) {
	t.Helper()
	manager, view := loadView(t, openDatabase(t, store), key)
	next := view.Head.MakeNextRevision()
	next.RaiseHistoryFloors(head.HistoryFloors{{Keys: keyrange.ForKey(keyrange.UserNamespace + key), Timestamp: uint64(timestamp)}})
	mustSucceed(t, getError(store.PutObject(t.Context(), manager.GetHeadName(view.Keys.Start), head.EncodeHead(next), view.ETag)))
}

func TestKeyFloorSurvivesSplitMergeAndExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, query := t.Context(), memstore.NewStore(), ledger.Query{Limit: 1}
		db := openDatabase(t, store)
		mustPutValue(t, db, "a", nil)
		earlier := ledger.AsOf(mustPutValue(t, db, "z", nil).Timestamp)
		page, err := db.ListPage(ctx, query, "")
		mustSucceed(t, err)
		time.Sleep(time.Second)
		raiseKeyFloor(t, store, "z", mustPutValue(t, db, "z", nil).Timestamp)
		requireError(t, "cursor", getError(openDatabase(t, store).ListPage(ctx, query, page.Cursor)), ledger.ErrHistoryUnavailable)
		checkFloor := func(step string, db *ledger.DB) {
			requireError(t, step+": key a", getError(db.GetValue(ctx, "a", earlier)), nil)
			requireError(t, step+": key z", getError(db.GetValue(ctx, "z", earlier)), ledger.ErrHistoryUnavailable)
		}
		checkFloor("one head", openDatabase(t, store))

		manager, view := loadView(t, openDatabase(t, store), "z")
		mustSucceed(t, manager.Maintenance.SplitHead(ctx, view, []string{keyrange.UserNamespace + "m"}))
		checkFloor("split", openDatabase(t, store))

		manager, view = loadView(t, openDatabase(t, store), "z")
		mustSucceed(t, manager.Maintenance.MergeHead(ctx, view))
		if _, merged := loadView(t, openDatabase(t, store), "z"); merged.Keys.Start == view.Keys.Start {
			t.Fatalf("key z is still in the head at %q, expected a merge", view.Keys.Start)
		}
		checkFloor("merge", openDatabase(t, store))
		checkFloor("restore", restoreDatabase(t, exportDatabase(t, openDatabase(t, store), admin.ExportOptions{History: true})))
	})
}

func TestExportBeforeFirstCommitIsError(t *testing.T) {
	db := openDatabase(t, memstore.NewStore())
	first := mustPutValue(t, db, "a", nil).Timestamp
	for _, options := range []admin.ExportOptions{{}, {History: true}, {Prefix: "absent/"}} {
		for timestamp, expected := range map[ledger.Timestamp]error{first / 1e6: ledger.ErrHistoryUnavailable, first - 1: ledger.ErrHistoryUnavailable, first: nil} {
			options.AsOf = timestamp
			requireError(t, fmt.Sprintf("options=%+v", options), getError(admin.ExportRecords(t.Context(), db, io.Discard, options)), expected)
		}
	}
}

func TestExportFromClockAheadRestoresAndStaysWritable(t *testing.T) {
	for _, lead := range []time.Duration{13 * time.Hour, 100 * 365 * 24 * time.Hour} {
		var exports []string
		var last ledger.Timestamp
		// Every bubble starts at the same time, so the second one is behind the first.
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(lead)
			db := openDatabase(t, memstore.NewStore())
			last = mustPutValue(t, db, "a", []byte("old")).Timestamp
			exports = []string{exportDatabase(t, db, admin.ExportOptions{}), exportDatabase(t, db, admin.ExportOptions{History: true})}
		})
		synctest.Test(t, func(t *testing.T) {
			for _, export := range exports {
				db := restoreDatabase(t, export)
				mustSucceed(t, putMember(t, db, "ada", "ada@example.test"))
				mustPutValue(t, db, "a", []byte("new"))
				if repeated := exportDatabase(t, db, admin.ExportOptions{AsOf: last}); getRecordLines(repeated) != getRecordLines(export) {
					t.Errorf("lead=%v: the state at the export's timestamp became\n%s", lead, repeated)
				}
				if value, err := restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{})).GetValue(t.Context(), "a"); string(value) != "new" {
					t.Errorf("lead=%v: value=%q err=%v, expected \"new\"", lead, value, err)
				}
			}
		})
	}
}

func TestExportTruncatedAtAnyByteIsRefused(t *testing.T) {
	db := restoreDatabase(t, `{"key":"a","value":"1","timestamp":5}`)
	for _, options := range []admin.ExportOptions{{}, {History: true}} {
		export := strings.TrimSpace(exportDatabase(t, db, options))
		for size := range len(export) {
			for _, input := range []string{export[:size], export[len(export)-size:]} {
				store := memstore.NewStore()
				if _, err := importText(t.Context(), store, input); !errors.Is(err, ledger.ErrInvalidArgument) || len(listObjects(t, store)) > 0 {
					t.Fatalf("input=%q: err=%v, expected ErrInvalidArgument and an empty store", input, err)
				}
			}
		}
	}
}
