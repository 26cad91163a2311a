package admin

import (
	"context"
	"encoding/hex"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// omitEarlierExpiries returns a function that takes the newest versions of ascending keys, and then the zero value.
// It passes them to visit, except each expired append that directly precedes another of its stream.
func omitEarlierExpiries(visit func(tree.Entry) error) func(tree.Entry) error {
	var pending tree.Entry
	return func(next tree.Entry) error {
		previous, isExpiredEvent := pending, streams.IsExpiry(&next) && !streams.IsMarkerKey(next.Key)
		if pending = (tree.Entry{}); isExpiredEvent {
			pending = next
		}
		if previous.Key != "" && streams.GetPrefix(previous.Key) != streams.GetPrefix(pending.Key) {
			if err := visit(previous); err != nil {
				return err
			}
		}
		if isExpiredEvent || next.Key == "" {
			return nil
		}
		return visit(next)
	}
}

// possibleGap finds where a full export of version 0.4 or earlier may lack expired appends. An append outlives a later one only if it
// was rewritten. The expired ones then precede the write of every remaining value, so a stream without rewritten values has no such gap.
type possibleGap struct {
	// markerKey is that of the gap in the current stream, if its values so far were all rewritten.
	markerKey, prefix string
}

// addRecord takes the records in key order, and then the zero value. It returns the key of the marker that precedes record, or "".
func (g *possibleGap) addRecord(record tree.Entry) (markerKey string) {
	prefix, timestamp, isAppend := head.ParseAppendKey(record.Key)
	bound := streams.GetMarkerKey(streams.GetFirstPosition(prefix, record.Timestamp))
	if isRewritten := record.Timestamp > timestamp; isAppend && !isRewritten {
		bound = streams.GetMarkerKey(record.Key)
	}
	if g.markerKey != "" && prefix == g.prefix && !record.IsTombstone() {
		g.markerKey = min(g.markerKey, bound)
	}
	if record.Key == "" || record.Key > g.markerKey {
		markerKey, g.markerKey = g.markerKey, ""
	}
	if isAppend && prefix != g.prefix && !record.IsTombstone() {
		if g.prefix = prefix; record.Timestamp > timestamp {
			g.markerKey = bound
		}
	}
	return markerKey
}

// findLastMarkerKey returns a marker of the stream of prefix whose timestamp is just below end, which divides that stream.
func findLastMarkerKey(prefix, end string) string {
	padded := streams.GetFirstPosition(prefix, 0)
	length := min(len(end), len(padded))
	_, timestamp, _ := head.ParseAppendKey(end[:length] + padded[length:])
	return streams.GetMarkerKey(streams.GetFirstPosition(prefix, max(timestamp, 1)-1))
}

// checkAppendsHaveExpired reports whether an append in keys, which were those of one partition, may have expired by timestamp.
func checkAppendsHaveExpired(ctx context.Context, partitions *partition.Manager, keys keyrange.Range, timestamp uint64) (bool, error) {
	view, err := partitions.LoadHead(ctx, keys.Start, partitions.RequireFresh())
	if err == nil {
		view, err = partitions.AdvanceClock(ctx, view, keys.Start, timestamp)
	}
	return err == nil && (view.GetExpiryBound() != 0 || !view.Keys.ContainsRange(keys)), err
}

// encodeExpiredAppend returns a line that version 0.3 ignores in a full export. It would import a record as a deletion.
func encodeExpiredAppend(expiry tree.Entry) *exportLine {
	return &exportLine{
		Replaced: encodeFloor(head.HistoryFloor{Keys: keyrange.ForKey(expiry.Key)}),
		Removal:  ledger.RemovalExpired, Timestamp: expiry.Timestamp, TransactionID: hex.EncodeToString(expiry.Transaction[:]),
	}
}

// decodeExpiredAppend returns the record for which a line of encodeExpiredAppend stands.
func decodeExpiredAppend(line *exportLine) (*exportLine, error) {
	if _, _, isAppend := head.ParseAppendKey(string(line.Replaced.Start)); !isAppend {
		return nil, fmt.Errorf("%w: the expired key %.40q is not that of an append", ledger.ErrInvalidArgument, line.Replaced.Start)
	}
	namespace, key := splitKey(string(line.Replaced.Start))
	return &exportLine{Namespace: namespace, KeyBase64: []byte(key), Deleted: true, Removal: line.Removal, Timestamp: line.Timestamp, TransactionID: line.TransactionID}, nil
}

// convertErasureToExpiry keeps the gap at an append that awaits its erasure. A copy may never finish that erasure, so it needs the form that trimming keeps.
func convertErasureToExpiry(version tree.Entry) tree.Entry {
	if head.IsErasureTombstone(&version) && streams.GetPosition(version.Key) != "" {
		version.Flags = tree.FlagTombstone | head.FlagExpired
	}
	return version
}
