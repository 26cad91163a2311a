package read

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// sealAppends makes sure that no append can later appear below one that the session has read,
// where a consumer that continues from its last key would miss it. It returns errChanged if
// one has appeared. Only a prefix with an intent needs work: other appends are above the head's clock.
func (s *Session) sealAppends(ctx context.Context) error {
	var pins []*pin
	var tails []keyrange.Range
	for _, p := range s.pins {
		var ranges []keyrange.Range
		for _, keys := range p.reads {
			for _, in := range selectIntents(p.view, keys) {
				ranges = append(ranges, in.GetAppendRanges(keys)...)
			}
		}
		for _, keys := range mergeRanges(ranges) {
			pins, tails = append(pins, p), append(tails, keys)
		}
	}
	return background.RunParallel(ctx, len(tails), func(ctx context.Context, index int) error {
		err := s.sealTail(ctx, pins[index], tails[index])
		if errors.Is(err, failure.ErrReclaimed) {
			if _, err = s.reader.Partitions.ReplaceStaleView(ctx, pins[index].view, tails[index].Start, err); err == nil {
				err = errChanged
			}
		}
		return err
	})
}

// sealTail is sealAppends for keys, which the appends of one prefix can get.
func (s *Session) sealTail(ctx context.Context, p *pin, keys keyrange.Range) error {
	r := s.reader
	last, found, err := s.findLastEntry(ctx, p, keys)
	if err != nil || !found {
		return err
	}
	keys.End = keyrange.ForKey(last.Key).End
	// last is above the clock if it is a committed intent.
	view, err := r.Partitions.AdvanceClock(ctx, p.view, keys.Start, last.Timestamp)
	if err != nil {
		return err
	}
	hasMissed, err := view.HasChanged(ctx, r.Partitions.Objects, head.Read{Keys: keys, Revision: p.view.Revision, Observed: p.observed})
	if err != nil {
		return err
	}
	if hasMissed {
		return errChanged
	}
	intents := s.getChecker().selectUnseenIntents(view, head.Read{Keys: keys, Observed: p.observed})
	return background.RunParallel(ctx, len(intents), func(ctx context.Context, index int) error {
		in := intents[index]
		status, err := r.Resolver.PushAttemptFrom(ctx, s.findStatusSource(p, in.Attempt), in.Attempt, last.Timestamp)
		if status.IsPresumed {
			if status, err = r.Resolver.ConfirmAbort(ctx, view, status); errors.Is(err, partition.ErrIntentOutdated) {
				return errChanged
			}
		}
		if status.State == head.StateCommitted && in.ChangesRange(keys, status.Timestamp) {
			return errChanged
		}
		return err
	})
}

// findLastEntry returns the highest of keys that has a value in p. The session has read keys.
func (s *Session) findLastEntry(ctx context.Context, p *pin, keys keyrange.Range) (tree.Entry, bool, error) {
	committed, err := s.getCommittedEntries(ctx, p, keys)
	isBelowVersion := func(in *head.Intent) bool { return in.MinTimestamp <= p.view.MaxCommitTimestamp }
	if err != nil || len(committed) == 0 && !slices.ContainsFunc(selectIntents(p.view, keys), isBelowVersion) {
		return tree.Entry{}, false, err
	}
	return s.reader.findLastValue(ctx, p.view, keys, committed)
}

// findLastValue returns the highest of keys that has a value among the versions of view and committed.
func (r Reader) findLastValue(ctx context.Context, view *partition.View, keys keyrange.Range, committed []tree.Entry) (tree.Entry, bool, error) {
	head.SortEntries(committed)
	scanRange := func(keys keyrange.Range) (tree.Entry, bool, error) {
		entries := newMerger(ctx, r.Partitions.Objects, view, tree.ScanOptions{Keys: keys, Reverse: true, ExpectedCount: 1}, nil)
		defer entries.closeScanners()
		entries.addEntries(tree.SelectEntries(committed, keys))
		return entries.getNextEntry()
	}
	if buffered := tree.SelectEntries(view.Live, keys); len(buffered) > 0 {
		// The last buffered key is usually above all nodes, so this scan takes no GET.
		if last, found, err := scanRange(keyrange.Range{Start: buffered[len(buffered)-1].Key, End: keys.End}); found || err != nil {
			return last, found, err
		}
	}
	return scanRange(keys)
}

// startPushingAppends starts the pushes that sealAppends will probably need in segment, so that
// they overlap the status lookups. No result depends on them: sealTail checks each clock itself.
func (r Reader) startPushingAppends(ctx context.Context, segment partition.Segment) {
	for _, in := range selectIntents(segment.View, segment.Keys) {
		// Where every write is an intent first, most are about to commit, and a push would race their flips.
		if _, isFinal := r.Resolver.FindFinalStatus(in.Attempt); isFinal || in.MinTimestamp > segment.View.MaxCommitTimestamp || hasNoFlips(segment.View) {
			continue
		}
		for _, keys := range mergeRanges(in.GetAppendRanges(segment.Keys)) {
			r.Partitions.Prefetcher.StartPrefetch(ctx, func(ctx context.Context) error {
				entry, found, err := r.findLastValue(ctx, segment.View, keys, nil)
				if found && err == nil {
					_, err = r.Resolver.PushAttempt(ctx, in.Attempt, entry.Timestamp)
				}
				return err
			})
		}
	}
}

// hasNoFlips reports whether view shows that no commit has recently flipped on its head.
func hasNoFlips(view *partition.View) bool {
	return view.HasAllStatuses() && !slices.ContainsFunc(view.Statuses, func(status head.Status) bool { return status.State == head.StateCommitted })
}
