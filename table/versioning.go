package table

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// versioningState says whether the entries of an index name the versions of their records.
//
// An update of a record leaves its unchanged entries alone, so a read takes the records from its
// own transaction. A cursor cannot: its snapshot covers only the partitions of the index. The first
// cursor therefore makes the index versioned, for good. Every write then rewrites all its entries,
// and the version of a record is that at the timestamp of its entry or, if that is
// higher, at storedIndex.VersionedTimestamp. See journal/table-api-cost.md.
// A read-only database refuses that change, so a cursor there takes a snapshot of the table's partitions too.
type versioningState string

const (
	versioningOff versioningState = "off"
	// versioningStarting means that writes rewrite entries, and that earlier ones may still commit.
	versioningStarting versioningState = "starting"
	// versioningOn is also the state of every index of catalog format 1.
	versioningOn versioningState = ""
)

func (x *boundIndex) isVersioned() bool { return x.stored.Versioning == versioningOn }

// coverRecords gives r a snapshot that is valid for the records too, if its index is not versioned and it has none.
func (r *snapshotRead) coverRecords(ctx context.Context, e *engine.Engine) (err error) {
	if r.isUnversioned() && r.options.AsOf == nil {
		r.options.AsOf, err = openSnapshot(context.WithValue(ctx, admittedContextKey{}, true), e, r.index.table.getAllKeys(), r.index.getAllKeys())
	}
	return err
}

// waitForVersioning makes d versioned. That continues after ctx has ended, so that calls with short deadlines finish it too.
func waitForVersioning(ctx context.Context, e *engine.Engine, d *indexDeclaration) error {
	lock, result := getCatalogCache(e).versioningLock, make(chan error, 1)
	if err := lock.Acquire(ctx, 1); err != nil {
		return err
	}
	e.GetResolver().Tasks.StartGoroutine(func(ctx context.Context) {
		defer lock.Release(1)
		result <- enableVersioning(context.WithValue(ctx, admittedContextKey{}, true), e, d)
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

func enableVersioning(ctx context.Context, e *engine.Engine, d *indexDeclaration) error {
	for {
		index, err := bindReadableIndex(ctx, e, d, nil)
		if err != nil || index.isVersioned() {
			return err
		}
		next := *index.stored
		if next.Versioning = versioningStarting; index.stored.Versioning == versioningStarting {
			if next.VersionedTimestamp, err = index.endUnversionedWrites(ctx, e); err != nil {
				return err
			}
			next.Versioning = versioningOn
		}
		if _, err = index.storeNextState(ctx, e, next); errors.Is(err, ErrSchemaMismatch) {
			_, err = loadCatalog(ctx, e) // The cached catalog precedes a drop of the table, which may have finished.
		}
		if err != nil {
			return err
		}
	}
}

// endUnversionedWrites returns a timestamp above which every commit rewrites its entries, and up to which none is pending.
func (x *boundIndex) endUnversionedWrites(ctx context.Context, e *engine.Engine) (uint64, error) {
	records := x.table.getAllKeys()
	if err := (&boundTable{tableDeclaration: x.table, catalog: x.catalog}).stopEarlierWriters(ctx, e); err != nil {
		return 0, err
	}
	snapshot, err := openSnapshot(ctx, e, records)
	if err != nil {
		return 0, err
	}
	return snapshot.Timestamp, settleIntents(ctx, e, records)
}
