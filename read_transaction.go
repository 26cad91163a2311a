package ledger

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Reader is the reads that *Tx, *ReadTx and *Snapshot have in common. In a transaction, they use
// the context of the call that runs the closure. A read that fails with an error of the store
// fails the transaction, even if the closure ignores it.
type Reader interface {
	GetValue(key string) ([]byte, error)
	GetEntry(key string) (Entry, error)
	GetEntries(keys ...string) ([]Entry, error)
	GetRange(query Query) ([]Entry, error)
}

// RunReadTransaction calls run with the state of the database at one instant during
// the call. It never waits for a writer. After repeated conflicts, it delays new writers
// of its keys briefly. As in RunTransaction, run may be called several times, and only
// the last call counts.
func (db *DB) RunReadTransaction(ctx context.Context, run func(tx *ReadTx) error, options ...ReadOption) error {
	return db.getEngine().RunOperation(ctx, "read_transaction", func(ctx context.Context) error {
		var closureErr error
		err := db.getEngine().RunReadTransaction(ctx, read.BuildOptions(options), func(tx *engine.ReadTx) error {
			closureErr = run(&ReadTx{engine.NewHandle(tx)})
			return closureErr
		})
		return telemetry.MarkClosureError(err, closureErr != nil)
	})
}

// WaitUntil calls run as a read transaction, and again whenever something that it
// read may have changed, until it returns true or an error. All waits of a DB share one
// GET per partition and poll interval. In peer mode, the partitions' owners notify them.
// While many waits read at once, a read in run may fail. Return its error: run is then called again.
func (db *DB) WaitUntil(ctx context.Context, run func(tx *ReadTx) (bool, error)) error {
	return db.getEngine().WaitUntil(ctx, func(tx *engine.ReadTx) (bool, error) { return run(&ReadTx{engine.NewHandle(tx)}) })
}

// WaitForChange reads the partitions of query, and returns when a later commit has
// written one of its keys. Tables, logs, counters and indexes have a method of this name.
// To miss no change since an earlier read, use WaitUntil.
func (db *DB) WaitForChange(ctx context.Context, query Query) error {
	scan, err := query.getScan()
	if err != nil {
		return err
	}
	return db.getEngine().WaitForChange(ctx, &read.Wait{}, scan.Keys, head.IsVisibleKey, nil)
}

// ReadTx is a read-only transaction. It is not safe for concurrent use, and panics
// if it is read after its closure.
type ReadTx struct{ readTxHandle }

type readTxHandle = engine.Handle[engine.ReadTx]

func (tx *ReadTx) getSource() source {
	return source{engine.UnwrapHandle(tx).GetContext(), engine.UnwrapHandle(tx).GetSession()}
}

// GetValue returns the value of key, or ErrNotFound.
func (tx *ReadTx) GetValue(key string) ([]byte, error) { return getValue(tx.GetEntry(key)) }

// GetEntry returns the current version of key, or ErrNotFound.
func (tx *ReadTx) GetEntry(key string) (Entry, error) { return tx.getSource().getEntry(key) }

// GetEntries reads keys in parallel and returns one Entry for each.
func (tx *ReadTx) GetEntries(keys ...string) ([]Entry, error) { return tx.getSource().getEntries(keys) }

// GetRange returns the first query.Limit entries of query or, if that is 0, all of them, or ErrTooLarge above MaxPageSize.
func (tx *ReadTx) GetRange(query Query) ([]Entry, error) { return tx.getSource().getRange(query) }

// IsTimestampSnapshot reports whether the transaction reads at a timestamp, as it does only with AsOf.
func (tx *ReadTx) IsTimestampSnapshot() bool {
	return engine.UnwrapHandle(tx).GetSession().IsSnapshot()
}

// source implements Reader's methods for both transaction types.
type source struct {
	ctx   context.Context
	reads engine.Source
}

func (s source) getEntries(keys []string) ([]Entry, error) {
	internalKeys := make([]string, len(keys))
	for index, key := range keys {
		var err error
		if internalKeys[index], err = importKey(key); err != nil {
			return nil, err
		}
	}
	entries, err := s.reads.GetEntries(s.ctx, internalKeys...)
	if err != nil {
		return nil, err
	}
	return exportEntries(entries), nil
}

func (s source) getEntry(key string) (Entry, error) {
	internalKey, err := importKey(key)
	if err != nil {
		return Entry{}, err
	}
	entries, err := s.reads.GetEntries(s.ctx, internalKey)
	if err != nil {
		return Entry{}, err
	}
	return requireValue(entries[0])
}

func (s source) getRange(query Query) ([]Entry, error) {
	scan, err := query.getScan()
	if err != nil {
		return nil, err
	}
	entries, err := read.GetLimitedRange(query.Limit, func(limit int) ([]tree.Entry, error) {
		scan.Limit = limit
		return s.reads.GetRange(s.ctx, scan)
	})
	if err != nil {
		return nil, err
	}
	return exportEntries(entries), nil
}

func requireValue(entry tree.Entry) (Entry, error) {
	if entry.IsTombstone() {
		return Entry{}, fmt.Errorf("%w: %q", ErrNotFound, exportKey(entry.Key))
	}
	return exportVersion(entry), nil
}

func getValue(entry Entry, err error) ([]byte, error) { return entry.Value, err }
