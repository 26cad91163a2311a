package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A checkpoint of a wide ordered feed takes a PUT in most heads. All at once, those would delay the commits at their
// owners, and the checkpoint too. Such a feed therefore rolls: it reads the heads with the lowest timestamps at a steady rate.

// shouldRoll reports whether the feed is current, and has recent changes that wait for a checkpoint.
func (f *follower) shouldRoll() bool {
	if !f.options.IsOrdered || len(f.segments) <= minWideSegmentCount || f.options.CheckpointInterval != 0 {
		return false
	}
	checkpoint := f.scanned.getMinTimestamp()
	return f.available.GetValue() < f.ceiling.Load() && checkpoint >= f.getRequiredTimestamp() &&
		checkpoint < f.newest && f.newest <= f.getWallTimestamp(f.reader.Store.GetDelay(policy.FeedSettleDelay))
}

// getWallTimestamp returns the timestamp of the present plus offset.
func (f *follower) getWallTimestamp(offset time.Duration) uint64 {
	return uint64(max(f.reader.Settings.GetWallTime().Add(offset).UnixMicro(), 0))
}

// listOldestSegments returns the segments that the next round of a rolling feed reads, in that order.
func (f *follower) listOldestSegments() (oldest []*segment) {
	minAge := max(2*f.reader.Store.GetDelay(policy.FeedSettleDelay), time.Duration(len(f.segments))*policy.RollingFeedAgePerHead)
	limit := f.getWallTimestamp(-minAge)
	if !slices.ContainsFunc(f.segments, func(s *segment) bool { return s.isBusy || len(s.watch.Hints) > 0 }) {
		limit = min(limit, f.newest) // No later change is known to wait.
	}
	for _, s := range f.segments {
		if s.worker == nil && (s.timestamp < limit || s.timestamp < f.getRefreshTimestamp(s.keys)) {
			oldest = append(oldest, s)
		}
	}
	slices.SortStableFunc(oldest, func(first, second *segment) int { return cmp.Compare(first.timestamp, second.timestamp) })
	return oldest[:min(len(oldest), int(f.reader.Settings.PollInterval/policy.OrderedFeedPutInterval)+1)]
}

// getRollingTimestamp returns the timestamp that a rolling read has to reach, or 0 for any other read.
func (w *worker) getRollingTimestamp() uint64 {
	if !w.isRolling {
		return 0
	}
	return w.feed.getWallTimestamp(-w.feed.reader.Store.GetDelay(policy.FeedSettleDelay))
}

// raiseToClock lets a rolling read use all of a PUT, which has advanced the clock of view to the present.
func (w *worker) raiseToClock(view *partition.View, s *segment) {
	if w.isRolling && len(view.Intents) == 0 {
		s.timestamp = max(s.timestamp, min(view.Clock, w.feed.getWallTimestamp(0), w.feed.ceiling.Load()))
	}
}
