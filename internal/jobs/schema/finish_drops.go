package schema

import (
	"context"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// finishTableDrops is finishTableDrop for all tables of c.
func finishTableDrops(ctx context.Context, e *engine.Engine, c *catalog.Catalog) (_ *catalog.Catalog, err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		if c, err = finishTableDrop(ctx, e, c, name); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// FinishIndexDrops is finishIndexDrop for all indexes in IndexDropping whose table stays.
func FinishIndexDrops(ctx context.Context, e *engine.Engine, c *catalog.Catalog) error {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		table, err := c.BindStoredTable(name)
		if err != nil {
			return err
		}
		for _, index := range table.Indexes {
			if index.Stored.State != tabletype.IndexDropping || c.Tables[name].DropVersion != 0 {
				continue
			}
			if err := finishIndexDrop(ctx, e, c, table.TableDeclaration, index.Stored); err != nil {
				return err
			}
		}
	}
	return nil
}
