package table_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// A restore is interrupted after each of its round trips. The range deletions then find no value where it has already deleted one.
func TestCancellationRevertsNoRangeDeletion(t *testing.T) {
	const org, jobID = "acme", "restore"
	plain, indexed := table.NewTable[agentKey, int]("plain", table.InGroup(Orgs)), table.NewTable[agentKey, int]("indexed", table.InGroup(Orgs))
	table.DeclareUniqueIndex[int](indexed, "value", table.OnField(""))
	selectRecord := func(number int) table.Query { return table.Query{Prefix: tuple.Tuple{org, number}} }
	returnCount := 0
	runInterruptedRemovals(t, func(tx *ledger.Tx) { indexed.PutRecord(tx, agentKey{org, 0}, 0) }, func(ctx context.Context, db *ledger.DB) error {
		commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for number := 1; number <= 3; number++ {
				plain.InsertRecord(tx, agentKey{org, number}, number)
				indexed.InsertRecord(tx, agentKey{org, number}, number)
			}
			Audit.AppendRecord(tx, org, AuditEvent{"event"})
			return nil
		})
		if err == nil {
			_, err = Orgs.RestoreParent(ctx, db, org, commit.Timestamp-1, table.RestoreOptions{JobID: jobID})
		}
		return err
	}, func(t *testing.T, _ deployment, db *ledger.DB) {
		job, err := admin.GetJob(t.Context(), db, jobID)
		if errors.Is(err, ledger.ErrNotFound) || job.State == admin.JobCompleted {
			return
		}
		if _, err := plain.LoadRecord(t.Context(), db, agentKey{org, 1}); errors.Is(err, ledger.ErrNotFound) {
			returnCount++
		}
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			plain.DeleteRange(tx, selectRecord(2))
			indexed.DeleteRange(tx, selectRecord(2))
			Audit.DeleteStream(tx, org)
		}))(t)
		requireSuccess(t, errors.Join(plain.DeleteRangeInBatches(t.Context(), db, selectRecord(3)), indexed.DeleteRangeInBatches(t.Context(), db, selectRecord(3))))
		requireResult(admin.CancelJob(t.Context(), db, jobID))(t)
		for records, expected := range map[*table.Table[agentKey, int]][]int{plain: {1}, indexed: {0, 1}} {
			var values []int
			for _, record := range requireResult(records.LoadRange(t.Context(), db, table.Query{}))(t) {
				values = append(values, record.Value)
			}
			if !slices.Equal(values, expected) {
				t.Errorf("table=%s values=%v, expected %v", records.GetName(), values, expected)
			}
		}
		if events := requireResult(Audit.LoadRange(t.Context(), db, table.Query{}))(t); len(events) > 0 {
			t.Errorf("events=%v, expected none", events)
		}
		if report := requireResult(indexed.VerifyIndexes(t.Context(), db))(t); report.FaultCount > 0 {
			t.Errorf("report=%+v, expected no fault", report)
		}
	})
	if returnCount == 0 {
		t.Error("no restore was interrupted between its deletions and its completion")
	}
}
