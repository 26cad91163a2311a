package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// readKeys finds keys in the reads of a request. It sorts those once there are many reads and many lookups.
type readKeys struct {
	reads       []Read
	sorted      keyrange.Set
	lookupCount int
}

func (k *readKeys) containsKey(key string) bool {
	if k.lookupCount++; min(k.lookupCount, len(k.reads)) <= maxLinearLookupCount {
		return slices.ContainsFunc(k.reads, func(read Read) bool { return read.Keys.ContainsKey(key) })
	}
	if k.lookupCount == maxLinearLookupCount+1 {
		ranges := make([]keyrange.Range, len(k.reads))
		for index := range k.reads {
			ranges[index] = k.reads[index].Keys
		}
		k.sorted = keyrange.NewSet(ranges...)
	}
	return k.sorted.ContainsKey(key)
}

// maxLinearLookupCount is about the count of linear searches that take as long as one sort.
const maxLinearLookupCount = 32
