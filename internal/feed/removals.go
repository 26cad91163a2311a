package feed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// bufferedRead says that buffered changes up to maxTimestamp come from a revision that was current at readAt.
type bufferedRead struct {
	readAt       time.Time
	maxTimestamp uint64
}

// newGap returns the gap that floor leaves in keys, whose changes the feed has up to timestamp.
func (f *follower) newGap(floor head.HistoryFloor, keys keyrange.Range, timestamp uint64) (Gap, error) {
	if !f.options.AcceptsRemovals {
		return Gap{}, fmt.Errorf("%w: the feed is at timestamp %d, and changes up to %d may have been removed; FeedOptions.AcceptsRemovals continues without them",
			failure.ErrHistoryUnavailable, timestamp, floor.Timestamp)
	}
	return Gap{floor.Keys.IntersectRange(keys), floor.Timestamp}, nil
}

func (f *follower) addGaps(gaps ...Gap) {
	for _, gap := range gaps {
		if !slices.Contains(f.gaps, gap) {
			f.gaps = append(f.gaps, gap)
		}
	}
}

// mayHaveErasedChanges reports whether the buffered changes need dropErasedChanges, which has last begun at checkedAt. An
// erasure returns ReclaimDelay after its last purge, so changes that were read or checked since then need no check.
func (f *follower) mayHaveErasedChanges(checkedAt time.Time) bool {
	delay := f.reader.Settings.ReclaimDelay
	return time.Since(checkedAt) >= delay && slices.ContainsFunc(f.bufferedReads, func(read bufferedRead) bool { return time.Since(read.readAt) >= delay })
}

// dropErasedChanges returns changes without what has been erased while the feed buffered them.
func (f *follower) dropErasedChanges(ctx context.Context, changes []tree.Entry) ([]tree.Entry, error) {
	floors, err := f.reader.RecheckChanges(ctx, changes)
	for err != nil {
		if err := f.waitForRetry(ctx, err); err != nil {
			return nil, err
		}
		floors, err = f.reader.RecheckChanges(ctx, changes)
	}
	kept := changes[:0]
	for index, floor := range floors {
		if floor == nil {
			kept = append(kept, changes[index])
			continue
		}
		covered := f.delivered.selectRange(floor.Keys.IntersectRange(f.selection.Keys.GetSpan()))
		gap, err := f.newGap(*floor, covered[0].keys.ExtendRange(covered[len(covered)-1].keys), changes[index].Timestamp-1)
		if err != nil {
			return nil, err
		}
		f.addGaps(gap)
	}
	return kept, nil
}
