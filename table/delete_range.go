package table

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordbatch"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// DeleteRange deletes the records of query with their index entries, also those that tx has written so far. Each gets a deletion in its history.
// query needs a Prefix, or both Start and End, so that an unset variable deletes nothing. Its errors fail the commit.
//
// If the table has never had an index, and query has no Limit and stays in one parent of a group, this is one ledger.Tx.DeleteRange, for any
// count of records. Otherwise it reads the records, and they and their entries count toward ledger.MaxTransactionKeys.
func (t *Table[K, V]) DeleteRange(tx *ledger.Tx, query Query) {
	state := indexing.GetWriteState(tx)
	scan, err := t.getDeletionScan(query)
	if err == nil {
		err = state.DeleteRange(t.declaration, scan)
	}
	state.Transaction.RecordError(err)
}

// DeleteRangeInBatches is DeleteRange for any count of records, in as many transactions as they need. Each leaves the indexes exact.
// A record that is written during the call may stay. After an error, some records may be deleted: repeat the call. It has no default timeout.
func (t *Table[K, V]) DeleteRangeInBatches(ctx context.Context, db *ledger.DB, query Query) error {
	scan, err := t.getDeletionScan(query)
	if err != nil {
		return err
	}
	deleter := recordbatch.Deleter{Engine: engine.UnwrapHandle(db), Table: t.declaration}
	return deleter.Engine.RunUnboundedOperation(ctx, "delete_range", func(ctx context.Context) error { return deleter.DeleteRange(ctx, scan) })
}

func (t *Table[K, V]) getDeletionScan(query Query) (read.Scan, error) {
	hasPrefix := len(query.Prefix) > 1 || len(query.Prefix) == 1 && query.Prefix[0] != tuple.TextPrefix("")
	if !hasPrefix && (len(query.Start) == 0 || len(query.End) == 0) {
		return read.Scan{}, fmt.Errorf("%w: the deletion of a range of table %q needs a Prefix, or both Start and End", ledger.ErrInvalidArgument, t.GetName())
	}
	return query.getScan(t.declaration.Layout, t.queries)
}

// DeleteStream deletes the events that stream has before tx, with one ledger.Tx.DeleteRange. The appends of tx stay, in whatever order
// it makes the calls. Feeds show each deletion, and reads of the past find the events. A listing that continues with Query.After skips them.
func (l *Log[K, V]) DeleteStream(tx *ledger.Tx, stream K) {
	run := engine.UnwrapHandle(tx).GetRun()
	prefix, err := l.records.encodeKey(stream)
	if err == nil {
		err = jobs.DeleteRange(run, keyrange.ForPrefix(prefix))
	}
	run.Transaction.RecordError(err)
}

// DeleteRecord adds a deletion to the history of key, whether or not it has a record. The next add starts from 0. It does not read key.
func (c *Counter[K]) DeleteRecord(tx *ledger.Tx, key K) {
	transaction := engine.UnwrapHandle(tx).GetTransaction()
	write, err := c.listing.records.encodeWrite(head.OperationDelete, key, 0)
	if err != nil {
		transaction.RecordError(err)
		return
	}
	transaction.AddWrite(write)
}
