package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// gapFlags mark the entry with which a history starts if earlier versions may have been removed. No stored entry has both.
const gapFlags = tree.FlagTombstone | head.FlagErased

// HasValue reports whether entry is neither a tombstone nor a stub.
func HasValue(entry *tree.Entry) bool { return entry.Flags&(tree.FlagTombstone|head.FlagErased) == 0 }

// DescribeRemoval returns the ledger.Removal of an entry of a history.
func DescribeRemoval(entry *tree.Entry) string {
	switch {
	case entry.Flags&gapFlags == gapFlags:
		return "gap"
	case entry.Flags&head.FlagErased != 0:
		return "erased"
	case entry.Flags&head.FlagExpired != 0:
		return "expired"
	}
	return ""
}

// checkNotErased returns ErrHistoryUnavailable if version, which a read would return, is a stub.
func checkNotErased(version *tree.Entry) error {
	if version.Flags&head.FlagErased == 0 {
		return nil
	}
	return newErasedError(version)
}

// ErrVersionErased is the ErrHistoryUnavailable of a read that needs the value of a stub.
var ErrVersionErased = fmt.Errorf("%w: a version has been erased", failure.ErrHistoryUnavailable)

func newErasedError(version *tree.Entry) error {
	return fmt.Errorf("%w: its timestamp is %d", ErrVersionErased, version.Timestamp)
}

// loadExternalValue replaces the reference in version with its value. If that was reclaimed, it tells a purge from corruption.
// After a purge it makes version a stub, or loads the manifest that has replaced it.
func (r Reader) loadExternalValue(ctx context.Context, version *tree.Entry) error {
	reference := version.Value
	value, valueErr := r.ValueBudget.getValue(reference, func() (string, error) { return r.Partitions.Objects.GetValue(ctx, version) })
	if version.Value, version.Flags = value, version.Flags&^tree.FlagExternal; !errors.Is(valueErr, head.ErrValueReclaimed) {
		return valueErr
	}
	// A purge reclaims a value only after the head has stopped referring to it.
	s, storedReference := r.NewSnapshotSession(nil, nil), ""
	s.freshness = r.Partitions.RequireFresh()
	err := s.usePin(ctx, head.Extent{Keys: keyrange.ForKey(version.Key)}, func(p *pin) error {
		return s.visitHistory(ctx, p, HistoryScan{Key: version.Key, Reverse: true, After: version.Timestamp + 1, Limit: 1}, func(stored tree.Entry) bool {
			if storedReference = ""; stored.Timestamp == version.Timestamp && stored.Flags&tree.FlagExternal != 0 {
				storedReference = stored.Value
			}
			return false
		})
	})
	switch {
	case err != nil || storedReference == reference:
		return cmp.Or(err, valueErr)
	case storedReference != "":
		version.Value, version.Flags = storedReference, version.Flags|tree.FlagExternal
		return r.loadExternalValue(ctx, version)
	}
	version.Flags = head.FlagErased
	return nil
}

// selectVisibleDeletions returns the deletions that are in snapshot, which may be nil.
func selectVisibleDeletions(deletions head.RangeDeletions, snapshot *Snapshot) head.RangeDeletions {
	if snapshot == nil || len(deletions) == 0 {
		return deletions
	}
	return slices.DeleteFunc(slices.Clone(deletions), func(d head.RangeDeletion) bool { return !snapshot.includesCommit(d.Transaction, d.Timestamp) })
}

// getDeletions returns the visible range deletions of p. It is complete for the keys that getCommittedEntries has covered.
func (s *Session) getDeletions(p *pin) head.RangeDeletions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deletions := p.view.RangeDeletions
	for _, id := range p.observed {
		if in := p.view.FindIntent(id); in != nil {
			deletions = deletions.AppendDeletions(in.Writes, p.statuses[id], 0)
		}
	}
	return selectVisibleDeletions(deletions, s.snapshot)
}

// addRangeTombstones adds to versions, which include those of committed intents, the tombstones of key that p's range deletions stand for.
func (s *Session) addRangeTombstones(ctx context.Context, p *pin, key string, versions []tree.Entry) ([]tree.Entry, error) {
	deletions := s.getDeletions(p)
	for _, d := range deletions {
		if !d.ContainsKey(key) || slices.ContainsFunc(versions, func(version tree.Entry) bool { return version.Timestamp == d.Timestamp }) {
			continue
		}
		stored := newMerger(ctx, s.reader.Partitions.Objects, p.view, tree.ScanOptions{Keys: keyrange.ForKey(key), ExpectedCount: 1}, NewSnapshot(d.Timestamp))
		stored.deletions = nil
		value, found, err := stored.getNextEntry()
		if stored.closeScanners(); err != nil {
			return nil, err
		}
		if tombstone, isDeleted := deletions.FindTombstone(&value); found && isDeleted && tombstone.Timestamp == d.Timestamp {
			versions = append(versions, tombstone)
		}
	}
	return versions, nil
}

// findHistoryGap returns the entry that precedes the oldest version of key, if earlier ones may have been removed.
func (s *Session) findHistoryGap(ctx context.Context, p *pin, key string) ([]tree.Entry, error) {
	gap := tree.Entry{Key: key, Timestamp: p.view.HistoryFloors.GetRemovalTimestamp(key, head.RemovalNone), Flags: gapFlags}
	if gap.Timestamp == 0 {
		return nil, nil
	}
	err := s.visitHistory(ctx, p, HistoryScan{Key: key, Limit: 1}, func(oldest tree.Entry) bool {
		gap.Timestamp = min(gap.Timestamp, oldest.Timestamp-1)
		return false
	})
	return []tree.Entry{gap}, err
}
