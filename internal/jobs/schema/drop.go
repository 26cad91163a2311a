package schema

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// maxDropWidth bounds the partitions of a group in which DropTable deletes at once.
const maxDropWidth = 32

var errDropFinished = errors.New("another call has finished the drop")

// EditCatalog is UpdateCatalog as a step.
func EditCatalog(ctx context.Context, e *engine.Engine, edit func(*catalog.Catalog) (bool, error)) (c *catalog.Catalog, err error) {
	err = catalog.RunStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = catalog.UpdateCatalog(ctx, e, edit)
		return err
	})
	return c, err
}

// finishTableDrops is finishTableDrop for all tables of c, at once.
func finishTableDrops(ctx context.Context, e *engine.Engine, c *catalog.Catalog) (*catalog.Catalog, error) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Tables)), func(name string) bool { return c.Tables[name].DropVersion == 0 })
	if len(names) == 0 {
		return c, nil
	}
	if err := background.RunParallel(ctx, len(names), func(ctx context.Context, index int) error { return finishTableDrop(ctx, e, c, names[index]) }); err != nil {
		return nil, err
	}
	return catalog.LoadCatalog(ctx, e)
}

// runningDrops lets the calls of one instance share each drop, which its DropVersion identifies.
type runningDrops struct {
	background.SharedCalls[uint64, struct{}]
}

// finishTableDrop removes the table called name if its drop has begun in c.
func finishTableDrop(ctx context.Context, e *engine.Engine, c *catalog.Catalog, name string) error {
	stored := c.Tables[name]
	if stored == nil || stored.DropVersion == 0 {
		return nil
	}
	_, err := engine.GetExtensionState[runningDrops](e).ShareCall(ctx, stored.DropVersion, func() (struct{}, error) {
		if err := removeTable(ctx, e, c, name); !errors.Is(err, errDropFinished) {
			return struct{}{}, err
		}
		return struct{}{}, nil
	})
	return err
}

// removeTable removes the records and entries of a table that is being dropped in c, and then its schema. That must be
// the last step of a drop, because writes then create the table again.
func removeTable(ctx context.Context, e *engine.Engine, c *catalog.Catalog, name string) error {
	table, err := c.BindStoredTable(name)
	if err != nil {
		return err
	}
	// A paused call must not touch a table that was created after this drop.
	checkCatalog := func(current *catalog.Catalog) error {
		if stored := current.Tables[name]; stored == nil || stored.DropVersion != c.Tables[name].DropVersion {
			return errDropFinished
		}
		return nil
	}
	var indexIDs []uint64
	for _, index := range table.ListIndexesAndAggregates() {
		if err := raiseFence(ctx, e, index.Prefix, "", c.Version); err != nil {
			return err
		}
		indexIDs = append(indexIDs, index.Stored.ID)
	}
	if err := stopEarlierWriters(ctx, table, e); err != nil {
		return err
	}
	if err := removeRecords(ctx, table, e, checkCatalog); err != nil {
		return err
	}
	if err := EraseCheckpoints(ctx, e, table.GetAllKeys(), table.GetPattern()); err != nil {
		return err
	}
	if indexIDs, err = eraseDroppedEntries(ctx, e, c, indexIDs...); err != nil {
		return err
	}
	_, err = EditCatalog(ctx, e, func(current *catalog.Catalog) (bool, error) {
		err := checkCatalog(current)
		current.DeleteTable(name)
		markIndexesErased(current, indexIDs)
		return true, err
	})
	return err
}

// stopEarlierWriters returns when no write to t can commit with an earlier catalog.
func stopEarlierWriters(ctx context.Context, t *catalog.BoundTable, e *engine.Engine) error {
	if err := raiseFence(ctx, e, t.Prefix, "", t.Catalog.Version); err != nil {
		return err
	}
	return settleIntents(ctx, e, t.GetAllKeys())
}

// removeRecords deletes the records of t and destroys all their versions, for as long as checkCatalog accepts the catalog.
func removeRecords(ctx context.Context, t *catalog.BoundTable, e *engine.Engine, checkCatalog func(*catalog.Catalog) error) error {
	remover := removal.NewRemover(e)
	check := func(run *engine.Run) error {
		current, err := catalog.ReadCatalog(run.Context, run.Transaction)
		if err != nil {
			return err
		}
		return checkCatalog(current)
	}
	deleteRecords := func() error { return remover.DeleteRange(ctx, t.GetAllKeys(), check) }
	if t.Infix != "" {
		deleteRecords = func() error { return deleteFromParents(ctx, t.Layout, e, check) }
	}
	if err := deleteRecords(); err != nil {
		return err
	}
	timestamp, err := remover.GetTimestamp(ctx, t.GetAllKeys())
	if err != nil {
		return err
	}
	if err := remover.RunTransaction(ctx, check); err != nil {
		return err
	}
	return remover.EraseVersions(ctx, []head.Purge{newDropPurge(t.Layout, timestamp), removal.NewJobPurge(timestamp)})
}

// newDropPurge removes the commit records too, because each has the key of a record.
func newDropPurge(l catalog.Layout, timestamp uint64) head.Purge {
	keys := l.GetAllKeys()
	return head.Purge{
		Ranges: keyrange.Set{keys}, Scope: keys, Pattern: l.GetPattern(), Removal: head.RemovalDropped,
		MaxTimestamp: timestamp, MaxEndTimestamp: timestamp, MaxStatusTimestamp: timestamp,
	}
}

// deleteFromParents deletes the range of a grouped table in each parent.
func deleteFromParents(ctx context.Context, l catalog.Layout, e *engine.Engine, check func(*engine.Run) error) error {
	slots := semaphore.NewWeighted(maxDropWidth)
	return e.GetResolver().Partitions.VisitHeads(ctx, keyrange.Set{l.GetAllKeys()}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
		var prefixes []string
		_, err := (&catalog.CollectionSearch{Engine: e}).SeekPrefixes(ctx, part[0], false, func(key string) (string, error) {
			_, prefix := catalog.ParseCollectionKey(key)
			if l.GetPattern().MatchesKey(key) {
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

// ListDroppedIndexes returns the IDs that no table has any more, except those in excluded.
func ListDroppedIndexes(c *catalog.Catalog, excluded []uint64) (ids []uint64) {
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

// EraseDroppedIndexes is removeDroppedIndexes for the erasure of records, whose manifests may not list those entries.
// It first finishes each DropTable that has begun, because that deletes the records and manifests before the entries.
func EraseDroppedIndexes(ctx context.Context, e *engine.Engine, c *catalog.Catalog) error {
	c, err := finishTableDrops(ctx, e, c)
	if err != nil {
		return err
	}
	return removeDroppedIndexes(ctx, e, c)
}

// resetFinishedIndexes returns a catalog in which those of finishedIDs that have entries count as neither reclaimed
// nor erased. The backfill of an earlier release declares no fence, and can add entries after the end of a drop.
func resetFinishedIndexes(ctx context.Context, e *engine.Engine, c *catalog.Catalog, finishedIDs []uint64) (*catalog.Catalog, error) {
	hasEntries := make([]bool, len(finishedIDs))
	err := background.RunParallel(ctx, len(finishedIDs), func(ctx context.Context, index int) error {
		first, err := catalog.NewCurrentSession(e).GetRange(ctx, read.Scan{Keys: keyrange.ForPrefix(catalog.GetEntryPrefix(finishedIDs[index])), Limit: 1})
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
	return EditCatalog(ctx, e, func(current *catalog.Catalog) (bool, error) {
		current.ReclaimedIndexIDs = slices.DeleteFunc(current.ReclaimedIndexIDs, isUnfinished)
		current.ErasedIndexIDs = slices.DeleteFunc(current.ErasedIndexIDs, isUnfinished)
		return true, nil
	})
}

// removeDroppedIndexes erases the entries of each dropped index that is not in ErasedIndexIDs, with every copy of their keys.
func removeDroppedIndexes(ctx context.Context, e *engine.Engine, c *catalog.Catalog) error {
	ids, err := eraseDroppedEntries(ctx, e, c)
	if err != nil || len(ids) == 0 {
		return err
	}
	_, err = EditCatalog(ctx, e, func(current *catalog.Catalog) (bool, error) {
		markIndexesErased(current, ids)
		return true, nil
	})
	return err
}

func markIndexesErased(c *catalog.Catalog, ids []uint64) {
	for _, finished := range []*[]uint64{&c.ReclaimedIndexIDs, &c.ErasedIndexIDs} {
		*finished = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*finished, ids))))
	}
}

// eraseDroppedEntries is removeDroppedIndexes that also covers droppingIDs, and returns the IDs instead of marking them as erased.
func eraseDroppedEntries(ctx context.Context, e *engine.Engine, c *catalog.Catalog, droppingIDs ...uint64) ([]uint64, error) {
	c, err := resetFinishedIndexes(ctx, e, c, c.ErasedIndexIDs)
	if err != nil {
		return nil, err
	}
	ids, remover := slices.Concat(droppingIDs, ListDroppedIndexes(c, c.ErasedIndexIDs)), removal.NewRemover(e)
	if len(ids) == 0 {
		return nil, nil
	}
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		table, err := c.BindStoredTable(name)
		if err == nil && len(c.Tables[name].Dropped) > 0 {
			err = stopEarlierWriters(ctx, table, e)
		}
		if err != nil {
			return nil, err
		}
	}
	purges, err := background.MapParallel(ctx, len(ids), func(ctx context.Context, index int) (head.Purge, error) {
		keys := keyrange.ForPrefix(catalog.GetEntryPrefix(ids[index]))
		if err := remover.DeleteRange(ctx, keys, nil); err != nil {
			return head.Purge{}, err
		}
		if err := abortUnlockedReaders(ctx, e, keys); err != nil {
			return head.Purge{}, err
		}
		timestamp, err := remover.GetTimestamp(ctx, keys)
		return removal.NewKeyPurge(timestamp, keys, keys), err
	})
	if err != nil {
		return nil, err
	}
	if err := EraseDuplicates(ctx, e, func(indexID, _ uint64) bool { return slices.Contains(ids, indexID) }); err != nil {
		return nil, err
	}
	return ids, remover.EraseVersions(ctx, purges)
}

// abortUnlockedReaders aborts the attempts whose intents, in any head, have a read of keys. The erasure would wait for their leases.
func abortUnlockedReaders(ctx context.Context, e *engine.Engine, keys keyrange.Range) error {
	return e.GetResolver().AbortIntents(ctx, keyrange.Range{}, func(in *head.Intent) bool {
		return slices.ContainsFunc(in.UnlockedReads, func(read head.Read) bool { return keys.OverlapsRange(read.Keys) })
	})
}

// TargetState is the state, in one version of the catalog, of a table.
type TargetState int

const (
	TargetAbsent TargetState = iota
	targetActive
	TargetDropping
)

func GetTableState(c *catalog.Catalog, name string) TargetState {
	switch stored := c.Tables[name]; {
	case stored == nil:
		return TargetAbsent
	case stored.DropVersion != 0:
		return TargetDropping
	}
	return targetActive
}
