package removal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// createPartlyExpiredLog appends five events, of which the first three expire. It returns all, and an export from before the expiry.
func (d *database) createPartlyExpiredLog() (all []table.Record[string, string], completeExport string) {
	d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour, HistoryAge: time.Hour}), nil)
	d.appendNumberedEvents("acme", 1, 3)
	time.Sleep(50 * time.Minute)
	d.appendNumberedEvents("acme", 4, 5)
	all, err := events.LoadRange(d.t.Context(), d.db, table.Query{})
	d.requireError(err, nil)
	completeExport = d.exportParent("acme", table.ExportOptions{})
	d.applyRetentionAfter(20 * time.Minute)
	return all, completeExport
}

func importIntoNewDatabase(t *testing.T, export string) *database {
	d := &database{Database: ledgertest.NewDatabase(t), t: t}
	d.EnableStoreTime()
	d.db = d.openInstance().DB
	d.requireError(getError(d.importParent("acme", export, table.ImportOptions{})), nil)
	return d
}

// copyDatabase imports an export of d without history into a new store.
func (d *database) copyDatabase() *database { return d.copyWithOptions(admin.ExportOptions{}) }

func (d *database) copyWithOptions(options admin.ExportOptions) *database {
	var export bytes.Buffer
	d.requireError(getError(admin.ExportRecords(d.t.Context(), d.db, &export, options)), nil)
	store := memstore.NewStore()
	if report, err := admin.ImportRecords(d.t.Context(), store, bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()}); err != nil || !report.IsBulkLoad {
		d.t.Fatalf("report=%+v err=%v, expected a bulk load", report, err)
	}
	db, err := ledger.OpenDatabase(d.t.Context(), store)
	d.requireError(err, nil)
	d.t.Cleanup(func() { d.requireError(db.Close(context.Background()), nil) })
	return &database{t: d.t, db: db}
}

func (d *database) listEventsAfter(position table.Position) error {
	return getError(events.LoadRange(d.t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}, After: position}))
}

// requireRefusedPositions requires ErrHistoryUnavailable after the first refusedCount of all, and no error after the others.
func (d *database) requireRefusedPositions(all []table.Record[string, string], refusedCount int) {
	d.t.Helper()
	for index, event := range all {
		var expected error
		if index < refusedCount {
			expected = ledger.ErrHistoryUnavailable
		}
		if err := d.listEventsAfter(event.Position); !errors.Is(err, expected) {
			d.t.Errorf("after event %s: err=%v, expected %v", event.Value, err, expected)
		}
	}
}

func TestMovedLogReportsExpiredEvents(t *testing.T) {
	for name, test := range map[string]struct {
		prepare      func(d *database, completeExport string)
		refusedCount int
	}{
		"first events expired": {func(*database, string) {}, 2},
		"all events expired":   {func(d *database, _ string) { d.applyRetentionAfter(time.Hour) }, 4},
		"all expired and trimmed": {func(d *database, _ string) {
			d.applyRetentionAfter(time.Hour)
			d.applyRetentionAfter(48 * time.Hour)
		}, 4},
		"expired events imported": {func(d *database, export string) {
			d.expectReport(3, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
		}, 0},
		"expiry after imported events": {func(d *database, export string) {
			d.expectReport(3, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
			d.applyRetentionAfter(50 * time.Minute)
		}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				all, completeExport := d.createPartlyExpiredLog()
				test.prepare(d, completeExport)
				d.requireRefusedPositions(all, test.refusedCount)
				for range 2 {
					export := d.exportParent("acme", table.ExportOptions{})
					d = importIntoNewDatabase(t, export)
					d.requireRefusedPositions(all, test.refusedCount)
					d.expectReport(0, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
					d.requireParent("acme", export)
				}
			})
		})
	}
}

func TestMoveKeepsExpiriesOfManyStreams(t *testing.T) {
	type streamKey struct {
		Org   string
		Index int
	}
	const streamCount = 5000 // One transaction cannot write as many keys.
	streams := table.NewLog[streamKey, int]("streams", table.InGroup(orgs))
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(streams.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
		for first := 0; first < 2*streamCount; first += 1000 {
			d.commitWrites(func(tx *ledger.Tx) {
				for number := first; number < first+1000; number++ {
					streams.AppendRecord(tx, streamKey{"acme", number / 2}, number)
				}
			})
		}
		all, err := streams.LoadRange(t.Context(), d.db, table.Query{})
		d.requireError(err, nil)
		d.applyRetentionAfter(2 * time.Hour)
		moved := importIntoNewDatabase(t, d.exportParent("acme", table.ExportOptions{}))
		for index := 0; index < 2*streamCount; index += 99 {
			_, err := streams.LoadRange(t.Context(), moved.db, table.Query{Prefix: tuple.Tuple{"acme", index / 2}, After: all[index].Position})
			d.requireError(err, []error{ledger.ErrHistoryUnavailable, nil}[index%2])
		}
	})
}

func TestRestoreReturnsEventsThatImportListsAsExpired(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		_, completeExport := d.createPartlyExpiredLog()
		other := importIntoNewDatabase(t, completeExport)
		before := other.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "6") })
		other.expectReport(0, 4, 0)(other.importParent("acme", d.exportParent("acme", table.ExportOptions{}), table.ImportOptions{Overwrite: true}))
		other.expectReport(4, 0, 0)(other.restoreParent("acme", before, table.RestoreOptions{}))
	})
}

func TestResumedImportStoresNoExpiryOfErasedStream(t *testing.T) {
	erasureCount := 0
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, source *database) {
			source.createPartlyExpiredLog()
			call, d := newImportCall(t, source.exportParent("acme", table.ExportOptions{})), source.createOtherDatabase()
			resume := d.startStalledCall(func(_ context.Context, db *ledger.DB) error { return call(db) }, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			imported, err := events.LoadRange(t.Context(), d.db, table.Query{})
			if d.requireError(err, nil); len(imported) == 0 {
				d.requireError(resume(), nil)
				return
			}
			erasureCount++
			d.requireError(events.EraseStream(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			// The erasure also makes the snapshot of the import unreadable.
			if err := resume(); err != nil && !errors.Is(err, ledger.ErrHistoryUnavailable) {
				d.requireError(err, table.ErrParentChanged)
			}
			if export := d.exportParent("acme", table.ExportOptions{}); strings.Contains(export, `"expired"`) {
				t.Errorf("replyCount=%d: expected no key of the erased stream in:\n%s", replyCount, export)
			}
		})
	}
	if erasureCount == 0 {
		t.Error("erasureCount=0, expected a stall after the import's records")
	}
}

func TestImportedExpiryKeepsRefusalOfRestoredDatabase(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		all, _ := d.createPartlyExpiredLog()
		d.applyRetentionAfter(time.Hour)
		export := d.exportParent("acme", table.ExportOptions{})
		d.appendNumberedEvents("acme", 6, 7)
		d.applyRetentionAfter(2 * time.Hour)
		d.putKey("other") // An export without records creates no database.
		restored := d.copyDatabase()
		restored.requireRefusedPositions(all, len(all))
		restored.expectReport(0, 0, 0)(restored.importParent("acme", export, table.ImportOptions{}))
		restored.requireRefusedPositions(all, len(all))
	})
}

func TestImportedExpiryKeepsRefusalAfterJoinOfErasureFloor(t *testing.T) {
	const maxFloorCount = 256
	logs := table.NewLog[memberKey, string]("logins", table.InGroup(orgs))
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(logs.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
		// The floors of the first two streams have the longest common prefix, so they are joined first.
		streams := []memberKey{{"acme", 1}, {"acme", 3}}
		d.commitWrites(func(tx *ledger.Tx) { logs.AppendRecord(tx, streams[0], "read") })
		all, err := logs.LoadRange(t.Context(), d.db, table.Query{})
		d.requireError(err, nil)
		d.applyRetentionAfter(2 * time.Hour)
		export := d.exportParent("acme", table.ExportOptions{})
		for id := range maxFloorCount {
			streams = append(streams, memberKey{fmt.Sprint(id), 1})
		}
		for index, stream := range streams {
			d.commitWrites(func(tx *ledger.Tx) { logs.AppendRecord(tx, stream, "unread") })
			if d.requireError(logs.EraseStream(t.Context(), d.db, stream, jobtest.WithNewID()), nil); index == 0 {
				d.expectReport(0, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
			}
		}
		d.requireError(getError(logs.LoadRange(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme", 1}, After: all[0].Position})), ledger.ErrHistoryUnavailable)
	})
}

func TestRestoreUndoesImportedExpiry(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		all, _ := d.createPartlyExpiredLog()
		d.applyRetentionAfter(time.Hour)
		other := d.createOtherDatabase()
		other.EnableStoreTime()
		other.db = other.openInstance().DB
		other.createPartlyExpiredLog()
		before := d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "6") })
		d.requireRefusedPositions(all, 4)
		d.expectReport(2, 1, 0)(d.importParent("acme", other.exportParent("acme", table.ExportOptions{}), table.ImportOptions{Overwrite: true}))
		d.expectReport(1, 2, 0)(d.restoreParent("acme", before, table.RestoreOptions{}))
		if err := d.listEventsAfter(all[4].Position); err != nil {
			d.requireError(err, ledger.ErrHistoryUnavailable)
			t.Errorf("after event 5: err=%v, expected nil", err)
		}
	})
}

func TestMovedLogReportsRemovalsOnEveryRoute(t *testing.T) {
	for name, moveParent := range map[string]func(d *database, completeExport string) *database{
		"export without expiries, as of an earlier release": func(d *database, _ string) *database {
			return importIntoNewDatabase(d.t, regexp.MustCompile(`.*"expired".*\n`).ReplaceAllString(d.exportParent("acme", table.ExportOptions{}), ""))
		},
		"destination has stored the events": func(d *database, completeExport string) *database {
			other := importIntoNewDatabase(d.t, completeExport)
			other.expectReport(0, 3, 0)(other.importParent("acme", d.exportParent("acme", table.ExportOptions{}), table.ImportOptions{Overwrite: true}))
			return other
		},
		"source was restored without history": func(d *database, _ string) *database {
			restored := d.copyDatabase()
			return importIntoNewDatabase(d.t, restored.exportParent("acme", table.ExportOptions{}))
		},
		"destination has stored the events, and the export has no expiries": func(d *database, completeExport string) *database {
			return importIntoNewDatabase(d.t, completeExport).overwriteParent(regexp.MustCompile(`.*"expired".*\n`).ReplaceAllString(d.exportParent("acme", table.ExportOptions{}), ""))
		},
		"destination has stored the events, and was restored": func(d *database, completeExport string) *database {
			return importIntoNewDatabase(d.t, completeExport).copyDatabase().overwriteParent(d.exportParent("acme", table.ExportOptions{}))
		},
		"destination has stored the events of an erased stream": func(d *database, completeExport string) *database {
			d.requireError(events.EraseStream(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			d.putMember(memberKey{"acme", 1}, member{Email: "ada"})
			return importIntoNewDatabase(d.t, completeExport).overwriteParent(d.exportParent("acme", table.ExportOptions{}))
		},
		"through a database that was restored before": func(d *database, _ string) *database {
			other := d.createOtherDatabase()
			other.putKey("other")
			return importIntoNewDatabase(d.t, other.copyDatabase().overwriteParent(d.exportParent("acme", table.ExportOptions{})).exportParent("acme", table.ExportOptions{}))
		},
		"destination has erased the stream, and gets two imports": func(d *database, completeExport string) *database {
			other := importIntoNewDatabase(d.t, completeExport)
			d.requireError(events.EraseStream(d.t.Context(), other.db, "acme", jobtest.WithNewID()), nil)
			return other.overwriteParent(completeExport).overwriteParent(d.exportParent("acme", table.ExportOptions{}))
		},
		"erased stream": func(d *database, _ string) *database {
			d.requireError(events.EraseStream(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			d.appendNumberedEvents("acme", 6, 6)
			return importIntoNewDatabase(d.t, d.exportParent("acme", table.ExportOptions{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				all, completeExport := d.createPartlyExpiredLog()
				moved := moveParent(d, completeExport)
				d.requireError(d.listEventsAfter(all[0].Position), ledger.ErrHistoryUnavailable)
				if err := moved.listEventsAfter(all[0].Position); !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("after event 1: err=%v, expected ErrHistoryUnavailable", err)
				}
			})
		})
	}
}

func TestMovedLogReportsExpiriesBeforePartialImport(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.appendNumberedEvents("acme", 0, 0)
		firstExport := d.exportParent("acme", table.ExportOptions{})
		all, _ := d.createPartlyExpiredLog()
		d.expectReport(1, 2, 0)(d.importParent("acme", firstExport, table.ImportOptions{Overwrite: true}))
		d.requireError(d.listEventsAfter(all[1].Position), ledger.ErrHistoryUnavailable)
		moved := importIntoNewDatabase(t, d.exportParent("acme", table.ExportOptions{}))
		if err := moved.listEventsAfter(all[1].Position); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			d.requireError(err, nil)
			t.Errorf("after event 1: err=nil, expected ErrHistoryUnavailable")
		}
	})
}

func (d *database) overwriteParent(export string) *database {
	d.requireError(getError(d.importParent("acme", export, table.ImportOptions{Overwrite: true})), nil)
	return d
}

func TestUnfinishedImportSkipsNoExpiredEvent(t *testing.T) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, source *database) {
			all, completeExport := source.createPartlyExpiredLog()
			d, export := importIntoNewDatabase(t, completeExport), source.exportParent("acme", table.ExportOptions{})
			resume := d.startStalledCall(func(_ context.Context, db *ledger.DB) error {
				return getError((&database{t: t, db: db}).importParent("acme", export, table.ImportOptions{Overwrite: true}))
			}, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			rest, err := events.LoadRange(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}, After: all[0].Position})
			if !errors.Is(err, ledger.ErrHistoryUnavailable) && (err != nil || len(rest) != len(all)-1) {
				t.Errorf("replyCount=%d: eventCount=%d err=%v, expected all later events or ErrHistoryUnavailable", replyCount, len(rest), err)
			}
			d.requireError(resume(), nil)
			d.requireRefusedPositions(all, 2)
		})
	}
}

func TestConsumerThatDeletesItsAppendsContinuesAfterTrim(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		var lastKey string
		for range 3 {
			lastKey = d.commitWrites(func(tx *ledger.Tx) { tx.AppendValue("jobs/", nil) }).GetAppendKey("jobs/", 0)
			d.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue(lastKey) })
		}
		d.trimJobs()
		d.requireError(getError(d.db.GetRange(t.Context(), ledger.Query{Prefix: "jobs/", After: lastKey})), nil)
	})
}
