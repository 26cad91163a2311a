package head

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The floor of an erasure is wider than the erased keys in an index, where it must not name them, and once it
// has been joined with another. It then has a fingerprint: a Bloom filter of the first elements of the erased entries, or of the erased parents.
// That is stored as the Offset of a Pattern without an Infix, which selects keys as if it were 0.

const (
	// fullFingerprint matches every key.
	fullFingerprint = math.MaxUint64
	// A head has up to maxFingerprintCount floors of one floorGroup.
	maxFingerprintCount = 8
)

func getFingerprint(pattern keyrange.Pattern) uint64 {
	if pattern.Infix != "" {
		return 0
	}
	return pattern.Offset
}

func (f HistoryFloor) getFingerprint() uint64 { return getFingerprint(f.Pattern) }

// IsErasure reports whether f hides only erased records, keys and ranges. In an index, a floor
// without a fingerprint may also stand for the entries of records that were not erased.
func (f HistoryFloor) IsErasure() bool {
	return f.getFingerprint() != 0 || f.Removal == RemovalErased && !strings.HasPrefix(f.Keys.Start, IndexEntryPrefix)
}

// IsWideErasure reports whether f is the floor of an erasure, and may also cover keys that have kept their versions.
func (f HistoryFloor) IsWideErasure() bool {
	return f.Removal == RemovalJoined || f.Removal == RemovalErased && strings.HasPrefix(f.Keys.Start, IndexEntryPrefix)
}

// FillFingerprint returns the floor that applies once all keys of f have lost their ended versions, whether erased or not.
func (f HistoryFloor) FillFingerprint() HistoryFloor {
	if f.getFingerprint() != 0 {
		f.Pattern.Offset = fullFingerprint
	}
	return f
}

// cutFirstValue returns the part of an index entry's key that ends with the first element after the index ID.
func cutFirstValue(key string) (prefix string, found bool) {
	elements, isEntry := strings.CutPrefix(key, IndexEntryPrefix)
	_, rest, found := tuple.CutElements(elements, 2)
	return key[:len(key)-len(rest)], isEntry && found
}

// computeFingerprint sets two of 64 bits. One value in 2,000 has the same result, so that identifies nobody.
func computeFingerprint(prefix string) uint64 {
	digest := sha256.Sum256([]byte(prefix))
	return 1<<(digest[0]%64) | 1<<(digest[1]%64)
}

// SetEntryFingerprint gives the floor of p, whose Ranges are single index entries, their fingerprint. A key
// that is only one element, such as a unique email address, leaves none: no listing has it as a prefix.
func (p *Purge) SetEntryFingerprint() {
	for _, keys := range p.Ranges {
		if prefix, found := cutFirstValue(keys.Start); found && prefix != keys.Start {
			p.Pattern.Offset |= computeFingerprint(prefix)
		} else {
			p.Pattern.Offset = fullFingerprint
		}
	}
}

// GetFloorKeys returns the keys that the floor of p must cover once p has removed a version or a commit record of key.
// The drop of a grouped table spares the parents without a record. The erasure of a unique value, which
// has no fingerprint, spares the values with another first byte. That byte identifies nobody.
func (p *Purge) GetFloorKeys(key string) keyrange.Range {
	const tagAndFirstByteSize = 2
	switch parentEnd, _ := findParentEnd(key); {
	case p.Removal == RemovalDropped && p.Pattern.Infix != "":
		return p.Scope.IntersectRange(keyrange.ForPrefix(key[:parentEnd]))
	case p.Removal == RemovalErased && getFingerprint(p.Pattern) == fullFingerprint:
		return p.Scope.IntersectRange(keyrange.ForPrefix(cutApplicationBytes(key, tagAndFirstByteSize)))
	}
	return p.Scope
}

// floorGroup identifies the floors that differ only in what they spare of one index, or of one dropped table.
type floorGroup struct {
	keys    keyrange.Range
	pattern keyrange.Pattern
}

func (f HistoryFloor) findGroup() (_ floorGroup, isGrouped bool) {
	if f.Removal == RemovalDropped && f.Pattern.Infix != "" {
		return floorGroup{keyrange.ForPrefix(f.Keys.Start[:min(f.Pattern.Offset, uint64(len(f.Keys.Start)))]), f.Pattern}, true
	}
	if f.getFingerprint() == 0 {
		return floorGroup{}, false
	}
	if strings.HasPrefix(f.Keys.Start, IndexEntryPrefix) {
		if index := keyrange.ForPrefix(CutIndexValue(f.Keys.Start)); index.ContainsRange(f.Keys) {
			return floorGroup{keys: index}, true
		}
	}
	return floorGroup{keys: f.Keys}, true
}

// getParentFingerprint returns the fingerprint of the parent that has all of keys, or else fullFingerprint.
func getParentFingerprint(keys keyrange.Range) uint64 {
	// A part of a parent's key would seem complete without a further byte.
	if length, isGrouped := findParentEnd(keys.Start + "\x00"); isGrouped && length <= len(keys.Start) && keyrange.ForPrefix(keys.Start[:length]).ContainsRange(keys) {
		return computeFingerprint(keys.Start[:length])
	}
	return fullFingerprint
}

// getErasedParents returns the fingerprint of the parents in which f, an erasure, may have destroyed keys.
func (f HistoryFloor) getErasedParents() uint64 {
	if f.Removal == RemovalJoined && strings.HasPrefix(f.Keys.Start, groupPrefix) {
		return f.getFingerprint()
	}
	return getParentFingerprint(f.Keys)
}

// mayCoverParent reports false only if keys are in one parent, and f joins the erasures of others.
func (f HistoryFloor) mayCoverParent(keys keyrange.Range) bool {
	if f.Removal != RemovalJoined {
		return true
	}
	fingerprint := getParentFingerprint(keys)
	return fingerprint == fullFingerprint || fingerprint&^f.getErasedParents() == 0
}

// isErasedRange reports whether f is an erasure outside the indexes, whose floors have a limit of their own.
func (f HistoryFloor) isErasedRange() bool {
	return f.IsErasure() && !strings.HasPrefix(f.Keys.Start, IndexEntryPrefix)
}

// mayHideEntries reports false only if the fingerprint of f excludes all of keys.
func (f HistoryFloor) mayHideEntries(keys keyrange.Range) bool {
	fingerprint := f.getFingerprint()
	if fingerprint == 0 || fingerprint == fullFingerprint {
		return true
	}
	prefix, found := cutFirstValue(keys.Start)
	return !found || !keyrange.ForPrefix(prefix).ContainsRange(keys) || computeFingerprint(prefix)&^fingerprint == 0
}

// markTrimmedAsErased gives an erasure a floor for the versions of its keys that were trimmed before it. An
// earlier export may have those, and the next increment passes the floor on. No further state becomes unreadable.
func (floors HistoryFloors) markTrimmedAsErased(purge Purge, maxFloorCount int) HistoryFloors {
	var marked []HistoryFloor
	for _, floor := range floors {
		if purge.Removal == RemovalErased && !purge.OmitsFloor && floor.Removal.IsCollectionWide() && slices.ContainsFunc(purge.Ranges, floor.OverlapsRange) {
			marked = append(marked, HistoryFloor{
				Keys: floor.Keys.IntersectRange(purge.Scope), Pattern: floor.Pattern, Timestamp: min(floor.Timestamp, purge.MaxEndTimestamp), Removal: RemovalErased,
			})
		}
	}
	if len(marked) > maxFloorCount { // limitFloors would sort all floors for each join.
		for _, floor := range marked[1:] {
			marked[0] = marked[0].joinFloor(floor)
		}
		marked = marked[:1]
	}
	return floors.AddFloors(marked...).limitFloors(maxFloorCount)
}

// limitFloors joins neighboring erasures until maxFloorCount and maxFingerprintCount hold. It joins no other floors, because that would
// hide the history of the keys between two policies. Their count follows that of the policies, tables and indexes.
func (floors HistoryFloors) limitFloors(maxFloorCount int) HistoryFloors {
	for {
		first, second, found := floors.findOldestOfGroup()
		if !found && floors.countFloors(HistoryFloor.isErasedRange) <= maxFloorCount {
			return floors
		}
		if !found {
			first, second = floors.findClosestNeighbors(maxFloorCount / 4)
		}
		floors = slices.Concat(floors[:first], floors[first+1:second], floors[second+1:]).AddFloors(floors[first].joinFloor(floors[second]))
	}
}

func (floors HistoryFloors) countFloors(isSelected func(HistoryFloor) bool) (count int) {
	for _, floor := range floors {
		if isSelected(floor) {
			count++
		}
	}
	return count
}

// findOldestOfGroup returns the two oldest floors of a floorGroup that has too many, in the order of floors.
func (floors HistoryFloors) findOldestOfGroup() (first, second int, found bool) {
	indexesByGroup := map[floorGroup][]int{}
	for index, floor := range floors {
		group, isGrouped := floor.findGroup()
		if !isGrouped {
			continue
		}
		indexesByGroup[group] = append(indexesByGroup[group], index)
		if indexes := indexesByGroup[group]; len(indexes) > maxFingerprintCount {
			slices.SortStableFunc(indexes, func(first, second int) int { return cmp.Compare(floors[first].Timestamp, floors[second].Timestamp) })
			return min(indexes[0], indexes[1]), max(indexes[0], indexes[1]), true
		}
	}
	return 0, 0, false
}

// findClosestNeighbors returns two successive erasures with the longest common
// prefix, and the oldest of those. So the floors of one tenant are joined before any that enclose another tenant.
// It skips up to sparedCount of the latest erasures, whose joined floor would refuse running feeds and jobs of other keys.
func (floors HistoryFloors) findClosestNeighbors(sparedCount int) (first, second int) {
	var timestamps []uint64
	for _, floor := range floors {
		if floor.isErasedRange() {
			timestamps = append(timestamps, floor.Timestamp)
		}
	}
	slices.Sort(timestamps)
	maxTimestamp := timestamps[len(timestamps)-1-sparedCount]
	maxLength, minTimestamp, previous := -1, uint64(0), -1
	for index, floor := range floors {
		if !floor.isErasedRange() || floor.Timestamp > maxTimestamp {
			continue
		}
		if previous >= 0 {
			length := len(keyrange.FindSeparator(floors[previous].Keys.Start, floor.Keys.Start+"\x00"))
			if timestamp := max(floors[previous].Timestamp, floor.Timestamp); length > maxLength || length == maxLength && timestamp < minTimestamp {
				first, second, maxLength, minTimestamp = previous, index, length, timestamp
			}
		}
		previous = index
	}
	return first, second
}

// joinFloor returns a floor that covers the erasures f and other, and the keys between them.
func (f HistoryFloor) joinFloor(other HistoryFloor) HistoryFloor {
	joined := HistoryFloor{Keys: f.Keys.ExtendRange(other.Keys), Removal: RemovalJoined}.RaiseFloor(f).RaiseFloor(other)
	group, isGrouped := f.findGroup()
	if otherGroup, isOtherGrouped := other.findGroup(); isGrouped && isOtherGrouped && group == otherGroup {
		joined.Removal, joined.Pattern = min(f.Removal, other.Removal), f.Pattern
		joined.Pattern.Offset |= other.getFingerprint()
	} else {
		joined.Pattern.Offset = f.getErasedParents() | other.getErasedParents()
	}
	return joined
}
