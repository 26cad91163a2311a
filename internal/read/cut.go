package read

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// cut is an instant during a call, and the commits that are known to precede it.
// A session reads exactly the state of that instant if both of these hold:
//
//   - It reads each head and status from a view that includesInstant accepts, or with a request
//     that it sends later. It then misses no commit that precedes the instant.
//   - Each commit that it sees is a version of one of earlier, or is in committed.
//     It then sees none that follows the instant. checkCut verifies this.
//
// Neither condition depends on a clock or a barrier.
type cut struct {
	// anchor is the revision of one head that was current at the instant, or nil.
	// Commits that flip on that head never invalidate the cut.
	anchor *partition.View
	// earlier has anchor, and views that were received before the instant.
	earlier   []*partition.View
	committed []tree.TransactionID
	// sequence is at or after the instant.
	sequence uint64
	// samples has the views that the session uses instead of requests, as far as includesInstant accepts them.
	samples []sample
}

// includesInstant reports whether view was current at the instant or later.
func (c *cut) includesInstant(view *partition.View) bool {
	return view.Sequence >= c.sequence || c.anchor != nil && isSameRevision(view, c.anchor)
}

func isSameRevision(first, second *partition.View) bool {
	return first.Revision == second.Revision && first.Keys.Start == second.Keys.Start
}

// findSample returns the lowest revision that includesInstant and isUsable accept, or nil.
func (c *cut) findSample(isUsable func(*partition.View) bool) (lowest *partition.View) {
	for _, candidate := range c.samples {
		if view := candidate.view; c.includesInstant(view) && (lowest == nil || view.Revision < lowest.Revision) && isUsable(view) {
			lowest = view
		}
	}
	return lowest
}

// findView returns the sample from which to read extent, or nil.
func (c *cut) findView(extent head.Extent) *partition.View {
	return c.findSample(func(view *partition.View) bool { return canPin(view, extent) })
}

// findStatusView returns the sample from which to read the status of attempt, or nil.
func (c *cut) findStatusView(attempt head.Attempt) *partition.View {
	return c.findSample(func(view *partition.View) bool { return view.OwnsStatusOf(attempt) })
}

// findSegments returns the samples from which to read ranges, up to the first key that has none.
func (c *cut) findSegments(ranges []keyrange.Range) (segments []partition.Segment, found bool) {
	for _, rest := range ranges {
		for isDone := false; !isDone; {
			view := c.findView(head.Extent{Keys: rest})
			if view == nil {
				return segments, false
			}
			segments = append(segments, partition.Segment{Keys: rest.IntersectRange(view.Keys), View: view})
			isDone, rest.Start = view.Keys.ContainsRange(rest), view.Keys.End
		}
	}
	return segments, true
}

// checkCommit returns errChanged unless attempt, which has committed, is known to precede c.
func (c *cut) checkCommit(attempt head.Attempt) error {
	if !slices.Contains(c.committed, attempt.ID) {
		return errChanged
	}
	return nil
}

// checkVersions returns errChanged if view has a version in keys that may follow c.
func (c *cut) checkVersions(ctx context.Context, source tree.Source, view *partition.View, keys keyrange.Range) error {
	for {
		var earlier *partition.View
		for _, candidate := range c.earlier {
			if candidate.Keys.ContainsKey(keys.Start) && (earlier == nil || candidate.Revision > earlier.Revision) {
				earlier = candidate
			}
		}
		if earlier == nil {
			return errChanged
		}
		read := head.Read{Keys: keys.IntersectRange(earlier.Keys), Revision: earlier.Revision, Observed: c.committed}
		hasNewVersion, err := view.HasChanged(ctx, source, read)
		if hasNewVersion || errors.Is(err, failure.ErrReclaimed) {
			return errChanged
		}
		if err != nil || read.Keys == keys {
			return err
		}
		keys.Start = read.Keys.End
	}
}

// checkCut returns errChanged if the session's reads have a commit that may follow its cut. It loads no head.
func (s *Session) checkCut(ctx context.Context) error {
	return background.RunParallel(ctx, len(s.pins), func(ctx context.Context, index int) error {
		p := s.pins[index]
		for _, keys := range p.getRanges() {
			for _, in := range selectIntents(p.view, keys) {
				if err := s.cut.checkCommit(in.Attempt); err != nil && slices.Contains(p.observed, in.ID) {
					return err
				}
			}
			if err := s.cut.checkVersions(ctx, s.reader.Partitions.Objects, p.view, keys); err != nil {
				return err
			}
		}
		return nil
	})
}

// pinSegments looks up the statuses of the intents in segments, in parallel, and records their keys as read.
func (s *Session) pinSegments(ctx context.Context, segments []partition.Segment) error {
	for _, segment := range segments {
		s.addPin(ctx, head.Extent{Keys: segment.Keys}, segment.View)
	}
	return background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) error {
		// Across a split or a merge, an earlier pin can own a part of the segment.
		for rest := segments[index].Keys; ; {
			p, err := s.getPin(ctx, head.Extent{Keys: rest})
			if err != nil {
				return err
			}
			keys := rest.IntersectRange(p.view.Keys)
			s.recordRead(p, keys)
			if _, err := s.getCommittedEntries(ctx, p, keys); err != nil || keys == rest {
				return err
			}
			rest.Start = keys.End
		}
	})
}

// mergeRanges sorts ranges, and returns their union without overlaps.
func mergeRanges(ranges []keyrange.Range) (merged []keyrange.Range) {
	slices.SortFunc(ranges, func(first, second keyrange.Range) int { return strings.Compare(first.Start, second.Start) })
	for _, keys := range ranges {
		if count := len(merged); count > 0 && merged[count-1].EndsAfter(keys.Start) {
			merged[count-1] = merged[count-1].ExtendRange(keys)
		} else {
			merged = append(merged, keys)
		}
	}
	return merged
}
