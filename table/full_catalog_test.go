package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// Version 0.5 could fill the whole value.
func TestFullCatalogRefusesOnlyNewTablesAndIndexes(t *testing.T) {
	for _, size := range []int{ledger.MaxValueSize * 7 / 8, ledger.MaxValueSize} {
		ctx, db, s := t.Context(), ledgertest.OpenDatabase(t), newSchema("name", "tag")
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "ada"}))
		requireSuccess(t, table.FillCatalog(ctx, db, s.agents.GetName(), size))
		requireError(t, putValue(t, db, accountTexts, ""), ledger.ErrTooLarge)
		requireError(t, newSchema("name", "tag", "placement").byPlacement.BuildIndex(ctx, db, table.BuildOptions{}), ledger.ErrTooLarge)
		requireSuccess(t, s.agents.DropTable(ctx, db, jobtest.WithNewID()))
	}
}
