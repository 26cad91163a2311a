package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// BuildIndex moves d through its states. Each version of the catalog is fenced in
// before the next is stored, so that the writers that can still commit are at most
// one state apart. A writer that adds entries thus never runs beside one that
// would leave them behind.
func BuildIndex(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, options tabletype.BuildOptions) error {
	if d.Aggregate != nil {
		if err := catalog.RequireFormat(ctx, e, codec.Format3); err != nil {
			return fmt.Errorf("build %v: %w", d, err)
		}
	}
	if err := waitForRollout(ctx, e, d, options); err != nil {
		return err
	}
	c, err := editStoredTable(ctx, e, d.Table, func(c *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
		if _, err := c.GetTable(d.Table); err != nil || table.FindIndex(d.Name) != nil {
			return false, err
		}
		if table.WasDropped(d) && !options.RebuildDropped {
			return false, nil // BindIndex reports it.
		}
		c.AddIndex(table, d, tabletype.IndexDeleteOnly)
		return true, nil
	})
	for isResumed := true; err == nil; isResumed = false {
		var index *catalog.BoundIndex
		if index, err = c.BindIndex(d); err != nil {
			return err
		}
		if index.Stored.State == tabletype.IndexDropping {
			return d.NewNotReadyError("is being dropped; DropIndex finishes that")
		}
		if index.Stored.State == tabletype.IndexReady && isResumed {
			return nil // The last fence only spares writers the reads that an incomplete index needs.
		}
		if err := raiseFence(ctx, e, d.Table.Prefix, d.Table.Name, c.Version); err != nil || index.Stored.State == tabletype.IndexReady {
			return err
		}
		c, err = advanceBuild(ctx, e, index, options)
	}
	return err
}

// advanceBuild does the work of index's state, which is fenced in, and stores the next state.
func advanceBuild(ctx context.Context, e *engine.Engine, index *catalog.BoundIndex, options tabletype.BuildOptions) (*catalog.Catalog, error) {
	if err := settleIntents(ctx, e, index.Table.GetAllKeys()); err != nil {
		return nil, err
	}
	next := *index.Stored
	next.State = tabletype.IndexBuilding
	if index.Stored.State == tabletype.IndexBuilding {
		if err := backfillIndex(ctx, e, index, options); err != nil {
			return nil, err
		}
		snapshot, err := catalog.OpenSnapshot(ctx, e, index.Table.GetAllKeys(), index.GetAllKeys())
		if err != nil {
			return nil, err
		}
		next.State, next.ReadyTimestamp, next.DuplicateHashes = tabletype.IndexReady, max(snapshot.Timestamp, 1), nil
	}
	return storeNextState(ctx, index, e, next)
}

// storeNextState replaces x by next in the catalog, unless a concurrent call has changed it.
func storeNextState(ctx context.Context, x *catalog.BoundIndex, e *engine.Engine, next catalog.StoredIndex) (*catalog.Catalog, error) {
	return editStoredTable(ctx, e, x.Table, func(c *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
		stored := table.FindIndex(x.Name)
		if !stored.HasStateOf(x.Stored) || stored.Versioning != x.Stored.Versioning {
			return false, nil
		}
		*stored, c.MinNextTimestamp = next, max(next.ReadyTimestamp, next.VersionedTimestamp)
		return true, nil
	})
}

// finishIndexDrop removes dropped, an index of d that is in IndexDropping in c.
// It fences the index's readers out before any writer stops maintaining it.
func finishIndexDrop(ctx context.Context, e *engine.Engine, c *catalog.Catalog, d *catalog.TableDeclaration, dropped *catalog.StoredIndex) error {
	// A unique lookup may read only the partition of its record.
	if err := raiseFence(ctx, e, d.Prefix, d.Name, c.Version); err != nil {
		return err
	}
	maxClock, err := closeIndex(ctx, e, catalog.GetEntryPrefix(dropped.ID), c.Version)
	if err != nil {
		return err
	}
	c, err = editStoredTable(ctx, e, d, func(c *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
		count := len(table.Indexes)
		table.Indexes = slices.DeleteFunc(table.Indexes, func(stored *catalog.StoredIndex) bool { return stored.ID == dropped.ID })
		c.MinNextTimestamp = maxClock
		if len(table.Indexes) == count {
			return false, nil
		}
		table.Dropped = append(table.Dropped, catalog.DroppedIndex{Name: dropped.Name, Definition: dropped.Definition})
		table.StaleManifestVersion = c.Version + 1
		return true, nil
	})
	if err != nil {
		return err
	}
	return removeDroppedIndexes(ctx, e, c)
}

// closeIndex fences the entries under prefix. It returns the highest timestamp at
// which a snapshot can still read them from a cached head that lacks the fence.
func closeIndex(ctx context.Context, e *engine.Engine, prefix string, version uint64) (maxClock uint64, err error) {
	if err := raiseFence(ctx, e, prefix, "", version); err != nil {
		return 0, err
	}
	err = catalog.RunStep(ctx, e, func(ctx context.Context) error {
		segments, err := e.GetResolver().Partitions.LoadRange(ctx, keyrange.ForPrefix(prefix), e.GetResolver().Partitions.RequireFresh())
		for _, segment := range segments {
			maxClock = max(maxClock, segment.View.Clock)
		}
		return err
	})
	return maxClock, err
}

// RecordNotation is catalog.RecordNotation as a step. It does nothing in a read-only database, where no write needs the notation.
func RecordNotation(ctx context.Context, e *engine.Engine, d *catalog.TableDeclaration) error {
	err := catalog.RunStep(ctx, e, func(ctx context.Context) error { return catalog.RecordNotation(ctx, e, d, 0) })
	if errors.Is(err, ledger.ErrReadOnly) {
		return nil
	}
	return err
}

// editStoredTable is UpdateCatalog for one table. It fails if that has been dropped.
func editStoredTable(ctx context.Context, e *engine.Engine, d *catalog.TableDeclaration, edit func(*catalog.Catalog, *catalog.StoredTable) (bool, error)) (*catalog.Catalog, error) {
	return EditCatalog(ctx, e, func(c *catalog.Catalog) (bool, error) {
		if table := c.Tables[d.Name]; table != nil && table.DropVersion == 0 {
			return edit(c, table)
		}
		return false, d.NewDroppedError()
	})
}

func raiseFence(ctx context.Context, e *engine.Engine, prefix, subject string, version uint64) error {
	return catalog.RunStep(ctx, e, func(ctx context.Context) error {
		return e.RaiseFence(ctx, head.Fence{Prefix: prefix, Subject: subject, Version: version})
	})
}

// settleIntents returns when every attempt that had a write intent in keys is
// committed or aborted. After a fence, no older writer can then commit there.
func settleIntents(ctx context.Context, e *engine.Engine, keys keyrange.Range) error {
	return catalog.RunStep(ctx, e, func(ctx context.Context) error {
		return e.GetResolver().AbortIntents(ctx, keys, func(in *head.Intent) bool { return in.HasWriteIn(keys) })
	})
}

// BuildIndexIfEmpty builds d, as part of the caller's operation, if its table has no record.
func BuildIndexIfEmpty(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration) error {
	isEmpty := true
	err := d.Table.VisitPages(ctx, e, nil, read.Scan{Keys: d.Table.GetAllKeys(), Limit: 1}, func([]tree.Entry) (bool, error) {
		isEmpty = false
		return false, nil
	})
	if err != nil || !isEmpty {
		return err
	}
	lock := catalog.GetCatalogCache(e).BuildLock
	if err := lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lock.Release(1)
	return BuildIndex(context.WithValue(ctx, catalog.AdmittedContextKey{}, true), e, d, tabletype.BuildOptions{})
}
