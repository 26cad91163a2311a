package tree

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// With one byte per key, filterHashCount hashes let 2.2% of the absent keys pass.
	filterHashCount = 5
	// maxFilteredEntrySize is the mean entry size up to which a leaf gets a filter. Such
	// entries are mostly index entries, for which each insert looks up an absent key.
	// Other leaves would add bytes to every read of their head, and rarely save a GET.
	maxFilteredEntrySize = 160
	// maxFilterSize bounds what a root of leaves with tiny entries adds to its head.
	maxFilterSize = 1024
)

// Filter is a Bloom filter of the keys of a leaf. The empty Filter passes every key.
type Filter string

// getFilterBits yields the byte index and the mask of each bit of key in a filter of size bytes.
func getFilterBits(key string, size int) iter.Seq2[int, byte] {
	return func(yield func(int, byte) bool) {
		hash := xxhash.Sum64String(key)
		for hashIndex := range uint64(filterHashCount) {
			bit := (hash>>32 + hashIndex*(hash&0xffffffff|1)) % (8 * uint64(size))
			if !yield(int(bit/8), 1<<(bit%8)) {
				return
			}
		}
	}
}

// newFilter returns the Filter for a pointer to node.
func (l Limits) newFilter(node *Node) Filter {
	if node.Section != SectionLive || node.Height > 0 || len(node.Entries) > maxFilterSize && !l.HasInnerFilters ||
		getTotalSize(node.Entries) > maxFilteredEntrySize*len(node.Entries) {
		return ""
	}
	bits := make([]byte, len(node.Entries))
	for index := range node.Entries {
		SetFilterBits(bits, node.Entries[index].Key)
	}
	return Filter(bits)
}

// SetFilterBits adds key to the Filter that bits becomes.
func SetFilterBits(bits []byte, key string) {
	for offset, mask := range getFilterBits(key, len(bits)) {
		bits[offset] |= mask
	}
}

// MayContainKey returns false only if the leaf has no entry of key.
func (f Filter) MayContainKey(key string) bool {
	if f == "" {
		return true
	}
	for offset, mask := range getFilterBits(key, len(f)) {
		if f[offset]&mask == 0 {
			return false
		}
	}
	return true
}

// copyChildren returns a copy of pointers for an inner node, which filters make several times larger.
func (l Limits) copyChildren(pointers []Pointer) []Pointer {
	if l.HasInnerFilters {
		return slices.Clone(pointers)
	}
	return removeFilters(pointers)
}

// removeFilters returns a copy of pointers without their filters.
func removeFilters(pointers []Pointer) []Pointer {
	pointers = slices.Clone(pointers)
	for index := range pointers {
		pointers[index].Filter = ""
	}
	return pointers
}
