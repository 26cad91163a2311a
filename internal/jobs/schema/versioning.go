package schema

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// EnableVersioning makes d, which is ready, versioned.
func EnableVersioning(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration) error {
	for {
		index, err := catalog.BindReadableIndex(ctx, e, d, nil)
		if err != nil || index.IsVersioned() {
			return err
		}
		next := *index.Stored
		if next.Versioning = catalog.VersioningStarting; index.Stored.Versioning == catalog.VersioningStarting {
			if next.VersionedTimestamp, err = endUnversionedWrites(ctx, index, e); err != nil {
				return err
			}
			next.Versioning = catalog.VersioningOn
		}
		if _, err = storeNextState(ctx, index, e, next); errors.Is(err, catalog.ErrSchemaMismatch) {
			_, err = catalog.LoadCatalog(ctx, e) // The cached catalog precedes a drop of the table, which may have finished.
		}
		if err != nil {
			return err
		}
	}
}

// endUnversionedWrites returns a timestamp above which every commit rewrites its entries, and up to which none is pending.
func endUnversionedWrites(ctx context.Context, x *catalog.BoundIndex, e *engine.Engine) (uint64, error) {
	records := x.Table.GetAllKeys()
	if err := stopEarlierWriters(ctx, (&catalog.BoundTable{TableDeclaration: x.Table, Catalog: x.Catalog}), e); err != nil {
		return 0, err
	}
	snapshot, err := catalog.OpenSnapshot(ctx, e, records)
	if err != nil {
		return 0, err
	}
	return snapshot.Timestamp, settleIntents(ctx, e, records)
}
