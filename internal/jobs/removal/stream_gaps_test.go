package removal_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func (d *database) appendJob() (key string) {
	return d.commitWrites(func(tx *ledger.Tx) { tx.AppendValue("jobs/", nil) }).GetAppendKey("jobs/", 0)
}

func (d *database) listJobsAfter(key string) ([]ledger.Entry, error) {
	return d.db.GetRange(d.t.Context(), ledger.Query{Prefix: "jobs/", After: key})
}

func eraseJobs(ctx context.Context, db *ledger.DB) error {
	return db.EraseRange(ctx, ledger.KeyRange{Prefix: "jobs/"}, jobtest.WithNewID())
}

// The erasure stalls at each of its steps, and the stream gets another event.
func TestUnfinishedErasureOfStreamSkipsNoEvent(t *testing.T) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.appendNumberedEvents("acme", 1, 3)
			all, err := events.LoadRange(t.Context(), d.db, table.Query{})
			d.requireError(err, nil)
			resume := d.startStalledCall(func(ctx context.Context, db *ledger.DB) error {
				return events.EraseStream(ctx, db, "acme", jobtest.WithNewID())
			}, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			d.appendNumberedEvents("acme", 4, 4)
			for name, db := range map[string]*ledger.DB{
				"source": d.db, "destination": importIntoNewDatabase(t, d.exportParent("acme", table.ExportOptions{})).db,
				"copy": d.copyDatabase().db, "copy with history": d.copyWithOptions(admin.ExportOptions{History: true}).db,
			} {
				rest, err := events.LoadRange(t.Context(), db, table.Query{Prefix: tuple.Tuple{"acme"}, After: all[0].Position})
				if !errors.Is(err, ledger.ErrHistoryUnavailable) && (err != nil || len(rest) != len(all)) {
					t.Errorf("replyCount=%d %s: eventCount=%d err=%v, expected all later events or ErrHistoryUnavailable", replyCount, name, len(rest), err)
				}
			}
			d.requireError(resume(), nil)
		})
	}
}

func TestUnfinishedErasureOfRangeSkipsNoAppend(t *testing.T) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			processedKey := d.appendJob()
			d.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue(processedKey) })
			d.appendJob()
			resume := d.startStalledCall(eraseJobs, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			d.appendJob()
			if rest, err := d.listJobsAfter(processedKey); !errors.Is(err, ledger.ErrHistoryUnavailable) && (err != nil || len(rest) != 2) {
				t.Errorf("replyCount=%d: appendCount=%d err=%v, expected 2 or ErrHistoryUnavailable", replyCount, len(rest), err)
			}
			d.requireError(resume(), nil)
		})
	}
}

func TestDeletedEventsRefuseNoPosition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		firstKey := d.appendJob()
		d.appendJob()
		d.commitWrites(func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "jobs/"}) })
		d.requireError(getError(d.listJobsAfter(firstKey)), nil)

		d.appendNumberedEvents("acme", 1, 2)
		all, err := events.LoadRange(t.Context(), d.db, table.Query{})
		d.requireError(err, nil)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireRefusedPositions(all, 0)
	})
}

func TestSecondImportOfRawAppendsReportsErasureAtSource(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		runInDatabase(t, func(t *testing.T, source *database) {
			destination := source.createOtherDatabase()
			copyRecords := func() {
				var export bytes.Buffer
				source.requireError(getError(admin.ExportRecords(t.Context(), source.db, &export, admin.ExportOptions{})), nil)
				source.requireError(getError(admin.ImportRecords(t.Context(), destination.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()})), nil)
			}
			firstKey := source.appendJob()
			copyRecords()
			source.appendJob()
			var expected error
			if isErased {
				source.requireError(eraseJobs(t.Context(), source.db), nil)
				expected = ledger.ErrHistoryUnavailable
			}
			lastKey := source.appendJob()
			copyRecords()
			source.requireError(getError(destination.listJobsAfter(firstKey)), expected)
			source.requireError(getError(destination.listJobsAfter(lastKey)), nil)
		})
	}
}

func TestImportOfOnlyExpiredAppendsReportsGap(t *testing.T) {
	runInDatabase(t, func(t *testing.T, source *database) {
		destination := source.createOtherDatabase()
		copyJobs := func() (recordCount int64) {
			var export bytes.Buffer
			source.requireError(getError(admin.ExportRecords(t.Context(), source.db, &export, admin.ExportOptions{Prefix: "jobs/"})), nil)
			report, err := admin.ImportRecords(t.Context(), destination.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()})
			source.requireError(err, nil)
			return report.RecordCount
		}
		source.requireError(source.db.DeclareRetention("jobs/", ledger.Retention{MaxAge: time.Hour}), nil)
		firstKey := source.appendJob()
		copyJobs()
		source.appendJob()
		source.applyRetentionAfter(2 * time.Hour)
		if recordCount := copyJobs(); recordCount != 0 {
			t.Fatalf("recordCount=%d, expected only the gap", recordCount)
		}
		source.requireError(getError(destination.listJobsAfter(firstKey)), ledger.ErrHistoryUnavailable)
	})
}

func TestImportOfOwnHistoryKeepsGap(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
		firstKey := d.appendJob()
		d.appendJob()
		d.applyRetentionAfter(2 * time.Hour)
		d.appendJob()
		var export bytes.Buffer
		d.requireError(getError(admin.ExportRecords(t.Context(), d.db, &export, admin.ExportOptions{Prefix: "jobs/", History: true})), nil)
		d.requireError(getError(admin.ImportRecords(t.Context(), d.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID(), Overwrite: true})), nil)
		d.requireError(getError(d.listJobsAfter(firstKey)), ledger.ErrHistoryUnavailable)
	})
}

// Events 0 to 3 expire, and an import returns event 0. Version 0.4 then exports no expiry.
func TestExportWithoutExpiriesRefusesPositionsAfterReturnedEvent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.appendNumberedEvents("acme", 0, 0)
		firstExport := d.exportParent("acme", table.ExportOptions{})
		all, completeExport := d.createPartlyExpiredLog()
		d.expectReport(1, 2, 0)(d.importParent("acme", firstExport, table.ImportOptions{Overwrite: true}))
		export := regexp.MustCompile(`.*"expired".*\n`).ReplaceAllString(d.exportParent("acme", table.ExportOptions{}), "")
		moved := importIntoNewDatabase(t, removeAllGapsField(export))
		moved.requireRefusedPositions(all, len(all))
		moved.appendNumberedEvents("acme", 6, 6)
		listed, err := events.LoadRange(t.Context(), moved.db, table.Query{})
		if err != nil || len(listed) != 2 {
			t.Fatalf("eventCount=%d err=%v, expected events 0 and 6", len(listed), err)
		}
		moved.requireRefusedPositions(listed, 0)

		// An import by version 0.4 wrote no marker.
		moved = importIntoNewDatabase(t, export)
		moved.requireRefusedPositions(all[1:], len(all))
		moved.overwriteParent(completeExport).requireRefusedPositions(all, 0)
	})
}

// removeAllGapsField gives export the header of version 0.4.
func removeAllGapsField(export string) string {
	return strings.Replace(export, `,"indexes":{"all_gaps":[]}`, "", 1)
}

// docs/limits.md states this limit.
func TestMoveRefusesPositionOfDeletedEvent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.appendNumberedEvents("acme", 1, 3)
		all, err := events.LoadRange(t.Context(), d.db, table.Query{})
		d.requireError(err, nil)
		d.requireError(events.EraseEvents(t.Context(), d.db, []table.Position{all[1].Position}, jobtest.WithNewID()), nil)
		d.requireRefusedPositions(all, 0)
		moved := importIntoNewDatabase(t, d.exportParent("acme", table.ExportOptions{}))
		moved.requireRefusedPositions([]table.Record[string, string]{all[1], all[0], all[2]}, 1)
	})
}

// With a dedicated status, a removal stays an intent between its commit and its resolution. Its instance dies after each count of PUTs.
func TestUnresolvedRemovalSkipsNoEvent(t *testing.T) {
	for name, removeEvents := range map[string]removalCall{
		"erasure": func(ctx context.Context, db *ledger.DB) error {
			return events.EraseStream(ctx, db, "acme", jobtest.WithNewID())
		},
		"expiry": func(ctx context.Context, db *ledger.DB) error {
			return errors.Join(events.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}), db.ApplyRetention(ctx))
		},
	} {
		for headPutCount, isFinished := int64(0), false; !isFinished; headPutCount++ {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.appendNumberedEvents("acme", 1, 3)
				all, err := events.LoadRange(t.Context(), d.db, table.Query{})
				d.requireError(err, nil)
				time.Sleep(2 * time.Hour)
				d.appendNumberedEvents("acme", 4, 4)
				time.Sleep(time.Minute)
				store := &limitedStore{Store: d.GetStore()}
				store.remainingCount.Store(headPutCount)
				db, err := ledger.OpenDatabase(t.Context(), struct {
					objectstore.Store
					objectstore.Clock
				}{store, store.Store.(objectstore.Clock)}, ledger.WithStatusPlacement(ledger.DedicatedStatus), ledger.WithLogger(slog.New(slog.DiscardHandler)))
				d.requireError(err, nil)
				t.Cleanup(func() { _ = db.Close(t.Context()) }) // It reports that the context has ended.
				if err = removeEvents(t.Context(), db); err != nil && headPutCount == 100 {
					t.Fatalf("%s: err=%v with headPutCount=%d", name, err, headPutCount)
				}
				isFinished = err == nil
				rest, err := events.LoadRange(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}, After: all[0].Position})
				if !errors.Is(err, ledger.ErrHistoryUnavailable) && (err != nil || len(rest) != len(all) || isFinished) {
					t.Errorf("%s, headPutCount=%d: eventCount=%d err=%v, expected all later events or ErrHistoryUnavailable", name, headPutCount, len(rest), err)
				}
			}, ledger.WithStatusPlacement(ledger.DedicatedStatus))
			isFinished = isFinished || headPutCount == 100
		}
	}
}

// The gap of the expired event must not vouch for the positions after it.
func TestCopyWithoutHistoryKeepsGapOfUnfinishedErasure(t *testing.T) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
			d.appendNumberedEvents("acme", 0, 0)
			d.applyRetentionAfter(2 * time.Hour)
			d.appendNumberedEvents("acme", 1, 3)
			all, err := events.LoadRange(t.Context(), d.db, table.Query{})
			d.requireError(err, nil)
			resume := d.startStalledCall(func(ctx context.Context, db *ledger.DB) error {
				return events.EraseStream(ctx, db, "acme", jobtest.WithNewID())
			}, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			d.appendNumberedEvents("acme", 4, 4)
			rest, err := events.LoadRange(t.Context(), d.copyDatabase().db, table.Query{Prefix: tuple.Tuple{"acme"}, After: all[0].Position})
			if !errors.Is(err, ledger.ErrHistoryUnavailable) && (err != nil || len(rest) != len(all)) {
				t.Errorf("replyCount=%d: eventCount=%d err=%v, expected all later events or ErrHistoryUnavailable", replyCount, len(rest), err)
			}
			d.requireError(resume(), nil)
		})
	}
}
