package read

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// maxFutureTime is how far a requested timestamp may be ahead of every clock.
// Reading at a timestamp moves clocks up to it, which cannot be undone.
const maxFutureTime = 24 * time.Hour

// openedRanges is what a read transaction knows, across its runs, about the
// commits that were acknowledged before it began.
type openedRanges struct {
	mutex     sync.Mutex
	ranges    []keyrange.Range
	timestamp uint64
}

func (o *openedRanges) containsRange(keys keyrange.Range) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(o.ranges, func(opened keyrange.Range) bool { return opened.ContainsRange(keys) })
}

// openView raises the timestamp to cover every commit in view, and returns it.
func (o *openedRanges) openView(ctx context.Context, r Reader, view *partition.View) (uint64, error) {
	timestamp, err := r.FindMaxCommitTimestamp(ctx, partition.Segment{Keys: view.Keys, View: view})
	if err != nil {
		return 0, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ranges, o.timestamp = append(o.ranges, view.Keys), max(o.timestamp, timestamp)
	return o.timestamp, nil
}

// FindMaxCommitTimestamp returns a timestamp at or above every commit in segment, intents included.
func (r Reader) FindMaxCommitTimestamp(ctx context.Context, segment partition.Segment) (uint64, error) {
	intents := selectIntents(segment.View, segment.Keys)
	timestamps := make([]uint64, len(intents), len(intents)+1)
	err := background.RunParallel(ctx, len(intents), func(ctx context.Context, index int) error {
		status, err := r.Resolver.GetStatus(ctx, segment.View, &intents[index].Owner)
		if status.State == head.StateCommitted {
			timestamps[index] = status.Timestamp
		}
		return err
	})
	return slices.Max(append(timestamps, segment.View.MaxCommitTimestamp)), err
}

// loadSnapshotView returns a view whose clock has reached the snapshot, so that
// each commit in the snapshot is a version or an intent in it.
func (s *Session) loadSnapshotView(ctx context.Context, position directory.Position, freshness partition.Freshness) (*partition.View, error) {
	r, timestamp := s.reader, s.snapshot.Timestamp
	view, err := r.Partitions.LoadHeadAt(ctx, position, freshness)
	if err != nil {
		return nil, err
	}
	if s.opened != nil && !s.opened.containsRange(view.Keys) {
		required, err := s.opened.openView(ctx, r, view)
		if err != nil {
			return nil, err
		}
		if required > timestamp {
			return nil, errRestart
		}
	}
	for err == nil && view.Clock < timestamp {
		if timestamp > r.Settings.GetWallMicros()+uint64(maxFutureTime.Microseconds()) && s.opened == nil {
			if view, err = r.Partitions.LoadHeadAt(ctx, position, r.Partitions.RequireFresh()); err == nil && view.Clock < timestamp {
				err = fmt.Errorf("%w: timestamp %d is more than %v in the future", failure.ErrInvalidArgument, timestamp, maxFutureTime)
			}
			break
		}
		if view, err = r.Partitions.AdvanceClock(ctx, view, view.Keys.Start, timestamp); err == nil && !position.IsIn(view.Keys) {
			view, err = r.Partitions.LoadHeadAt(ctx, position, r.Partitions.RequireFresh())
		}
	}
	return view, err
}

// OpenSnapshot returns a snapshot that has every commit in keys that was
// acknowledged before the call, and none that starts after it.
func (r Reader) OpenSnapshot(ctx context.Context, keys keyrange.Range, freshness partition.Freshness) (*Snapshot, error) {
	segments, err := r.Partitions.LoadRange(ctx, keys, freshness)
	if err != nil {
		return nil, err
	}
	timestamps := make([]uint64, len(segments), len(segments)+1)
	err = background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) (err error) {
		timestamps[index], err = r.FindMaxCommitTimestamp(ctx, segments[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	snapshot := NewSnapshot(slices.Max(append(timestamps, 0)))
	err = background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) error {
		for rest, view := segments[index].Keys, segments[index].View; ; {
			advanced, err := r.Partitions.AdvanceClock(ctx, view, rest.Start, snapshot.Timestamp)
			if err != nil || advanced.Keys.ContainsRange(rest) {
				return err
			}
			rest.Start = advanced.Keys.End
			if view, err = r.Partitions.LoadHead(ctx, rest.Start, r.Partitions.RequireFresh()); err != nil {
				return err
			}
		}
	})
	return snapshot, err
}

// NewSnapshotSession returns a session that reads at snapshot.
func (r Reader) NewSnapshotSession(snapshot *Snapshot, fences []head.Fence) *Session {
	return &Session{reader: r, isReadOnly: true, snapshot: snapshot, Fences: slices.Clone(fences)}
}

// VersionReference names the version of Key that a committed transaction wrote
// or, if it only read the key, the version that it read.
type VersionReference struct {
	Key         string
	Timestamp   uint64
	Transaction tree.TransactionID
}

// hasVersion reports whether view, however old, has the version that reference
// names: every commit at or below its clock is a version or an intent in it.
func hasVersion(view *partition.View, reference VersionReference) bool {
	return view.Clock >= reference.Timestamp && len(selectIntents(view, keyrange.ForKey(reference.Key))) == 0
}

// GetVersions returns the versions that references name, in parallel. They are
// immutable, so the read advances no clock and needs no validation.
func (r Reader) GetVersions(ctx context.Context, references []VersionReference) ([]tree.Entry, error) {
	entries, freshness := make([]tree.Entry, len(references)), r.Partitions.RequireFresh()
	err := background.RunParallel(ctx, len(references), func(ctx context.Context, index int) error {
		reference := references[index]
		view := r.Partitions.FindCachedHead(ctx, reference.Key)
		if view == nil || !hasVersion(view, reference) {
			var err error
			if view, err = r.Partitions.LoadHead(ctx, reference.Key, freshness); err != nil {
				return err
			}
		}
		return r.Partitions.ReadTrees(ctx, view, reference.Key, func(view *partition.View) (err error) {
			var committed []tree.Entry
			if in := view.FindIntent(reference.Transaction); in != nil {
				committed = in.GetEntries(keyrange.ForKey(reference.Key), reference.Timestamp)
			}
			entries[index], err = r.findVisibleVersion(ctx, view, reference.Key, committed, NewSnapshot(reference.Timestamp))
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return entries, r.loadValues(ctx, entries)
}
