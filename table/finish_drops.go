package table

import (
	"context"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// FinishDrops completes every Table.DropTable and Table.DropIndex that has begun. It needs no declarations.
func FinishDrops(ctx context.Context, db *ledger.DB) error {
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "drop_table", func(ctx context.Context) error {
		c, err := loadCatalog(ctx, e)
		if err == nil {
			err = finishIndexDrops(ctx, e, c)
		}
		if err == nil {
			c, err = loadCatalog(ctx, e)
		}
		if err != nil {
			return err
		}
		return eraseDroppedIndexes(ctx, e, c)
	})
}

// finishTableDrops is finishTableDrop for all tables of c.
func finishTableDrops(ctx context.Context, e *engine.Engine, c *catalog) (_ *catalog, err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		if c, err = finishTableDrop(ctx, e, c, name); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// finishIndexDrops is finishIndexDrop for all indexes in IndexDropping whose table stays.
func finishIndexDrops(ctx context.Context, e *engine.Engine, c *catalog) error {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		table, err := c.bindStoredTable(name)
		if err != nil {
			return err
		}
		for _, index := range table.indexes {
			if index.stored.State != IndexDropping || c.Tables[name].DropVersion != 0 {
				continue
			}
			if err := finishIndexDrop(ctx, e, c, table.tableDeclaration, index.stored); err != nil {
				return err
			}
		}
	}
	return nil
}
