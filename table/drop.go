package table

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// maxDropWidth bounds the partitions of a group in which DropTable deletes at once.
const maxDropWidth = 32

var errDropFinished = errors.New("another call has finished the drop")

// DropTable removes the table with its indexes and all their versions, and reclaims their storage. It cannot be undone.
// While it runs, writes to the table give ErrSchemaMismatch. Afterwards, one creates the table anew. After
// a crash, or any error but ledger.ErrConcurrentWrite, call it again on any instance.
func (t *Table[K, V]) DropTable(ctx context.Context, db *ledger.DB) error {
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "drop_table", func(ctx context.Context) error {
		return dropTable(ctx, e, t.declaration.name)
	})
}

// editCatalog is updateCatalog as a step.
func editCatalog(ctx context.Context, e *engine.Engine, edit func(*catalog) (bool, error)) (c *catalog, err error) {
	err = runStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = updateCatalog(ctx, e, edit)
		return err
	})
	return c, err
}

func dropTable(ctx context.Context, e *engine.Engine, name string) error {
	target, err := beginDrop(ctx, e, func(c *catalog) targetState { return c.getTableState(name) })
	if err != nil {
		return err
	}
	c, err := editCatalog(ctx, e, func(c *catalog) (bool, error) {
		isActive, err := target.isActive(ctx, c)
		if isActive {
			c.Tables[name].DropVersion = c.Version + 1
		}
		return isActive, err
	})
	if err != nil {
		return err
	}
	if c.getTableState(name) == targetDropping {
		if err := removeTable(ctx, e, c, name); !errors.Is(err, errDropFinished) {
			return err
		}
		// An earlier release removes the schema before the entries.
		if c, err = loadCatalog(ctx, e); err != nil {
			return err
		}
	}
	return eraseDroppedIndexes(ctx, e, c)
}

// finishTableDrop removes the table called name if its drop has begun in c. It returns a catalog from after that.
func finishTableDrop(ctx context.Context, e *engine.Engine, c *catalog, name string) (*catalog, error) {
	if stored := c.Tables[name]; stored == nil || stored.DropVersion == 0 {
		return c, nil
	}
	if err := removeTable(ctx, e, c, name); err != nil && !errors.Is(err, errDropFinished) {
		return nil, err
	}
	return loadCatalog(ctx, e)
}

// removeTable removes the records and entries of a table that is being dropped in c, and then its schema. That must be
// the last step of a drop, because writes then create the table again, which the repetition after a crash would destroy.
func removeTable(ctx context.Context, e *engine.Engine, c *catalog, name string) error {
	table, err := c.bindStoredTable(name)
	if err != nil {
		return err
	}
	// A paused call must not touch a table that was created after this drop.
	checkCatalog := func(current *catalog) error {
		if stored := current.Tables[name]; stored == nil || stored.DropVersion != c.Tables[name].DropVersion {
			return errDropFinished
		}
		return nil
	}
	var indexIDs []uint64
	for _, index := range table.indexes {
		if err := raiseFence(ctx, e, index.prefix, "", c.Version); err != nil {
			return err
		}
		indexIDs = append(indexIDs, index.stored.ID)
	}
	if err := table.stopEarlierWriters(ctx, e); err != nil {
		return err
	}
	if err := table.removeRecords(ctx, e, checkCatalog); err != nil {
		return err
	}
	if err := newRecordRange(e, table.getAllKeys()).eraseCheckpoints(ctx, table.getPattern()); err != nil {
		return err
	}
	// No restore can write the table before its schema is removed, so none has copied a value.
	if table.infix != "" {
		if err := removal.NewRemover(e).FenceRestores(ctx); err != nil {
			return err
		}
	}
	if indexIDs, err = eraseDroppedEntries(ctx, e, c, indexIDs...); err != nil {
		return err
	}
	_, err = editCatalog(ctx, e, func(current *catalog) (bool, error) {
		err := checkCatalog(current)
		current.deleteTable(name)
		current.markIndexesErased(indexIDs)
		return true, err
	})
	return err
}

// stopEarlierWriters returns when no write to t can commit with an earlier catalog.
func (t *boundTable) stopEarlierWriters(ctx context.Context, e *engine.Engine) error {
	if err := raiseFence(ctx, e, t.prefix, "", t.catalog.Version); err != nil {
		return err
	}
	return settleIntents(ctx, e, t.getAllKeys())
}

// removeRecords deletes the records of t and trims all their versions, for as long as checkCatalog accepts the catalog.
func (t *boundTable) removeRecords(ctx context.Context, e *engine.Engine, checkCatalog func(*catalog) error) error {
	remover := removal.NewRemover(e)
	check := func(run *engine.Run) error {
		current, err := readCatalog(run.Context, run.Transaction)
		if err != nil {
			return err
		}
		return checkCatalog(current)
	}
	deleteRecords := func() error { return remover.DeleteRange(ctx, t.getAllKeys(), check) }
	if t.infix != "" {
		deleteRecords = func() error { return t.deleteFromParents(ctx, e, check) }
	}
	if err := deleteRecords(); err != nil {
		return err
	}
	timestamp, err := remover.GetTimestamp(ctx, t.getAllKeys())
	if err != nil {
		return err
	}
	if err := remover.RunTransaction(ctx, check); err != nil {
		return err
	}
	return remover.EraseVersions(ctx, []head.Purge{t.newDropPurge(timestamp)})
}

// newDropPurge removes the commit records too, because each has the key of a record.
func (l layout) newDropPurge(timestamp uint64) head.Purge {
	keys := l.getAllKeys()
	return head.Purge{
		Ranges: keyrange.Set{keys}, Scope: keys, Pattern: l.getPattern(), Removal: head.RemovalTrimmed,
		MaxTimestamp: timestamp, MaxEndTimestamp: timestamp, MaxStatusTimestamp: timestamp,
	}
}

// deleteFromParents deletes the range of a grouped table in each parent.
func (l layout) deleteFromParents(ctx context.Context, e *engine.Engine, check func(*engine.Run) error) error {
	slots := semaphore.NewWeighted(maxDropWidth)
	return e.GetResolver().Partitions.VisitHeads(ctx, keyrange.Set{l.getAllKeys()}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
		var prefixes []string
		_, err := (&collectionSearch{engine: e}).seekPrefixes(ctx, part[0], false, func(key string) (string, error) {
			_, prefix := parseCollectionKey(key)
			if l.getPattern().MatchesKey(key) {
				prefixes = append(prefixes, prefix)
			}
			return prefix, nil
		})
		for batch := range slices.Chunk(prefixes, txn.MaxDeletedRangeCount) {
			if err != nil {
				break
			}
			err = removal.NewRemover(e).RunTransaction(ctx, func(run *engine.Run) error {
				for _, prefix := range batch {
					run.Transaction.DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(prefix).IntersectRange(part[0])})
				}
				return check(run)
			})
		}
		return view, err
	})
}

// listDroppedIndexes returns the IDs that no table has any more, except those in excluded.
func (c *catalog) listDroppedIndexes(excluded []uint64) (ids []uint64) {
	isStored := map[uint64]bool{}
	for _, table := range c.Tables {
		for _, index := range table.Indexes {
			isStored[index.ID] = true
		}
	}
	for id := uint64(1); id <= c.LastIndexID; id++ {
		if !isStored[id] && !slices.Contains(excluded, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// eraseDroppedIndexes is removeDroppedIndexes for the erasure of records, whose manifests may not list those entries.
// It first finishes each DropTable that has begun, because that deletes the records and manifests before the entries.
func eraseDroppedIndexes(ctx context.Context, e *engine.Engine, c *catalog) error {
	c, err := finishTableDrops(ctx, e, c)
	if err != nil {
		return err
	}
	return removeDroppedIndexes(ctx, e, c)
}

// resetFinishedIndexes returns a catalog in which those of finishedIDs that have entries count as neither reclaimed
// nor erased. The backfill of an earlier release declares no fence, and can add entries after the end of a drop.
func resetFinishedIndexes(ctx context.Context, e *engine.Engine, c *catalog, finishedIDs []uint64) (*catalog, error) {
	hasEntries := make([]bool, len(finishedIDs))
	err := background.RunParallel(ctx, len(finishedIDs), func(ctx context.Context, index int) error {
		first, err := newCurrentSession(e).GetRange(ctx, read.Scan{Keys: keyrange.ForPrefix(getEntryPrefix(finishedIDs[index])), Limit: 1})
		hasEntries[index] = len(first) > 0
		return err
	})
	if err != nil || !slices.Contains(hasEntries, true) {
		return c, err
	}
	isUnfinished := func(id uint64) bool {
		index := slices.Index(finishedIDs, id)
		return index >= 0 && hasEntries[index]
	}
	return editCatalog(ctx, e, func(current *catalog) (bool, error) {
		current.ReclaimedIndexIDs = slices.DeleteFunc(current.ReclaimedIndexIDs, isUnfinished)
		current.ErasedIndexIDs = slices.DeleteFunc(current.ErasedIndexIDs, isUnfinished)
		return true, nil
	})
}

// removeDroppedIndexes erases the entries of each dropped index that is not in ErasedIndexIDs, with every copy of their keys.
func removeDroppedIndexes(ctx context.Context, e *engine.Engine, c *catalog) error {
	ids, err := eraseDroppedEntries(ctx, e, c)
	if err != nil || len(ids) == 0 {
		return err
	}
	_, err = editCatalog(ctx, e, func(current *catalog) (bool, error) {
		current.markIndexesErased(ids)
		return true, nil
	})
	return err
}

func (c *catalog) markIndexesErased(ids []uint64) {
	for _, finished := range []*[]uint64{&c.ReclaimedIndexIDs, &c.ErasedIndexIDs} {
		*finished = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*finished, ids))))
	}
}

// eraseDroppedEntries is removeDroppedIndexes that also covers droppingIDs, and returns the IDs instead of marking them as erased.
func eraseDroppedEntries(ctx context.Context, e *engine.Engine, c *catalog, droppingIDs ...uint64) ([]uint64, error) {
	c, err := resetFinishedIndexes(ctx, e, c, c.ErasedIndexIDs)
	if err != nil {
		return nil, err
	}
	ids, remover := slices.Concat(droppingIDs, c.listDroppedIndexes(c.ErasedIndexIDs)), removal.NewRemover(e)
	if len(ids) == 0 {
		return nil, nil
	}
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		table, err := c.bindStoredTable(name)
		if err == nil && len(c.Tables[name].Dropped) > 0 {
			err = table.stopEarlierWriters(ctx, e)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, id := range ids {
		index := layout{prefix: getEntryPrefix(id)}
		if err := remover.DeleteRange(ctx, index.getAllKeys(), nil); err != nil {
			return nil, err
		}
		if err := abortUnlockedReaders(ctx, e, index.getAllKeys()); err != nil {
			return nil, err
		}
		timestamp, err := remover.GetTimestamp(ctx, index.getAllKeys())
		if err == nil {
			err = remover.EraseVersions(ctx, []head.Purge{removal.NewKeyPurge(timestamp, index.getAllKeys(), index.getAllKeys())})
		}
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// abortUnlockedReaders aborts the attempts whose intents, in any head, have a read of keys. The erasure would wait for their leases.
func abortUnlockedReaders(ctx context.Context, e *engine.Engine, keys keyrange.Range) error {
	return e.GetResolver().Partitions.VisitHeads(ctx, keyrange.Set{{}}, func(ctx context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		return view, background.RunParallel(ctx, len(view.Intents), func(ctx context.Context, index int) (err error) {
			if in := &view.Intents[index]; slices.ContainsFunc(in.UnlockedReads, func(read head.Read) bool { return keys.OverlapsRange(read.Keys) }) {
				_, _, err = e.GetResolver().AbortAttempt(ctx, in.Attempt)
			}
			return err
		})
	})
}
