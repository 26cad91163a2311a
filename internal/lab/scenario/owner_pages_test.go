package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestPageOfIndexedTableTakesOneCall(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const pageSize = 10
		users := table.NewTable[int, string]("users")
		table.NewIndex(users, "name", func(_ int, name string) string { return name })
		c.operator.commitTransaction(func(tx *ledger.Tx) error {
			for key := range 3 * pageSize {
				users.PutRecord(tx, key, "name")
			}
			return nil
		})
		f := c.openFleet(2)
		page, err := users.ListPage(c.t.Context(), f.members[0].DB, table.Query{Limit: pageSize}, "")
		requireNoError(c.t, err)
		requireEqual(c.t, "recordCount", len(page.Records), pageSize)
		requireEqual(c.t, "further reads at the owner", f.sumCounters("owner:revision_read"), 0)
	})
}
