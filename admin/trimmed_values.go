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

// An erasure of the second release leaves no trace once retention has trimmed its versions. An
// increment with history therefore passes on every trim, and an import drops what the source lacks.

// trimmedValues says that the source has none of the values under a floor that were written by maxTimestamp and had ended at the floor.
type trimmedValues struct {
	floor        head.HistoryFloor
	maxTimestamp uint64
}

// containsVersion reports whether version is one of the values, or a stub of one. next follows it in the order of an export.
func (v trimmedValues) containsVersion(version, next tree.Entry) bool {
	return (!version.IsTombstone() || version.Flags&head.FlagErased != 0) && version.Timestamp <= v.maxTimestamp &&
		next.Key == version.Key && next.Timestamp <= v.floor.Timestamp && v.floor.Keys.ContainsKey(version.Key) && v.floor.Pattern.MatchesKey(version.Key)
}

// findEarlierTrims describes the trimmed floors of keys that are too low to be gaps of the increment.
// It returns those under which the source has kept one of the values, so that the increment must replace their keys.
func (s *partitionScan) findEarlierTrims(ctx context.Context, keys keyrange.Range) (gaps []head.HistoryFloor, err error) {
	segments, err := s.reader.Partitions.LoadRange(ctx, keys, s.reader.Partitions.RequireFresh())
	if err != nil {
		return nil, err
	}
	for _, segment := range segments {
		for _, floor := range segment.View.HistoryFloors {
			if floor.Removal != head.RemovalTrimmed || floor.IsJoinedErasure() || floor.Timestamp == 0 || floor.Timestamp > s.header.Since || !floor.OverlapsRange(segment.Keys) {
				continue
			}
			floor.Keys = floor.Keys.IntersectRange(segment.Keys)
			values := trimmedValues{decodeFloor(encodeFloor(floor)), segment.View.MaxPurgedTimestamp} // The copy does not retain the head.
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

func (s *partitionScan) hasStoredValue(ctx context.Context, values trimmedValues) (isStored bool, err error) {
	var previous tree.Entry
	reader := s.reader
	reader.IgnoresFloors = true
	report, err := reader.RunVersionScan(read.WithoutValues(ctx), read.VersionScan{Keys: values.floor.Keys, Timestamp: values.floor.Timestamp}, func(version tree.Entry) bool {
		isStored, previous = isStored || values.containsVersion(previous, version), version
		return !isStored
	})
	return isStored || len(report.IncompleteKeys) > 0, err
}

// trimFilter drops the trimmed values of a chain, and the deletions that ended them.
type trimFilter struct {
	visit func(tree.Entry) error
	// active contain the key of pending, and later start above it.
	active, later []trimmedValues
	// pending is the last version, which has not been visited. followsTrimmedValue means that its predecessor was one.
	pending             tree.Entry
	followsTrimmedValue bool
	// marksOmitted passes the dropped versions too, with flagOmitted.
	marksOmitted bool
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
	version, isDeletionOfTrimmedValue := f.pending, f.followsTrimmedValue && isTrimmedWithValue(f.pending)
	for len(f.later) > 0 && f.later[0].floor.Keys.Start <= version.Key {
		f.active, f.later = append(f.active, f.later[0]), f.later[1:]
	}
	f.active = slices.DeleteFunc(f.active, func(values trimmedValues) bool { return !values.floor.Keys.ContainsKey(version.Key) })
	f.pending, f.followsTrimmedValue = next, version.Key != "" && slices.ContainsFunc(f.active, func(values trimmedValues) bool { return values.containsVersion(version, next) })
	switch {
	case isDeletionOfTrimmedValue && next.Key != version.Key:
		return f.visit(newRemovedKey(version))
	case (isDeletionOfTrimmedValue || f.followsTrimmedValue) && f.marksOmitted:
		return f.visit(markOmitted(version))
	case isDeletionOfTrimmedValue || f.followsTrimmedValue || version.Key == "":
		return nil
	}
	return f.visit(version)
}

// isTrimmedWithValue reports whether version is a deletion, except the expiry of an append, from which a consumer learns that it has missed one.
func isTrimmedWithValue(version tree.Entry) bool {
	_, _, isAppend := head.ParseAppendKey(version.Key)
	return version.IsTombstone() && version.Flags&head.FlagErased == 0 && (!isAppend || version.Flags&head.FlagExpired == 0)
}
