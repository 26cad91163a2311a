package keyrange

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// Set is an immutable list of ascending, disjoint, non-empty ranges.
type Set []Range

// NewSet returns the union of ranges.
func NewSet(ranges ...Range) (set Set) {
	for _, keys := range slices.SortedFunc(slices.Values(ranges), func(first, second Range) int { return strings.Compare(first.Start, second.Start) }) {
		switch last := len(set) - 1; {
		case keys.IsEmpty():
		case last >= 0 && (set[last].EndsAfter(keys.Start) || set[last].End == keys.Start):
			set[last] = set[last].ExtendRange(keys)
		default:
			set = append(set, keys)
		}
	}
	return set
}

// skipRanges returns the ranges of s that end after key.
func (s Set) skipRanges(key string) Set {
	return s[sort.Search(len(s), func(index int) bool { return s[index].EndsAfter(key) }):]
}

// ContainsKey reports whether key is in s.
func (s Set) ContainsKey(key string) bool {
	rest := s.skipRanges(key)
	return len(rest) > 0 && rest[0].Start <= key
}

// OverlapsRange reports whether a key is in both s and keys.
func (s Set) OverlapsRange(keys Range) bool {
	rest := s.skipRanges(keys.Start)
	return len(rest) > 0 && rest[0].OverlapsRange(keys)
}

// IntersectRange returns the keys that are in both s and keys.
func (s Set) IntersectRange(keys Range) (shared Set) {
	for _, member := range s.skipRanges(keys.Start) {
		if member = member.IntersectRange(keys); member.IsEmpty() {
			break
		}
		shared = append(shared, member)
	}
	return shared
}

// DivideRange cuts keys at the bounds of s. It yields each piece and whether that is in s.
func (s Set) DivideRange(keys Range) iter.Seq2[Range, bool] {
	return func(yield func(Range, bool) bool) {
		start := keys.Start
		for _, member := range s.IntersectRange(keys) {
			if start < member.Start && !yield(Range{start, member.Start}, false) || !yield(member, true) {
				return
			}
			if start = member.End; start == "" {
				return
			}
		}
		if keys.EndsAfter(start) {
			yield(Range{start, keys.End}, false)
		}
	}
}

// SubtractSet returns the keys of s that are not in other.
func (s Set) SubtractSet(other Set) (difference Set) {
	for _, member := range s {
		for piece, isShared := range other.DivideRange(member) {
			if !isShared {
				difference = append(difference, piece)
			}
		}
	}
	return difference
}

// GetSpan returns the smallest range that contains s, which must not be empty.
func (s Set) GetSpan() Range { return Range{s[0].Start, s[len(s)-1].End} }

// NewKeySet returns the set that contains only keys.
func NewKeySet(keys ...string) Set {
	ranges := make([]Range, len(keys))
	for index, key := range keys {
		ranges[index] = ForKey(key)
	}
	return NewSet(ranges...)
}
