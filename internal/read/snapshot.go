package read

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// FindMaxCommitTimestamp returns a timestamp at or above every commit in segment, intents included.
func (r Reader) FindMaxCommitTimestamp(ctx context.Context, segment partition.Segment) (uint64, error) {
	intents := selectIntents(segment.View, segment.Keys)
	timestamps := make([]uint64, len(intents), len(intents)+1)
	err := background.RunParallel(ctx, len(intents), func(ctx context.Context, index int) error {
		status, err := r.Resolver.GetStatus(ctx, segment.View, &intents[index].Owner)
		if status.State == head.StateCommitted {
			timestamps[index] = status.Timestamp
		}
		if !errors.Is(err, partition.ErrIntentOutdated) {
			return err
		}
		current, err := r.Partitions.LoadRange(ctx, segment.Keys, r.Partitions.RequireFresh())
		for _, part := range current {
			timestamps[index] = max(timestamps[index], part.View.MaxCommitTimestamp)
		}
		return err
	})
	return slices.Max(append(timestamps, segment.View.MaxCommitTimestamp)), err
}

// loadSnapshotView returns a view whose clock has reached the snapshot, so that
// each commit in the snapshot is a version or an intent in it.
func (s *Session) loadSnapshotView(ctx context.Context, extent head.Extent, freshness partition.Freshness) (*partition.View, error) {
	if s.reader.isStandby() {
		return s.loadStandbyView(ctx, extent)
	}
	r, timestamp, position := s.reader, s.snapshot.Timestamp, partition.GetFirstPosition(extent)
	freshness.MaxAge = cmp.Or(freshness.MaxAge, r.Settings.ReclaimDelay) // An erasure waits that long for cached versions to age.
	view, err := r.loadExtent(ctx, extent, freshness)
	for err == nil && view.Clock < timestamp {
		if view, err = r.Partitions.AdvanceClock(ctx, view, view.Keys.Start, timestamp); err == nil && !position.IsIn(view.Keys) {
			view, err = r.Partitions.LoadHeadAt(ctx, position, r.Partitions.RequireFresh())
		}
	}
	return view, err
}

// OpenSnapshot returns a snapshot in timestamp order that has every commit in
// keys that was acknowledged before the call, and none that starts after it. It
// follows only the dependencies of the commits in between: a state for the application needs SelectPresent.
func (r Reader) OpenSnapshot(ctx context.Context, keys keyrange.Range, freshness partition.Freshness) (*Snapshot, error) {
	if r.isStandby() {
		options, err := r.SelectCheckpoint(ctx, Options{})
		return options.AsOf, err
	}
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
		return r.advanceClocks(ctx, segments[index], snapshot.Timestamp, func(partition.Segment) error { return nil })
	})
	return snapshot, err
}

// advanceClocks raises the clock of each head that owns a part of segment now, and passes that part to visit.
func (r Reader) advanceClocks(ctx context.Context, segment partition.Segment, timestamp uint64, visit func(partition.Segment) error) (err error) {
	for rest, view := segment.Keys, segment.View; ; {
		if view, err = r.Partitions.AdvanceClock(ctx, view, rest.Start, timestamp); err != nil {
			return err
		}
		err = r.Partitions.ReadTrees(ctx, view, rest.Start, func(current *partition.View) error {
			view = current
			return visit(partition.Segment{Keys: rest.IntersectRange(view.Keys), View: view})
		})
		if err != nil || view.Keys.ContainsRange(rest) {
			return err
		}
		rest.Start = view.Keys.End
		if view, err = r.Partitions.LoadHead(ctx, rest.Start, r.Partitions.RequireFresh()); err != nil {
			return err
		}
	}
}

// NewSnapshotSession returns a session that reads at snapshot.
func (r Reader) NewSnapshotSession(snapshot *Snapshot, fences []head.Fence) *Session {
	s := &Session{reader: r, isReadOnly: true, snapshot: snapshot, Fences: slices.Clone(fences)}
	if snapshot != nil && len(snapshot.Included) > 0 {
		// The clock of a cached head does not tell whether that has those intents.
		s.freshness = r.Partitions.RequireFresh()
	}
	return s
}

// VersionReference names the version of Key at Timestamp, up to which no write of Key is
// pending. Transaction, if set, has committed at Timestamp.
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

// listReferencedWrites returns the versions up to reference that the intents of view hold.
func (r Reader) listReferencedWrites(ctx context.Context, view *partition.View, reference VersionReference) (committed []tree.Entry, err error) {
	keys := keyrange.ForKey(reference.Key)
	for _, in := range selectIntents(view, keys) {
		var status head.Status
		if in.ID == reference.Transaction {
			status.State, status.Timestamp = head.StateCommitted, reference.Timestamp
		} else if in.MinTimestamp <= reference.Timestamp {
			if status, err = r.Resolver.GetStatus(ctx, view, &in.Owner); err != nil {
				return nil, err
			}
		}
		if status.State == head.StateCommitted && status.Timestamp <= reference.Timestamp {
			committed = append(committed, in.GetEntries(keys, status.Timestamp)...)
		}
	}
	return committed, nil
}

// GetVersions returns the versions that references name, in parallel. They are
// immutable, so the read advances no clock and needs no validation.
func (r Reader) GetVersions(ctx context.Context, references []VersionReference) ([]tree.Entry, error) {
	entries, freshness := make([]tree.Entry, len(references)), r.Partitions.RequireFresh()
	err := background.RunInterleaved(ctx, len(references), func(ctx context.Context, index int) error {
		reference := references[index]
		extent := head.Extent{Keys: keyrange.ForKey(reference.Key), Count: 1}
		view, err := r.Partitions.LoadExtent(ctx, extent, partition.Freshness{})
		if err == nil && (!hasVersion(view, reference) || r.isStandby()) {
			view, err = r.Partitions.LoadExtent(ctx, extent, freshness)
		}
		if err != nil {
			return err
		}
		return r.Partitions.ReadTrees(ctx, view, reference.Key, func(view *partition.View) (err error) {
			committed, err := r.listReferencedWrites(ctx, view, reference)
			if err != nil {
				return err
			}
			entries[index], err = r.findVisibleVersion(ctx, view, reference.Key, committed, NewSnapshot(reference.Timestamp))
			if len(references) > maxRetainedNodeCount {
				entries[index].DetachFromNode()
			}
			if err == nil && entries[index].IsTombstone() && reference.Timestamp < view.HistoryFloors.GetRemovalTimestamp(reference.Key, head.RemovalTrimmed) {
				return newErasedError(&tree.Entry{Timestamp: reference.Timestamp})
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return entries, r.loadValues(ctx, entries)
}
