package head

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// HistoryFloor declares that the states of Keys below Timestamp cannot be read, because
// versions that ended at or below it may be missing. The state at Timestamp is complete.
//
// Whatever omits or removes versions stores the floor in the same revision, and keeps
// MaxCommitTimestamp at or above it, so that no new snapshot is below it.
type HistoryFloor struct {
	Keys      keyrange.Range
	Pattern   keyrange.Pattern
	Timestamp uint64
	Removal   Removal
	// Revision is the highest of a removed version. StatusBound is above the base revision of every removed commit record.
	Revision, StatusBound uint64
	// Scope is what Keys of a trimmed floor was before a merge restricted it, or zero. It limits eraseFloorBound,
	// and has no effect on reads. Only a head in format 4 stores it, because no copy has the start key of an absorbed head.
	Scope keyrange.Range
}

// loadPattern marks the floor of NewLoadFloor. Without an Infix, it selects every key.
var loadPattern = keyrange.Pattern{ElementCount: 1}

// NewLoadFloor returns the floor of a database whose first versions were all loaded at timestamp.
func NewLoadFloor(timestamp uint64) HistoryFloor {
	return HistoryFloor{Pattern: loadPattern, Timestamp: timestamp}
}

// IsLoad reports whether f is a result of NewLoadFloor. No version is missing below it.
func (f HistoryFloor) IsLoad() bool { return f.Pattern == loadPattern }

// IsRestore reports whether f is that of a restore or an import without history.
func (f HistoryFloor) IsRestore() bool { return f.Removal == RemovalNone && !f.IsLoad() }

// OverlapsRange reports whether f may apply to one of keys.
func (f HistoryFloor) OverlapsRange(keys keyrange.Range) bool {
	return f.Keys.OverlapsRange(keys) && f.Pattern.MayMatchRange(keys) && f.mayCoverParent(keys)
}

// RaiseFloor returns f with bounds that are at least those of other.
func (f HistoryFloor) RaiseFloor(other HistoryFloor) HistoryFloor {
	f.Timestamp, f.Revision, f.StatusBound = max(f.Timestamp, other.Timestamp), max(f.Revision, other.Revision), max(f.StatusBound, other.StatusBound)
	return f
}

// HistoryFloors is an immutable, sorted set in which no floor implies another. The
// ranges may overlap, and may exceed that of their head.
type HistoryFloors []HistoryFloor

// ImpliesFloor reports whether f makes other redundant.
func (f HistoryFloor) ImpliesFloor(other HistoryFloor) bool {
	return f.RaiseFloor(other) == f && f.Removal >= other.Removal && f.Keys.ContainsRange(other.Keys) && (f.Pattern == other.Pattern || f.Pattern == keyrange.Pattern{})
}

// AddFloors returns the union of floors and added. It sorts both, so pass many floors in one call.
func (floors HistoryFloors) AddFloors(added ...HistoryFloor) HistoryFloors {
	if len(added) == 0 {
		return floors
	}
	all := slices.Concat(floors, added)
	slices.SortStableFunc(all, compareFloors)
	// Only the floors in overlapping end after the start of the next one.
	var union, overlapping HistoryFloors
	for _, floor := range all {
		hasEnded := func(other HistoryFloor) bool { return !other.Keys.EndsAfter(floor.Keys.Start) }
		for _, other := range overlapping {
			if hasEnded(other) {
				union = append(union, other)
			} else if other.Keys == floor.Keys && other.Pattern == floor.Pattern && other.Removal == floor.Removal {
				floor = floor.RaiseFloor(other)
			}
		}
		overlapping = slices.DeleteFunc(overlapping, hasEnded)
		if floor.Timestamp+floor.StatusBound != 0 && !slices.ContainsFunc(overlapping, func(other HistoryFloor) bool { return other.ImpliesFloor(floor) }) {
			overlapping = append(slices.DeleteFunc(overlapping, floor.ImpliesFloor), floor)
		}
	}
	union = append(union, overlapping...)
	slices.SortStableFunc(union, compareFloors)
	return union
}

const maxRestrictedFloorCount = 128

// mergeFloors returns the floors of a head that joins two neighbors at boundary. A trimmed floor has the whole scope of its
// purge, although only its own head has lost versions. It stays on its side, up to a limit on the floors that merges have restricted:
// each merge can add one for each policy, and limitFloors joins none of them. Without storesScope, any floor but an erasure's may be such a floor.
func mergeFloors(lower, upper HistoryFloors, boundary string, storesScope bool) HistoryFloors {
	lowerKeys, upperKeys := keyrange.Range{End: boundary}, keyrange.Range{Start: boundary}
	if prefix := cutApplicationBytes(boundary, maxSharedElementSize); hasSalt(boundary) { // A copy of the database would keep the bound after its erasure.
		lowerKeys.End, upperKeys.Start = keyrange.ForPrefix(prefix).End, prefix
	}
	restricted := HistoryFloors(nil).AddFloors(slices.Concat(lower.restrictTrimmedFloors(lowerKeys, upper), upper.restrictTrimmedFloors(upperKeys, lower))...)
	mayBeRestricted := func(floor HistoryFloor) bool {
		if storesScope && floor.Removal == RemovalTrimmed {
			return floor.Scope != keyrange.Range{}
		}
		return !floor.IsErasure()
	}
	if restricted.countFloors(mayBeRestricted) > maxRestrictedFloorCount {
		return lower.AddFloors(upper...)
	}
	return restricted
}

// restrictTrimmedFloors limits to keys each trimmed floor that none of neighborFloors implies. An erasure keeps its bounds, which identify it.
func (floors HistoryFloors) restrictTrimmedFloors(keys keyrange.Range, neighborFloors HistoryFloors) (restricted []HistoryFloor) {
	for _, floor := range floors {
		isImplied := slices.ContainsFunc(neighborFloors, func(other HistoryFloor) bool { return other.ImpliesFloor(floor) })
		if floor.Removal.IsCollectionWide() && !isImplied && floor.Keys.OverlapsRange(keys) {
			if floor.Removal == RemovalTrimmed && !keys.ContainsRange(floor.Keys) {
				floor.Scope = cmp.Or(floor.Scope, floor.Keys)
			}
			floor.Keys = floor.Keys.IntersectRange(keys)
		}
		restricted = append(restricted, floor)
	}
	return restricted
}

func compareFloors(first, second HistoryFloor) int {
	return cmp.Or(cmp.Compare(first.Keys.Start, second.Keys.Start), cmp.Compare(first.Timestamp, second.Timestamp))
}

// FloorFilter selects the floors that apply to a read.
type FloorFilter struct {
	// IncludesRecords means that the read returns idempotency records.
	IncludesRecords bool
	// AcceptsErasures means that the read may lack erased versions.
	AcceptsErasures bool
	// Infix, if set, is the keyrange.Pattern.Infix of the only collection whose keys the read needs.
	Infix string
}

func (filter FloorFilter) selectsInfix(infix string) bool {
	return filter.Infix == "" || infix == "" || infix == filter.Infix
}

// GetMinTimestamp returns the lowest timestamp at which all of keys can be read.
func (floors HistoryFloors) GetMinTimestamp(keys keyrange.Range, filter FloorFilter) (timestamp uint64) {
	for _, floor := range floors {
		isIgnored := !filter.IncludesRecords && floor.Pattern.Records == keyrange.OnlyRecords || filter.AcceptsErasures && floor.IsErasure()
		if !isIgnored && filter.selectsInfix(floor.Pattern.Infix) && floor.OverlapsRange(keys) && floor.mayHideEntries(keys) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

// GetRemovalTimestamp is GetMinTimestamp for the floors whose Removal is at least minRemoval, except that of a load.
func (floors HistoryFloors) GetRemovalTimestamp(key string, minRemoval Removal) (timestamp uint64) {
	for index := range floors {
		if floor := &floors[index]; floor.Removal >= minRemoval && !floor.IsLoad() && floor.OverlapsRange(keyrange.ForKey(key)) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

// GetErasureTimestamp returns the highest floor of an erasure that may have destroyed key, joined or not.
func (floors HistoryFloors) GetErasureTimestamp(key string) uint64 {
	return floors.GetRangeErasureTimestamp(keyrange.ForKey(key))
}

// GetRangeErasureTimestamp is GetErasureTimestamp for any of keys.
func (floors HistoryFloors) GetRangeErasureTimestamp(keys keyrange.Range) (timestamp uint64) {
	for _, floor := range floors {
		if floor.IsErasure() && floor.OverlapsRange(keys) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

// hidesChange reports whether a version that read has missed may have been removed.
func (floors HistoryFloors) hidesChange(read *Read) bool {
	return slices.ContainsFunc(floors, func(floor HistoryFloor) bool { return floor.Revision > read.Revision && floor.OverlapsRange(read.Keys) })
}

// hidesStatus reports whether a commit record of attempt may have been removed.
func (floors HistoryFloors) hidesStatus(attempt Attempt) bool {
	return slices.ContainsFunc(floors, func(floor HistoryFloor) bool {
		return floor.StatusBound > attempt.BaseRevision && floor.OverlapsRange(keyrange.ForKey(attempt.PrimaryKey))
	})
}

// SelectFloors returns the floors that overlap keys.
func (floors HistoryFloors) SelectFloors(keys keyrange.Range) HistoryFloors {
	return slices.DeleteFunc(slices.Clone(floors), func(floor HistoryFloor) bool { return !floor.Keys.OverlapsRange(keys) })
}

// RaiseHistoryFloors adds the floors that overlap h, which must be modifiable.
func (h *Head) RaiseHistoryFloors(floors HistoryFloors) {
	h.HistoryFloors = h.HistoryFloors.AddFloors(floors.SelectFloors(h.Keys)...)
	h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, h.HistoryFloors.GetMinTimestamp(h.Keys, FloorFilter{IncludesRecords: true}))
	h.Clock = max(h.Clock, h.MaxCommitTimestamp)
}

// scopeBit, in the stored Removal of a floor, says that its Scope follows.
const scopeBit StoredRemoval = 1 << 7

func putHistoryFloor(e *codec.Encoder, floor HistoryFloor, includesScope bool) {
	removal, pattern := EncodeRemoval(floor.Removal, floor.Pattern)
	if includesScope && floor.Scope != (keyrange.Range{}) {
		removal |= scopeBit
	}
	e.PutRange(floor.Keys)
	PutPattern(e, pattern)
	e.PutUint(floor.Timestamp)
	e.PutByte(byte(removal))
	e.PutUint(floor.Revision)
	if e.PutUint(floor.StatusBound); removal&scopeBit != 0 {
		e.PutRange(floor.Scope)
	}
}

func getHistoryFloor(d *codec.Decoder) HistoryFloor {
	floor := HistoryFloor{Keys: d.GetRange(), Pattern: GetPattern(d), Timestamp: d.GetUint()}
	removal := StoredRemoval(d.GetByte())
	floor.Removal, floor.Pattern = DecodeRemoval(removal&^scopeBit, floor.Pattern, floor.Keys)
	if floor.Revision, floor.StatusBound = d.GetUint(), d.GetUint(); removal&scopeBit != 0 {
		if floor.Scope = d.GetRange(); !floor.Scope.ContainsRange(floor.Keys) {
			d.RecordError("a history floor exceeds its scope")
		}
	}
	return floor
}
