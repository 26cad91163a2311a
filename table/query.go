package table

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/tuple"
)

// positionMarker starts every Position, so that the position of an empty key is not empty.
const positionMarker = "p"

// Position is the encoded last key of a page. It is safe in a URL, and is not secret:
// it contains the record's key and index value. It can only narrow a Query.
type Position string

// Query selects records by their key, the stream of a Log or the value of an
// Index. Empty fields do not restrict it. Each tuple has the first elements of
// such a key, or all of them. Numbers are converted as in tuple.Codec.EncodePrefix.
type Query struct {
	// Prefix selects the keys that start with its elements.
	Prefix tuple.Tuple
	// Start is the lowest key selected. End, and the keys that start with it, are not selected.
	// Both include the elements of Prefix: a bound outside it gives ledger.ErrInvalidArgument.
	Start, End tuple.Tuple
	// Since and Until select the events of a Log whose commit time, Timestamp.GetTime, is in
	// [Since, Until). Each stream takes two seeks, whatever its length. The order is by stream, then by time.
	Since, Until time.Time
	// After is the Position of the last record of the previous page, for paging without a cursor.
	After   Position
	Reverse bool
	// Limit is the most records to return. If it is 0, GetRange and LoadRange return all, or
	// ledger.ErrTooLarge above ledger.MaxPageSize; a scan yields all; ListPage returns 100 and a cursor.
	Limit int
}

// Page is one page of a listing.
type Page[K, V any] struct {
	Records []Record[K, V]
	// Cursor continues the same snapshot. It is empty on the last page.
	Cursor string
}

// queryCodec encodes the tuples of a Query, as tuple.Codec does.
type queryCodec interface {
	EncodePrefix(tuple.Tuple) (string, error)
	EncodeBound(tuple.Tuple) (string, error)
}

func (q Query) getScan(l catalog.Layout, codec queryCodec) (read.Scan, error) {
	if q.getInterval() != nil && l.Interval == nil {
		return read.Scan{}, fmt.Errorf("%w: the query has Since or Until, and the collection is not a log", ledger.ErrInvalidArgument)
	}
	var bounds [3]string
	var prefix string
	for index, elements := range [...]tuple.Tuple{q.Prefix, q.Start, q.End} {
		encodeTuple := codec.EncodeBound
		if index == 0 {
			encodeTuple = codec.EncodePrefix
		}
		encoded, err := encodeTuple(elements)
		if err != nil {
			return read.Scan{}, err
		}
		if len(encoded) > ledger.MaxKeySize {
			return read.Scan{}, fmt.Errorf("%w: a bound of the query has %d bytes, the limit is %d", ledger.ErrTooLarge, len(encoded), ledger.MaxKeySize)
		}
		if index == 0 {
			prefix = encoded
		} else if len(elements) > 0 && !strings.HasPrefix(encoded, prefix) {
			return read.Scan{}, fmt.Errorf("%w: the bound %v of the query is outside its Prefix %v; Start and End include the elements of Prefix", ledger.ErrInvalidArgument, elements, q.Prefix)
		}
		bounds[index] = l.MakeKey(encoded)
	}
	keys := keyrange.ForPrefix(bounds[0]).IntersectRange(keyrange.Range{Start: bounds[1]})
	if len(q.End) > 0 {
		keys = keys.IntersectRange(keyrange.Range{End: bounds[2]})
	}
	if q.After != "" {
		lastKey, isValid := parsePosition(l, q.After)
		if !isValid {
			return read.Scan{}, fmt.Errorf("%w: Query.After is not the Position of a record", ledger.ErrInvalidArgument)
		}
		keys = keys.GetRemainder(lastKey, q.Reverse)
	}
	return read.Scan{Keys: keys, Reverse: q.Reverse, Limit: q.Limit, CollectionInfix: l.Infix, AcknowledgesGaps: true, AcknowledgedGapTimestamp: q.After.getGapTimestamp()}, read.CheckLimit(q.Limit)
}

// parsePosition reverses getPosition.
func parsePosition(l catalog.Layout, position Position) (key string, isValid bool) {
	text, hasMarker := strings.CutPrefix(string(position), positionMarker)
	text, _, _ = strings.Cut(text, gapSeparator)
	suffix, err := base64.RawURLEncoding.DecodeString(text)
	return l.Prefix + string(suffix), hasMarker && err == nil && len(suffix) <= txn.MaxKeySize
}

func getPosition(l catalog.Layout, key string) Position {
	var keyBuffer, positionBuffer [192]byte // They stay on the stack.
	return Position(base64.RawURLEncoding.AppendEncode(append(positionBuffer[:0], positionMarker...), append(keyBuffer[:0], key[len(l.Prefix):]...)))
}

// gapSeparator precedes the read.Scan.AcknowledgedGapTimestamp in the Position of an event that an import
// has returned below a gap of its stream. A listing that began after the gap can so continue across it.
const gapSeparator = "."

// getListedPosition is getPosition for an entry of a scan of getScan.
func getListedPosition(l catalog.Layout, listed *tree.Entry) Position {
	if listed.EndTimestamp == 0 || streams.GetPosition(listed.Key) == "" {
		return getPosition(l, listed.Key)
	}
	return getPosition(l, listed.Key) + Position(gapSeparator+strconv.FormatUint(listed.EndTimestamp, 10))
}

func (p Position) getGapTimestamp() uint64 {
	_, text, _ := strings.Cut(string(p), gapSeparator)
	timestamp, _ := strconv.ParseUint(cmp.Or(text, "0"), 10, 64) // Other text acknowledges no gap.
	return timestamp
}
