package removal_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// runWithUpdatedAppend appends two jobs, rewrites the first before or after the second has expired, and appends a third.
func runWithUpdatedAppend(t *testing.T, check func(t *testing.T, d *database, firstKey string)) {
	for name, isBeforeExpiry := range map[string]bool{"put before the expiry": true, "put after the expiry": false} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
				appendJob := func(name string) { d.commitWrites(func(tx *ledger.Tx) { tx.AppendValue("jobs/", []byte(name)) }) }
				appendJob("first")
				appendJob("second")
				jobs, err := d.db.GetRange(t.Context(), ledger.Query{Prefix: "jobs/"})
				d.requireError(err, nil)
				updateFirstJob := func(tx *ledger.Tx) { tx.PutValue(jobs[0].Key, []byte("done")) }
				if time.Sleep(30 * time.Minute); isBeforeExpiry {
					d.commitWrites(updateFirstJob)
				}
				time.Sleep(31 * time.Minute)
				if d.requireError(d.db.ApplyRetention(t.Context()), nil); !isBeforeExpiry {
					d.commitWrites(updateFirstJob)
				}
				appendJob("third")
				check(t, d, jobs[0].Key)
			})
		})
	}
}

func TestPutAtPositionHidesNoExpiredAppend(t *testing.T) {
	runWithUpdatedAppend(t, func(t *testing.T, d *database, firstKey string) {
		_, err := d.db.GetRange(t.Context(), ledger.Query{Prefix: "jobs/", After: firstKey})
		d.requireError(err, ledger.ErrHistoryUnavailable)
	})
}

func TestCursorContinuesAfterUpdatedAppend(t *testing.T) {
	runWithUpdatedAppend(t, func(t *testing.T, d *database, _ string) {
		query := ledger.Query{Prefix: "jobs/", Limit: 1}
		first, err := d.db.ListPage(t.Context(), query, "")
		d.requireError(err, nil)
		second, err := d.db.ListPage(t.Context(), query, first.Cursor)
		if err != nil || len(second.Entries) != 1 || string(second.Entries[0].Value) != "third" {
			t.Errorf("entries=%v, err=%v, expected the third job", second.Entries, err)
		}
	})
}
