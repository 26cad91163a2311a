package read

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// cut is an instant during a call, and the commits that are known to precede it.
// A session reads exactly the state of that instant if both of these hold:
//
//   - It reads each head and status from anchor, or with a request that freshness
//     accepts. It then misses no commit that precedes the instant.
//   - Each commit that it sees is a version of one of views or of anchor, or is in
//     committed. It then sees none that follows the instant. checkCut verifies this.
//
// Neither condition depends on a clock or a lock.
type cut struct {
	// anchor is the revision of one head that was current at the instant, or nil.
	// Commits that flip on that head never invalidate the cut.
	anchor *partition.View
	// views were read before the instant.
	views     []*partition.View
	committed []tree.TransactionID
	freshness partition.Freshness
}

// newCut returns a cut after the reads of s: at the GET of anchor or, if that is nil, now.
func (s *Session) newCut(anchor *partition.View) *cut {
	c := &cut{anchor: anchor, freshness: s.reader.Partitions.RequireFresh()}
	for _, p := range s.pins {
		c.views, c.committed = append(c.views, p.view), append(c.committed, p.observed...)
	}
	if anchor != nil {
		c.committed = append(c.committed, listCommitted(anchor)...)
	}
	return c
}

func listCommitted(view *partition.View) (ids []tree.TransactionID) {
	for index := range view.Statuses {
		if status := &view.Statuses[index]; status.State == head.StateCommitted {
			ids = append(ids, status.ID)
		}
	}
	return ids
}

// hasNoFlips reports whether view shows that no commit has recently flipped on its head.
func hasNoFlips(view *partition.View) bool {
	return !view.IsPartial() && len(listCommitted(view)) == 0
}

// loadCut returns a cut after the reads of s, which a change in the head of key has invalidated.
func (s *Session) loadCut(ctx context.Context, key string) (*cut, error) {
	for _, p := range s.pins {
		if view := p.view; view.Keys.ContainsKey(key) && len(view.Intents) > 0 && hasNoFlips(view) {
			key = view.Intents[len(view.Intents)-1].PrimaryKey // No commit flips there, so the change was a Resolve.
		}
	}
	anchor, err := s.reader.Partitions.LoadWidePartialView(ctx, key, s.requireAfterReads())
	if err != nil {
		return nil, err
	}
	return s.newCut(anchor), nil
}

// findStatusCut returns a cut that takes no request, or nil. Its anchor is the status object that
// s has looked up after reading all heads, if that has every commit that s found in an intent.
func (s *Session) findStatusCut(ctx context.Context) *cut {
	index := slices.IndexFunc(s.pins, func(p *pin) bool { return len(p.observed) > 0 })
	if index < 0 {
		return nil
	}
	first := s.pins[index]
	anchor := s.reader.Partitions.FindCachedHead(ctx, first.statuses[first.observed[0]].PrimaryKey)
	if anchor == nil {
		return nil
	}
	committed := listCommitted(anchor)
	isElsewhere := func(id tree.TransactionID) bool { return !slices.Contains(committed, id) }
	for _, p := range s.pins {
		if p.loadedAt > anchor.Sequence || slices.ContainsFunc(p.observed, isElsewhere) {
			return nil
		}
	}
	return s.newCut(anchor)
}

// selectCut returns a cut after the reads of s that takes no request.
func (s *Session) selectCut(ctx context.Context) *cut {
	if c := s.findStatusCut(ctx); c != nil {
		return c
	}
	return s.newCut(nil)
}

// readAtCut calls use with a session that has pinned the state of ranges at c or at a later cut. It
// does so again, with the ranges that use has read too, for as long as use returns a *changeError.
func (r Reader) readAtCut(ctx context.Context, c *cut, ranges []keyrange.Range, options Options, use func(*Session) error) error {
	locks := r.newReadLocks()
	defer locks.releaseLocks()
	// The locks outlast use only once that has failed, as it does when its keys depend on values that change.
	keepsLocks := false
	for cutCount := 1; ; cutCount++ {
		s := r.newReadOnlySession(c.freshness, options)
		err := s.pinCut(ctx, c, ranges)
		if err == nil {
			if !keepsLocks {
				locks.releaseLocks()
			}
			err = use(s)
			keepsLocks, ranges = true, s.addReadRanges(ranges)
		}
		change, isChange := errors.AsType[*changeError](err)
		if !isChange {
			return err
		}
		r.Telemetry.CountEvent(telemetry.RetrySecondPass)
		beforeLocks := r.Partitions.RequireFresh() // It accepts the revisions that the locks' PUTs store.
		if cutCount >= policy.MaxUnlockedCutCount && locks.acquireLocks(ctx, ranges) {
			s = r.newReadOnlySession(beforeLocks, options)
			err = s.pinRanges(ctx, ranges)
			c = s.selectCut(ctx)
		} else {
			c, err = s.loadCut(ctx, change.key)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Session) pinCut(ctx context.Context, c *cut, ranges []keyrange.Range) error {
	if s.cut = c; c.anchor != nil {
		s.addPin(ctx, head.Extent{Keys: c.anchor.Keys}, c.anchor)
	}
	if err := s.pinRanges(ctx, ranges); err != nil {
		return err
	}
	return s.checkCut(ctx)
}

// pinRanges loads the heads of ranges and the statuses of their intents, in parallel, and records ranges as read.
func (s *Session) pinRanges(ctx context.Context, ranges []keyrange.Range) error {
	return background.RunParallel(ctx, len(ranges), func(ctx context.Context, index int) error {
		keys := ranges[index]
		if anchor := s.findAnchor(keys); anchor != nil {
			return s.pinSegments(ctx, []partition.Segment{{Keys: keys, View: anchor}})
		}
		segments, err := s.reader.Partitions.LoadRangePartialViews(ctx, keys, s.getFreshness())
		if err != nil {
			return err
		}
		return s.pinSegments(ctx, segments)
	})
}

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

// findAnchor returns the anchor of the session's cut if that owns keys, or nil.
func (s *Session) findAnchor(keys keyrange.Range) *partition.View {
	if s.cut != nil && s.cut.anchor != nil && s.cut.anchor.Keys.ContainsRange(keys) {
		return s.cut.anchor
	}
	return nil
}

// checkCut returns a *changeError if the session's reads have a commit that may follow its cut. It loads no head.
func (s *Session) checkCut(ctx context.Context) error {
	return background.RunParallel(ctx, len(s.pins), func(ctx context.Context, index int) error {
		p := s.pins[index]
		for _, keys := range p.getRanges() {
			for _, in := range selectIntents(p.view, keys) {
				if slices.Contains(p.observed, in.ID) && !slices.Contains(s.cut.committed, in.ID) {
					return &changeError{in.PrimaryKey}
				}
			}
			if p.view == s.cut.anchor {
				continue
			}
			if err := s.cut.checkVersions(ctx, s.reader.Partitions.Objects, p.view, keys); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkVersions returns a *changeError if view has a version in keys that may follow c.
func (c *cut) checkVersions(ctx context.Context, source tree.Source, view *partition.View, keys keyrange.Range) error {
	for {
		index := slices.IndexFunc(c.views, func(earlier *partition.View) bool { return earlier.Keys.ContainsKey(keys.Start) })
		if index < 0 {
			return &changeError{keys.Start}
		}
		read := head.Read{Keys: keys.IntersectRange(c.views[index].Keys), Revision: c.views[index].Revision, Observed: c.committed}
		hasNewVersion, err := view.HasChanged(ctx, source, read)
		if hasNewVersion || errors.Is(err, failure.ErrReclaimed) {
			return &changeError{keys.Start}
		}
		if err != nil || read.Keys == keys {
			return err
		}
		keys.Start = read.Keys.End
	}
}

// addReadRanges returns the union of ranges and of what the session has read.
func (s *Session) addReadRanges(ranges []keyrange.Range) []keyrange.Range {
	for _, p := range s.pins {
		ranges = append(ranges, p.reads...)
	}
	return mergeRanges(ranges)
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
