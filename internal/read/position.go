package read

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// getPosition returns the append after which a consumer continues with scan, or "" once scan has left its stream.
func (scan Scan) getPosition() string {
	key, isContinuation := strings.CutSuffix(cmp.Or(scan.firstPageStart, scan.Keys.Start), "\x00")
	if !isContinuation || streams.GetPosition(key) != key || !strings.HasPrefix(scan.Keys.Start, streams.GetPrefix(key)+"@") {
		return ""
	}
	return key
}

// streamReader reads the streams of one pin.
type streamReader struct {
	session *Session
	pin     *pin
	// committed has the versions of the committed intents in the keys of the scan.
	committed []tree.Entry
}

// checkPosition returns ErrHistoryUnavailable if scan would skip a removed append. Package streams states the rule.
func (r streamReader) checkPosition(ctx context.Context, scan Scan) error {
	position := scan.getPosition()
	if position == "" || !r.pin.view.Keys.ContainsKey(position) || r.session.reader.AcceptsErasures {
		return nil
	}
	prefix, timestamp, _ := head.ParseAppendKey(position)
	if r.precedesErasedRange(position) {
		return newSkippedAppendsError(timestamp)
	}
	value, hasValue, err := r.findValue(ctx, position)
	if err != nil {
		return err
	}
	if hasValue && isOriginalEvent(&value) {
		returns, err := r.findReturnMarkers(ctx, position, markerFilter{maxFirstTimestamp: timestamp})
		if err == nil && returns.GapTimestamp > scan.AcknowledgedGapTimestamp {
			err = newSkippedAppendsError(timestamp)
		}
		return err
	}
	filter := markerFilter{maxFirstTimestamp: timestamp}
	if !hasValue {
		if err := r.requireEarlierVersion(ctx, position); err != nil {
			return err
		}
		scan.AcknowledgedGapTimestamp = 0
		if slices.ContainsFunc(r.pin.view.HistoryFloors, func(floor head.HistoryFloor) bool { return floor.IsRestore() && timestamp <= floor.Timestamp }) {
			filter = allMarkers // A copy without history lacks the deleted events of its source, so no job has found this one.
		}
	}
	later, expiryTimestamp, err := r.findLaterGaps(ctx, position, filter, !hasValue)
	// A put can hide the last gap of raw appends. An import that returns all of them writes the position too.
	isHiddenByPut := hasValue && expiryTimestamp > value.Timestamp && strings.HasPrefix(prefix, keyrange.UserNamespace)
	if err == nil && (later.GapTimestamp > scan.AcknowledgedGapTimestamp || isHiddenByPut) {
		err = newSkippedAppendsError(timestamp)
	}
	return err
}

func newSkippedAppendsError(timestamp uint64) error {
	return fmt.Errorf("%w: appends after the position at timestamp %d have been removed, or a job has written earlier ones; list again without After, and page raw keys up to the present with Start", failure.ErrHistoryUnavailable, timestamp)
}

// precedesErasedRange reports whether an erasure has started between position and a later append. Versions up to 0.5 have left no marker there.
func (r streamReader) precedesErasedRange(position string) bool {
	prefix := streams.GetPrefix(position)
	return slices.ContainsFunc(r.pin.view.HistoryFloors, func(floor head.HistoryFloor) bool {
		return floor.Keys.Start > position && floor.IsErasure() && floor.Keys.Start < streams.GetFirstPosition(prefix, floor.Timestamp)
	})
}

// findValue returns the stored value at position, after the committed intents that have replaced or deleted it.
func (r streamReader) findValue(ctx context.Context, position string) (value tree.Entry, hasValue bool, err error) {
	value, hasValue, err = r.pin.view.FindVersion(ctx, r.session.reader.Partitions.Objects, position)
	if err != nil || !hasValue || value.IsTombstone() || !r.includesVersion(&value) {
		return value, false, err
	}
	committed, err := r.session.listIntentEntries(ctx, r.pin, keyrange.ForKey(position))
	value = r.session.getDeletions(r.pin).ApplyDeletions(slices.MaxFunc(append(committed, value), compareTimestamps))
	return value, !value.IsTombstone(), err
}

// isOriginalEvent reports whether value is the version that appended an event to a log. Those expire oldest first, so no gap but a return marker follows it.
func isOriginalEvent(value *tree.Entry) bool {
	prefix, timestamp, _ := head.ParseAppendKey(value.Key)
	return timestamp == value.Timestamp && strings.HasPrefix(prefix, keyrange.TableNamespace)
}

func (r streamReader) includesVersion(version *tree.Entry) bool {
	return r.session.snapshot == nil || r.session.snapshot.includesVersion(version)
}

// requireEarlierVersion returns ErrHistoryUnavailable unless the stream has a version at or below position.
func (r streamReader) requireEarlierVersion(ctx context.Context, position string) error {
	view, snapshot := r.pin.view, r.session.snapshot
	prefix, timestamp, _ := head.ParseAppendKey(position)
	keys := keyrange.Range{Start: streams.GetFirstPosition(prefix, 0), End: keyrange.ForKey(streams.GetMarkerKey(position)).End}
	hasLaterCommit := view.MaxCommitTimestamp >= timestamp || slices.ContainsFunc(r.committed, func(version tree.Entry) bool { return version.Timestamp >= timestamp })
	isAfterRead := !hasLaterCommit || snapshot != nil && timestamp > snapshot.MaxTimestamp
	isIntent := slices.ContainsFunc(view.Intents, func(in head.Intent) bool { return len(in.GetAppendRanges(keyrange.ForKey(position))) > 0 })
	if isAfterRead || isIntent || position == streams.GetFirstPosition(prefix, timestamp) {
		return nil
	}
	if timestamp < view.HistoryFloors.GetRemovalTimestamp(position, head.RemovalJoined) {
		keys.Start = position // The erased range may start inside the stream, or an import may have returned only earlier events.
	}
	found, isImported, err := r.findVersion(ctx, keys, position)
	if err == nil && isImported && strings.HasPrefix(prefix, keyrange.TableNamespace) {
		// A tenant export of version 0.4 can have an earlier event, and lack the expiries between that and the next value.
		found, _, err = r.findVersion(ctx, keyrange.Range{Start: position, End: keys.End}, position)
	}
	if err != nil || found {
		return err
	}
	isAppend, err := r.mayHaveBeenAppend(ctx, position)
	if err == nil && isAppend {
		err = fmt.Errorf("%w: the append at timestamp %d has been removed or is of another database, and later ones may be missing; list again without After",
			failure.ErrHistoryUnavailable, timestamp)
	}
	return err
}

// mayHaveBeenAppend reports whether position, which has no version, may have been that of an append. An application may choose an ordinary key of that shape.
func (r streamReader) mayHaveBeenAppend(ctx context.Context, position string) (isPossible bool, _ error) {
	prefix, timestamp, _ := head.ParseAppendKey(position)
	if !strings.HasPrefix(prefix, keyrange.UserNamespace) || timestamp <= r.pin.view.HistoryFloors.GetRemovalTimestamp(position, head.RemovalNone) {
		return true, nil
	}
	err := r.visitVersions(ctx, streams.GetKeys(prefix), 1, func(version tree.Entry) bool {
		_, appendTimestamp, _ := head.ParseAppendKey(version.Key)
		isPossible = appendTimestamp == version.Timestamp
		return !isPossible
	})
	if err != nil || isPossible {
		return true, err
	}
	return r.session.reader.checkForeignAppends(ctx, timestamp)
}

// findVersion reports whether keys has a version at or below position, and whether an import has written the first version in keys.
func (r streamReader) findVersion(ctx context.Context, keys keyrange.Range, position string) (found, isImported bool, err error) {
	var earlier streams.Summary
	end, isFirst := keyrange.ForKey(position).End, true
	err = r.visitVersions(ctx, keys, 1, func(version tree.Entry) bool {
		if isFirst {
			isImported, isFirst = streams.IsMarkerKey(version.Key) || !version.IsTombstone() && !isOriginalEvent(&version), false
		}
		earlier.AddVersion(version)
		return !earlier.HasVersionBelow(end)
	})
	earlier.FinishKey()
	return earlier.HasVersionBelow(end), isImported, err
}

// markerFilter selects the return markers that apply to a position with maxFirstTimestamp.
type markerFilter struct{ maxFirstTimestamp uint64 }

var allMarkers = markerFilter{maxFirstTimestamp: head.MaxTimestamp}

// selectsVersion is true for a version of any other key.
func (f markerFilter) selectsVersion(version *tree.Entry) bool {
	firstTimestamp, isReturnMarker := streams.ParseReturnMarkerKey(version.Key)
	return !isReturnMarker || firstTimestamp <= f.maxFirstTimestamp
}

// findLaterGaps describes the gaps above position. expiryTimestamp is the latest commit of an expiry there, even if a value follows it.
// If the event at position is deleted, the search continues to the next value, because an unfinished erasure may have deleted the events before that.
func (r streamReader) findLaterGaps(ctx context.Context, position string, filter markerFilter, isDeleted bool) (later streams.Summary, expiryTimestamp uint64, err error) {
	prefix, _, _ := head.ParseAppendKey(position)
	expiredEnd, expectedCount := streams.GetFirstPosition(prefix, r.pin.view.GetExpiryBound()+1), 0
	keys := keyrange.Range{Start: keyrange.ForKey(position).End, End: expiredEnd}
	if isDeleted {
		if keys.IsEmpty() {
			expectedCount = 2
		}
		keys.End = streams.GetFirstPosition(prefix, head.MaxTimestamp)
	}
	err = r.visitVersions(ctx, keys, expectedCount, func(version tree.Entry) bool {
		if streams.GetPosition(version.Key) > position && filter.selectsVersion(&version) && r.includesVersion(&version) {
			if later.AddVersion(version); streams.IsExpiry(&version) && !streams.IsMarkerKey(version.Key) {
				expiryTimestamp = max(expiryTimestamp, version.Timestamp)
			}
		}
		return version.Key < expiredEnd || later.FirstValue == ""
	})
	later.FinishKey()
	return later, expiryTimestamp, err
}

// findReturnMarkers is findLaterGaps for the return markers alone. They are deletions, so it reads no leaf of current events.
func (r streamReader) findReturnMarkers(ctx context.Context, position string, filter markerFilter) (returns streams.Summary, _ error) {
	prefix, timestamp, _ := head.ParseAppendKey(position)
	bound := r.pin.view.GetExpiryBound()
	if timestamp > bound {
		return returns, nil
	}
	keys := keyrange.Range{Start: keyrange.ForKey(position).End, End: streams.GetFirstPosition(prefix, bound+1)}
	err := r.visitTrees(ctx, keys, false, 0, func(version tree.Entry) bool {
		if _, isReturnMarker := streams.ParseReturnMarkerKey(version.Key); isReturnMarker && filter.selectsVersion(&version) && r.includesVersion(&version) {
			returns.AddVersion(version)
		}
		return true
	})
	returns.FinishKey()
	return returns, err
}

// visitVersions passes the stored and the committed versions of the stream of keys to visit, by key and then oldest first, until that returns false.
func (r streamReader) visitVersions(ctx context.Context, keys keyrange.Range, expectedCount int, visit func(tree.Entry) bool) error {
	return r.visitTrees(ctx, keys, true, expectedCount, visit)
}

// visitTrees is visitVersions that can omit the live tree. The head or the history tree has each deletion.
func (r streamReader) visitTrees(ctx context.Context, keys keyrange.Range, readsLiveTree bool, expectedCount int, visit func(tree.Entry) bool) error {
	if keys.IsEmpty() {
		return nil
	}
	s, prefix := r.session, streams.GetPrefix(strings.TrimSuffix(keys.Start, "\x00"))
	committed, err := s.listIntentEntries(ctx, r.pin, keys)
	if err != nil {
		return err
	}
	live, buffered := partition.Segment{Keys: keys, View: r.pin.view}, []tree.Entry(nil)
	if !readsLiveTree {
		live.Keys.End, buffered = keys.Start, slices.Clone(tree.SelectEntries(r.pin.view.Live, keys))
	}
	sources := newVersionMerger(ctx, s.reader.Partitions.Objects, live, head.GetHistoryRange(keys), tree.ScanOptions{ExpectedCount: expectedCount})
	defer sources.closeScanners()
	sources.addEntries(committed)
	sources.addEntries(buffered)
	walk := &versionWalk{rangeWalk: rangeWalk{
		session: &Session{snapshot: NewSnapshot(head.MaxTimestamp)},
		visit:   func(version tree.Entry) bool { return streams.GetPrefix(version.Key) != prefix || visit(version) },
	}, deletions: s.getDeletions(r.pin)}
	return walk.visitKeys(sources.streams)
}

// gapAcknowledger implements Scan.AcknowledgesGaps for the entries of one pin, in scan order.
type gapAcknowledger struct {
	streamReader
	// imported describes the gaps above the first imported event of a stream, and original the return markers above its first original one.
	imported, original laterGaps
}

type laterGaps struct {
	prefix string
	streams.Summary
}

func (a *gapAcknowledger) setGapTimestamp(ctx context.Context, event *tree.Entry) (err error) {
	prefix, timestamp, isAppend := head.ParseAppendKey(event.Key)
	event.EndTimestamp = 0
	later := &a.imported
	switch {
	case !isAppend:
		return nil
	case isOriginalEvent(event):
		if later = &a.original; prefix != later.prefix && timestamp <= a.pin.view.GetExpiryBound() {
			later.prefix = prefix
			later.Summary, err = a.findReturnMarkers(ctx, event.Key, allMarkers)
		}
	case prefix != later.prefix:
		later.prefix = prefix
		later.Summary, _, err = a.findLaterGaps(ctx, event.Key, allMarkers, false)
	}
	if prefix == later.prefix && event.Key < later.Gap {
		event.EndTimestamp = later.GapTimestamp
	}
	return err
}

// VisitStreams passes the prefix and the summary of each stream in keys at timestamp to visit.
func (r Reader) VisitStreams(ctx context.Context, keys keyrange.Range, timestamp uint64, visit func(prefix string, summary *streams.Summary) error) (visitErr error) {
	prefix, summary := "", &streams.Summary{}
	addVersion := func(version tree.Entry) bool {
		if next := streams.GetPrefix(version.Key); next != prefix {
			if summary.FinishKey(); summary.GetStart() != "" {
				visitErr = visit(prefix, summary)
			}
			prefix, summary = next, &streams.Summary{}
		}
		summary.AddVersion(version)
		return visitErr == nil
	}
	_, err := r.ScanVersions(WithoutValues(ctx), keys, timestamp, func(version tree.Entry) bool { return streams.GetPosition(version.Key) == "" || addVersion(version) })
	if err == nil && visitErr == nil {
		addVersion(tree.Entry{})
	}
	return cmp.Or(visitErr, err)
}
