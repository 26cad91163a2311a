package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// listing is the range reads of a table, log, counter or index.
type listing[K, V any] struct {
	records *collection[K, V]
	// index is nil if the listing is in key order.
	index   *catalog.IndexDeclaration
	queries queryCodec
}

func newListing[K, V any](records *collection[K, V]) listing[K, V] {
	return listing[K, V]{records: records, queries: records.keys}
}

// GetRange returns the first query.Limit records of query or, if that is 0, all of them. A read-write
// transaction sees its own writes, except appends, and conflicts with any write in the keys that the result covers.
func (l listing[K, V]) GetRange(reader ledger.Reader, query Query) ([]Record[K, V], error) {
	return readInRun(reader, l.records.table, func(run *engine.Run) ([]Record[K, V], error) {
		return read.GetLimitedRange(query.Limit, func(limit int) ([]Record[K, V], error) {
			limited := query // A snapshot may repeat the run.
			limited.Limit = limit
			return l.getPage(run, limited)
		})
	})
}

func (l listing[K, V]) getPage(run *engine.Run, query Query) ([]Record[K, V], error) {
	if l.index != nil {
		return l.readIndex(indexing.GetRunState(run), query)
	}
	recordLayout := l.records.getQueryLayout(query)
	scan, err := query.getScan(recordLayout, l.queries)
	if err != nil {
		return nil, err
	}
	scan.AcknowledgesGaps = l.records.suffixSize > 0 // Only a log has gaps, and a scan that looks for them gets no turn.
	var entries []tree.Entry
	err = l.records.checkKeysInRun(run, func() (_ bool, err error) {
		entries, err = recordLayout.GetPage(run.Context, run.Engine, run.Source, scan)
		return len(entries) > 0, err
	})
	if err != nil {
		return nil, err
	}
	return l.decodeRecords(run.Context, run.Engine, l.records.Layout, entries, entries)
}

func (l listing[K, V]) readIndex(state *indexing.RunState, query Query) ([]Record[K, V], error) {
	index, scan, err := l.bindIndexScan(state, query)
	if err != nil {
		return nil, err
	}
	entries, versions, err := state.ReadIndex(index, scan)
	if err != nil {
		return nil, err
	}
	return l.decodeRecords(state.Context, state.Engine, index.Layout, entries, versions)
}

func (l listing[K, V]) bindIndexScan(state *indexing.RunState, query Query) (index *catalog.BoundIndex, scan read.Scan, err error) {
	if index, err = state.BindIndex(l.index); err == nil {
		scan, err = query.getScan(index.Layout, l.queries)
	}
	return index, scan, err
}

// decodeRecords decodes versions, each of which the entry at the same index in listed has led to.
// It clears their values, so that a large result is not in memory twice.
func (l listing[K, V]) decodeRecords(ctx context.Context, e *engine.Engine, listedLayout catalog.Layout, listed, versions []tree.Entry) (records []Record[K, V], err error) {
	records = make([]Record[K, V], len(versions))
	for index, version := range versions {
		if records[index], err = l.records.decodeListedRecord(ctx, e, l.records.restoreAppendCommit(version), getListedPosition(listedLayout, &listed[index])); err != nil {
			return nil, err
		}
		versions[index].Value = ""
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
	layout catalog.Layout
	// index is nil if the listed entries are the records.
	index   *catalog.BoundIndex
	scan    read.Scan
	options read.Options
	// isCatalogCurrent means that index is from a catalog that was current during the call.
	isCatalogCurrent bool
}

func (r snapshotRead) isUnversioned() bool { return r.index != nil && !r.index.IsVersioned() }

// errUnversioned repeats a snapshot read with the current catalog. Another instance may have made its index versioned, and opened its cursor.
var errUnversioned = errors.New("the index is not versioned")

// runSnapshotRead calls run with the read of query, and again if its catalog may be outdated. run reports whether it has decoded a key.
func (l listing[K, V]) runSnapshotRead(ctx context.Context, e *engine.Engine, query Query, options []ledger.ReadOption, run func(snapshotRead) (hasKey bool, err error)) (err error) {
	for isCatalogCurrent := false; ; {
		r := snapshotRead{layout: l.records.getQueryLayout(query), options: read.BuildOptions(options), isCatalogCurrent: isCatalogCurrent}
		if r.options, err = e.GetReader().SelectCheckpoint(ctx, r.options); err != nil {
			return err
		}
		if l.index != nil {
			indexing.RecordRead(e, l.index.Table, false)
			if r.index, err = catalog.BindReadableIndex(ctx, e, l.index, r.options.AsOf); err != nil {
				return err
			}
			if r.index.IsNewerThan(r.options.MaxStaleness) {
				r.options.MaxStaleness = 0
			}
			r.options.MinTimestamp = r.index.Stored.VersionedTimestamp
			r.layout, r.options.Fences = r.index.Layout, []head.Fence{{Prefix: r.index.Prefix, Version: r.index.Catalog.Version}}
		}
		if r.scan, err = query.getScan(r.layout, l.queries); err != nil {
			return err
		}
		if l.index == nil {
			return l.records.checkKeysInCall(ctx, e, r.options, func(options read.Options) (bool, error) {
				r.options = options
				return run(r)
			})
		}
		switch _, err = run(r); {
		case errors.Is(err, failure.ErrFenced):
			err = catalog.ReplaceFencedCatalog(ctx, e, r.index.Catalog.Version)
		case errors.Is(err, errUnversioned):
			_, err = catalog.LoadCatalog(ctx, e)
			isCatalogCurrent = true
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
	return r.index.LoadVersions(ctx, e, e.GetReader().NewSnapshotSession(snapshot, nil), snapshot, entries)
}

// ListPage returns one page of query. An empty cursor opens a snapshot, which
// takes requests to every partition of the query. A Page.Cursor continues that
// snapshot, on any instance, until a removal destroys its history. The query must be the same,
// except for Limit.
//
// On an index without WithPagination, the first of several pages also takes requests to every partition of the table.
func (l listing[K, V]) ListPage(ctx context.Context, db *ledger.DB, query Query, cursor string, options ...ledger.ReadOption) (page Page[K, V], err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "list_page", func(ctx context.Context) error {
		readPage := func(r snapshotRead) error {
			if r.isUnversioned() && !r.isCatalogCurrent {
				if cursor == "" && r.options.AsOf == nil && query.Limit <= ledger.MaxPageSize {
					page.Records, err = l.loadShortRange(ctx, e, query, min(cmp.Or(query.Limit, read.DefaultPageSize), maxShortRangeCount), nil, options)
					return err
				}
				return errUnversioned
			}
			if cursor == "" {
				if err := r.coverRecords(ctx, e); err != nil {
					return err
				}
			}
			r.options.CountEntries = r.layout.CountEntries
			r.options.GetPage = func(ctx context.Context, session *read.Session, scan read.Scan) ([]tree.Entry, error) {
				return r.layout.GetPage(ctx, e, session, scan)
			}
			var recordKeys []keyrange.Range // A table's policy also trims its indexes.
			if r.index != nil {
				recordKeys = append(recordKeys, r.index.Table.GetAllKeys())
			}
			listed, err := removal.NewRemover(e).ListPage(ctx, r.scan, cursor, r.options, recordKeys...)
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
			if page.Records, err = l.decodeRecords(ctx, e, r.layout, listed.Entries, versions); err == nil {
				page.Cursor = listed.Cursor
			}
			return err
		}
		return l.runSnapshotRead(ctx, e, query, options, func(r snapshotRead) (bool, error) {
			err := readPage(r)
			return len(page.Records) > 0, err
		})
	})
	return page, err
}

// explainCursorMismatch returns the error for a cursor that is not of query in index. A cursor depends on
// the index ID, which a rebuild changes, so either the cursor or the catalog of index may be outdated.
func (l listing[K, V]) explainCursorMismatch(ctx context.Context, e *engine.Engine, index *catalog.BoundIndex, query Query, cursor string) error {
	c, err := catalog.LoadCatalog(ctx, e)
	if err != nil {
		return err
	}
	if c.Version > index.Catalog.Version {
		return failure.ErrFenced
	}
	for _, id := range schema.ListDroppedIndexes(c, nil) {
		if scan, err := query.getScan(catalog.Layout{Prefix: catalog.GetEntryPrefix(id)}, l.queries); err == nil && e.GetReader().MatchesCursor(scan, cursor) {
			return fmt.Errorf("%w: cursor belongs to an index that has been dropped; start the listing again", ledger.ErrHistoryUnavailable)
		}
	}
	return read.ErrCursorMismatch
}

// ScanRecords yields all of query from one snapshot, in bounded memory. An error ends it.
// Without ledger.AsOf, a scan of more than 256 records of an index starts as ListPage does.
func (l listing[K, V]) ScanRecords(ctx context.Context, db *ledger.DB, query Query, options ...ledger.ReadOption) iter.Seq2[Record[K, V], error] {
	e := engine.UnwrapHandle(db)
	return engine.NewIterator(ctx, e, "scan", func(ctx context.Context, yield func(Record[K, V]) bool) error {
		return l.runSnapshotRead(ctx, e, query, options, func(r snapshotRead) (hasYielded bool, _ error) {
			if r.isUnversioned() && r.options.AsOf == nil && !r.isCatalogCurrent {
				return false, l.scanInTransaction(ctx, e, query, options, yield)
			}
			if err := r.coverRecords(ctx, e); err != nil {
				return false, err
			}
			// A scan cannot be repeated once it has yielded, and the fence of a key type is also raised for the other tables of a group.
			lacksFence := r.index == nil && r.options.Fences != nil
			if lacksFence {
				r.options.Fences = nil
			}
			err := r.visitRecords(ctx, e, func(listed, version tree.Entry) (bool, error) {
				record, err := l.records.decodeListedRecord(ctx, e, l.records.restoreAppendCommit(version), getListedPosition(r.layout, &listed))
				hasYielded = true
				return err == nil && yield(record), err
			})
			if hasYielded && errors.Is(err, failure.ErrFenced) {
				return true, l.index.NewNotReadyError("was dropped during the scan")
			}
			if err == nil && lacksFence && !hasYielded {
				err = l.records.requireKeyType(ctx, e, r.options)
			}
			return hasYielded, err
		})
	})
}

// maxShortRangeCount is the most records of an unversioned index that a listing reads in a transaction, instead of a snapshot of the table.
const maxShortRangeCount = 256

// loadShortRange returns the records of query, whatever its Limit, or errUnversioned if there are more than maxCount.
func (l listing[K, V]) loadShortRange(ctx context.Context, e *engine.Engine, query Query, maxCount int, budget *read.ValueBudget, options []ledger.ReadOption) ([]Record[K, V], error) {
	query.Limit = maxCount + 1
	records, err := l.loadPage(ctx, e, query, budget, options)
	if err == nil && len(records) > maxCount {
		return nil, errUnversioned
	}
	return records, err
}

// loadPage is LoadRange as a part of the caller's operation. budget may be nil.
func (l listing[K, V]) loadPage(ctx context.Context, e *engine.Engine, query Query, budget *read.ValueBudget, options []ledger.ReadOption) (records []Record[K, V], err error) {
	err = e.RunReadTransaction(ctx, read.BuildOptions(options), func(tx *engine.ReadTx) (err error) {
		tx.GetSession().SetValueBudget(budget)
		records, err = l.getPage(tx.GetRun(), query)
		return err
	})
	return records, err
}

// scanInTransaction passes the records of query to yield, or returns errUnversioned if there are too many.
func (l listing[K, V]) scanInTransaction(ctx context.Context, e *engine.Engine, query Query, options []ledger.ReadOption, yield func(Record[K, V]) bool) (err error) {
	var records []Record[K, V]
	if budget := read.NewValueBudget(read.DefaultValueBudget); query.Limit > 0 && query.Limit <= maxShortRangeCount {
		records, err = l.loadPage(ctx, e, query, budget, options)
	} else {
		records, err = l.loadShortRange(ctx, e, query, maxShortRangeCount, budget, options)
		query.Limit = maxShortRangeCount + 1
	}
	if errors.Is(err, read.ErrValueBudgetExceeded) {
		return l.scanLargeRecords(ctx, e, query, options, yield)
	}
	for _, record := range records {
		if err != nil || !yield(record) {
			break
		}
	}
	return err
}

// scanLargeRecords is scanInTransaction that loads the external values after the transaction, in chunks. A snapshot would need write access.
func (l listing[K, V]) scanLargeRecords(ctx context.Context, e *engine.Engine, query Query, options []ledger.ReadOption, yield func(Record[K, V]) bool) error {
	var layout catalog.Layout
	var entries, versions []tree.Entry
	err := e.RunReadTransaction(ctx, read.BuildOptions(options), func(tx *engine.ReadTx) error {
		state := indexing.GetRunState(tx.GetRun())
		index, scan, err := l.bindIndexScan(state, query)
		if err != nil {
			return err
		}
		runContext := state.Context
		layout, state.Context = index.Layout, read.WithoutValues(runContext)
		entries, versions, err = state.ReadIndex(index, scan)
		state.Context = runContext
		return err
	})
	if err != nil {
		return err
	}
	if len(entries) > maxShortRangeCount {
		return errUnversioned
	}
	loadValues := func(ctx context.Context, chunk []tree.Entry) error {
		return e.GetReader().LoadValues(ctx, chunk, false)
	}
	_, err = new(read.ValueLoader).VisitChunks(ctx, versions, loadValues, func(offset int, chunk []tree.Entry) (bool, error) {
		for index, version := range chunk {
			record, err := l.records.decodeListedRecord(ctx, e, version, getListedPosition(layout, &entries[offset+index]))
			if err != nil || !yield(record) {
				return false, err
			}
		}
		return true, nil
	})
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
		return catalog.VisitIndex(ctx, e, r.scan, r.options, func(ctx context.Context, entries []tree.Entry) ([]tree.Entry, error) {
			return r.loadVersions(ctx, e, r.options.AsOf, entries)
		}, visitPage)
	case r.layout.IsContiguous(r.scan.Keys) && r.layout.Interval == nil:
		return catalog.ConsumeEntries(func(visitEntry func(tree.Entry) bool) error {
			return r.layout.ScanRecords(ctx, e, r.scan, r.options, visitEntry)
		}, func(entry tree.Entry) (bool, error) { return visit(entry, entry) })
	}
	snapshot, err := e.GetReader().OpenListing(ctx, r.scan, r.options)
	if err != nil {
		return err
	}
	return r.layout.VisitPages(ctx, e, snapshot, r.scan, func(page []tree.Entry) (bool, error) { return visitPage(page, page) })
}

// readInRun calls read with the run of reader. A snapshot gives it a run of its own, so that its failure does not affect later reads.
// table is nil for a log or counter.
func readInRun[T any](reader ledger.Reader, table *catalog.TableDeclaration, read func(*engine.Run) (T, error)) (result T, err error) {
	switch source := reader.(type) {
	case *ledger.Tx:
		if table != nil {
			if err := indexing.GetWriteState(source).MergePutsForRead(table); err != nil {
				return result, err
			}
		}
		return read(engine.UnwrapHandle(source).GetRun())
	case *ledger.ReadTx:
		return read(engine.UnwrapHandle(source).GetRun())
	case *ledger.Snapshot:
		err = source.RunReadTransaction(func(tx *ledger.ReadTx) (err error) {
			result, err = readInRun(tx, table, read)
			return err
		})
		return result, err
	}
	return result, fmt.Errorf("%w: reader has type %T, expected *ledger.Tx, *ledger.ReadTx or *ledger.Snapshot", ledger.ErrInvalidArgument, reader)
}

// coverRecords gives r a snapshot that is valid for the records too, if its index is not versioned and it has none.
func (r *snapshotRead) coverRecords(ctx context.Context, e *engine.Engine) error {
	if r.isUnversioned() && r.options.AsOf == nil {
		timestamp, err := e.GetReader().SelectPresent(ctx, keyrange.NewSet(r.index.Table.GetAllKeys(), r.scan.Keys), r.index.Stored.ReadyTimestamp)
		if err != nil {
			return err
		}
		r.options.AsOf = read.NewSnapshot(timestamp)
	}
	return nil
}
