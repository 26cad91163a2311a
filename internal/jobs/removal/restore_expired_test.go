package removal_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// Both records expire and are written again. Only the first existed at the restored time.
func TestRestoreKeepsRecordThatWasWrittenAfterItsExpiry(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		first, second := memberKey{"acme", 1}, memberKey{"acme", 2}
		d.requireError(members.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
		target := d.putMember(first, member{Email: "expired1"})
		d.putMember(second, member{Email: "expired2"})
		time.Sleep(2 * time.Hour)
		d.putMember(first, member{Email: "new1"})
		d.putMember(second, member{Email: "new2"})
		d.expectReport(0, 1, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		if record, err := members.LoadRecord(t.Context(), d.db, first); err != nil || record.Value.Email != "new1" {
			t.Errorf("email=%q err=%v, expected new1", record.Value.Email, err)
		}
	})
}
