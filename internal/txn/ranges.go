package txn

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// MaxDeletedRangeCount is the most ranges that one transaction deletes.
const MaxDeletedRangeCount = 64

// DeleteRange deletes every value in deleted, whose keys must have an end. That includes the
// transaction's earlier writes, except appends. It reads nothing. With a Filter, the transaction must not read or write the keys.
func (t *Transaction) DeleteRange(deleted head.DeletedRange) {
	if len(t.deletedRanges) == MaxDeletedRangeCount {
		t.RecordError(fmt.Errorf("%w: the transaction deletes more than %d ranges", failure.ErrTooLarge, MaxDeletedRangeCount))
	}
	if t.err != nil || deleted.Keys.IsEmpty() {
		return
	}
	for _, key := range t.ListWrittenKeys() {
		if deleted.ContainsKey(key) {
			t.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
		}
	}
	t.deletedRanges = append(t.deletedRanges, deleted)
}

// ListWrittenKeys returns the keys that the transaction writes one by one, in order.
func (t *Transaction) ListWrittenKeys() []string { return slices.Sorted(maps.Keys(t.writes)) }

// ListWrittenRanges returns ranges that contain the transaction's other writes: its appends and range deletions.
func (t *Transaction) ListWrittenRanges() (ranges []keyrange.Range) {
	for index := range t.appends {
		ranges = append(ranges, keyrange.ForPrefix(t.appends[index].Key))
	}
	for _, deleted := range t.deletedRanges {
		ranges = append(ranges, deleted.Keys)
	}
	return ranges
}

// getEarlierWrites returns the transaction's writes to key. A range deletion counts as one.
func (t *Transaction) getEarlierWrites(key string) []head.Write {
	writes := t.writes[key]
	if len(writes) == 0 && slices.ContainsFunc(t.deletedRanges, func(deleted head.DeletedRange) bool { return deleted.ContainsKey(key) }) {
		return []head.Write{{Operation: head.OperationDelete, Key: key}}
	}
	return writes
}

// GetStoredRange returns the committed entries of scan outside the ranges that the transaction has deleted.
func (t *Transaction) GetStoredRange(ctx context.Context, scan read.Scan) (entries []tree.Entry, err error) {
	if len(t.deletedRanges) == 0 {
		return t.readRangeInTurn(ctx, scan)
	}
	pieces := keyrange.NewSet(scan.Keys)
	for _, deleted := range t.deletedRanges {
		pieces = slices.Concat(pieces.IntersectRange(keyrange.Range{End: deleted.Keys.Start}), pieces.IntersectRange(keyrange.Range{Start: deleted.Keys.End}))
	}
	if scan.Reverse {
		slices.Reverse(pieces)
	}
	for piece := scan; len(pieces) > 0 && (scan.Limit == 0 || len(entries) < scan.Limit); pieces = pieces[1:] {
		piece.Keys, piece.Limit = pieces[0], max(scan.Limit-len(entries), 0)
		page, err := t.readRangeInTurn(ctx, piece)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page...)
	}
	return entries, nil
}
