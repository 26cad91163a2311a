// Package placement decides which member serves each unit of work, and which members are fit to serve. A unit is
// a head or a read replica, and is known by a 64-bit ID alone, so no key appears in anything that this package encodes.
//
// Every decision is a pure function of measurements. All of them are hints: no result depends on where a unit is served.
package placement

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Unit is one entry of an Assignment.
type Unit struct {
	// Head is the ID of the head that the unit serves. The two are equal unless the unit is a replica.
	ID, Head uint64
	Member   MemberID
}

// IsHead reports whether u is a head, and not one of its replicas.
func (u Unit) IsHead() bool { return u.ID == u.Head }

// Assignment lists the members of the units that have load. It is immutable once it is shared.
type Assignment struct {
	Version uint32
	// Coordinator receives the members' reports and writes the next version, for as long as it is healthy.
	Coordinator MemberID
	// Units, Spares and Drained are sorted by ID.
	Units []Unit
	// Spares take the heads of a member that fails, without waiting for the next version.
	Spares []MemberID
	// Drained members get no units, by an operator's decision.
	Drained []MemberID
}

// FindUnit returns the entry with id.
func (a *Assignment) FindUnit(id uint64) (Unit, bool) {
	if index, isFound := slices.BinarySearchFunc(a.Units, Unit{ID: id}, compareUnits); isFound {
		return a.Units[index], true
	}
	return Unit{}, false
}

// IsDrained reports whether Drained has id.
func (a *Assignment) IsDrained(id MemberID) bool {
	_, isFound := slices.BinarySearch(a.Drained, id)
	return isFound
}

// WithDrain returns the next version, in which IsDrained(id) is isDrained.
func (a *Assignment) WithDrain(id MemberID, isDrained bool) *Assignment {
	next := *a
	next.Version++
	if next.Drained = slices.DeleteFunc(slices.Clone(a.Drained), func(other MemberID) bool { return other == id }); isDrained {
		next.Drained = slices.Sorted(slices.Values(append(next.Drained, id)))
	}
	return &next
}

// ListMoves returns the entries in a and in next of the units whose members differ.
func (a *Assignment) ListMoves(next *Assignment) (before, after []Unit) {
	for _, unit := range next.Units {
		if previous, isFound := a.FindUnit(unit.ID); isFound && previous.Member != unit.Member {
			before, after = append(before, previous), append(after, unit)
		}
	}
	return before, after
}

// ListMembers returns the spares and the members that have units, in order of ID.
func (a *Assignment) ListMembers() []MemberID {
	ids := slices.Clone(a.Spares)
	for _, unit := range a.Units {
		ids = append(ids, unit.Member)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func compareUnits(first, second Unit) int { return cmp.Compare(first.ID, second.ID) }

func putMemberID(e *codec.Encoder, id MemberID) { e.PutUint(uint64(id)) }

func getMemberID(d *codec.Decoder) MemberID { return MemberID(d.GetUint()) }

// EncodeAssignment returns the form that is stored and sent to peers.
func EncodeAssignment(a *Assignment) []byte {
	var e codec.Encoder
	e.PutUint(uint64(a.Version))
	putMemberID(&e, a.Coordinator)
	codec.PutList(&e, a.Units, func(e *codec.Encoder, unit Unit) {
		e.PutUint(unit.ID)
		e.PutDelta(unit.Head, unit.ID)
		putMemberID(e, unit.Member)
	})
	codec.PutList(&e, a.Spares, putMemberID)
	codec.PutList(&e, a.Drained, putMemberID)
	return codec.SealTransientEnvelope(codec.KindAssignment, e.Bytes)
}

// DecodeAssignment is the inverse of EncodeAssignment.
func DecodeAssignment(body []byte) (*Assignment, error) {
	d, err := codec.OpenEnvelope(codec.KindAssignment, body)
	if err != nil {
		return nil, err
	}
	a := &Assignment{Version: uint32(d.GetUint()), Coordinator: getMemberID(d)}
	a.Units = codec.GetList(d, func(d *codec.Decoder) Unit {
		id := d.GetUint()
		return Unit{ID: id, Head: d.GetDelta(id), Member: getMemberID(d)}
	})
	a.Spares, a.Drained = codec.GetList(d, getMemberID), codec.GetList(d, getMemberID)
	if !slices.IsSortedFunc(a.Units, compareUnits) || !slices.IsSorted(a.Drained) {
		d.RecordError("the IDs of an assignment are not ascending")
	}
	return a, d.FinishDecoding()
}
