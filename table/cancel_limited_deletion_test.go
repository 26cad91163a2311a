package table_test

import (
	"context"
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The restore deletes the odd numbers. Each deletion with a limit ends at an even one, and covers the odd one before it.
func TestCancellationRevertsNoLimitedRangeDeletion(t *testing.T) {
	const org, jobID = "acme", "restore"
	records := table.NewTable[agentKey, int]("limited", table.InGroup(Orgs))
	putRecords := func(tx *ledger.Tx, numbers ...int) {
		for _, number := range numbers {
			records.PutRecord(tx, agentKey{org, number}, number)
		}
	}
	checkedCount := 0
	runInterruptedRemovals(t, func(tx *ledger.Tx) { putRecords(tx, 2, 4) }, func(ctx context.Context, db *ledger.DB) error {
		commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			putRecords(tx, 1, 3, 5)
			return nil
		})
		if err == nil {
			_, err = Orgs.RestoreParent(ctx, db, org, commit.Timestamp-1, table.RestoreOptions{JobID: jobID})
		}
		return err
	}, func(t *testing.T, _ deployment, db *ledger.DB) {
		job, err := admin.GetJob(t.Context(), db, jobID)
		if errors.Is(err, ledger.ErrNotFound) || job.State == admin.JobCompleted || len(requireResult(records.LoadRange(t.Context(), db, table.Query{}))(t)) != 2 {
			return
		}
		checkedCount++
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { records.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{org}, Limit: 1}) }))(t)
		lastQuery := table.Query{Prefix: tuple.Tuple{org}, Limit: 1, Reverse: true}
		requireSuccess(t, records.DeleteRangeInBatches(t.Context(), db, lastQuery))
		requireResult(admin.CancelJob(t.Context(), db, jobID))(t)
		if left := requireResult(records.LoadRange(t.Context(), db, table.Query{}))(t); len(left) != 1 || left[0].Value != 3 {
			t.Errorf("records=%v, expected only 3", left)
		}
	})
	if checkedCount == 0 {
		t.Error("no restore was interrupted between its deletions and its completion")
	}
}
