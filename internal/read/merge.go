package read

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// stream yields entries in scan order, from a sorted slice or from a tree.
type stream struct {
	entries   []tree.Entry
	scanner   *tree.Scanner
	isHistory bool

	// current is the next entry if isLoaded, or nil at the end. key is its user key.
	current  *tree.Entry
	key      string
	isLoaded bool
}

func (s *stream) loadNext(reverse bool) (err error) {
	for !s.isLoaded {
		switch {
		case s.scanner != nil:
			if s.current, err = s.scanner.GetNextEntry(); err != nil {
				return err
			}
		case len(s.entries) == 0:
			s.current = nil
		case reverse:
			s.current, s.entries = &s.entries[len(s.entries)-1], s.entries[:len(s.entries)-1]
		default:
			s.current, s.entries = &s.entries[0], s.entries[1:]
		}
		if s.isLoaded = true; s.current != nil {
			if s.key = s.current.Key; s.isHistory {
				s.key, _ = head.ParseHistoryKey(s.current.Key)
			}
		}
	}
	return nil
}

// merger yields, for each key in a range of one head, the newest visible version.
type merger struct {
	// acceptsStubs makes an erased version an entry instead of an error.
	acceptsStubs bool

	streams  []*stream
	reverse  bool
	snapshot *Snapshot // nil: every version is visible.
	// deletions are the visible range deletions.
	deletions head.RangeDeletions
}

// newMerger starts fetching nodes. The caller must call close.
func newMerger(ctx context.Context, source tree.Source, view *partition.View, options tree.ScanOptions, snapshot *Snapshot) *merger {
	m := &merger{reverse: options.Reverse, snapshot: snapshot, deletions: selectVisibleDeletions(view.RangeDeletions, snapshot)}
	if snapshot != nil {
		options.Window.EndTimestamp = snapshot.MaxTimestamp + 1
	}
	m.streams = []*stream{
		{entries: tree.SelectEntries(view.Live, options.Keys)},
		{scanner: tree.NewScanner(ctx, source, view.LiveRoot, options)},
	}
	if snapshot != nil && snapshot.StableTimestamp < view.MaxCommitTimestamp {
		// Only a version that was replaced after the snapshot can be visible in the history.
		options.Keys = head.GetHistoryRange(options.Keys)
		options.Window.MinTimestamp = snapshot.StableTimestamp + 1
		m.streams = append(m.streams,
			&stream{entries: tree.SelectEntries(view.History, options.Keys), isHistory: true},
			&stream{scanner: tree.NewScanner(ctx, source, view.HistoryRoot, options), isHistory: true})
	}
	return m
}

// newVersionMerger returns the streams of all stored versions in segment. The caller must call closeScanners.
func newVersionMerger(ctx context.Context, source tree.Source, segment partition.Segment, historyKeys keyrange.Range, options tree.ScanOptions) *merger {
	view, historyOptions := segment.View, options
	options.Keys, historyOptions.Keys = segment.Keys, historyKeys
	return &merger{streams: []*stream{
		{entries: tree.SelectEntries(view.Live, segment.Keys)},
		{scanner: tree.NewScanner(ctx, source, view.LiveRoot, options)},
		{entries: tree.SelectEntries(view.History, historyKeys), isHistory: true},
		{scanner: tree.NewScanner(ctx, source, view.HistoryRoot, historyOptions), isHistory: true},
	}}
}

// addEntries adds the versions of committed intents.
func (m *merger) addEntries(entries []tree.Entry) {
	if len(entries) > 0 {
		head.SortEntries(entries)
		m.streams = append(m.streams, &stream{entries: entries})
	}
}

func (m *merger) closeScanners() {
	for _, s := range m.streams {
		if s.scanner != nil {
			s.scanner.Close()
		}
	}
}

// getNextEntry returns the next key that has a value. found is false at the end.
func (m *merger) getNextEntry() (entry tree.Entry, found bool, err error) {
	for {
		var first *stream
		for _, s := range m.streams {
			if err := s.loadNext(m.reverse); err != nil {
				return entry, false, err
			}
			if s.current != nil && (first == nil || s.key != first.key && (s.key < first.key) != m.reverse) {
				first = s
			}
		}
		if first == nil {
			return entry, false, nil
		}
		if entry, found, err = m.takeNewestVersion(first.key); err != nil || found && !entry.IsTombstone() {
			return entry, found, err
		}
	}
}

func (m *merger) takeNewestVersion(key string) (newest tree.Entry, found bool, err error) {
	for _, s := range m.streams {
		for s.current != nil && s.key == key {
			if m.isVisible(s) && (!found || s.current.Timestamp > newest.Timestamp) {
				newest, found = *s.current, true
			}
			s.isLoaded = false
			if err := s.loadNext(m.reverse); err != nil {
				return newest, false, err
			}
		}
	}
	if newest.Key = key; len(m.deletions) > 0 {
		newest = m.deletions.ApplyDeletions(newest)
	}
	if m.acceptsStubs {
		return newest, found, nil
	}
	return newest, found, checkNotErased(&newest)
}

func (m *merger) isVisible(s *stream) bool {
	// A commit record has no EndTimestamp, so this excludes it too.
	return m.snapshot == nil || m.snapshot.includesVersion(s.current) && (!s.isHistory || s.current.EndTimestamp > m.snapshot.StableTimestamp)
}

// Snapshot is a state of the database that stays readable forever.
type Snapshot struct {
	Timestamp uint64
	// Excluded lists attempts that had not committed when the snapshot opened, and
	// may commit at or below Timestamp. Nothing at or below StableTimestamp is excluded.
	Excluded        []tree.TransactionID
	StableTimestamp uint64
	// Included lists the snapshot's commits above Timestamp. None is above MaxTimestamp.
	Included     []tree.TransactionID
	MaxTimestamp uint64
	// isCheckpoint means that the snapshot stands for the current state of a standby.
	isCheckpoint bool
}

// NewSnapshot returns the snapshot of all commits at or below timestamp.
func NewSnapshot(timestamp uint64) *Snapshot {
	return &Snapshot{Timestamp: timestamp, StableTimestamp: timestamp, MaxTimestamp: timestamp}
}

func (s *Snapshot) includesCommit(id tree.TransactionID, timestamp uint64) bool {
	if timestamp > s.Timestamp {
		return slices.Contains(s.Included, id)
	}
	return !slices.Contains(s.Excluded, id)
}

func (s *Snapshot) includesVersion(entry *tree.Entry) bool {
	return s.includesCommit(entry.Transaction, entry.Timestamp)
}

// selectIntents returns the intents of view that write in keys.
func selectIntents(view *partition.View, keys keyrange.Range) (intents []*head.Intent) {
	for index := range view.Intents {
		if in := &view.Intents[index]; in.HasWriteIn(keys) {
			intents = append(intents, in)
		}
	}
	return intents
}
