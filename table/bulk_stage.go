package table

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// StageRecord adds a record to load, with its entries in the declared indexes. It does not retain value.
// An error fails the whole load. It may concern an earlier record, because index functions run in the background.
func (t *Table[K, V]) StageRecord(load *BulkLoad, key K, value V) error {
	write, err := t.listing.records.encodeStagedWrite(load, head.OperationInsert, key, value)
	if err == nil {
		err = load.addRecord(t.declaration, write)
	}
	return load.finishStaging(err)
}

// StageEvent adds an event to load, as if it had been appended to stream at commitTime, which must be in the past. Events are
// ordered by their times, in microseconds, and then by the order of these calls. Errors are as in Table.StageRecord.
func (l *Log[K, V]) StageEvent(load *BulkLoad, stream K, commitTime time.Time, event V) error {
	write, err := l.records.encodeStagedWrite(load, head.OperationAppend, stream, event)
	if err == nil && (commitTime.Before(time.UnixMicro(1)) || commitTime.After(time.Now())) {
		err = fmt.Errorf("%w: an event of %s has commitTime=%v, expected a time between 1970 and now", ledger.ErrInvalidArgument, l.records.describeRecord(write.Key), commitTime)
	}
	if err == nil {
		// eventNumberer replaces the ID.
		var id tree.TransactionID
		binary.BigEndian.PutUint64(id[:], load.eventCount.Add(1))
		write.Key = head.GetAppendKey(write.Key, uint64(commitTime.UnixMicro()), id, 0)
		err = load.addValue(l.records.Prefix, l.records.name, write)
	}
	return load.finishStaging(err)
}

// StageValue gives key the sum value in load. Errors, a repeated key included, are as in Table.StageRecord.
func (c *Counter[K]) StageValue(load *BulkLoad, key K, value int64) error {
	records := c.listing.records
	write, err := records.encodeStagedWrite(load, head.OperationInsert, key, value)
	if err == nil {
		err = load.addValue(records.Prefix, records.name, write)
	}
	return load.finishStaging(err)
}

// finishStaging records err, and returns the first error of l.
func (l *BulkLoad) finishStaging(err error) error {
	if err != nil {
		l.recordFailure(err)
	}
	return context.Cause(l.failure)
}

func (l *BulkLoad) addRecord(d *catalog.TableDeclaration, write head.Write) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	table := l.tables[d]
	if table == nil {
		return fmt.Errorf("%w: table %q was not passed to NewBulkLoad", ledger.ErrInvalidArgument, d.Name)
	}
	return l.appendToRun(stagedRecord{table, table.Prefix, write.Key, write.Value})
}

// addValue adds an event or a sum of the collection called name to the partition at start.
func (l *BulkLoad) addValue(start, name string, write head.Write) error {
	if len(write.Value) > ledger.MaxValueSize {
		return fmt.Errorf("%w: a value of %q has %d bytes, the limit is %d", ledger.ErrTooLarge, name, len(write.Value), ledger.MaxValueSize)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.appendToRun(stagedRecord{nil, start, write.Key, write.Value})
}

// eventNumberer gives the ascending events of a load IDs that do not depend on how the calls for different streams or times interleave.
type eventNumberer struct {
	stream    string
	timestamp uint64
	// id is a digest of stream, and then the count of its earlier events at timestamp.
	id tree.TransactionID
}

// numberEvent gives an event its final key, and its transaction ID. It returns any other entry as it is.
func (n *eventNumberer) numberEvent(entry tree.Entry) tree.Entry {
	stream, timestamp, isAppend := head.ParseAppendKey(entry.Key)
	if !isAppend {
		return entry
	}
	if count := n.id[len(n.id)-4:]; stream == n.stream && timestamp == n.timestamp {
		binary.BigEndian.PutUint32(count, binary.BigEndian.Uint32(count)+1)
	} else if info, _ := catalog.ParseCollectionKey(entry.Key); info.Kind == KindLog {
		digest := sha256.Sum256([]byte(stream))
		n.stream, n.timestamp, n.id = stream, timestamp, tree.TransactionID(digest[:])
		clear(count)
	} else {
		return entry // A string in another key can look like the suffix of an append.
	}
	entry.Key, entry.Transaction = head.GetAppendKey(stream, timestamp, n.id, 0), n.id
	return entry
}
