package table

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// BuildOptions configures Index.BuildIndex. The zero value is valid.
type BuildOptions struct {
	// OnProgress, if set, is called after each step of the backfill, from the caller's goroutine.
	OnProgress func(BuildProgress)
	// RebuildDropped builds the index even if DropIndex has removed one with its name and
	// definition. Do not set it in a call that runs at every start of a program.
	RebuildDropped bool
	// RefuseOlderWriters starts the build without waiting for the instances that do not declare the index.
	RefuseOlderWriters bool
}

// BuildIndex adds the index to a table that is in use, and returns when it is
// ready. It only reads the schema if the index is ready already. It returns
// ErrIndexDropped, and changes nothing, if the index has been dropped.
//
// It first waits, and changes nothing, while instances that write the table
// without declaring the index are running. So call it in a goroutine, or after the
// deployment. Once the build has begun, such writes fail with ErrSchemaMismatch. If
// existing records violate a unique index, it returns a *DuplicatesError. After
// any error, or a crash, call it again on any instance to resume, or call
// Table.DropIndex. Concurrent calls are safe.
func (x *Index[I, K, V]) BuildIndex(ctx context.Context, db *ledger.DB, options BuildOptions) error {
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "build_index", func(ctx context.Context) error { return buildIndex(ctx, e, x.index, options) })
}

// buildIndex moves d through its states. Each version of the catalog is fenced in
// before the next is stored, so that the writers that can still commit are at most
// one state apart. A writer that adds entries thus never runs beside one that
// would leave them behind.
func buildIndex(ctx context.Context, e *engine.Engine, d *indexDeclaration, options BuildOptions) error {
	if err := waitForRollout(ctx, e, d, options); err != nil {
		return err
	}
	c, err := editTable(ctx, e, d.table, func(c *catalog, table *storedTable) (bool, error) {
		if _, err := c.getTable(d.table); err != nil || table.findIndex(d.name) != nil {
			return false, err
		}
		if table.wasDropped(d) && !options.RebuildDropped {
			return false, nil // bindIndex reports it.
		}
		c.addIndex(table, d, IndexDeleteOnly)
		return true, nil
	})
	for isResumed := true; err == nil; isResumed = false {
		var index *boundIndex
		if index, err = c.bindIndex(d); err != nil {
			return err
		}
		if index.stored.State == IndexDropping {
			return d.newNotReadyError("is being dropped; DropIndex finishes that")
		}
		if index.stored.State == IndexReady && isResumed {
			return nil // The last fence only spares writers the reads that an incomplete index needs.
		}
		if err := raiseFence(ctx, e, d.table.prefix, d.table.name, c.Version); err != nil || index.stored.State == IndexReady {
			return err
		}
		c, err = advanceBuild(ctx, e, index, options)
	}
	return err
}

// advanceBuild does the work of index's state, which is fenced in, and stores the next state.
func advanceBuild(ctx context.Context, e *engine.Engine, index *boundIndex, options BuildOptions) (*catalog, error) {
	if err := settleIntents(ctx, e, index.table.getAllKeys()); err != nil {
		return nil, err
	}
	next := *index.stored
	next.State = IndexBuilding
	if index.stored.State == IndexBuilding {
		if err := backfillIndex(ctx, e, index, options); err != nil {
			return nil, err
		}
		snapshot, err := openSnapshot(ctx, e, index.table.getAllKeys(), index.getAllKeys())
		if err != nil {
			return nil, err
		}
		next.State, next.ReadyTimestamp, next.DuplicateHashes = IndexReady, max(snapshot.Timestamp, 1), nil
	}
	return index.storeNextState(ctx, e, next)
}

// storeNextState replaces x by next in the catalog, unless a concurrent call has changed it.
func (x *boundIndex) storeNextState(ctx context.Context, e *engine.Engine, next storedIndex) (*catalog, error) {
	return editStoredTable(ctx, e, x.table, func(c *catalog, table *storedTable) (bool, error) {
		stored := table.findIndex(x.name)
		if !stored.hasStateOf(x.stored) || stored.Versioning != x.stored.Versioning {
			return false, nil
		}
		*stored, c.minNextTimestamp = next, max(next.ReadyTimestamp, next.VersionedTimestamp)
		return true, nil
	})
}

// DropIndex removes the index called name, which the program need not declare. If there is none,
// it only removes the entries that earlier drops have left. Remove the declaration only afterwards. After
// a crash, or any error but ledger.ErrConcurrentWrite, call it again on any instance.
//
// It erases all versions and keys of the entries, with a few requests for each node that holds them. As after
// any erasure, ledger.DB.ResolveToken can then give ledger.ErrHistoryUnavailable for an earlier write to the index.
func (t *Table[K, V]) DropIndex(ctx context.Context, db *ledger.DB, name string) error {
	return runDropIndex(ctx, db, t.declaration, name)
}

func runDropIndex(ctx context.Context, db *ledger.DB, d *tableDeclaration, name string) error {
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "drop_index", func(ctx context.Context) error { return dropIndex(ctx, e, d, name) })
}

// dropIndex fences the index's readers out before any writer stops maintaining it.
func dropIndex(ctx context.Context, e *engine.Engine, d *tableDeclaration, name string) error {
	target, err := beginDrop(ctx, e, func(c *catalog) targetState { return c.getIndexState(d.name, name) })
	if err != nil {
		return err
	}
	c, err := editTable(ctx, e, d, func(c *catalog, table *storedTable) (bool, error) {
		isActive, err := target.isActive(ctx, c)
		if isActive {
			table.findIndex(name).State = IndexDropping
		}
		return isActive, err
	})
	if err != nil {
		return err
	}
	dropped := c.Tables[d.name].findIndex(name)
	if dropped == nil || dropped.State != IndexDropping {
		return removeDroppedIndexes(ctx, e, c)
	}
	return finishIndexDrop(ctx, e, c, d, dropped)
}

// finishIndexDrop removes dropped, an index of d that is in IndexDropping in c.
func finishIndexDrop(ctx context.Context, e *engine.Engine, c *catalog, d *tableDeclaration, dropped *storedIndex) error {
	// A unique lookup may read only the partition of its record.
	if err := raiseFence(ctx, e, d.prefix, d.name, c.Version); err != nil {
		return err
	}
	maxClock, err := closeIndex(ctx, e, getEntryPrefix(dropped.ID), c.Version)
	if err != nil {
		return err
	}
	c, err = editStoredTable(ctx, e, d, func(c *catalog, table *storedTable) (bool, error) {
		count := len(table.Indexes)
		table.Indexes = slices.DeleteFunc(table.Indexes, func(stored *storedIndex) bool { return stored.ID == dropped.ID })
		c.minNextTimestamp = maxClock
		if len(table.Indexes) == count {
			return false, nil
		}
		table.Dropped = append(table.Dropped, droppedIndex{dropped.Name, dropped.Definition})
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
	err = runStep(ctx, e, func(ctx context.Context) error {
		segments, err := e.GetResolver().Partitions.LoadRange(ctx, keyrange.ForPrefix(prefix), e.GetResolver().Partitions.RequireFresh())
		for _, segment := range segments {
			maxClock = max(maxClock, segment.View.Clock)
		}
		return err
	})
	return maxClock, err
}

// IndexInfo describes a stored index.
type IndexInfo struct {
	Name string
	// Definition has the value's element types and the options of the declaration.
	Definition string
	State      IndexState
}

func (t *storedTable) describeIndexes() (indexes []IndexInfo) {
	for _, stored := range t.Indexes {
		indexes = append(indexes, IndexInfo{stored.Name, stored.Definition, stored.State})
	}
	return indexes
}

// ListIndexes returns the indexes that the database has for the table, declared or not.
func (t *Table[K, V]) ListIndexes(ctx context.Context, db *ledger.DB) (indexes []IndexInfo, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "list_indexes", func(ctx context.Context) error {
		c, err := loadCatalogForRead(ctx, e, t.declaration)
		if err != nil || c.isTableDropped(t.declaration.name) {
			return err
		}
		indexes = c.Tables[t.declaration.name].describeIndexes()
		return nil
	})
	return indexes, err
}

// admittedContextKey marks the context of a schema change inside an operation. Its
// steps must not wait for admission, because that operation holds a slot.
type admittedContextKey struct{}

// runStep calls step, which is safe to repeat, with the instance's operation
// timeout, and again after a retryable failure.
func runStep(ctx context.Context, e *engine.Engine, step func(context.Context) error) (err error) {
	if ctx.Value(admittedContextKey{}) != nil {
		return engine.HideUnknownOutcome(step(ctx))
	}
	return e.RunStep(ctx, "schema_step", step)
}

// editTable is updateCatalog for one table, which it registers first.
func editTable(ctx context.Context, e *engine.Engine, d *tableDeclaration, edit func(*catalog, *storedTable) (bool, error)) (c *catalog, err error) {
	if err := runStep(ctx, e, func(ctx context.Context) error {
		_, err := loadTableCatalog(ctx, e, d)
		return err
	}); err != nil {
		return nil, err
	}
	return editStoredTable(ctx, e, d, edit)
}

// editStoredTable is editTable for the later steps of an operation, which must not register a table that has been dropped since.
func editStoredTable(ctx context.Context, e *engine.Engine, d *tableDeclaration, edit func(*catalog, *storedTable) (bool, error)) (*catalog, error) {
	return editCatalog(ctx, e, func(c *catalog) (bool, error) {
		if table := c.Tables[d.name]; table != nil && table.DropVersion == 0 {
			return edit(c, table)
		}
		return false, d.newDroppedError()
	})
}

func raiseFence(ctx context.Context, e *engine.Engine, prefix, subject string, version uint64) error {
	return runStep(ctx, e, func(ctx context.Context) error {
		return e.RaiseFence(ctx, head.Fence{Prefix: prefix, Subject: subject, Version: version})
	})
}

// settleIntents returns when every attempt that had a write intent in keys is
// committed or aborted. After a fence, no older writer can then commit there.
func settleIntents(ctx context.Context, e *engine.Engine, keys keyrange.Range) error {
	resolver := e.GetResolver()
	return runStep(ctx, e, func(ctx context.Context) error {
		segments, err := resolver.Partitions.LoadRange(ctx, keys, resolver.Partitions.RequireFresh())
		if err != nil {
			return err
		}
		return background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) error {
			intents := segments[index].View.Intents
			return background.RunParallel(ctx, len(intents), func(ctx context.Context, position int) (err error) {
				if intents[position].HasWriteIn(keys) {
					_, _, err = resolver.AbortAttempt(ctx, intents[position].Attempt)
				}
				return err
			})
		})
	})
}

// openSnapshot returns a snapshot with every acknowledged commit in ranges.
func openSnapshot(ctx context.Context, e *engine.Engine, ranges ...keyrange.Range) (*read.Snapshot, error) {
	timestamps := make([]uint64, len(ranges))
	err := background.RunParallel(ctx, len(ranges), func(ctx context.Context, index int) error {
		return runStep(ctx, e, func(ctx context.Context) error {
			snapshot, err := e.GetReader().OpenSnapshot(ctx, ranges[index], e.GetResolver().Partitions.RequireFresh())
			if err == nil {
				timestamps[index] = snapshot.Timestamp
			}
			return err
		})
	})
	return read.NewSnapshot(slices.Max(timestamps)), err
}
