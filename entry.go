package ledger

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Limits. Exceeding one gives ErrTooLarge and changes nothing.
const (
	// MaxKeySize is the most bytes in a key.
	MaxKeySize = 1024
	// MaxValueSize (1 MiB) is the most bytes in a value.
	MaxValueSize = 1 << 20
	// MaxMergeSize (4 KiB) is the most bytes in the operand of a merge. A larger stored value or result gives ErrConditionFailed.
	MaxMergeSize = 4 << 10
	// MaxTransactionKeys is the most keys that one transaction writes.
	MaxTransactionKeys = 4096
	// MaxTransactionSize (16 MiB) is the most bytes of keys and values that one transaction writes.
	MaxTransactionSize = 16 << 20
	// MaxTransactionReads is the most keys and ranges that a transaction with writes reads.
	MaxTransactionReads = 32768
	// MaxTransactionReadSize (10 MiB) is the most bytes in the bounds of those reads. A key counts twice.
	MaxTransactionReadSize = 10 << 20
	// MaxTransactionRanges is the most ranges that one transaction deletes.
	MaxTransactionRanges = 64
	// MaxPageSize is the highest Query.Limit of a page.
	MaxPageSize = 10000
)

// AppendSuffixSize is the count of bytes that Tx.AppendValue adds to its prefix.
const AppendSuffixSize = 44

// Timestamp orders the versions of a key, and transactions that conflict. It
// counts microseconds since the Unix epoch. A commit that begins after another was
// acknowledged has the higher one: in one instance, and across instances whose clocks agree.
type Timestamp uint64

// GetTime returns the approximate wall time of t.
func (t Timestamp) GetTime() time.Time { return time.UnixMicro(int64(t)) }

// TransactionID identifies a committed transaction.
type TransactionID [12]byte

// String returns id in hexadecimal.
func (id TransactionID) String() string { return hex.EncodeToString(id[:]) }

// Entry is one version of a key.
type Entry struct {
	Key   string
	Value []byte
	// Exists is false for an absent key in GetEntries, and for a deletion in a history.
	Exists bool
	// Timestamp and TransactionID are zero for an absent key and for a transaction's own write.
	Timestamp     Timestamp
	TransactionID TransactionID
	// Removal is set only in a history, where Exists is false.
	Removal Removal
}

// Removal says why an entry of a history has no value, if it is not an ordinary deletion.
type Removal string

const (
	// RemovalErased is a version whose value has been erased.
	RemovalErased Removal = "erased"
	// RemovalExpired is a deletion by a retention policy.
	RemovalExpired Removal = "expired"
	// RemovalGap is no version. It starts a history from which a retention policy, the erasure
	// of a range or a restore without history has removed any versions up to its Timestamp.
	RemovalGap Removal = "gap"
)

// KeyRange selects the keys that have Prefix and are in [Start, End). It needs a Prefix, which the
// bounds may restrict, or both bounds, so that an unset variable removes nothing. KeyRange{Start: "\x00"} is all keys.
type KeyRange struct{ Prefix, Start, End string }

func (r KeyRange) importRange() (keyrange.Range, error) {
	if r.Prefix == "" && (r.Start == "" || r.End == "" && r.Start != "\x00") {
		return keyrange.Range{}, fmt.Errorf(`%w: the key range needs a Prefix, or both Start and End; Start "\x00" alone selects all keys`, ErrInvalidArgument)
	}
	if r.End != "" && r.End < r.Start {
		return keyrange.Range{}, fmt.Errorf("%w: the End of the key range is below its Start", ErrInvalidArgument)
	}
	scan, err := Query{Prefix: r.Prefix, Start: r.Start, End: r.End}.getScan()
	return scan.Keys, err
}

// Query selects the keys that have Prefix, are in [Start, End) and follow After
// in scan order. Empty fields do not restrict it. Start, End and After are whole
// keys: one that does not start with Prefix gives ErrInvalidArgument.
type Query struct {
	Prefix, Start, End string
	// After is the last key of the previous page, for paging without a cursor.
	After   string
	Reverse bool
	// Limit is the most entries to return. If it is 0, GetRange returns all, or ErrTooLarge
	// above MaxPageSize; a scan yields all; ListPage returns 100 and a cursor.
	Limit int
}

// HistoryQuery selects versions of a key, oldest first unless Reverse is set.
type HistoryQuery struct {
	Reverse bool
	// After, if set, is the timestamp of the last version of the previous page.
	After Timestamp
	// Limit is unlimited if it is 0. A limit saves read-ahead.
	Limit int
}

// Page is one page of a listing.
type Page struct {
	Entries []Entry
	// Cursor continues the same snapshot. It is empty on the last page.
	Cursor string
}

func importKey(key string) (string, error) {
	switch {
	case key == "":
		return "", fmt.Errorf("%w: the key is empty", ErrInvalidArgument)
	case len(key) > MaxKeySize:
		return "", fmt.Errorf("%w: the key has %d bytes, the limit is %d", ErrTooLarge, len(key), MaxKeySize)
	case strings.Contains(key, keyrange.RecordMarker):
		return "", fmt.Errorf("%w: the key contains %q, which is reserved for idempotency records", ErrInvalidArgument, keyrange.RecordMarker)
	}
	return keyrange.UserNamespace + key, nil
}

// exportKey copies the key, so that the application does not retain a node.
func exportKey(key string) string { return strings.Clone(key[len(keyrange.UserNamespace):]) }

func exportVersion(entry tree.Entry) Entry {
	exported := Entry{
		Key: exportKey(entry.Key), Exists: read.HasValue(&entry), Removal: Removal(read.DescribeRemoval(&entry)),
		Timestamp: Timestamp(entry.Timestamp), TransactionID: TransactionID(entry.Transaction),
	}
	if exported.Exists {
		exported.Value = []byte(entry.Value)
	}
	return exported
}

// exportEntries clears entries, so that a large result is not in memory twice.
func exportEntries(entries []tree.Entry) []Entry {
	exported := make([]Entry, len(entries))
	for index, entry := range entries {
		if entry.IsTombstone() {
			entry = tree.Entry{Key: entry.Key, Flags: tree.FlagTombstone}
		}
		exported[index], entries[index] = exportVersion(entry), tree.Entry{}
	}
	return exported
}

func (q Query) getScan() (read.Scan, error) {
	// A bound may be one byte longer than a key, in order to lie just above it.
	if size := max(len(q.Prefix), len(q.Start), len(q.End), len(q.After)); size > MaxKeySize+1 {
		return read.Scan{}, fmt.Errorf("%w: a bound of the query has %d bytes, the limit is %d", ErrTooLarge, size, MaxKeySize+1)
	}
	keys := keyrange.ForPrefix(keyrange.UserNamespace + q.Prefix)
	for _, bound := range [...]struct{ name, key string }{{"Start", q.Start}, {"End", q.End}, {"After", q.After}} {
		if bound.key != "" && !strings.HasPrefix(bound.key, q.Prefix) && (bound.name != "End" || keyrange.UserNamespace+bound.key != keys.End) {
			return read.Scan{}, fmt.Errorf("%w: %s %q is outside Prefix %q; a bound includes the prefix, as in %q", ErrInvalidArgument, bound.name, bound.key, q.Prefix, q.Prefix+bound.key)
		}
	}
	keys = keys.IntersectRange(keyrange.Range{Start: keyrange.UserNamespace + q.Start})
	if q.End != "" {
		keys = keys.IntersectRange(keyrange.Range{End: keyrange.UserNamespace + q.End})
	}
	if q.After != "" {
		keys = keys.GetRemainder(keyrange.UserNamespace+q.After, q.Reverse)
	}
	return read.Scan{Keys: keys, Reverse: q.Reverse, Limit: q.Limit}, read.CheckLimit(q.Limit)
}
