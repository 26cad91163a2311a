package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// WaitForChange reads the partitions of query, and returns when a later commit has written one of its records or, on an
// index, has written a record into, in or out of query. Across the parents of a group, the deletion of a range of
// any collection there ends it too. To miss no change since an earlier read, use ledger.DB.WaitUntil.
// On an index without WithPagination, it watches all partitions of the table, and reads query again after each write there.
func (l listing[K, V]) WaitForChange(ctx context.Context, db *ledger.DB, query Query) error {
	if query.getInterval() != nil {
		return fmt.Errorf("%w: the query of a wait has Since or Until", ledger.ErrInvalidArgument)
	}
	e := engine.UnwrapHandle(db)
	// A change of the catalog repeats the function. The wait continues, so that it misses no commit in between.
	var wait read.Wait
	var keys keyrange.Range
	var fallback tableWait
	waitForQuery := func(r snapshotRead) error {
		if wait.IsOpen() && (r.isUnversioned() || r.scan.Keys != keys) {
			return nil // The index has been dropped, and another one has its name.
		}
		if r.isUnversioned() && !r.isCatalogCurrent {
			return errUnversioned
		}
		if r.isUnversioned() || r.index != nil && r.index.IsUnregistered() {
			return fallback.waitForTable(ctx, e, r)
		}
		keys = r.scan.Keys
		isAwaited := r.layout.HasRecordKey
		if fallback.isStarted {
			if err := e.OpenWait(ctx, &wait, keys, isAwaited, r.options.Fences); err != nil {
				return err
			}
			if isChanged, err := fallback.hasQueryChanged(ctx, e, r); err != nil || isChanged {
				wait = read.Wait{}
				return err
			}
			fallback.isStarted = false
		}
		return e.WaitForChange(ctx, &wait, keys, isAwaited, r.options.Fences)
	}
	checkAndWait := func(r snapshotRead) (_ bool, err error) {
		if r.index == nil && r.options.Fences == nil {
			err = l.records.requireKeyType(ctx, e, r.options)
		}
		if err == nil {
			err = waitForQuery(r)
		}
		return true, err
	}
	for {
		if err := l.runSnapshotRead(ctx, e, query, nil, checkAndWait); !errors.Is(err, errTableChanged) {
			return err
		}
	}
}

var errTableChanged = errors.New("a record of the table has changed")

// tableWait replaces the wait for an index whose entries do not show every write, because it is unversioned or unregistered.
type tableWait struct {
	isStarted bool
	// indexID is that of the index at the start, or 0 if it was unregistered.
	indexID uint64
	// The commits after the start are above recordTimestamp in the table, and above entryTimestamp in that index.
	recordTimestamp, entryTimestamp uint64
}

// waitForTable returns nil if the query of r has changed since the first call, and otherwise errTableChanged once any record has.
func (w *tableWait) waitForTable(ctx context.Context, e *engine.Engine, r snapshotRead) error {
	table := r.index.Table
	fences := []head.Fence{{Prefix: table.Prefix, Subject: table.Name, Version: r.index.Catalog.Version}}
	var wait read.Wait
	err := e.OpenWait(ctx, &wait, table.GetAllKeys(), table.HasRecordKey, fences)
	isChanged := false
	if err == nil && w.isStarted {
		isChanged, err = w.hasQueryChanged(ctx, e, r)
	} else if err == nil {
		err = w.recordStart(ctx, e, r)
	}
	if err != nil || isChanged {
		return err
	}
	return cmp.Or(e.WaitForChange(ctx, &wait, table.GetAllKeys(), table.HasRecordKey, fences), errTableChanged)
}

func (w *tableWait) recordStart(ctx context.Context, e *engine.Engine, r snapshotRead) (err error) {
	remover := removal.NewRemover(e)
	w.recordTimestamp, err = remover.GetTimestamp(ctx, r.index.Table.GetAllKeys())
	if err == nil && !r.index.IsUnregistered() {
		w.entryTimestamp, err = remover.GetTimestamp(ctx, r.scan.Keys)
	}
	w.isStarted, w.indexID = err == nil, r.index.Stored.ID
	return err
}

// hasQueryChanged reports whether a commit after the start of w has written an entry of r, or the record of one.
// A removal that may have destroyed the evidence counts too, and so does a replacement of the index.
func (w *tableWait) hasQueryChanged(ctx context.Context, e *engine.Engine, r snapshotRead) (isChanged bool, err error) {
	if w.indexID != 0 && w.indexID != r.index.Stored.ID {
		return true, nil
	}
	if r.index.IsUnregistered() {
		return false, nil
	}
	err = e.RunUnboundedOperation(ctx, "scan", func(ctx context.Context) error {
		timestamp, err := removal.NewRemover(e).GetTimestamp(ctx, r.scan.Keys)
		if err != nil {
			return err
		}
		_, gaps, err := e.GetReader().ScanVersionsAfter(ctx, r.scan.Keys, w.entryTimestamp, timestamp, func(version tree.Entry) bool {
			isChanged = version.Timestamp > w.entryTimestamp
			return !isChanged
		})
		if isChanged = isChanged || len(gaps) > 0; err != nil || isChanged {
			return err
		}
		if err := r.coverRecords(ctx, e); err != nil {
			return err
		}
		r.scan.Limit = 0
		return r.visitRecords(ctx, e, func(_, record tree.Entry) (bool, error) {
			isChanged = record.Timestamp > w.recordTimestamp
			return !isChanged, nil
		})
	})
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		return true, nil
	}
	return isChanged, err
}
