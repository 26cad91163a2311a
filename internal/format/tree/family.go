package tree

import (
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// A key family is consecutive keys that share a prefix which is at least
// minFamilyPrefixLength bytes longer than what they share with their neighbors,
// such as one table of an org. Its leaves hold no other keys, so that an append to
// one family does not rewrite the next.
const minFamilyPrefixLength = 4

// endsKeyFamily reports whether a family of at least half a leaf ends before nextKey.
// The concatenation of preceding is the entries before that key, and the last part is not empty.
func (l Limits) endsKeyFamily(nextKey string, preceding ...[]Entry) bool {
	lastPart := preceding[len(preceding)-1]
	lastKey := lastPart[len(lastPart)-1].Key
	prefixLength := len(keyrange.FindSeparator(lastKey, nextKey)) - 1 + minFamilyPrefixLength
	if prefixLength > len(lastKey) {
		return false
	}
	size := 0
	for _, entries := range slices.Backward(preceding) {
		for index := len(entries) - 1; index >= 0; index-- {
			if !strings.HasPrefix(entries[index].Key, lastKey[:prefixLength]) {
				return false
			}
			// One large entry is no family.
			if size >= l.LeafSize/2 && size > 0 {
				return true
			}
			size += entries[index].GetSize()
		}
	}
	return false
}

// findFamilyEnd returns the count of entries up to the first end of a family, or all.
func (l Limits) findFamilyEnd(entries []Entry) int {
	count := 1
	for count < len(entries) && !l.endsKeyFamily(entries[count].Key, entries[:count]) {
		count++
	}
	return count
}

// startsKeyFamily reports whether root[index] shares a much longer prefix with its successor than with its predecessor.
func startsKeyFamily(root Root, index int) bool {
	getSeparatorLength := func(index int) int {
		return len(keyrange.FindSeparator(root[index-1].Keys.Start, root[index].Keys.Start))
	}
	return getSeparatorLength(index)+minFamilyPrefixLength <= getSeparatorLength(index+1)
}
