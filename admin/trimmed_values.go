package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An erasure of version 0.2 leaves no trace once retention has trimmed its versions. An
// increment with history therefore passes on every trim, and an import drops what the source lacks.

// trimmedValues says that the source has none of the values under a floor that were written by maxTimestamp and had ended at the floor.
// Nor does the history of a key start there with a deletion up to the floor.
type trimmedValues struct {
	floor        head.HistoryFloor
	maxTimestamp uint64
}

// containsVersion reports whether the source lacks version, provided that it has no earlier one of that key. next follows version in
// the order of an export. If the result is true for a value or stub, it is true for all earlier versions of its key.
func (v trimmedValues) containsVersion(version, next tree.Entry) bool {
	if version.Timestamp == 0 || !v.floor.Keys.ContainsKey(version.Key) || !v.floor.Pattern.MatchesKey(version.Key) {
		return false
	}
	hasEnded := next.Key == version.Key && next.Timestamp <= v.floor.Timestamp
	switch _, _, isAppend := head.ParseAppendKey(version.Key); {
	case !version.IsTombstone() || version.Flags&head.FlagErased != 0:
		return hasEnded && version.Timestamp <= v.maxTimestamp
	case isAppend:
		// The tombstone may start its stream, so it stays unless a trimmed value may follow it.
		return hasEnded && next.Timestamp <= v.maxTimestamp
	}
	return version.Timestamp <= v.floor.Timestamp
}

// findEarlierTrims describes the trimmed floors of keys that are too low to be gaps of the increment.
// It returns those under which the source has kept such a version, so that the increment must replace their keys.
func (s *partitionScan) findEarlierTrims(ctx context.Context, keys keyrange.Range) (gaps []head.HistoryFloor, err error) {
	segments, err := s.reader.Partitions.LoadRange(ctx, keys, s.reader.Partitions.RequireFresh())
	if err != nil {
		return nil, err
	}
	for _, segment := range segments {
		for _, floor := range segment.View.HistoryFloors {
			if !s.isEarlierTrim(floor) || !floor.OverlapsRange(segment.Keys) {
				continue
			}
			floor.Keys = floor.Keys.IntersectRange(segment.Keys)
			// The copy does not retain the head. A line with maxTimestamp 0 would be an ordinary floor.
			values := trimmedValues{decodeFloor(encodeFloor(floor)), max(segment.View.MaxPurgedTimestamp, 1)}
			switch isStored, err := s.hasStoredValue(ctx, values); {
			case err != nil:
				return nil, err
			case isStored:
				gaps = append(gaps, values.floor)
			default:
				s.found.trimmed = append(s.found.trimmed, values)
			}
		}
	}
	return gaps, nil
}

func (s *partitionScan) isEarlierTrim(floor head.HistoryFloor) bool {
	return floor.Removal.IsCollectionWide() && floor.Timestamp != 0 && floor.Timestamp <= s.header.Since
}

func (s *partitionScan) hasStoredValue(ctx context.Context, values trimmedValues) (isStored bool, err error) {
	var previous tree.Entry
	isOldest := false
	addVersion := func(next tree.Entry) bool {
		isStored = isStored || isOldest && values.containsVersion(previous, next)
		previous, isOldest = next, next.Key != previous.Key
		return !isStored
	}
	reader := s.reader
	reader.IgnoresFloors = true
	report, err := reader.RunVersionScan(read.WithoutValues(ctx), read.VersionScan{Keys: values.floor.Keys, Timestamp: values.floor.Timestamp}, addVersion)
	addVersion(tree.Entry{})
	return isStored || len(report.IncompleteKeys) > 0, err
}

// trimFilter drops the trimmed versions of a chain. It leaves a suffix of each key's history, so every remaining value keeps its deletion.
type trimFilter struct {
	visit func(tree.Entry) error
	// active contain the key of pending, and later start above it.
	active, later []trimmedValues
	// pending is the last version, which has not been visited.
	pending tree.Entry
	// retainedKey is the key of the last version that was not dropped.
	retainedKey string
}

// newTrimFilter uses the last of increments that lists trimmed values. That one has described or replaced all earlier ones.
func newTrimFilter(increments []*increment, visit func(tree.Entry) error) *trimFilter {
	var trimmed []trimmedValues
	for _, next := range increments {
		if len(next.bounds.trimmed) > 0 {
			trimmed = next.bounds.trimmed
		}
	}
	return &trimFilter{visit: visit, later: slices.SortedFunc(slices.Values(trimmed), func(first, second trimmedValues) int {
		return strings.Compare(first.floor.Keys.Start, second.floor.Keys.Start)
	})}
}

// addVersion takes the versions in the order of an export, and then the zero value.
func (f *trimFilter) addVersion(next tree.Entry) error {
	version := f.pending
	for len(f.later) > 0 && f.later[0].floor.Keys.Start <= version.Key {
		f.active, f.later = append(f.active, f.later[0]), f.later[1:]
	}
	f.active = slices.DeleteFunc(f.active, func(values trimmedValues) bool { return !values.floor.Keys.ContainsKey(version.Key) })
	switch f.pending = next; {
	case version.Key == "":
	case version.Key == f.retainedKey || !slices.ContainsFunc(f.active, func(values trimmedValues) bool { return values.containsVersion(version, next) }):
		f.retainedKey = version.Key
		return f.visit(version)
	case next.Key != version.Key:
		return f.visit(newRemovedKey(version))
	}
	return nil
}
