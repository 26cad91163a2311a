package removal

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// pendingSearch reads the history up to timestamp for a pending key of a Deletion.
type pendingSearch struct {
	reader                    read.Reader
	startTimestamp, timestamp uint64

	pendingKey string
	// The remaining fields are complete only if no key is pending. maxDeletionTimestamp is when the last one was deleted.
	maxDeletionTimestamp uint64
	// minCreationTimestamp is the earliest time since which a key has had a value without interruption, or 0.
	minCreationTimestamp uint64
	// isTrimmed means that a retention policy may have removed versions that were current after startTimestamp.
	isTrimmed bool
}

func (d *Deletion) newSearch(timestamp uint64) *pendingSearch {
	return &pendingSearch{reader: d.remover.getRemnantReader(), startTimestamp: d.startTimestamp, timestamp: timestamp}
}

// hasAmbiguousValue reports whether a current value may precede the deletion of all pending keys. It may then be a copy of one.
func (s *pendingSearch) hasAmbiguousValue() bool {
	return s.minCreationTimestamp != 0 && (s.isTrimmed || s.minCreationTimestamp <= s.maxDeletionTimestamp)
}

// scanValues searches those of keys that have no version after startTimestamp.
func (s *pendingSearch) scanValues(ctx context.Context, keys keyrange.Range) error {
	return s.reader.ScanEntries(read.WithoutValues(ctx), read.Scan{Keys: keys, IncludesRecords: true}, read.Options{AsOf: read.NewSnapshot(s.timestamp)}, func(value tree.Entry) bool {
		if value.Timestamp <= s.startTimestamp {
			s.pendingKey = value.Key
		}
		return s.pendingKey == ""
	})
}

// keyChanges summarizes the versions of key after startTimestamp.
type keyChanges struct {
	key string
	// deletionTimestamp is that of the first tombstone, and creationTimestamp that of the first value after the last one. Each may be 0.
	deletionTimestamp, creationTimestamp uint64
}

// scanChanges searches those of keys that have a version after startTimestamp.
func (s *pendingSearch) scanChanges(ctx context.Context, keys keyrange.Range) (err error) {
	var changes keyChanges
	atStart := s.reader.NewSnapshotSession(read.NewSnapshot(s.startTimestamp), nil)
	_, _, scanErr := s.reader.ScanVersionsAfter(read.WithoutValues(ctx), keys, s.startTimestamp, s.timestamp, func(version tree.Entry) bool {
		if version.Key != changes.key {
			err, changes = s.addKey(ctx, atStart, changes), keyChanges{key: version.Key}
		}
		switch {
		case version.Timestamp <= s.startTimestamp:
		case version.IsTombstone():
			changes.deletionTimestamp, changes.creationTimestamp = cmp.Or(changes.deletionTimestamp, version.Timestamp), 0
		default:
			changes.creationTimestamp = cmp.Or(changes.creationTimestamp, version.Timestamp)
		}
		return err == nil && s.pendingKey == ""
	})
	if err = cmp.Or(scanErr, err); err == nil && s.pendingKey == "" {
		err = s.addKey(ctx, atStart, changes)
	}
	if err != nil || s.pendingKey != "" || changes.key == "" {
		return err
	}
	return s.checkFloors(ctx, keys)
}

func (s *pendingSearch) addKey(ctx context.Context, atStart *read.Session, changes keyChanges) error {
	if changes.creationTimestamp != 0 {
		s.minCreationTimestamp = min(cmp.Or(s.minCreationTimestamp, changes.creationTimestamp), changes.creationTimestamp)
	}
	isUndeleted := changes.deletionTimestamp == 0 && changes.creationTimestamp != 0
	if !isUndeleted && changes.deletionTimestamp <= s.maxDeletionTimestamp {
		return nil
	}
	values, err := atStart.GetRange(ctx, newFirstValueScan(keyrange.ForKey(changes.key)))
	switch {
	case len(values) == 0:
	case isUndeleted:
		s.pendingKey = changes.key
	default:
		s.maxDeletionTimestamp = changes.deletionTimestamp
	}
	return err
}

// checkFloors sets isTrimmed. It follows the reads of the versions, because a pass may overtake any of those.
func (s *pendingSearch) checkFloors(ctx context.Context, keys keyrange.Range) error {
	segments, err := s.reader.Partitions.LoadRange(ctx, keys, s.reader.Partitions.RequireFresh())
	for _, segment := range segments {
		s.isTrimmed = s.isTrimmed || slices.ContainsFunc(segment.View.HistoryFloors, func(floor head.HistoryFloor) bool {
			return floor.Timestamp > s.startTimestamp && !floor.IsErasure() && floor.OverlapsRange(segment.Keys)
		})
	}
	return err
}
