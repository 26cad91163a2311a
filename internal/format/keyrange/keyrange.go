// Package keyrange provides half-open key ranges and the division of the
// internal key space into namespaces.
package keyrange

import "strings"

// Every internal key starts with one namespace byte.
const (
	// StatusNamespace holds the primary keys of dedicated status objects.
	StatusNamespace = "d"
	// ErasureNamespace holds the erasure log, from which incremental exports learn of erased values.
	ErasureNamespace = "e"
	// IdempotencyNamespace holds idempotency records that have no user prefix.
	IdempotencyNamespace = "i"
	// JobNamespace holds the records of package jobs.
	JobNamespace = "j"
	// UserNamespace holds the keys of package ledger.
	UserNamespace = "k"
	// TableNamespace holds the records, index entries and schemas of package table.
	TableNamespace = "t"
)

// Range is the keys in [Start, End). An empty End is unbounded, so the zero
// Range contains every key.
type Range struct{ Start, End string }

// ForKey returns the range that contains only key.
func ForKey(key string) Range { return Range{key, key + "\x00"} }

// ForPrefix returns the range of the keys that start with prefix.
func ForPrefix(prefix string) Range {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return Range{prefix, prefix[:index] + string([]byte{prefix[index] + 1})}
		}
	}
	return Range{Start: prefix}
}

// IsEmpty reports whether r contains no key.
func (r Range) IsEmpty() bool { return r.End != "" && r.Start >= r.End }

// IsSingleKey reports whether r contains only r.Start.
func (r Range) IsSingleKey() bool {
	length := len(r.Start)
	return len(r.End) == length+1 && r.End[length] == 0 && r.End[:length] == r.Start
}

// EndsAfter reports whether key is below r.End.
func (r Range) EndsAfter(key string) bool { return r.End == "" || key < r.End }

// ContainsKey reports whether key is in r.
func (r Range) ContainsKey(key string) bool { return key >= r.Start && r.EndsAfter(key) }

// ContainsRange reports whether the bounds of other are within those of r.
func (r Range) ContainsRange(other Range) bool {
	return other.Start >= r.Start && (r.End == "" || other.End != "" && other.End <= r.End)
}

// HasFirstKeyOf reports whether r has the first key of a scan of other.
func (r Range) HasFirstKeyOf(other Range, reverse bool) bool {
	shared := r.IntersectRange(other)
	return !shared.IsEmpty() && (reverse && shared.End == other.End || !reverse && shared.Start == other.Start)
}

// CloneBounds returns r with copies of its bounds, which can be parts of a large payload.
func (r Range) CloneBounds() Range { return Range{strings.Clone(r.Start), strings.Clone(r.End)} }

// OverlapsRange reports whether a key is in both ranges.
func (r Range) OverlapsRange(other Range) bool {
	return r.EndsAfter(other.Start) && other.EndsAfter(r.Start) && !r.IsEmpty() && !other.IsEmpty()
}

// IntersectRange returns the keys that are in both ranges.
func (r Range) IntersectRange(other Range) Range {
	r.Start = max(r.Start, other.Start)
	if other.End != "" && r.EndsAfter(other.End) {
		r.End = other.End
	}
	return r
}

// ExtendRange returns the smallest range that contains both ranges.
func (r Range) ExtendRange(other Range) Range {
	r.Start = min(r.Start, other.Start)
	if r.End != "" && other.EndsAfter(r.End) {
		r.End = other.End
	}
	return r
}

// GetRemainder returns the part of r that follows key in scan order.
func (r Range) GetRemainder(key string, reverse bool) Range {
	if reverse {
		return r.IntersectRange(Range{End: key})
	}
	return r.IntersectRange(Range{Start: key + "\x00"})
}

// SkipRange returns the part of r that follows skipped, which must have both bounds, in scan order.
func (r Range) SkipRange(skipped Range, reverse bool) Range {
	if reverse {
		return r.IntersectRange(Range{End: skipped.Start})
	}
	return r.IntersectRange(Range{Start: skipped.End})
}

// FindSeparator returns the shortest key s with lower < s <= upper. It requires
// lower < upper.
func FindSeparator(lower, upper string) string {
	length := 0
	for length < len(lower) && lower[length] == upper[length] {
		length++
	}
	return upper[:length+1]
}
