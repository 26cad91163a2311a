package admin

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

func addErasedKeys(timestamps map[removal.KeyDigest]uint64, lines []exportErasedKey) {
	for _, line := range lines {
		var digest removal.KeyDigest
		copy(digest[:], line.Digest)
		timestamps[digest] = max(timestamps[digest], line.Timestamp)
	}
}

func selectErasures(floors head.HistoryFloors) head.HistoryFloors {
	return slices.DeleteFunc(slices.Clone(floors), func(floor head.HistoryFloor) bool { return floor.Removal <= head.RemovalTrimmed })
}

// selectErasedRanges is selectErasures without the drops and the cleanups of jobs.
func selectErasedRanges(floors head.HistoryFloors) head.HistoryFloors {
	return slices.DeleteFunc(slices.Clone(floors), func(floor head.HistoryFloor) bool { return floor.Removal < head.RemovalJoined })
}

// getMaxErasureTimestamp bounds the timestamps of the values that the erasures among floors have removed.
func getMaxErasureTimestamp(floors head.HistoryFloors) (timestamp uint64) {
	for _, floor := range selectErasedRanges(floors) {
		timestamp = max(timestamp, floor.Timestamp)
	}
	return timestamp
}

// erasureFilter drops the versions that had ended at the floor of an erasure. Such an erasure
// is no change for an increment if the versions ended before that, but the earlier exports have them.
// For the same reason it replaces the ended values of erasedKeys with stubs.
//
// A floor with a fingerprint covers keys that were not erased, and the filter cannot tell them
// from the others. If an earlier release wrote the last increment, they lose their ended versions too, unless it has replaced them.
type erasureFilter struct {
	visit                        func(tree.Entry) error
	erasedKeys, sharedErasedKeys map[removal.KeyDigest]uint64
	last                         *increment
	// addedFloors cover the versions that were dropped.
	addedFloors map[head.HistoryFloor]bool
	// activeFloors contain the key of pending, and laterFloors start above it.
	activeFloors, laterFloors head.HistoryFloors
	// pending is the last version, which has not been visited. floorTimestamp is that of its key, or 0.
	pending        tree.Entry
	floorTimestamp uint64
}

func (c *exportChain) newErasureFilter(visit func(tree.Entry) error) *erasureFilter {
	filter := &erasureFilter{visit: visit, erasedKeys: c.erasedKeys, sharedErasedKeys: c.sharedErasedKeys, addedFloors: map[head.HistoryFloor]bool{}}
	for _, next := range c.increments {
		filter.last, filter.laterFloors = next, filter.laterFloors.AddFloors(selectErasures(next.bounds.floors)...)
	}
	if filter.last != nil && filter.last.bounds.replacesWideErasures {
		filter.laterFloors = slices.DeleteFunc(filter.laterFloors, head.HistoryFloor.IsWideErasure)
	}
	return filter
}

// addVersion takes the versions in the order of an export, and then the zero value.
func (f *erasureFilter) addVersion(next tree.Entry) (err error) {
	isLastVersion := next.Key != f.pending.Key
	if !isLastVersion && len(f.sharedErasedKeys)+len(f.erasedKeys) > 0 && !f.pending.IsTombstone() && next.Timestamp <= f.getErasureTimestamp(next.Key) {
		f.pending.Value, f.pending.Flags = "", tree.FlagTombstone|head.FlagErased
	}
	switch {
	case f.pending.Key == "":
	case f.floorTimestamp == 0 || f.pending.Timestamp > f.floorTimestamp, !f.pending.IsTombstone() && (isLastVersion || next.Timestamp > f.floorTimestamp):
		err = f.visit(f.pending)
	default:
		if f.coverDroppedVersion(); isLastVersion {
			err = f.visit(newRemovedKey(f.pending))
		}
	}
	if f.pending = next; isLastVersion {
		f.floorTimestamp = f.findFloorTimestamp(next.Key)
	}
	return err
}

func (f *erasureFilter) getErasureTimestamp(key string) uint64 {
	digest := removal.ComputeKeyDigest(key)
	return max(f.erasedKeys[digest], f.sharedErasedKeys[digest])
}

func (f *erasureFilter) coverDroppedVersion() {
	for _, floor := range f.activeFloors {
		if floor.Timestamp == f.floorTimestamp && f.pending.Timestamp != 0 {
			f.addedFloors[floor.FillFingerprint()] = true
		}
	}
}

func (f *erasureFilter) findFloorTimestamp(key string) (timestamp uint64) {
	for len(f.laterFloors) > 0 && f.laterFloors[0].Keys.Start <= key {
		f.activeFloors, f.laterFloors = append(f.activeFloors, f.laterFloors[0]), f.laterFloors[1:]
	}
	f.activeFloors = slices.DeleteFunc(f.activeFloors, func(floor head.HistoryFloor) bool { return !floor.Keys.ContainsKey(key) })
	for _, floor := range f.activeFloors {
		if floor.Pattern.MatchesKey(key) && !f.last.replacesKey(key) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}
