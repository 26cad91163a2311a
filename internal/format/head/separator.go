package head

import (
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

// A start key names its head for as long as the store exists, and so cannot be erased.
// It therefore ends inside the first element of an index entry that could identify anyone.

const (
	// maxSharedElementSize is the encoded size of an integer of 16 bits. Booleans and empty strings are not larger.
	maxSharedElementSize = 3
	stringTerminator     = "\x00\x01"
)

// FindStartKey returns the shortest key in (lower, upper], and whether a split may choose it as a start key.
func FindStartKey(lower, upper string) (start string, isAllowed bool) {
	start = keyrange.FindSeparator(lower, upper)
	return start, IsAllowedStartKey(start) && !holdsIndexValue(cutAfterTerminator(lower, len(start))) && !holdsIndexValue(cutAfterTerminator(upper, len(start)))
}

// IsAllowedStartKey is IsValidSeparator for a key that is derived from stored keys.
func IsAllowedStartKey(key string) bool { return IsValidSeparator(key) && !holdsIndexValue(key) }

// cutAfterTerminator returns the first length bytes of key, with the terminator of a string whose text ends in them.
func cutAfterTerminator(key string, length int) string {
	extended := key[:min(length+len(stringTerminator), len(key))]
	return key[:min(max(length, strings.LastIndex(extended, stringTerminator)+len(stringTerminator)), len(key))]
}

// CutIndexValue returns the prefix of the index of an entry, and any other key as it is.
func CutIndexValue(key string) string {
	elements, isEntry := strings.CutPrefix(key, IndexEntryPrefix)
	if !isEntry {
		return key
	}
	id, _, _ := tuple.CutElements(elements, 1)
	return key[:len(IndexEntryPrefix)+len(id)]
}

// holdsIndexValue reports whether key is in an index, and has a complete element above maxSharedElementSize after the index ID.
func holdsIndexValue(key string) bool {
	for rest, isEntry := key[len(CutIndexValue(key)):], true; isEntry; {
		var element string
		if element, rest, isEntry = tuple.CutElements(rest, 1); isEntry && len(element) > maxSharedElementSize {
			return true
		}
	}
	return false
}
