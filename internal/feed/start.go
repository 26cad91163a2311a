package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// Some head's clock has reached the highest timestamp of every cursor, and clocks never decrease. A cursor
// above all of them was therefore issued by a later state of the database, of which this is a copy.

// advanceFirstClock establishes that rule for a feed that starts after timestamp.
func (f *follower) advanceFirstClock(ctx context.Context, timestamp uint64) error {
	if timestamp == 0 {
		return nil
	}
	partitions, key := f.reader.Partitions, f.selection.Keys[0].Start
	view, err := partitions.LoadHead(ctx, key, partitions.RequireFresh())
	if err == nil {
		_, err = partitions.AdvanceClock(ctx, view, key, timestamp)
	}
	return err
}

// checkCursorIsReached refuses a cursor that breaks the rule. Its consumer has changes that the database has lost.
func (f *follower) checkCursorIsReached(ctx context.Context, start frontier) error {
	errReached, timestamp := errors.New("a head has reached the cursor"), start.getMaxTimestamp()
	newest := start[slices.IndexFunc(start, func(p position) bool { return p.timestamp == timestamp })]
	for _, keys := range []keyrange.Range{keyrange.ForKey(newest.keys.Start), keyrange.ForKey(f.selection.Keys[0].Start), {}} {
		err := f.reader.Partitions.VisitHeads(ctx, keyrange.Set{keys}, func(_ context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
			if view.Clock >= timestamp {
				return nil, errReached
			}
			return view, nil
		})
		if errors.Is(err, errReached) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: the feed cursor is at timestamp %d, which the database has not reached; if that was restored from an earlier copy, rebuild the consumer's state",
		failure.ErrInvalidArgument, timestamp)
}
