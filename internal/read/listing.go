package read

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// MaxStrictPartitionCount is the most partitions of a strictly serializable listing.
// A wider one reads at SelectPresent, because its barriers would stop too many writers.
const MaxStrictPartitionCount = 64

const (
	// maxListedCount is the length of a snapshot's lists from which it spends PUTs to shorten them.
	maxListedCount = 32
	// maxExcludedCount keeps a cursor within the limit of codec.OpenText.
	maxExcludedCount = 256
)

// OpenListing returns the snapshot of a listing of scan. Up to MaxStrictPartitionCount partitions,
// it has the state of scan.Keys at one instant during the call. It is not valid for other keys.
func (r Reader) OpenListing(ctx context.Context, scan Scan, options Options) (*Snapshot, error) {
	s, err := r.openListingSession(ctx, scan, options)
	if err != nil {
		return nil, err
	}
	return s.snapshot, nil
}

// openListingSession returns a session at the snapshot of OpenListing.
func (r Reader) openListingSession(ctx context.Context, scan Scan, options Options) (*Session, error) {
	options, err := r.SelectCheckpoint(ctx, options)
	if err != nil {
		return nil, err
	}
	for {
		if s, err := r.tryOpenListingSession(ctx, scan, options); !errors.Is(err, partition.ErrIntentOutdated) {
			return s, err
		}
		options.MaxStaleness, options.Freshness = 0, r.Partitions.RequireFresh()
	}
}

func (r Reader) tryOpenListingSession(ctx context.Context, scan Scan, options Options) (*Session, error) {
	if options.AsOf != nil {
		return r.NewSnapshotSession(options.AsOf, options.Fences), nil
	}
	s := r.newReadOnlySession(r.getFreshness(options), options)
	segments, err := r.loadSegments(ctx, scan, s.freshness)
	if err != nil {
		return nil, err
	}
	if countHeads(segments) > MaxStrictPartitionCount {
		timestamp, err := r.SelectPresent(ctx, keyrange.Set{scan.Keys}, options.MinTimestamp)
		return r.NewSnapshotSession(NewSnapshot(timestamp), options.Fences), err
	}
	if len(segments) == 1 && scan.Limit > 0 && len(selectIntents(segments[0].View, scan.Keys)) > 0 {
		// Fetch the page's nodes beside the status lookups.
		r.Partitions.Prefetcher.StartPrefetch(ctx, func(ctx context.Context) error { return r.fetchNodes(ctx, segments[0].View, scan) })
	}
	for _, segment := range segments {
		r.startPushingAppends(ctx, segment)
	}
	if err := s.pinSegments(ctx, segments); err != nil {
		return nil, err
	}
	if len(s.pins) == 0 || len(s.pins) == 1 && len(s.pins[0].observed) == 0 {
		// The instant is that of the only GET.
		if err := (snapshotSearch{s}).fixSnapshot(ctx); !errors.Is(err, errChanged) {
			return s, err
		}
	}
	snapshotSearch{s}.startAdvancingIdleClocks(ctx)
	r.Partitions.Maintenance.Layout.RecordRangeRead(scan.Keys) // The cut covers more than the first page.
	err = r.newCutSearch(ctx, s, options).readAtCut(ctx, func(atCut *Session) error {
		s = atCut
		segments, _ := s.cut.findSegments([]keyrange.Range{scan.Keys})
		if err := s.pinSegments(ctx, segments); err != nil {
			return err
		}
		if err := s.checkCut(ctx); err != nil {
			return err
		}
		return (snapshotSearch{s}).fixSnapshot(ctx)
	})
	return s, err
}

// loadSegments is LoadRange that accepts a partial view if one head owns all keys of scan.
func (r Reader) loadSegments(ctx context.Context, scan Scan, freshness partition.Freshness) ([]partition.Segment, error) {
	if !scan.Keys.IsEmpty() && len(r.Partitions.Directory.ListNextStarts(scan.Keys, false, 1)) == 0 {
		if view, err := r.loadExtent(ctx, scan.getExtent(), freshness); err != nil || view.Keys.ContainsRange(scan.Keys) {
			return []partition.Segment{{Keys: scan.Keys, View: view}}, err
		}
	}
	return r.Partitions.LoadRange(ctx, scan.Keys, freshness)
}

func countHeads(segments []partition.Segment) (count int) {
	for index, segment := range segments {
		if index == 0 || segment.View.Keys.Start != segments[index-1].View.Keys.Start {
			count++
		}
	}
	return count
}

// exclusion is a transaction that a snapshot lacks, and that may commit at or below its timestamp.
type exclusion struct {
	// attempt has only an ID if the transaction was found as a version or a range deletion.
	attempt      head.Attempt
	minTimestamp uint64
}

// snapshotSearch selects the snapshot in which the further pages of a listing continue the reads of its session.
type snapshotSearch struct{ *Session }

// fixSnapshot gives the session a snapshot that has, in the ranges that the session has read,
// exactly the commits that it has seen. It selects the same ones from every later revision.
func (s snapshotSearch) fixSnapshot(ctx context.Context) error {
	if err := s.sealAppends(ctx); err != nil {
		return err
	}
	snapshot := s.coverCommits(ctx)
	groups := make([][]exclusion, len(s.pins))
	err := background.RunParallel(ctx, len(s.pins), func(ctx context.Context, index int) (err error) {
		groups[index], err = s.listExclusions(ctx, s.pins[index], snapshot.Timestamp)
		return err
	})
	exclusions, floor := slices.Concat(groups...), s.getReadFloor()
	// The intent in an idle head may commit below the floor of another, where the snapshot would not be readable.
	isBelowFloor := func(excluded exclusion) bool { return excluded.minTimestamp <= floor }
	if err == nil && (len(exclusions) > maxListedCount || slices.ContainsFunc(exclusions, isBelowFloor)) {
		exclusions, err = s.pushExclusions(ctx, exclusions, snapshot.Timestamp)
	}
	if err != nil {
		return err
	}
	for _, excluded := range exclusions {
		snapshot.Excluded = addID(snapshot.Excluded, excluded.attempt.ID)
		snapshot.StableTimestamp = min(snapshot.StableTimestamp, excluded.minTimestamp-1)
	}
	if len(snapshot.Excluded) > maxExcludedCount || slices.ContainsFunc(exclusions, isBelowFloor) {
		return errChanged
	}
	s.snapshot = snapshot
	return nil
}

// getReadFloor returns the highest history floor of the ranges that the session has read.
func (s snapshotSearch) getReadFloor() (floor uint64) {
	for _, p := range s.pins {
		for _, keys := range p.reads {
			floor = max(floor, p.view.HistoryFloors.GetMinTimestamp(keys, head.FloorFilter{IncludesRecords: true}))
		}
	}
	return floor
}

func addID(ids []tree.TransactionID, id tree.TransactionID) []tree.TransactionID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

// coverCommits returns a snapshot with every commit that the session has seen. It names the commits above
// its timestamp, so that it needs no PUT in one head, and none in several heads that are all being written.
func (s snapshotSearch) coverCommits(ctx context.Context) (snapshot *Snapshot) {
	lowest, highest := s.getTimestampBounds()
	if snapshot, err := s.listCommitsAbove(ctx, lowest); err == nil && len(snapshot.Included) <= maxListedCount {
		return snapshot
	}
	if snapshot = s.listIntentsAbove(highest); len(snapshot.Included) > maxListedCount {
		return NewSnapshot(snapshot.MaxTimestamp)
	}
	return snapshot
}

// getTimestampBounds returns the timestamps that a snapshot of the session can have. No version in its
// heads is above highest. lowest is the lowest of their clocks that is recent and not below a history floor.
func (s snapshotSearch) getTimestampBounds() (lowest, highest uint64) {
	pins := slices.DeleteFunc(slices.Clone(s.pins), func(p *pin) bool { return len(p.reads) == 0 }) // An anchor may be only a status object.
	highest, limit := s.minTimestamp, s.minTimestamp
	for _, p := range pins {
		highest = max(highest, p.view.MaxCommitTimestamp)
		limit = max(limit, p.view.GetOmittedCommitBound(), p.view.HistoryFloors.GetMinTimestamp(p.view.Keys, head.FloorFilter{IncludesRecords: true}))
	}
	lowest, maxAge := highest, uint64(s.reader.Store.GetDelay(policy.RecentCommitAge).Microseconds())
	for _, p := range pins {
		if clock := p.view.Clock; clock >= limit && clock+maxAge >= highest {
			lowest = min(lowest, clock)
		}
	}
	return lowest, highest
}

// startAdvancingIdleClocks starts the PUTs that fixSnapshot will need, so that they overlap the search for a cut. No result depends on them.
func (s snapshotSearch) startAdvancingIdleClocks(ctx context.Context) {
	timestamp, _ := s.getTimestampBounds()
	for _, p := range s.pins {
		s.reader.Partitions.Prefetcher.StartAdvancingClock(ctx, p.view, timestamp)
	}
}

// listIntentsAbove returns the snapshot at timestamp that includes the committed intents that the session has seen.
func (s snapshotSearch) listIntentsAbove(timestamp uint64) *Snapshot {
	snapshot := NewSnapshot(timestamp)
	for _, p := range s.pins {
		for _, id := range p.observed {
			snapshot.includeCommit(id, p.statuses[id].Timestamp)
		}
	}
	return snapshot
}

// listCommitsAbove is listIntentsAbove that includes the versions and range deletions too.
func (s snapshotSearch) listCommitsAbove(ctx context.Context, timestamp uint64) (*Snapshot, error) {
	var mutex sync.Mutex
	snapshot := s.listIntentsAbove(timestamp)
	includeCommit := func(id tree.TransactionID, committedAt uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		snapshot.includeCommit(id, committedAt)
	}
	return snapshot, background.RunParallel(ctx, len(s.pins), func(ctx context.Context, index int) (err error) {
		p := s.pins[index]
		for _, keys := range p.getRanges() {
			err = errors.Join(err, s.visitCommitsBetween(ctx, partition.Segment{Keys: keys, View: p.view}, timestamp, p.view.MaxCommitTimestamp, includeCommit))
		}
		return err
	})
}

func (s *Snapshot) includeCommit(id tree.TransactionID, timestamp uint64) {
	if timestamp > s.Timestamp {
		s.Included, s.MaxTimestamp = addID(s.Included, id), max(s.MaxTimestamp, timestamp)
	}
}

// listExclusions advances the clocks of p's reads to timestamp. It returns the writers
// there that p lacks, or has as pending, and that those clocks do not keep above timestamp.
func (s snapshotSearch) listExclusions(ctx context.Context, p *pin, timestamp uint64) (exclusions []exclusion, err error) {
	addSegment := func(segment partition.Segment) error {
		for _, in := range selectIntents(segment.View, segment.Keys) {
			if in.MinTimestamp <= timestamp && p.statuses[in.ID].State == head.StatePending {
				exclusions = append(exclusions, exclusion{in.Attempt, in.MinTimestamp})
			}
		}
		// A commit that is not a version, a range deletion or an intent in p is above p's clock.
		return s.visitCommitsBetween(ctx, segment, p.view.Clock, timestamp, func(id tree.TransactionID, committedAt uint64) {
			if !slices.Contains(p.observed, id) {
				exclusions = append(exclusions, exclusion{head.Attempt{ID: id}, committedAt})
			}
		})
	}
	for _, keys := range p.getRanges() {
		pinned := partition.Segment{Keys: keys, View: p.view}
		if err = addSegment(pinned); err == nil && p.view.Clock < timestamp {
			err = s.reader.advanceClocks(ctx, pinned, timestamp, addSegment)
		}
		if err != nil {
			return nil, err
		}
	}
	return exclusions, nil
}

// visitCommitsBetween calls visit for each version and range deletion in segment with a timestamp in (lower, upper].
func (s snapshotSearch) visitCommitsBetween(ctx context.Context, segment partition.Segment, lower, upper uint64, visit func(id tree.TransactionID, timestamp uint64)) error {
	view, historyKeys := segment.View, head.GetHistoryRange(segment.Keys)
	if view.MaxCommitTimestamp <= lower {
		return nil
	}
	for _, deletion := range view.RangeDeletions {
		if deletion.Timestamp > lower && deletion.Timestamp <= upper && deletion.Keys.OverlapsRange(segment.Keys) {
			visit(deletion.Transaction, deletion.Timestamp)
		}
	}
	window := tree.Window{MinTimestamp: lower + 1, EndTimestamp: upper + 1}
	sources := newVersionMerger(ctx, s.reader.Partitions.Objects, segment, historyKeys, tree.ScanOptions{Window: window})
	defer sources.closeScanners()
	for _, source := range sources.streams {
		for {
			if err := source.loadNextVersion(); err != nil {
				return err
			}
			if source.current == nil {
				break
			}
			if source.current.Timestamp > lower && source.current.Timestamp <= upper {
				visit(source.current.Transaction, source.current.Timestamp)
			}
			source.isLoaded = false
		}
	}
	return nil
}

// pushExclusions pushes the pending attempts past timestamp, and returns the exclusions that remain necessary.
func (s snapshotSearch) pushExclusions(ctx context.Context, exclusions []exclusion, timestamp uint64) ([]exclusion, error) {
	err := background.RunParallel(ctx, len(exclusions), func(ctx context.Context, index int) error {
		excluded := &exclusions[index]
		if excluded.attempt.PrimaryKey == "" {
			return nil
		}
		status, err := s.reader.Resolver.PushAttempt(ctx, excluded.attempt, timestamp)
		if status.IsPresumed {
			return nil // It may have committed, so it stays in the list.
		}
		if status.State != head.StateCommitted || status.Timestamp > timestamp {
			excluded.minTimestamp = timestamp + 1
		}
		return err
	})
	return slices.DeleteFunc(exclusions, func(excluded exclusion) bool { return excluded.minTimestamp > timestamp }), err
}
