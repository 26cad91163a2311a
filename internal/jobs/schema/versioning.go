package schema

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// WaitForVersioning makes d versioned. That continues after ctx has ended, so that calls with short deadlines finish it too.
func WaitForVersioning(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration) error {
	lock, result := catalog.GetCatalogCache(e).VersioningLock, make(chan error, 1)
	if err := lock.Acquire(ctx, 1); err != nil {
		return err
	}
	e.GetResolver().Tasks.StartGoroutine(func(ctx context.Context) {
		defer lock.Release(1)
		result <- enableVersioning(context.WithValue(ctx, catalog.AdmittedContextKey{}, true), e, d)
	})
	select {
	case err := <-result:
		if err != nil && e.GetResolver().Tasks.IsDraining() {
			return ledger.ErrClosed // Close has cancelled the goroutine.
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func enableVersioning(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration) error {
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
