package table

import (
	"encoding/hex"
	"strconv"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
)

// Log is a declaration of immutable events of type V, in streams with keys of
// type K. A stream lists its events in commit order and stays in one partition.
// A Log has no indexes. It is safe for concurrent use.
type Log[K, V any] struct{ listing[K, V] }

// NewLog declares a log whose events are stored as JSON. K is any type that
// package tuple supports; with struct{} the log has one stream.
func NewLog[K, V any](name string, options ...Option) *Log[K, V] {
	return NewLogWithCodec[K](name, Codec[V](JSONCodec[V]{}), options...)
}

// NewLogWithCodec is NewLog with another encoding of the events.
func NewLogWithCodec[K, V any](name string, codec Codec[V], options ...Option) *Log[K, V] {
	records := newCollection[K](catalog.LogTag, name, codec, options)
	records.suffixSize = head.AppendSuffixSize
	return &Log[K, V]{newListing(records)}
}

// AppendRecord adds an event to the end of stream. Appends do not conflict with
// each other, and the transaction's own reads do not see them.
func (l *Log[K, V]) AppendRecord(tx *ledger.Tx, stream K, event V) {
	transaction := engine.UnwrapHandle(tx).GetTransaction()
	write, err := l.records.encodeWrite(head.OperationAppend, stream, event)
	if err != nil {
		transaction.RecordError(err)
		return
	}
	transaction.AddWrite(write)
}

// restoreAppendCommit gives an event the timestamp and transaction ID in its key. An import or a restore writes it as a new version.
func (c *collection[K, V]) restoreAppendCommit(version tree.Entry) tree.Entry {
	if c.suffixSize > 0 {
		version.Timestamp, version.Transaction = parseAppendCommit(version.Key)
	}
	return version
}

// parseAppendCommit returns zero values unless key is that of an append.
func parseAppendCommit(key string) (timestamp uint64, id tree.TransactionID) {
	_, timestamp, isAppend := head.ParseAppendKey(key)
	if !isAppend {
		return 0, id
	}
	_, _ = hex.Decode(id[:], []byte(key[len(key)-tenant.EventIDSize:][:2*len(id)])) // An import has checked the digits.
	return timestamp, id
}

// GetAppendCommit returns the commit that appended the event of a [Log] at p. A change feed
// reports another commit when an import or a restore of its parent writes the event again.
func (p Position) GetAppendCommit() (ledger.Timestamp, ledger.TransactionID) {
	key, _ := parsePosition(catalog.Layout{}, p)
	timestamp, id := parseAppendCommit(key)
	return ledger.Timestamp(timestamp), ledger.TransactionID(id)
}

// GetAppendIndex returns the count of earlier appends, to any stream, in the transaction of [Position.GetAppendCommit]. The two identify the event.
func (p Position) GetAppendIndex() int {
	key, _ := parsePosition(catalog.Layout{}, p)
	if _, _, isAppend := head.ParseAppendKey(key); !isAppend {
		return 0
	}
	index, _ := strconv.ParseUint(key[len(key)-tenant.EventIDSize+2*len(tree.TransactionID{}):], 16, 16) // An import has checked the digits.
	return int(index)
}

// getInterval returns nil if q does not restrict the time.
func (q Query) getInterval() *catalog.Interval {
	switch {
	case !q.Until.IsZero():
		return &catalog.Interval{Since: catalog.RoundUpTime(q.Since), Until: catalog.RoundUpTime(q.Until)}
	case !q.Since.IsZero():
		return &catalog.Interval{Since: catalog.RoundUpTime(q.Since), Until: head.MaxTimestamp + 1}
	}
	return nil
}

// getQueryLayout returns the layout of c with, in a log, the interval of query.
func (c *collection[K, V]) getQueryLayout(query Query) catalog.Layout {
	l := c.Layout
	if c.suffixSize > 0 {
		l.Interval = query.getInterval()
	}
	return l
}
