package admin_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func importIntoNewStore(t *testing.T, files ...string) (objectstore.Store, *ledger.DB) {
	t.Helper()
	store := memstore.NewStore()
	mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, files...))
	return store, openDatabase(t, store)
}

func putEmployee(t *testing.T, db *ledger.DB, key accountKey, value employee) ledger.Commit {
	t.Helper()
	return commitWrites(t, db, func(tx *ledger.Tx) { employees.PutRecord(tx, key, value) })
}

func TestRestoredIndexOmitsNoRecordOfAnEarlierTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, chain := openDatabase(t, memstore.NewStore()), &exportChain{options: admin.ExportOptions{History: true}}
		ada, eve := accountKey{"acme", "ada"}, accountKey{"globex", "eve"}
		putEmployee(t, db, eve, employee{"eve@test", "viewer"})
		asOf := ledger.AsOf(putEmployee(t, db, ada, employee{"ada@test", "admin"}).Timestamp)
		listAdmins := func(db *ledger.DB) string {
			return formatAnswer(employeesByRole.LoadRange(t.Context(), db, table.Query{Prefix: tuple.Tuple{"admin"}}, asOf))
		}
		chain.addExport(t, db)
		putEmployee(t, db, ada, employee{"ada@test", "editor"})
		mustSucceed(t, employees.EraseRecord(t.Context(), db, eve, jobtest.WithNewID()))
		for range 2 {
			chain.addExport(t, db)
			if _, restored := importIntoNewStore(t, chain.files...); listAdmins(restored) != listAdmins(db) {
				t.Errorf("fileCount=%d admins=%s, expected %s", len(chain.files), listAdmins(restored), listAdmins(db))
			}
		}
		if _, restored := importIntoNewStore(t, chain.files[0], chain.files[1], convertToThirdRelease(chain.files[2])); listAdmins(restored) != refusal {
			t.Errorf("admins=%s after an increment of the third release, expected %s", listAdmins(restored), refusal)
		}
	})
}

// convertToThirdRelease takes an increment without changes. That release writes only its floors.
func convertToThirdRelease(increment string) string {
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(increment)), func(line string) bool {
		return !strings.HasPrefix(line, `{"ledger_export":`) && !strings.HasPrefix(line, `{"ledger_history_floor":`)
	})
	return strings.ReplaceAll(strings.Join(lines, ""), `,"removal":"erased"`, "") + `{"ledger_export_end":{"record_count":0}}`
}

// The floor of an erasure spans the whole index, although only one of its partitions stores it.
func TestRestoreKeepsEndedEntriesInAllPartitionsOfErasedIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, backup, chain := openDatabase(t, memstore.NewStore()), memstore.NewStore(), &exportChain{options: admin.ExportOptions{History: true}}
		for _, version := range []string{"1", "2"} {
			for _, name := range employeeNames {
				putEmployee(t, db, accountKey{"acme", name}, employee{name + version + "@test", "admin"})
			}
		}
		chain.addExport(t, db)
		backUpDatabase(t, db, backup, true)
		e, start := engine.UnwrapHandle(db), ""
		mustSucceed(t, e.GetReader().ScanEntries(t.Context(), read.Scan{Keys: keyrange.ForPrefix(head.IndexEntryPrefix)}, read.Options{}, func(entry tree.Entry) bool {
			start = strings.Clone(entry.Key)
			return !strings.Contains(start, "ada2@test")
		}))
		manager := e.GetResolver().Partitions
		view, err := manager.LoadHead(t.Context(), start, manager.RequireFresh())
		mustSucceed(t, err)
		mustSucceed(t, manager.Maintenance.SplitHead(t.Context(), view, []string{start}))
		mustSucceed(t, employees.EraseRecord(t.Context(), db, accountKey{"acme", "eve"}, jobtest.WithNewID()))
		for range 2 {
			chain.addExport(t, db)
			backUpDatabase(t, db, backup, true)
			_, imported := importIntoNewStore(t, chain.files...)
			for _, restored := range []*ledger.DB{imported, restoreBackup(t, memstore.NewStore(), backup, restoreOptions)} {
				requireSameState(t, restored, db, admin.ExportOptions{History: true})
			}
		}
	})
}

// joinedErasureCount exceeds the floors of one head.
const joinedErasureCount = 270

func TestIncrementPassesOnErasuresWhoseFloorsAreJoined(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		db := openDatabase(t, memstore.NewStore())
		for _, value := range []string{"first", "second"} {
			commitWrites(t, db, func(tx *ledger.Tx) {
				for index := range joinedErasureCount {
					tx.PutValue(fmt.Sprintf("user/%03d/kept", index), []byte(value))
					if key := fmt.Sprintf("user/%03d/erased/secret", index); value == "first" {
						tx.PutValue(key, []byte("secret"))
					} else {
						tx.DeleteValue(key)
					}
				}
			})
			chain.addExport(t, db)
		}
		for index := range joinedErasureCount {
			mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Prefix: fmt.Sprintf("user/%03d/erased/", index)}, jobtest.WithNewID()))
		}
		chain.addExport(t, db)
		store, restored := importIntoNewStore(t, chain.files...)
		requireNoRemnants(t, store, "secret")
		requireSameState(t, restored, db, admin.ExportOptions{History: chain.options.History})
		if !chain.options.History {
			return
		}
		store, restored = importIntoNewStore(t, chain.files[0], chain.files[1], convertToThirdRelease(chain.files[2]))
		requireNoRemnants(t, store, "secret")
		requireSameData(t, restored, db, admin.ExportOptions{}, false)
	})
}

func TestOnlyConsumersOfErasedStreamsAreRefusedUnderJoinedFloors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db := t.Context(), openDatabase(t, memstore.NewStore())
		getPrefix := func(stream int) string { return fmt.Sprintf("log/%03d/", stream) }
		appendEvents := func(tx *ledger.Tx) {
			for stream := range 2 * joinedErasureCount {
				tx.AppendValue(getPrefix(stream), nil)
			}
		}
		commitWrites(t, db, appendEvents)
		consumed, err := db.GetRange(ctx, ledger.Query{})
		mustSucceed(t, err)
		commitWrites(t, db, appendEvents)
		for index := range joinedErasureCount {
			mustSucceed(t, db.EraseRange(ctx, ledger.KeyRange{Prefix: getPrefix(2 * index)}, jobtest.WithNewID()))
		}
		for stream := range 2 * joinedErasureCount {
			events, err := db.GetRange(ctx, ledger.Query{Prefix: getPrefix(stream), After: consumed[stream].Key})
			if isErased := stream%2 == 0; isErased != errors.Is(err, ledger.ErrHistoryUnavailable) || !isErased && len(events) != 1 {
				t.Fatalf("stream=%d isErased=%t: eventCount=%d err=%v", stream, isErased, len(events), err)
			}
		}
	})
}

func TestConsumerLearnsOfExpiredEventsWithAnEndAndAfterRestore(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{MaxAge: time.Hour}))
		appendEvent := func() string {
			return commitWrites(t, db, func(tx *ledger.Tx) { tx.AppendValue("log/", nil) }).GetAppendKey("log/", 0)
		}
		expired := []string{appendEvent(), appendEvent(), appendEvent()}
		time.Sleep(3 * time.Hour)
		current := []string{appendEvent(), appendEvent()}
		chain.addExport(t, db)
		readers := map[string]*ledger.DB{"source": db, "restored": restoreDatabase(t, chain.files[0])}
		for index, peer := range database.OpenPeers(2) {
			readers[fmt.Sprint("peer ", index)] = peer.DB
		}
		for name, reader := range readers {
			for _, end := range []string{"", expired[2]} {
				if _, err := reader.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: expired[0], End: end}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("%s, End=%q: err=%v, expected ErrHistoryUnavailable", name, end, err)
				}
			}
			if events, err := reader.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: current[0]}); err != nil || len(events) != 1 {
				t.Errorf("%s: eventCount=%d err=%v, expected the event after a current one", name, len(events), err)
			}
		}
	})
}

func TestHistoryStartsWithGapAfterRestoreWithoutHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openDatabase(t, memstore.NewStore())
		mustPutValue(t, db, "key", []byte("first"))
		mustPutValue(t, db, "key", []byte("second"))
		history := readHistory(t, restoreDatabase(t, exportDatabase(t, db, admin.ExportOptions{})), "key")
		if len(history) != 2 || history[0].Removal != ledger.RemovalGap || string(history[1].Value) != "second" {
			t.Errorf("history=%v, expected a gap and the second value", history)
		}
	})
}

// splitExport returns the first line of export, the records of its indexes, and the other records.
func splitExport(export string) (header string, entries, others []string) {
	for line := range strings.Lines(export) {
		switch {
		case header == "":
			header = line
		case strings.HasPrefix(line, `{"namespace":"table","key":"x`):
			entries = append(entries, line)
		case !strings.HasPrefix(line, `{"ledger_`):
			others = append(others, line)
		}
	}
	return header, entries, others
}

func joinExport(header string, records ...[]string) string {
	lines := slices.Concat(records...)
	return fmt.Sprintf(`%s%s{"ledger_export_end":{"record_count":%d}}`, header, strings.Join(lines, ""), len(lines))
}

func TestErasureAfterRestoreWithoutHistoryLeavesNoIndexKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, chain, ada := t.Context(), openDatabase(t, memstore.NewStore()), &exportChain{}, accountKey{"acme", "ada"}
		for _, email := range []string{"earlier@test", "later@test"} {
			mustSucceed(t, putAccount(ctx, db, ada, email))
			chain.addExport(t, db)
		}
		// From this input, an import builds what version 0.3 has built from the chain.
		header, _, records := splitExport(exportDatabase(t, db, admin.ExportOptions{}))
		_, entries, _ := splitExport(chain.files[1])
		if len(entries) != 2 {
			t.Fatalf("entries=%q, expected a tombstone and a value", entries)
		}
		for _, files := range [][]string{chain.files, {joinExport(header, records, entries)}} {
			store, restored := importIntoNewStore(t, files...)
			mustSucceed(t, accounts.EraseRecord(ctx, restored, ada, jobtest.WithNewID()))
			requireNoRemnants(t, store, `[a-z]*@test`)
		}
	})
}

// The processes of a backup can read an index before an erasure's first stage, and the records after its last.
func TestRepeatedErasureFindsEntriesThatBackupSavedDuringTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, ada := t.Context(), openDatabase(t, memstore.NewStore()), accountKey{"acme", "ada"}
		mustSucceed(t, putAccount(ctx, db, ada, "ada@test"))
		commitWrites(t, db, func(tx *ledger.Tx) { accounts.DeleteRecord(tx, ada) })
		_, entries, _ := splitExport(exportDatabase(t, db, admin.ExportOptions{History: true}))
		if len(entries) != 2 {
			t.Fatalf("entries=%q, expected a value and a tombstone", entries)
		}
		mustSucceed(t, accounts.EraseRecord(ctx, db, ada, jobtest.WithNewID()))
		header, _, records := splitExport(exportDatabase(t, db, admin.ExportOptions{History: true}))
		store, restored := importIntoNewStore(t, joinExport(header, records, entries))
		mustSucceed(t, accounts.EraseRecord(ctx, restored, ada, jobtest.WithNewID()))
		requireNoRemnants(t, store, "ada@test")
	})
}

func TestBackupPassesOnErasureThatIsNotLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, backup, chain := openDatabase(t, memstore.NewStore(), useSmallThresholds), memstore.NewStore(), &exportChain{options: admin.ExportOptions{History: true}}
		var keys []string
		for index := range 40 {
			key := fmt.Sprint("password/", index)
			mustPutValue(t, db, key, []byte("leaked"))
			mustPutValue(t, db, key, []byte("rotated"))
			keys = append(keys, keyrange.UserNamespace+key)
		}
		backUpDatabase(t, db, backup, true)
		report := chain.addExport(t, db)
		// Version 0.2 runs the purge, and has no erasure log.
		mustSucceed(t, removal.NewRemover(engine.UnwrapHandle(db)).TrimVersions(t.Context(), removal.NewStubPurge(uint64(report.Timestamp), keys...)))
		backUpDatabase(t, db, backup, true)
		chain.addExport(t, db)
		chain.requireSameExport(t, db, chain.files...)
		store := memstore.NewStore()
		requireSameState(t, restoreBackup(t, store, backup, restoreOptions), db, admin.ExportOptions{History: true})
		requireNoRemnants(t, store, "leaked")
	})
}

// The version that replaces a flushed one can itself be replaced in a buffer, so the EndTimestamp of a stub is only an upper bound.
func TestIncrementErasesNoVersionThatFollowsAStub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 200
		db, chain := openDatabase(t, loadRecords(t, recordCount, useSmallThresholds), useSmallThresholds), &exportChain{options: admin.ExportOptions{History: true}}
		key := newRecord(0).Key
		mustPutValue(t, db, key, []byte("second"))
		mustSucceed(t, db.EraseHistory(t.Context(), key, jobtest.WithNewID()))
		for index := range recordCount {
			mustPutValue(t, db, newRecord(index).Key, []byte("third"))
		}
		chain.addExport(t, db)
		chain.addExport(t, db)
		chain.requireSameExport(t, db, chain.files...)
	})
}
