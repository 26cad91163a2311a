package table_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestImportedAndRestoredEventsListTheirAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, events := t.Context(), table.NewLog[string, string]("events", table.InGroup(Orgs))
		source, destination := ledgertest.NewDatabase(t).OpenInstance().DB, ledgertest.NewDatabase(t).OpenInstance().DB
		appended := requireResult(commitWrites(t, source, func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "created") }))(t)
		expected := requireResult(events.LoadRange(ctx, source, table.Query{}))(t)
		if len(expected) != 1 || expected[0].Timestamp != appended.Timestamp || expected[0].TransactionID != appended.TransactionID {
			t.Fatalf("events=%+v, expected one from commit %+v", expected, appended)
		}
		var export bytes.Buffer
		requireResult(Orgs.ExportParent(ctx, source, "acme", &export, table.ExportOptions{}))(t)
		time.Sleep(time.Hour)
		requireResult(Orgs.ImportParent(ctx, destination, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
		requireSuccess(t, Orgs.DeleteParent(ctx, source, "acme", jobtest.WithNewID()))
		requireResult(Orgs.RestoreParent(ctx, source, "acme", appended.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()}))(t)

		for _, db := range []*ledger.DB{source, destination} {
			listed, scanned := requireResult(events.LoadRange(ctx, db, table.Query{}))(t), requireResult(collectRecords(events.ScanRecords(ctx, db, table.Query{})))(t)
			if !slices.Equal(listed, expected) || !slices.Equal(scanned, expected) {
				t.Errorf("listed=%+v scanned=%+v, expected %+v", listed, scanned, expected)
			}
			var changes []table.Record[string, string]
			for _, batch := range requireResult(collectRecords(events.FollowChanges(ctx, db, table.Query{}, ledger.FeedOptions{Until: db.GetTimestamp()})))(t) {
				changes = append(changes, batch.Changes...)
			}
			if len(changes) == 0 || changes[len(changes)-1].Timestamp <= appended.Timestamp {
				t.Errorf("changes=%+v, expected the last to have a timestamp above %d", changes, appended.Timestamp)
			}
		}
	})
}
