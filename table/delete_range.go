package table

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordbatch"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// DeleteRange deletes the records of query with their index entries, also those that tx has written so far. Each gets a deletion in its history.
// query needs a Prefix, or both Start and End, so that an unset variable deletes nothing. For the same reason, the first element of Start that
// Prefix and End do not share must not be an empty string or byte slice, a zero byte array or the zero time. Its errors fail the commit.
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
	return deleter.Engine.RunUnboundedOperation(ctx, "delete_range", func(ctx context.Context) error {
		var c *catalog.Catalog
		err := catalog.RunStep(ctx, deleter.Engine, func(ctx context.Context) (err error) {
			c, err = catalog.LoadCatalog(ctx, deleter.Engine)
			return err
		})
		if err != nil {
			return err
		}
		if c.Tables[t.GetName()] == nil { // An unfinished import may be about to create it.
			return deleter.NotifyJobs(ctx, scan.Keys)
		}
		return deleter.DeleteRange(ctx, scan)
	})
}

func (t *Table[K, V]) getDeletionScan(query Query) (read.Scan, error) {
	scan, err := query.getScan(t.declaration.Layout, t.queries)
	if err != nil {
		return scan, err
	}
	prefix, _ := t.queries.EncodePrefix(query.Prefix) // getScan has encoded all three.
	start, _ := t.queries.EncodeBound(query.Start)
	end, _ := t.queries.EncodeBound(query.End)
	switch {
	case prefix == "" && (start == "" || end == ""):
		return scan, fmt.Errorf("%w: the deletion of a range of table %q needs a Prefix, or both Start and End", ledger.ErrInvalidArgument, t.GetName())
	case len(query.Prefix) > 0 && query.Prefix[len(query.Prefix)-1] == tuple.TextPrefix(""):
		return scan, fmt.Errorf("%w: the Prefix of a deletion in table %q ends with an empty TextPrefix", ledger.ErrInvalidArgument, t.GetName())
	case hasUnsetStart(prefix, start, end):
		return scan, fmt.Errorf("%w: the Start %v of a deletion in table %q has an empty or zero element, as an unset variable does; pass a higher one, or select the keys with Prefix and End",
			ledger.ErrInvalidArgument, query.Start, t.GetName())
	}
	return scan, nil
}

// hasUnsetStart reports whether the first element that start shares with neither prefix nor end is a zero value. All three are encoded.
// A number or boolean does not count, because 0 and false are ordinary bounds.
func hasUnsetStart(prefix, start, end string) bool {
	for elementCount := range len(tuple.ListElementTypes(start)) + 1 {
		leading, rest, _ := tuple.CutElements(start, elementCount)
		element, _, isComplete := tuple.CutElements(rest, 1)
		if !isComplete {
			return rest == emptyTextPrefix
		}
		if strings.HasPrefix(prefix, leading+element) || strings.HasPrefix(end, leading+element) {
			continue
		}
		switch value := catalog.DescribeKey(element)[0].(type) {
		case string:
			return value == ""
		case []byte:
			return len(bytes.Trim(value, "\x00")) == 0
		case time.Time:
			return value.IsZero()
		}
		break
	}
	return false
}

var emptyTextPrefix, _ = tuple.EncodeTuple(tuple.Tuple{tuple.TextPrefix("")})

// DeleteStream deletes the events that stream has before tx, with one ledger.Tx.DeleteRange. The appends of tx stay, in whatever order
// it makes the calls. Feeds show each deletion, and reads of the past find the events. A listing that continues with Query.After skips them.
func (l *Log[K, V]) DeleteStream(tx *ledger.Tx, stream K) {
	run := engine.UnwrapHandle(tx).GetRun()
	prefix, err := l.records.encodeKey(stream)
	if err == nil {
		err = jobs.DeleteRange(run, getEventKeys(prefix))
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
