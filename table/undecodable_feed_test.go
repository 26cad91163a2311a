package table_test

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestFeedPassesUndecodableVersionOnlyAfterItsCorrection(t *testing.T) {
	for name, test := range map[string]struct {
		correctRecord func(*ledger.Tx)
		expected      string
	}{
		"replacement":  {func(tx *ledger.Tx) { accountTexts.PutRecord(tx, "key", `{"name":"a"}`) }, `[other key] [accounts ("key")]`},
		"deletion":     {func(tx *ledger.Tx) { accountTexts.DeleteRecord(tx, "key") }, `[other key] [accounts ("key")]`},
		"another typo": {correctRecord: func(tx *ledger.Tx) { accountTexts.PutRecord(tx, "key", `{"name":2}`) }},
	} {
		t.Run(name, func(t *testing.T) {
			db := ledgertest.OpenDatabase(t)
			listChanges := func(acceptsRemovals bool) (string, error) {
				options := ledger.FeedOptions{Until: db.GetTimestamp(), AcceptsRemovals: acceptsRemovals}
				batches, err := collectRecords(accounts.FollowChanges(t.Context(), db, table.Query{}, options))
				var keys, gaps []string
				for _, batch := range batches {
					for _, change := range batch.Changes {
						keys = append(keys, change.Key)
					}
					for _, gap := range batch.Gaps {
						gaps = append(gaps, fmt.Sprint(gap.Collection, " ", gap.Prefix))
					}
				}
				return fmt.Sprint(keys, gaps), err
			}
			requireSuccess(t, putValue(t, db, accountTexts, `{"name":1}`))
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) { accounts.PutRecord(tx, "other", account{}) }))(t)
			requireError(t, getError(listChanges(true)), table.ErrSchemaMismatch)

			requireResult(commitWrites(t, db, test.correctRecord))(t)
			requireError(t, getError(listChanges(false)), table.ErrSchemaMismatch)
			if changes, err := listChanges(true); test.expected == "" {
				requireError(t, err, table.ErrSchemaMismatch)
			} else if err != nil || changes != test.expected {
				t.Errorf("changes=%s err=%v, expected %s", changes, err, test.expected)
			}
		})
	}
}
