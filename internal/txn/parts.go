package txn

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// items is the reads, writes and locks of a transaction, or of one partition of it.
type items struct {
	reads  []head.Read
	writes []head.Write
	locks  []head.Lock
}

// getRanges returns the keys of each read, lock and write, in that order.
func (all items) getRanges() []keyrange.Range {
	ranges := make([]keyrange.Range, 0, len(all.reads)+len(all.locks)+len(all.writes))
	for _, read := range all.reads {
		ranges = append(ranges, read.Keys)
	}
	for _, lock := range all.locks {
		ranges = append(ranges, lock.Keys)
	}
	for index := range all.writes {
		ranges = append(ranges, all.writes[index].GetRoutingRange())
	}
	return ranges
}

// part is the items that one head owns.
type part struct {
	items
	view *partition.View
	span keyrange.Range
	// isStackable marks the Prewrite to the status object of an attempt with unlocked reads.
	isStackable bool
	// isCommit marks the items of the Commit.
	isCommit bool
	// isRejected means that the Prewrite has placed no intent, and never will.
	isRejected bool
}

func (p *part) addSpan(keys keyrange.Range) {
	if p.span == (keyrange.Range{}) {
		p.span = keys
	}
	p.span = p.span.ExtendRange(keys)
}

// planParts loads the heads of all items, in parallel, and groups the items by head.
func (c *call) planParts(ctx context.Context, all items, freshness partition.Freshness) ([]*part, error) {
	ranges, log := all.getRanges(), telemetry.GetStepLog(ctx)
	segments := make([][]partition.Segment, len(ranges))
	var known *partition.View
	var missingIndexes []int
	for index, keys := range ranges {
		if log.RecordKey(keys.Start); known == nil || !known.Keys.ContainsKey(keys.Start) {
			known = c.findHeadForWrite(keys.Start, freshness)
		}
		if known != nil && (keys.IsSingleKey() || c.isInTurn(keys) && known.Keys.ContainsRange(keys)) {
			segments[index] = []partition.Segment{{Keys: keys, View: known}}
		} else {
			missingIndexes = append(missingIndexes, index)
		}
	}
	err := background.RunParallel(ctx, len(missingIndexes), func(ctx context.Context, position int) (err error) {
		index := missingIndexes[position]
		if keys := ranges[index]; keys.IsSingleKey() {
			view, err := c.partitions.Planner.LoadHeadForWrite(ctx, keys.Start, freshness)
			segments[index] = []partition.Segment{{Keys: keys, View: view}}
			return err
		}
		segments[index], err = c.partitions.LoadRange(ctx, ranges[index], freshness)
		return err
	})
	if err != nil {
		return nil, err
	}
	var parts []*part
	byStart := map[string]*part{}
	for index := range segments {
		for _, segment := range segments[index] {
			p := byStart[segment.View.Keys.Start]
			if p == nil {
				p = &part{view: segment.View}
				byStart[p.view.Keys.Start], parts = p, append(parts, p)
			} else if segment.View.Revision > p.view.Revision {
				p.view = segment.View
			}
			p.addItem(all, index, segment.Keys)
		}
	}
	slices.SortFunc(parts, func(first, second *part) int { return strings.Compare(first.span.Start, second.span.Start) })
	if hasSharedHead(parts) || hasLostKeys(parts) {
		return c.planParts(ctx, all, c.partitions.RequireFresh())
	}
	return parts, nil
}

// hasSharedHead reports whether a part that was planned before a split has keys in
// a head that another part was planned for. Their two prewrites would extend one
// intent, and a reader of its first revision would see half of the commit. The
// writes to one key could also be in both parts.
func hasSharedHead(parts []*part) bool {
	sorted := slices.SortedFunc(slices.Values(parts), func(first, second *part) int {
		return strings.Compare(first.view.Keys.Start, second.view.Keys.Start)
	})
	for index := 1; index < len(sorted); index++ {
		if sorted[index-1].span.EndsAfter(sorted[index].view.Keys.Start) {
			return true
		}
	}
	return false
}

// hasLostKeys reports whether the view of a part, which gives its base revision, lacks some of its keys.
// That revision could be above the watermark of a merge that makes the refused request applicable again.
func hasLostKeys(parts []*part) bool {
	return slices.ContainsFunc(parts, func(p *part) bool { return !p.view.Keys.ContainsRange(p.span) })
}

// addItem adds the part in keys of an item. index counts through reads, locks and writes.
func (p *part) addItem(all items, index int, keys keyrange.Range) {
	p.addSpan(keys)
	if index < len(all.reads) {
		read := all.reads[index]
		read.Keys = keys
		p.reads = append(p.reads, read)
	} else if index -= len(all.reads); index < len(all.locks) {
		p.locks = append(p.locks, head.Lock{Keys: keys, IsExclusive: all.locks[index].IsExclusive, IsAdvisory: true})
	} else {
		write := all.writes[index-len(all.locks)]
		if write.IsRangeDeletion() {
			write.Key, write.End = keys.Start, keys.End
		}
		p.writes = append(p.writes, write)
	}
}
