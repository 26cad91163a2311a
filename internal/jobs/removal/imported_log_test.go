package removal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestEventsThatWereImportedAfterTheirRemovalCanBePaged(t *testing.T) {
	const eventCount = 5
	for name, removeEvents := range map[string]func(*database){
		"erasure": func(d *database) {
			d.requireError(orgs.EraseParent(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		},
		"expiry": func(d *database) {
			time.Sleep(61 * time.Minute)
			d.requireError(d.db.ApplyRetention(d.t.Context()), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
				for index := range eventCount {
					d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", fmt.Sprint(index)) })
				}
				export := d.exportParent("acme", table.ExportOptions{})
				removeEvents(d)
				d.expectReport(eventCount, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
				first, err := events.ListPage(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}, Limit: 1}, "")
				d.requireError(err, nil)
				if rest, err := events.ListPage(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}}, first.Cursor); err != nil || len(rest.Records) != eventCount-1 {
					t.Errorf("the second page has %d events and err=%v, expected %d", len(rest.Records), err, eventCount-1)
				}
				query := table.Query{Prefix: tuple.Tuple{"acme"}, After: first.Records[0].Position}
				if rest, err := events.LoadRange(t.Context(), d.db, query); err != nil || len(rest) != eventCount-1 {
					t.Errorf("Query.After returns %d events and err=%v, expected %d", len(rest), err, eventCount-1)
				}
				removeEvents(d)
				_, err = events.LoadRange(t.Context(), d.db, query)
				d.requireError(err, ledger.ErrHistoryUnavailable)
			})
		})
	}
}

func TestListingsWithoutAfterContinueBehindImportedEvents(t *testing.T) {
	const eventCount = 100
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
		d.appendNumberedEvents("acme", 1, eventCount)
		time.Sleep(40 * time.Minute)
		d.appendNumberedEvents("acme", eventCount+1, eventCount+1)
		export := d.exportParent("acme", table.ExportOptions{})
		d.applyRetentionAfter(30 * time.Minute)
		d.expectReport(eventCount, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
		returned, err := events.LoadRange(t.Context(), d.db, table.Query{})
		d.requireError(err, nil)
		d.applyRetentionAfter(40 * time.Minute) // Only the last event expires.
		since := time.Now().Add(-24 * time.Hour)
		for _, query := range []table.Query{{}, {Since: since}, {Prefix: tuple.Tuple{"acme"}, Since: since}} {
			var positions []table.Position
			for event, err := range events.ScanRecords(t.Context(), d.db, query) {
				if err != nil {
					t.Errorf("ScanRecords(%+v): err=%v after %d events", query, err, len(positions))
				}
				positions = append(positions, event.Position)
			}
			query.Limit = eventCount / 2
			first, err := events.ListPage(t.Context(), d.db, query, "")
			d.requireError(err, nil)
			second, err := events.ListPage(t.Context(), d.db, query, first.Cursor)
			if err != nil || len(second.Records) != query.Limit || len(positions) != eventCount {
				t.Errorf("query=%+v: the scan has %d events, and the second page %d with err=%v; expected %d and %d", query, len(positions), len(second.Records), err, eventCount, query.Limit)
			}
			query.After = returned[0].Position
			_, err = events.LoadRange(t.Context(), d.db, query)
			d.requireError(err, ledger.ErrHistoryUnavailable)
			_, err = events.ListPage(t.Context(), d.db, query, "")
			d.requireError(err, ledger.ErrHistoryUnavailable)
			for _, err = range events.ScanRecords(t.Context(), d.db, query) {
				d.requireError(err, ledger.ErrHistoryUnavailable)
			}
		}
	})
}

// appendNumberedEvents appends the events first to last in one commit.
func (d *database) appendNumberedEvents(parent string, first, last int) {
	d.commitWrites(func(tx *ledger.Tx) {
		for number := first; number <= last; number++ {
			events.AppendRecord(tx, parent, fmt.Sprint(number))
		}
	})
}

func (d *database) applyRetentionAfter(delay time.Duration) {
	time.Sleep(delay)
	d.requireError(d.db.ApplyRetention(d.t.Context()), nil)
}

// The export lacks event 3, which is removed before the import.
func TestImportOfEarlierExportRefusesOnlyEarlierPositions(t *testing.T) {
	for name, removeEvents := range map[string]func(*database){
		"erasure": func(d *database) {
			d.requireError(orgs.EraseParent(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		},
		"expiry": func(d *database) { d.applyRetentionAfter(61 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
				d.appendNumberedEvents("acme", 1, 2)
				exported, err := events.LoadRange(t.Context(), d.db, table.Query{})
				d.requireError(err, nil)
				export := d.exportParent("acme", table.ExportOptions{})
				d.appendNumberedEvents("acme", 3, 3)
				removeEvents(d)
				d.overwriteParent(export).appendNumberedEvents("acme", 4, 4)
				var first table.Position
				for _, reader := range []*database{importIntoNewDatabase(t, d.exportParent("acme", table.ExportOptions{})), d.copyDatabase(), d} {
					reader.requireRefusedPositions(exported, len(exported))
					query := table.Query{Prefix: tuple.Tuple{"acme"}, Limit: 1}
					for index, expected := range []string{"1", "2", "4"} {
						page, err := events.LoadRange(t.Context(), reader.db, query)
						if err != nil || len(page) != 1 || page[0].Value != expected {
							t.Fatalf("page=%v err=%v, expected event %s", page, err, expected)
						}
						if query.After = page[0].Position; index == 0 {
							first = query.After
						}
					}
				}
				removeEvents(d)
				d.requireError(d.listEventsAfter(first), ledger.ErrHistoryUnavailable)
			})
		})
	}
}
