package table_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Records without tags let the batches grow. Each later record has 100 subtotals of its own.
func TestDeletionBatchesFollowCountOfSubtotals(t *testing.T) {
	const untaggedCount, recordCount, tagCount = 330, 480, 100
	type document struct{ Tags []string }
	documents := table.NewTable[int, document]("documents")
	countByTag := table.DeclareCount[string](documents, "tags", table.OnField("Tags[]"))
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, written := d.openDatabase(), ledger.Commit{}
		for start := 0; start < recordCount; start += 30 {
			written = requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				for key := start; key < start+30; key++ {
					var value document
					for tag := 0; tag < tagCount && key >= untaggedCount; tag++ {
						value.Tags = append(value.Tags, fmt.Sprint(key*tagCount+tag))
					}
					documents.InsertRecord(tx, key, value)
				}
			}))(t)
		}
		requireSuccess(t, documents.DeleteRangeInBatches(t.Context(), db, table.Query{Start: tuple.Tuple{0}, End: tuple.Tuple{recordCount}}))
		subtotalCounts := map[ledger.TransactionID]int{}
		for key := untaggedCount; key < recordCount; key++ {
			versions := requireResult(collectRecords(documents.ScanHistory(t.Context(), db, key, ledger.HistoryQuery{After: written.Timestamp})))(t)
			subtotalCounts[versions[0].TransactionID] += tagCount
		}
		if maxCount := slices.Max(slices.Collect(maps.Values(subtotalCounts))); maxCount > ledger.MaxTransactionKeys {
			t.Errorf("a transaction has changed %d subtotals, expected at most %d", maxCount, ledger.MaxTransactionKeys)
		}
		if totals := requireResult(countByTag.LoadTotals(t.Context(), db, table.Query{Limit: 1}))(t); len(totals) > 0 {
			t.Errorf("totals=%v, expected none", totals)
		}
	})
}
