package feed

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// position says that the changes of keys are complete up to timestamp.
type position struct {
	keys      keyrange.Range
	timestamp uint64
}

// frontier is ascending positions with disjoint, bounded keys.
type frontier []position

// findOverlap returns the indexes of the positions that overlap keys.
func (f frontier) findOverlap(keys keyrange.Range) (start, end int) {
	return sort.Search(len(f), func(index int) bool { return f[index].keys.End > keys.Start }),
		sort.Search(len(f), func(index int) bool { return f[index].keys.Start >= keys.End })
}

// selectRange returns a copy of the part of f in keys.
func (f frontier) selectRange(keys keyrange.Range) (part frontier) {
	start, end := f.findOverlap(keys)
	for _, p := range f[start:max(start, end)] {
		part = part.appendPosition(position{p.keys.IntersectRange(keys), p.timestamp})
	}
	return part
}

// appendPosition joins p with the last position if it can.
func (f frontier) appendPosition(p position) frontier {
	switch last := len(f) - 1; {
	case p.keys.IsEmpty():
	case last >= 0 && f[last].keys.End == p.keys.Start && f[last].timestamp == p.timestamp:
		f[last].keys.End = p.keys.End
	default:
		return append(f, p)
	}
	return f
}

// raiseRange raises the timestamps of raised.keys to at least raised.timestamp, in place.
func (f frontier) raiseRange(raised position) frontier {
	start, end := f.findOverlap(raised.keys)
	start, end = max(start-1, 0), min(end+1, len(f))
	var part frontier
	for _, p := range f[start:end] {
		part = part.appendPosition(position{p.keys.IntersectRange(keyrange.Range{End: raised.keys.Start}), p.timestamp})
		part = part.appendPosition(position{p.keys.IntersectRange(raised.keys), max(p.timestamp, raised.timestamp)})
		part = part.appendPosition(position{p.keys.IntersectRange(keyrange.Range{Start: raised.keys.End}), p.timestamp})
	}
	return slices.Replace(f, start, end, part...)
}

// clampTimestamps returns a copy of f whose timestamps are in [lower, upper].
func (f frontier) clampTimestamps(lower, upper uint64) (clamped frontier) {
	for _, p := range f {
		clamped = clamped.appendPosition(position{p.keys, min(max(p.timestamp, lower), upper)})
	}
	return clamped
}

// getMinTimestamp returns the checkpoint of f.
func (f frontier) getMinTimestamp() uint64 {
	timestamp := uint64(head.MaxTimestamp)
	for _, p := range f {
		timestamp = min(timestamp, p.timestamp)
	}
	return timestamp
}

func (f frontier) getMaxTimestamp() (timestamp uint64) {
	for _, p := range f {
		timestamp = max(timestamp, p.timestamp)
	}
	return timestamp
}

// listPartitions cuts the keys of f at the start keys that dir knows.
func (f frontier) listPartitions(ctx context.Context, dir *directory.Directory) (partitions []keyrange.Range, err error) {
	ranges := make([]keyrange.Range, len(f))
	for index, p := range f {
		ranges[index] = p.keys
	}
	for _, keys := range keyrange.NewSet(ranges...) {
		starts, err := dir.ListStarts(ctx, keys)
		if err != nil {
			return nil, err
		}
		for _, end := range append(starts[1:], keys.End) {
			partitions, keys.Start = append(partitions, keyrange.Range{Start: keys.Start, End: end}), end
		}
	}
	return partitions, nil
}

// identity binds a cursor to its database and Selection.
type identity struct{ database, selection [8]byte }

func encodeCursor(dir *directory.Directory, id identity, f frontier) string {
	var e codec.Encoder
	e.PutFixed(id.database[:])
	e.PutFixed(id.selection[:])
	var previous position
	codec.PutList(&e, f, func(e *codec.Encoder, p position) {
		if p.keys.Start == previous.keys.End {
			p.keys.Start = ""
		}
		e.PutRange(p.keys)
		e.PutDelta(p.timestamp, previous.timestamp)
		previous = p
	})
	return dir.GetCursorKey().Feed.SignText(codec.KindFeedCursor, e.Bytes)
}

var errForeignCursor = fmt.Errorf("%w: the feed cursor belongs to another database or query", failure.ErrInvalidArgument)

func decodeCursor(cursor string) (id identity, f frontier, signature codec.Signature, err error) {
	d, signature, err := codec.OpenSignedText(codec.KindFeedCursor, cursor)
	if err != nil {
		return id, nil, signature, fmt.Errorf("%w: feed cursor: %s", failure.ErrInvalidArgument, err.Error())
	}
	d.GetFixed(id.database[:])
	d.GetFixed(id.selection[:])
	var previous position
	f = codec.GetList(d, func(d *codec.Decoder) position {
		p := position{d.GetRange(), d.GetDelta(previous.timestamp)}
		if p.keys.Start == "" {
			p.keys.Start = previous.keys.End
		}
		if p.keys.Start == "" || p.keys.Start < previous.keys.End || p.keys.End <= p.keys.Start || p.timestamp > head.MaxTimestamp {
			d.RecordError("invalid position")
		}
		previous = p
		return p
	})
	if d.FinishDecoding() != nil || len(f) == 0 {
		return id, nil, signature, fmt.Errorf("%w: the feed cursor is malformed", failure.ErrInvalidArgument)
	}
	return id, f, signature, nil
}

// DivideCursors returns up to count cursors that together continue cursors, with about equal counts of partitions.
func DivideCursors(ctx context.Context, manager *partition.Manager, count int, cursors []string) ([]string, error) {
	if count < 1 || len(cursors) == 0 {
		return nil, fmt.Errorf("%w: count is %d and there are %d feed cursors, expected at least 1 of each", failure.ErrInvalidArgument, count, len(cursors))
	}
	var shared identity
	var joined frontier
	for index, cursor := range cursors {
		id, f, err := adoptCursor(ctx, manager, cursor, false)
		if err != nil {
			return nil, err
		}
		if index > 0 && id != shared {
			return nil, errForeignCursor
		}
		shared, joined = id, append(joined, f...)
	}
	slices.SortFunc(joined, func(first, second position) int { return strings.Compare(first.keys.Start, second.keys.Start) })
	for index, p := range joined[1:] {
		if p.keys.Start < joined[index].keys.End {
			return nil, fmt.Errorf("%w: two feed cursors have keys in common", failure.ErrInvalidArgument)
		}
	}
	partitions, err := joined.listPartitions(ctx, manager.Directory)
	if err != nil {
		return nil, err
	}
	parts := make([]string, min(count, len(partitions)))
	for index := range parts {
		share := keyrange.Set(partitions[index*len(partitions)/len(parts) : (index+1)*len(partitions)/len(parts)])
		parts[index] = encodeCursor(manager.Directory, shared, joined.selectRange(share.GetSpan()))
	}
	return parts, nil
}
