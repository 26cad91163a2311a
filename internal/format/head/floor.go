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
	Timestamp uint64
}

// HistoryFloors is an immutable, sorted set in which no floor implies another. The
// ranges may overlap, and may exceed that of their head.
type HistoryFloors []HistoryFloor

func (f HistoryFloor) impliesFloor(other HistoryFloor) bool {
	return f.Timestamp >= other.Timestamp && f.Keys.ContainsRange(other.Keys)
}

// AddFloors returns the union of floors and added.
func (floors HistoryFloors) AddFloors(added ...HistoryFloor) HistoryFloors {
	for _, floor := range added {
		if floor.Timestamp == 0 || slices.ContainsFunc(floors, func(other HistoryFloor) bool { return other.impliesFloor(floor) }) {
			continue
		}
		floors = append(slices.DeleteFunc(slices.Clone(floors), floor.impliesFloor), floor)
		slices.SortFunc(floors, func(first, second HistoryFloor) int {
			return cmp.Or(cmp.Compare(first.Keys.Start, second.Keys.Start), cmp.Compare(first.Timestamp, second.Timestamp))
		})
	}
	return floors
}

// GetMinTimestamp returns the lowest timestamp at which all of keys can be read.
func (floors HistoryFloors) GetMinTimestamp(keys keyrange.Range) (timestamp uint64) {
	for _, floor := range floors {
		if floor.Keys.OverlapsRange(keys) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

// SelectFloors returns the floors that overlap keys.
func (floors HistoryFloors) SelectFloors(keys keyrange.Range) HistoryFloors {
	return slices.DeleteFunc(slices.Clone(floors), func(floor HistoryFloor) bool { return !floor.Keys.OverlapsRange(keys) })
}

// RaiseHistoryFloors adds the floors that overlap h, which must be modifiable.
func (h *Head) RaiseHistoryFloors(floors HistoryFloors) {
	h.HistoryFloors = h.HistoryFloors.AddFloors(floors.SelectFloors(h.Keys)...)
	h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, h.HistoryFloors.GetMinTimestamp(h.Keys))
	h.Clock = max(h.Clock, h.MaxCommitTimestamp)
}

func putHistoryFloor(e *codec.Encoder, floor HistoryFloor) {
	e.PutRange(floor.Keys)
	e.PutUint(floor.Timestamp)
}

func getHistoryFloor(d *codec.Decoder) HistoryFloor { return HistoryFloor{d.GetRange(), d.GetUint()} }
