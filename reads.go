package ledger

import (
	"context"
	"iter"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// GetValue returns the value of key, or ErrNotFound.
func (db *DB) GetValue(ctx context.Context, key string, options ...ReadOption) ([]byte, error) {
	return getValue(db.GetEntry(ctx, key, options...))
}

// GetEntry returns the current version of key, or ErrNotFound.
func (db *DB) GetEntry(ctx context.Context, key string, options ...ReadOption) (entry Entry, err error) {
	internalKey, err := importKey(key)
	if err != nil {
		return Entry{}, err
	}
	err = db.getEngine().RunKeyRead(ctx, internalKey, read.BuildOptions(options), func(version tree.Entry) (err error) {
		entry, err = requireValue(version)
		return err
	})
	return entry, err
}

// GetRange returns the first query.Limit entries of query, read in a transaction of
// its own. Without a limit it returns all, or ErrTooLarge above MaxPageSize. A consumer
// of appends that continues from the last key with Query.After misses none.
func (db *DB) GetRange(ctx context.Context, query Query, options ...ReadOption) (entries []Entry, err error) {
	err = db.RunReadTransaction(ctx, func(tx *ReadTx) (err error) {
		entries, err = tx.GetRange(query)
		return err
	}, options...)
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// ListPage returns one page of query. An empty cursor opens a snapshot, which
// takes requests to every partition of the query. A Page.Cursor continues that
// snapshot, on any instance, while its versions are kept. The query must be the same,
// except for Limit. The snapshot is strictly serializable if the query spans at most
// 64 partitions. A wider one has the guarantee and the cost of OpenSnapshot, for its partitions.
func (db *DB) ListPage(ctx context.Context, query Query, cursor string, options ...ReadOption) (Page, error) {
	scan, err := query.getScan()
	if err != nil {
		return Page{}, err
	}
	var page read.Page
	err = db.getEngine().RunOperation(ctx, "list_page", func(ctx context.Context) (err error) {
		page, err = removal.NewRemover(db.getEngine()).ListPage(ctx, scan, cursor, read.BuildOptions(options))
		return err
	})
	if err != nil {
		return Page{}, err
	}
	return Page{Entries: exportEntries(page.Entries), Cursor: page.Cursor}, nil
}

// ScanEntries yields all of query from one snapshot, like that of ListPage, with
// read-ahead and in bounded memory. An error ends it.
func (db *DB) ScanEntries(ctx context.Context, query Query, options ...ReadOption) iter.Seq2[Entry, error] {
	return engine.NewIterator(ctx, db.getEngine(), "scan", func(ctx context.Context, yield func(Entry) bool) error {
		scan, err := query.getScan()
		if err != nil {
			return err
		}
		return db.getEngine().GetReader().ScanEntries(ctx, scan, read.BuildOptions(options), exportVersionsTo(yield))
	})
}

// ScanHistory yields the committed versions of key, deletions included. An error ends it.
func (db *DB) ScanHistory(ctx context.Context, key string, query HistoryQuery) iter.Seq2[Entry, error] {
	return engine.NewIterator(ctx, db.getEngine(), "history", func(ctx context.Context, yield func(Entry) bool) error {
		internalKey, err := importKey(key)
		if err != nil {
			return err
		}
		scan := read.HistoryScan{Key: internalKey, Reverse: query.Reverse, After: uint64(query.After), Limit: query.Limit}
		return db.getEngine().GetReader().ScanHistory(ctx, scan, read.Options{AcceptsLease: true}, exportVersionsTo(yield))
	})
}

func exportVersionsTo(yield func(Entry) bool) func(tree.Entry) bool {
	return func(entry tree.Entry) bool { return yield(exportVersion(entry)) }
}
