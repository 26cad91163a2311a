package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

func TestRunOnUnwrittenTableIgnoresRegistrationOfOtherTable(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "catalog-change-conflicts-with-absent-table")
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, other, runCount := d.openDatabase(), d.openDatabase(), 0
		requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			_, err := table.NewTable[string, string]("overrides").GetRecords(tx, "acme")
			if runCount++; runCount == 1 {
				requireResult(commitWrites(t, other, func(tx *ledger.Tx) { table.NewTable[string, string]("names").InsertRecord(tx, "acme", "") }))(t)
			}
			tx.PutValue("billing", nil)
			return err
		}))(t)
		if runCount != 1 {
			expectation.Errorf("runCount=%d, expected 1", runCount)
		}
	})
}
