package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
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

// Version 0.5 has filled the catalog, and has recorded neither decoders nor the members of a schema version.
func TestFullCatalogAcceptsWritesOfTableWithoutNotation(t *testing.T) {
	type task struct{ Serial string }
	db, tasks := ledgertest.OpenDatabase(t), table.NewTable[string, task]("tasks", table.WithSchemaVersion(1, "Serial"))
	table.DeclareIndex[string](tasks, "serial", table.OnField("Serial"))
	requireSuccess(t, putValue(t, db, tasks, task{"first"}))
	requireResult(catalog.UpdateCatalog(t.Context(), engine.UnwrapHandle(db), func(c *catalog.Catalog) (bool, error) {
		stored := c.Tables["tasks"]
		// An index that was built after its table has no zero member, whose omission would make room.
		stored.SchemaChanges, stored.Indexes[0].Decoders, stored.Indexes[0].ReadyTimestamp = recordvalue.ChangeList{}, nil, 1
		return true, nil
	}))(t)
	requireSuccess(t, table.FillCatalog(t.Context(), db, "tasks", ledger.MaxValueSize))
	requireSuccess(t, putValue(t, db, tasks, task{"second"}))
}
