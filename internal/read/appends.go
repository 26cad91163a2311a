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
)

// sealAppends makes sure that no append can later appear below one that the session has read,
// where a consumer that continues from its last key would miss it. It returns a *changeError if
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
				err = &changeError{tails[index].Start}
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
		return &changeError{keys.Start}
	}
	intents := s.selectUnseenIntents(view, head.Read{Keys: keys, Observed: p.observed})
	return background.RunParallel(ctx, len(intents), func(ctx context.Context, index int) error {
		in := intents[index]
		status, err := r.Resolver.PushAttempt(ctx, in.Attempt, last.Timestamp)
		if status.State == head.StateCommitted && in.ChangesRange(keys, status.Timestamp) {
			return &changeError{in.PrimaryKey}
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
	entries := newMerger(ctx, s.reader.Partitions.Objects, p.view, tree.ScanOptions{Keys: keys, Reverse: true, ExpectedCount: 1}, nil)
	defer entries.closeScanners()
	entries.addEntries(committed)
	return entries.getNextEntry()
}
