package storeio

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// DamagedReplies has the hashes of the damaged bodies that the GETs of one object have returned.
type DamagedReplies []uint64

// AddBody reports whether an earlier reply had the same bytes. Only then is the damage in the store, and not in the transmission.
func (r *DamagedReplies) AddBody(body []byte) (isRepeated bool) {
	hash := xxhash.Sum64(body)
	if isRepeated = slices.Contains(*r, hash); !isRepeated {
		*r = append(*r, hash)
	}
	return isRepeated
}
