package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// rolloutPollInterval is the time between two checks of a build that waits for older writers.
const rolloutPollInterval = 2 * time.Second

// waitForRollout returns when adding d to the catalog would fail no running writer, or when the catalog has d.
func waitForRollout(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, options tabletype.BuildOptions) error {
	return waitForWriters(ctx, e, d, d.ListSignatures()[0], options, func(table *catalog.StoredTable) bool {
		return table.FindIndex(d.Name) == nil && (!table.WasDropped(d) || options.RebuildDropped)
	})
}

// waitBeforeRegistration returns when registering d with all of its indexes would fail no running writer, or when d is not new.
func waitBeforeRegistration(ctx context.Context, e *engine.Engine, d *catalog.TableDeclaration, options tabletype.BuildOptions, isNew newTableCheck) error {
	for _, index := range d.GetIndexes() {
		var table *catalog.StoredTable
		err := waitForTableWriters(ctx, e, index, index.ListSignatures()[0], options, func(c *catalog.Catalog) *catalog.StoredTable {
			if table = nil; isNew(c) {
				table = &catalog.StoredTable{}
			}
			return table
		})
		if err != nil || table == nil {
			return err
		}
	}
	return nil
}

// waitForWriters returns when every running writer of d's table announces signature, or when isChangeNeeded returns false.
func waitForWriters(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, signature string, options tabletype.BuildOptions, isChangeNeeded func(*catalog.StoredTable) bool) error {
	return waitForTableWriters(ctx, e, d, signature, options, func(c *catalog.Catalog) *catalog.StoredTable {
		if table := c.Tables[d.Table.Name]; table != nil && isChangeNeeded(table) {
			return table
		}
		return nil
	})
}

// changedTableFinder returns the table that a build is about to change, or nil. A new table is empty.
type changedTableFinder func(*catalog.Catalog) *catalog.StoredTable

func waitForTableWriters(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, signature string, options tabletype.BuildOptions, findTable changedTableFinder) error {
	for isWaiting := false; !options.RefuseOlderWriters; isWaiting = true {
		var isBlocked bool
		err := catalog.RunStep(ctx, e, func(ctx context.Context) (err error) {
			isBlocked, err = checkBuildBlocked(ctx, e, d, signature, findTable)
			return err
		})
		if err == nil && isBlocked {
			if !isWaiting {
				e.GetResolver().Settings.Logger.WarnContext(ctx, "the index build waits until all writers of the table declare the index", "table", d.Table.Name, "index", d.Name)
			}
			err = background.SleepFor(ctx, rolloutPollInterval)
		}
		if ctx.Err() != nil && (isBlocked || isWaiting) {
			return fmt.Errorf("%w: %w", d.NewNotReadyError("is not built or converted, because running instances write its table and do not declare it"), ctx.Err())
		}
		if err != nil || !isBlocked {
			return err
		}
	}
	return nil
}

func checkBuildBlocked(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, signature string, findTable changedTableFinder) (bool, error) {
	c, err := catalog.LoadCatalog(ctx, e)
	if err != nil {
		return false, err
	}
	table := findTable(c)
	if table == nil {
		return false, nil
	}
	writers, err := indexing.GetWriters(e).ListWriters(ctx)
	return slices.ContainsFunc(writers, func(writer registry.TableWriter) bool {
		return writer.Table == d.Table.Name && writer.InstanceID != indexing.GetWriterPresence(e).InstanceID && !slices.Contains(writer.Indexes, signature) && canWrite(writer, table)
	}), err
}

// canWrite reports whether writer declares each index of table. If not, it only reads that table.
func canWrite(writer registry.TableWriter, table *catalog.StoredTable) bool {
	return !slices.ContainsFunc(table.Indexes, func(index *catalog.StoredIndex) bool {
		return !slices.ContainsFunc(writer.Indexes, func(signature string) bool { return strings.HasPrefix(signature, index.Name+" ") })
	})
}
