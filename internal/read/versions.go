package read

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// ScanVersions passes every version in keys up to timestamp to yield, deletions
// included, by key and then oldest first. Its memory is bounded. It returns the floors
// below which versions may be missing.
func (r Reader) ScanVersions(ctx context.Context, keys keyrange.Range, timestamp uint64, yield func(tree.Entry) bool) (head.HistoryFloors, error) {
	floors, _, err := r.ScanVersionsAfter(ctx, keys, 0, timestamp, yield)
	return floors, err
}

// ScanVersionsAfter is ScanVersions that skips the versions up to after, and the subtrees that have no others. gaps are the floors
// above after, restricted to the keys that were read under them. Their changes may be incomplete, so it skips none of their versions.
func (r Reader) ScanVersionsAfter(ctx context.Context, keys keyrange.Range, after, timestamp uint64, yield func(tree.Entry) bool) (_ head.HistoryFloors, gaps []head.HistoryFloor, err error) {
	report, err := r.RunVersionScan(ctx, VersionScan{Keys: keys, After: after, Timestamp: timestamp}, yield)
	return report.Floors, report.Gaps, err
}

// VersionScan has the arguments of ScanVersionsAfter, and further keys that it treats as gaps.
type VersionScan struct {
	Keys             keyrange.Range
	After, Timestamp uint64
	// RepeatedKeys are the IncompleteKeys of the scan that ended at After.
	RepeatedKeys []string
	// RepeatedFloors are gaps at any timestamp.
	RepeatedFloors []head.HistoryFloor
	// RepeatsWideErasures adds the keys of the floors with IsWideErasure at any timestamp. Such a
	// floor says neither which keys have lost their versions, nor whether that happened after After.
	RepeatsWideErasures bool
	// CheckView, if set, receives each view before it is read. No floor is then a gap: the caller judges what the view may lack.
	CheckView func(*partition.View) error
}

// VersionScanReport says what a VersionScan may lack.
type VersionScanReport struct {
	Floors head.HistoryFloors
	Gaps   []head.HistoryFloor
	// IncompleteKeys came under a floor after some of their versions had been passed or skipped. Any of their versions may be missing.
	IncompleteKeys []string
}

// RunVersionScan is the general form of ScanVersionsAfter.
func (r Reader) RunVersionScan(ctx context.Context, scan VersionScan, yield func(tree.Entry) bool) (_ VersionScanReport, err error) {
	values := &batcher{reader: r, yield: yield, isHistory: true}
	walk := &versionWalk{rangeWalk: rangeWalk{rest: Scan{Keys: scan.Keys}, isDone: scan.Keys.IsEmpty()}, after: scan.After, repeatsWideErasures: scan.RepeatsWideErasures, checkView: scan.CheckView}
	walk.pendingGaps = walk.pendingGaps.AddFloors(scan.RepeatedFloors...)
	for _, key := range scan.RepeatedKeys {
		walk.pendingGaps = walk.pendingGaps.AddFloors(head.HistoryFloor{Keys: keyrange.ForKey(key), Timestamp: scan.After})
	}
	buffer := &keyBuffer{walk: walk, yield: func(entry tree.Entry) bool { return walk.skipsVersion(&entry) || values.addEntry(ctx, entry) }}
	walk.visit = buffer.addVersion
	for !walk.isDone && err == nil {
		// A session per head keeps no head after the walk has left it.
		walk.session = r.NewSnapshotSession(NewSnapshot(scan.Timestamp), nil)
		walk.session.includesRecords = true
		err = walk.session.usePinAt(ctx, walk.getExtent, func(p *pin) error { return buffer.finishPin(walk.visitVersions(ctx, p)) })
	}
	return VersionScanReport{walk.floors, walk.allGaps, slices.Compact(walk.incompleteKeys)}, values.finishStream(ctx, err)
}

// keyBuffer holds back the versions of the key that a versionWalk has reached, up to scanBatchSize of them. If the
// pin fails, the next one starts that key again. A purge in between then cannot leave a gap in the key's history.
type keyBuffer struct {
	walk     *versionWalk
	yield    func(tree.Entry) bool
	versions []tree.Entry
	// passedKey is that of the last version yielded.
	passedKey string
}

func (b *keyBuffer) addVersion(version tree.Entry) bool {
	if len(b.versions) > 0 && b.versions[0].Key != version.Key && !b.flushVersions() {
		return false
	}
	b.versions = append(b.versions, version)
	return version.Key != b.passedKey && len(b.versions) < scanBatchSize || b.flushVersions()
}

func (b *keyBuffer) flushVersions() bool {
	versions := b.versions
	b.versions = versions[:0]
	for _, version := range versions {
		if b.passedKey = version.Key; !b.yield(version) {
			return false
		}
	}
	return true
}

// finishPin returns pinErr, the result of the walk in one pin.
func (b *keyBuffer) finishPin(pinErr error) error {
	if pinErr == nil {
		b.walk.isDone = !b.flushVersions() || b.walk.isDone
	} else if len(b.versions) > 0 {
		b.versions, b.walk.lastTimestamp, b.walk.rangeTombstone = b.versions[:0], 0, tree.Entry{}
	}
	return pinErr
}

// versionWalk is the progress of ScanVersions. It survives the replacement of a pin.
type versionWalk struct {
	rangeWalk
	// lastTimestamp is that of the last version passed of the key rest.Keys.Start, or 0.
	lastTimestamp uint64
	floors        head.HistoryFloors
	deletions     head.RangeDeletions
	// rangeTombstone, unless its timestamp is 0, follows the last version passed if no stored one precedes it.
	rangeTombstone tree.Entry

	after uint64
	// gaps are those of allGaps that the current pin has.
	gaps, allGaps []head.HistoryFloor
	// pendingGaps apply whatever floors the next pin has.
	pendingGaps         head.HistoryFloors
	repeatsWideErasures bool
	incompleteKeys      []string
	checkView           func(*partition.View) error
}

func (w *versionWalk) skipsVersion(version *tree.Entry) bool {
	return version.Timestamp <= w.after && !slices.ContainsFunc(w.gaps, func(gap head.HistoryFloor) bool {
		return gap.Keys.ContainsKey(version.Key) && gap.Pattern.MatchesKey(version.Key)
	})
}

// selectWindow returns the leading part of keys that one window serves, and sets w.gaps for that.
func (w *versionWalk) selectWindow(view *partition.View, keys keyrange.Range) (keyrange.Range, tree.Window) {
	window := tree.Window{EndTimestamp: w.session.snapshot.Timestamp + 1}
	if w.after == 0 {
		return keys, window
	}
	floors := slices.DeleteFunc(view.HistoryFloors.SelectFloors(keys), func(floor head.HistoryFloor) bool {
		isGap := floor.Timestamp > w.after || w.repeatsWideErasures && floor.IsWideErasure()
		return !isGap || w.checkView != nil || !floor.OverlapsRange(keys)
	}).AddFloors(w.pendingGaps.SelectFloors(keys)...)
	ranges := listDeletedRanges(w.deletions, w.after)
	for _, floor := range floors {
		ranges = append(ranges, floor.Keys)
	}
	switch complete := keyrange.NewSet(ranges...).IntersectRange(keys); {
	case len(complete) == 0:
		window.MinTimestamp = w.after + 1
	case complete[0].Start > keys.Start:
		window.MinTimestamp, keys.End = w.after+1, complete[0].Start
	default:
		keys = complete[0]
	}
	w.gaps = floors.SelectFloors(keys)
	for index := range w.gaps {
		w.gaps[index].Keys = w.gaps[index].Keys.IntersectRange(keys)
	}
	w.allGaps, w.pendingGaps = append(w.allGaps, w.gaps...), w.pendingGaps.SelectFloors(w.rest.Keys).AddFloors(w.gaps...)
	return keys, window
}

// listDeletedRanges returns the keys of the deletions above after. Their tombstones follow from the earlier values.
func listDeletedRanges(deletions head.RangeDeletions, after uint64) (ranges []keyrange.Range) {
	for _, d := range deletions {
		if d.Timestamp > after {
			ranges = append(ranges, d.Keys)
		}
	}
	return ranges
}

func (w *versionWalk) visitVersions(ctx context.Context, p *pin) error {
	s, keys := w.session, w.rest.Keys.IntersectRange(p.view.Keys)
	if w.checkView != nil {
		if err := w.checkView(p.view); err != nil {
			return err
		}
	}
	// A purge since the previous pin may have removed the versions that follow lastTimestamp.
	err := s.checkHistoryPosition(ctx, p, HistoryScan{Key: keys.Start, After: w.lastTimestamp})
	isIncomplete := s.reader.IgnoresFloors && errors.Is(err, failure.ErrHistoryUnavailable)
	if err != nil && !isIncomplete {
		return err
	}
	committed, err := s.getCommittedEntries(ctx, p, keys)
	if err != nil {
		return err
	}
	w.deletions = s.getDeletions(p)
	firstVersion := &tree.Entry{Key: keys.Start}
	wasSkipped := w.lastTimestamp != 0 && w.after != 0 && w.skipsVersion(firstVersion)
	keys, window := w.selectWindow(p.view, keys)
	if isIncomplete || wasSkipped && !w.skipsVersion(firstVersion) {
		w.incompleteKeys = append(w.incompleteKeys, keys.Start)
	}
	historyKeys := head.GetHistoryRange(keys)
	historyKeys.Start = head.GetVersionKey(keys.Start, w.lastTimestamp+1)
	sources := newVersionMerger(ctx, s.reader.Partitions.Objects, partition.Segment{Keys: keys, View: p.view}, historyKeys, tree.ScanOptions{Window: window})
	defer sources.closeScanners()
	sources.addEntries(slices.DeleteFunc(committed, func(entry tree.Entry) bool { return !keys.ContainsKey(entry.Key) }))
	w.floors = w.floors.AddFloors(p.view.HistoryFloors.SelectFloors(keys)...)
	if err := w.visitKeys(sources.streams); err != nil || w.isDone {
		return err
	}
	w.isDone, w.rest.Keys.Start, w.lastTimestamp = keys.End == w.rest.Keys.End, keys.End, 0
	return nil
}

// visitKeys passes the versions of sources until they end or the walk is done.
func (w *versionWalk) visitKeys(sources []*stream) error {
	for !w.isDone {
		var first *stream
		for _, source := range sources {
			if err := source.loadNext(false); err != nil {
				return err
			}
			if source.current != nil && (first == nil || source.key < first.key) {
				first = source
			}
		}
		if first == nil {
			return nil
		}
		if err := w.visitKey(sources, first.key); err != nil {
			return err
		}
	}
	return nil
}

// visitKey passes the versions of key. The few outside the history come in any
// order, so it collects them first and merges them with the history's.
func (w *versionWalk) visitKey(sources []*stream, key string) error {
	var recent []tree.Entry
	for _, source := range sources {
		for !source.isHistory && source.current != nil && source.key == key {
			recent, source.isLoaded = append(recent, *source.current), false
			if err := source.loadNext(false); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(recent, compareTimestamps)
	for !w.isDone {
		var oldest *stream
		for _, source := range sources {
			if err := source.loadNextVersion(); err != nil {
				return err
			}
			if source.current != nil && source.key == key && (oldest == nil || source.current.Timestamp < oldest.current.Timestamp) {
				oldest = source
			}
		}
		switch {
		case len(recent) > 0 && (oldest == nil || recent[0].Timestamp < oldest.current.Timestamp):
			w.visitVersion(key, recent[0])
			recent = recent[1:]
		case oldest != nil:
			w.visitVersion(key, *oldest.current)
			oldest.isLoaded = false
		default:
			w.visitRangeTombstone(head.MaxTimestamp + 1)
			return nil
		}
	}
	return nil
}

// loadNextVersion is loadNext that skips commit records, which have no EndTimestamp.
func (s *stream) loadNextVersion() error {
	for {
		if err := s.loadNext(false); err != nil || s.current == nil || !s.isHistory || s.current.EndTimestamp != 0 {
			return err
		}
		s.isLoaded = false
	}
}

func (w *versionWalk) visitVersion(key string, entry tree.Entry) {
	if entry.Timestamp <= w.session.snapshot.Timestamp && (key != w.rest.Keys.Start || entry.Timestamp > w.lastTimestamp) {
		if w.visitRangeTombstone(entry.Timestamp); w.isDone {
			return
		}
		entry.Key, w.rest.Keys.Start, w.lastTimestamp = key, key, entry.Timestamp
		w.rangeTombstone, _ = w.deletions.FindTombstone(&entry)
		w.isDone = !w.visit(entry)
	}
}

// visitRangeTombstone passes rangeTombstone if it precedes the key's next stored version, which has nextTimestamp.
func (w *versionWalk) visitRangeTombstone(nextTimestamp uint64) {
	tombstone := w.rangeTombstone
	if w.rangeTombstone = (tree.Entry{}); tombstone.Timestamp != 0 && tombstone.Timestamp < nextTimestamp {
		w.visitVersion(tombstone.Key, tombstone)
	}
}
