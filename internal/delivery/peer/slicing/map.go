// Package slicing divides the keys of a head among read replicas. It performs no I/O.
//
// A Map is a hint: any member can answer a read of any key. Its bounds are prefixes of
// application keys, which an erasure must be able to remove, so no Map is ever stored.
package slicing

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Slice is a part of a head, and the replicas that answer its reads.
type Slice struct {
	Keys keyrange.Range
	// Units has the ID by which package placement finds each replica. It is not empty.
	Units []uint64
}

// Map is the slices of one head. It is immutable. The zero Map leaves all reads to the head's owner.
type Map struct {
	// Version orders the maps of a head.
	Version uint64
	// Slices are ascending and contiguous.
	Slices []Slice
	// Validator, if set, is the unit that confirms the reads of the replicas in place of the owner.
	Validator uint64
}

// GetKeys returns the keys of all slices. m must have one.
func (m Map) GetKeys() keyrange.Range {
	return keyrange.Range{Start: m.Slices[0].Keys.Start, End: m.Slices[len(m.Slices)-1].Keys.End}
}

// OverlapsKeys reports whether a slice has any of keys.
func (m Map) OverlapsKeys(keys keyrange.Range) bool {
	return len(m.Slices) > 0 && m.GetKeys().OverlapsRange(keys)
}

// FindSlice returns the slice that has the first of keys in scan order, or nil. keys are those of the tree section.
func (m Map) FindSlice(section tree.Section, keys keyrange.Range, isReverse bool) *Slice {
	index := sort.Search(len(m.Slices), func(index int) bool {
		start := m.Slices[index].getBounds(section).Start
		return isReverse && !keys.EndsAfter(start) || !isReverse && keys.Start < start
	})
	if index == 0 || !m.Slices[index-1].HasFirstKey(section, keys, isReverse) {
		return nil
	}
	return &m.Slices[index-1]
}

// HasFirstKey reports whether s has the first of keys in scan order.
func (s *Slice) HasFirstKey(section tree.Section, keys keyrange.Range, isReverse bool) bool {
	return s.getBounds(section).HasFirstKeyOf(keys, isReverse)
}

// SelectUnit returns the replica for member, by rendezvous hashing.
func (s *Slice) SelectUnit(member uint64) uint64 {
	getScore := func(unit uint64) uint64 { return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, unit^member)) }
	return slices.MaxFunc(s.Units, func(first, second uint64) int { return cmp.Compare(getScore(first), getScore(second)) })
}

func (s *Slice) getBounds(section tree.Section) keyrange.Range {
	if section == tree.SectionHistory {
		return head.GetHistoryRange(s.Keys)
	}
	return s.Keys
}

// ReplaceSlices returns the Map that follows m. random orders the maps that two owners derive from one.
func (m Map) ReplaceSlices(next []Slice, random uint64, newUnit func() uint64) Map {
	// With fewer replicas, their calls cost the owner less than a validator's downloads of the head would cost.
	const minValidatedCount = 3
	const randomBitCount = 8
	if slices.EqualFunc(m.Slices, next, func(first, second Slice) bool {
		return first.Keys == second.Keys && slices.Equal(first.Units, second.Units)
	}) {
		return m
	}
	replicaCount := 0
	for _, slice := range next {
		replicaCount += len(slice.Units)
	}
	if replicaCount < minValidatedCount {
		m.Validator = 0
	} else if m.Validator == 0 {
		m.Validator = newUnit()
	}
	return Map{(m.Version>>randomBitCount+1)<<randomBitCount | random%(1<<randomBitCount), next, m.Validator}
}

// FitSlices returns the slices of a head that has keys after a split or a merge, so that their replicas keep their caches.
// known has the slices of its predecessors, in ascending order. newUnit names the replica of any keys that those lack.
func FitSlices(known []Slice, keys keyrange.Range, newUnit func() uint64) (fitted []Slice) {
	rest := keys.CloneBounds()
	for _, slice := range known {
		if slice.Keys = slice.Keys.IntersectRange(rest); slice.Keys.IsEmpty() {
			continue
		}
		if rest.Start < slice.Keys.Start {
			fitted = append(fitted, Slice{keyrange.Range{Start: rest.Start, End: slice.Keys.Start}, []uint64{newUnit()}})
		}
		if fitted = append(fitted, slice); slice.Keys.End == rest.End {
			return fitted
		}
		rest.Start = slice.Keys.End
	}
	if len(fitted) == 0 {
		return nil
	}
	return append(fitted, Slice{rest, []uint64{newUnit()}})
}

// PutMap appends m.
func PutMap(e *codec.Encoder, m Map) {
	e.PutUint(m.Version)
	codec.PutList(e, m.Slices, func(e *codec.Encoder, slice Slice) {
		e.PutRange(slice.Keys)
		codec.PutList(e, slice.Units, (*codec.Encoder).PutUint)
	})
	e.PutUint(m.Validator)
}

// GetMap reads what PutMap wrote. The result does not retain the payload.
func GetMap(d *codec.Decoder) Map {
	m := Map{d.GetUint(), codec.GetList(d, func(d *codec.Decoder) Slice {
		return Slice{d.GetRange().CloneBounds(), codec.GetList(d, (*codec.Decoder).GetUint)}
	}), d.GetUint()}
	for index, slice := range m.Slices {
		if slice.Keys.IsEmpty() || len(slice.Units) == 0 || index > 0 && (slice.Keys.Start == "" || slice.Keys.Start != m.Slices[index-1].Keys.End) {
			d.RecordError("a slice is empty, has no replica, or does not follow its predecessor")
			return Map{}
		}
	}
	return m
}
