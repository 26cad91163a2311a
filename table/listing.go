package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// listing is the range reads of a table, log, counter or index.
type listing[K, V any] struct {
	records *collection[K, V]
	// index is nil if the listing is in key order.
	index        *indexDeclaration
	encodePrefix func(tuple.Tuple) (string, error)
}

func newListing[K, V any](records *collection[K, V]) listing[K, V] {
	return listing[K, V]{records: records, encodePrefix: records.keys.EncodePrefix}
}

// GetRange returns the first query.Limit records of query or, if that is 0, all of them. A read-write
// transaction sees its own writes, except appends, and conflicts with any write in the keys that the result covers.
func (l listing[K, V]) GetRange(reader ledger.Reader, query Query) ([]Record[K, V], error) {
	return readInRun(reader, func(run *engine.Run) ([]Record[K, V], error) {
		return read.GetLimitedRange(query.Limit, func(limit int) ([]Record[K, V], error) {
			limited := query // A snapshot may repeat the run.
			limited.Limit = limit
			return l.getPage(run, limited)
		})
	})
}

func (l listing[K, V]) getPage(run *engine.Run, query Query) ([]Record[K, V], error) {
	if l.index != nil {
		return l.readIndex(getRunState(run), query)
	}
	recordLayout := l.records.getQueryLayout(query)
	scan, err := query.getScan(recordLayout, l.encodePrefix)
	if err != nil {
		return nil, err
	}
	entries, err := recordLayout.getPage(run.Context, run.Engine, run.Source, scan)
	if err != nil {
		return nil, err
	}
	return l.decodeRecords(l.records.layout, entries, entries)
}

func (l listing[K, V]) readIndex(state *runState, query Query) ([]Record[K, V], error) {
	index, err := state.bindIndex(l.index)
	if err != nil {
		return nil, err
	}
	scan, err := query.getScan(index.layout, l.encodePrefix)
	if err != nil {
		return nil, err
	}
	entries, versions, err := state.readIndex(index, scan)
	if err != nil {
		return nil, err
	}
	return l.decodeRecords(index.layout, entries, versions)
}

// decodeRecords decodes versions, each of which the entry at the same index in listed has led to.
func (l listing[K, V]) decodeRecords(listedLayout layout, listed, versions []tree.Entry) (records []Record[K, V], err error) {
	records = make([]Record[K, V], len(versions))
	for index, version := range versions {
		if records[index], err = l.records.decodeListedRecord(l.records.restoreAppendCommit(version), listedLayout.getPosition(listed[index].Key)); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// LoadRange is GetRange in a transaction of its own. With a limit, its cost does not depend on
// the size of the range. A consumer of one stream of a Log that continues with
// Query.After misses no event.
func (l listing[K, V]) LoadRange(ctx context.Context, db *ledger.DB, query Query, options ...ledger.ReadOption) ([]Record[K, V], error) {
	return runRead(ctx, db, options, func(tx *ledger.ReadTx) ([]Record[K, V], error) { return l.GetRange(tx, query) })
}

func runRead[T any](ctx context.Context, db *ledger.DB, options []ledger.ReadOption, read func(*ledger.ReadTx) (T, error)) (T, error) {
	var result, zero T
	err := db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) (err error) {
		result, err = read(tx)
		return err
	}, options...)
	if err != nil {
		return zero, err
	}
	return result, nil
}

// snapshotRead is a query that is ready to be read from a snapshot.
type snapshotRead struct {
	layout layout
	// index is nil if the listed entries are the records.
	index   *boundIndex
	scan    read.Scan
	options read.Options
	// isReadOnly means that the database has refused to make index versioned.
	isReadOnly bool
}

func (r snapshotRead) isUnversioned() bool { return r.index != nil && !r.index.isVersioned() }

// errUnversioned is the result of a snapshot read that needs a versioned index.
var errUnversioned = errors.New("the index is not versioned")

// runSnapshotRead calls run with the read of query, and again once the index has been replaced or versioned.
func (l listing[K, V]) runSnapshotRead(ctx context.Context, e *engine.Engine, query Query, options []ledger.ReadOption, run func(snapshotRead) error) (err error) {
	for isReadOnly := false; ; {
		r := snapshotRead{layout: l.records.getQueryLayout(query), options: read.BuildOptions(options), isReadOnly: isReadOnly}
		if l.index != nil {
			if r.index, err = bindReadableIndex(ctx, e, l.index, r.options.AsOf); err != nil {
				return err
			}
			if r.index.isNewerThan(r.options.MaxStaleness) {
				r.options.MaxStaleness = 0
			}
			r.options.MinTimestamp = r.index.stored.VersionedTimestamp
			r.layout, r.options.Fences = r.index.layout, []head.Fence{{Prefix: r.index.prefix, Version: r.index.catalog.Version}}
		}
		if r.scan, err = query.getScan(r.layout, l.encodePrefix); err != nil {
			return err
		}
		switch err = run(r); {
		case errors.Is(err, failure.ErrFenced):
			err = replaceFencedCatalog(ctx, e, r.index.catalog.Version)
		case errors.Is(err, errUnversioned):
			if err = waitForVersioning(ctx, e, l.index); errors.Is(err, ledger.ErrReadOnly) && !isReadOnly {
				isReadOnly, err = true, nil
			}
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}

// loadVersions returns the records that entries of r are or name. snapshot may be nil if it was opened after the index was versioned.
func (r snapshotRead) loadVersions(ctx context.Context, e *engine.Engine, snapshot *read.Snapshot, entries []tree.Entry) ([]tree.Entry, error) {
	if r.index == nil {
		return entries, nil
	}
	return r.index.loadVersions(ctx, e, e.GetReader().NewSnapshotSession(snapshot, nil), snapshot, entries)
}

// ListPage returns one page of query. An empty cursor opens a snapshot, which
// takes requests to every partition of the query. A Page.Cursor continues that
// snapshot, on any instance, until a removal destroys its history. The query must be the same,
// except for Limit.
//
// The first ListPage of an index also takes requests to every partition of the table. From
// then on, an update of a record rewrites its entries in that index even if they are unchanged.
func (l listing[K, V]) ListPage(ctx context.Context, db *ledger.DB, query Query, cursor string, options ...ledger.ReadOption) (page Page[K, V], err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "list_page", func(ctx context.Context) error {
		return l.runSnapshotRead(ctx, e, query, options, func(r snapshotRead) error {
			if r.isUnversioned() && !r.isReadOnly {
				return errUnversioned
			}
			if cursor == "" {
				if err := r.coverRecords(ctx, e); err != nil {
					return err
				}
			}
			r.options.CountEntries = r.layout.countEntries
			r.options.GetPage = func(ctx context.Context, session *read.Session, scan read.Scan) ([]tree.Entry, error) {
				return r.layout.getPage(ctx, e, session, scan)
			}
			listed, err := e.GetReader().ListPage(ctx, r.scan, cursor, r.options)
			if r.index != nil && errors.Is(err, read.ErrCursorMismatch) {
				return l.explainCursorMismatch(ctx, e, r.index, query, cursor)
			}
			if err != nil {
				return err
			}
			versions, err := r.loadVersions(ctx, e, listed.Snapshot, listed.Entries)
			if cursor == "" && r.options.AsOf == nil && errors.Is(err, ledger.ErrHistoryUnavailable) {
				return read.ErrErasedDuringRead
			}
			if err != nil {
				return err
			}
			if page.Records, err = l.decodeRecords(r.layout, listed.Entries, versions); err == nil {
				page.Cursor = listed.Cursor
			}
			return err
		})
	})
	return page, err
}

// explainCursorMismatch returns the error for a cursor that is not of query in index. A cursor depends on
// the index ID, which a rebuild changes, so either the cursor or the catalog of index may be outdated.
func (l listing[K, V]) explainCursorMismatch(ctx context.Context, e *engine.Engine, index *boundIndex, query Query, cursor string) error {
	c, err := loadCatalog(ctx, e)
	if err != nil {
		return err
	}
	if c.Version > index.catalog.Version {
		return failure.ErrFenced
	}
	for _, id := range c.listDroppedIndexes(nil) {
		if scan, err := query.getScan(layout{prefix: getEntryPrefix(id)}, l.encodePrefix); err == nil && e.GetReader().MatchesCursor(scan, cursor) {
			return fmt.Errorf("%w: cursor belongs to an index that has been dropped; start the listing again", ledger.ErrHistoryUnavailable)
		}
	}
	return read.ErrCursorMismatch
}

// ScanRecords yields all of query from one snapshot, in bounded memory. An error ends it.
// Without ledger.AsOf, a scan of more than 256 records of an index affects that as ListPage does.
func (l listing[K, V]) ScanRecords(ctx context.Context, db *ledger.DB, query Query, options ...ledger.ReadOption) iter.Seq2[Record[K, V], error] {
	e := engine.UnwrapHandle(db)
	return engine.NewIterator(ctx, e, "scan", func(ctx context.Context, yield func(Record[K, V]) bool) error {
		return l.runSnapshotRead(ctx, e, query, options, func(r snapshotRead) error {
			if r.isUnversioned() && r.options.AsOf == nil && !r.isReadOnly {
				return l.scanInTransaction(ctx, e, query, read.BuildOptions(options), yield)
			}
			if err := r.coverRecords(ctx, e); err != nil {
				return err
			}
			hasYielded := false
			err := r.visitRecords(ctx, e, func(listed, version tree.Entry) (bool, error) {
				record, err := l.records.decodeListedRecord(l.records.restoreAppendCommit(version), r.layout.getPosition(listed.Key))
				hasYielded = true
				return err == nil && yield(record), err
			})
			if hasYielded && errors.Is(err, failure.ErrFenced) {
				return l.index.newNotReadyError("was dropped during the scan")
			}
			return err
		})
	})
}

// maxUnversionedScanCount is the most records that a scan reads in a transaction, to leave its index unversioned.
const maxUnversionedScanCount = 256

// scanInTransaction passes the records of query to yield, or returns errUnversioned if there are too many.
func (l listing[K, V]) scanInTransaction(ctx context.Context, e *engine.Engine, query Query, options read.Options, yield func(Record[K, V]) bool) error {
	var records []Record[K, V]
	query.Limit = min(cmp.Or(query.Limit, math.MaxInt), maxUnversionedScanCount+1)
	err := e.RunReadTransaction(ctx, options, func(tx *engine.ReadTx) (err error) {
		records, err = l.getPage(tx.GetRun(), query)
		return err
	})
	if err == nil && len(records) > maxUnversionedScanCount {
		return errUnversioned
	}
	for _, record := range records {
		if err != nil || !yield(record) {
			break
		}
	}
	return err
}

// visitRecords passes each entry of r, and its record, to visit until that returns false.
func (r snapshotRead) visitRecords(ctx context.Context, e *engine.Engine, visit func(listed, version tree.Entry) (bool, error)) (err error) {
	visitPage := func(listed, versions []tree.Entry) (bool, error) {
		for index := range listed {
			if hasMore, err := visit(listed[index], versions[index]); err != nil || !hasMore {
				return false, err
			}
		}
		return true, nil
	}
	switch {
	case r.index != nil:
		return visitIndex(ctx, e, r.scan, r.options, func(entries []tree.Entry) ([]tree.Entry, error) {
			return r.loadVersions(ctx, e, r.options.AsOf, entries)
		}, visitPage)
	case r.layout.isContiguous(r.scan.Keys) && r.layout.interval == nil:
		return consumeEntries(func(visitEntry func(tree.Entry) bool) error {
			return r.layout.scanRecords(ctx, e, r.scan, r.options, visitEntry)
		}, func(entry tree.Entry) (bool, error) { return visit(entry, entry) })
	}
	snapshot, err := e.GetReader().OpenListing(ctx, r.scan, r.options)
	if err != nil {
		return err
	}
	return r.layout.visitPages(ctx, e, snapshot, r.scan, func(page []tree.Entry) (bool, error) { return visitPage(page, page) })
}

// visitIndex passes the index entries in scan to visit, page by page and with the
// records that load returns for them, until that returns false.
func visitIndex(
	ctx context.Context, e *engine.Engine, scan read.Scan, options read.Options,
	load func(entries []tree.Entry) ([]tree.Entry, error), visit func(entries, records []tree.Entry) (bool, error),
) error {
	var page []tree.Entry
	pageSize := 2 * minPageSize
	finishPage := func() (bool, error) {
		entries := page
		page = nil
		records, err := load(entries)
		if err != nil {
			return false, err
		}
		pageSize = getNextPageSize(records)
		return visit(entries, records)
	}
	err := consumeEntries(func(visitEntry func(tree.Entry) bool) error {
		return e.GetReader().ScanEntries(ctx, scan, options, visitEntry)
	}, func(entry tree.Entry) (bool, error) {
		if page = append(page, entry); len(page) < pageSize {
			return true, nil
		}
		return finishPage()
	})
	if err == nil && len(page) > 0 {
		_, err = finishPage()
	}
	return err
}
