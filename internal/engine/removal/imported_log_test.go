package removal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestEventsThatWereImportedAfterTheirRemovalCanBePaged(t *testing.T) {
	const eventCount = 5
	for name, removeEvents := range map[string]func(*database){
		"erasure": func(d *database) { d.requireError(orgs.EraseParent(d.t.Context(), d.db, "acme"), nil) },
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
