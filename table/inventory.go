package table

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// InventoryOptions configures ListCollections. The zero value is valid.
type InventoryOptions struct {
	// AllParents searches every parent of each group for logs and counters, with one seek for each parent and collection.
	AllParents bool
	// AsOf, if set, selects the collections of that time. If one may be missing, the error is ledger.ErrHistoryUnavailable.
	AsOf ledger.Timestamp
}

// Inventory is the result of ListCollections.
type Inventory struct {
	// Collections is sorted by name and kind.
	Collections []CollectionInfo
	// IsPartial means that a group has parents that were not searched. A log or counter that only they use is missing.
	IsPartial bool
}

// ListCollections returns the tables that the database has recorded, and the logs and
// counters that it finds in the stored keys. It needs no declarations.
func ListCollections(ctx context.Context, db *ledger.DB, options InventoryOptions) (Inventory, error) {
	s := catalog.NewCollectionSearch(db)
	if options.AsOf != 0 {
		s.Snapshot = read.BuildOptions([]ledger.ReadOption{ledger.AsOf(options.AsOf)}).AsOf
	}
	err := s.Engine.RunUnboundedOperation(ctx, "list_collections", func(ctx context.Context) error {
		state, err := s.Engine.GetReader().SelectCheckpoint(ctx, read.Options{AsOf: s.Snapshot})
		if s.Snapshot = state.AsOf; err != nil {
			return err
		}
		for _, tag := range []string{catalog.CounterTag, catalog.LogTag} {
			if _, err := s.SearchPrefix(ctx, keyrange.TableNamespace+tag, false); err != nil {
				return err
			}
		}
		if err := s.SearchGroups(ctx, !options.AllParents); err != nil {
			return err
		}
		return s.AddTables(ctx)
	})
	if err != nil {
		return Inventory{}, err
	}
	return Inventory{slices.SortedFunc(maps.Values(s.Found), func(first, second CollectionInfo) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.Kind, second.Kind))
	}), s.IsPartial}, nil
}

// HasCollections reports, with one seek, whether the database has a table, log or counter.
func HasCollections(ctx context.Context, db *ledger.DB) (bool, error) {
	return runRead(ctx, db, nil, func(tx *ledger.ReadTx) (bool, error) {
		run := engine.UnwrapHandle(tx).GetRun()
		first, err := run.Source.GetRange(run.Context, read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace), Limit: 1, OmitsValues: true})
		return len(first) > 0, err
	})
}

// Kind tells tables, logs and counters apart.
type Kind = tabletype.Kind

// Kinds of collections.
const (
	KindTable   = tabletype.KindTable
	KindLog     = tabletype.KindLog
	KindCounter = tabletype.KindCounter
)

// CollectionInfo is the stored schema of a table, log or counter.
type CollectionInfo = tabletype.CollectionInfo
