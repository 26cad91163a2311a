package head

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A busy head has thousands of statuses, results and intents, and most searches among them find nothing. The filters in
// this file end those early. They are not stored, and have false positives only: an addition must update them, and a removal need not.

const (
	// minIndexedCount is the count of statuses, results and intents from which a decoded head has a lookupIndex.
	minIndexedCount = 32
	// filterBitsPerRecord gives at most 3% false positives, before the next revision adds its records.
	filterBitsPerRecord = 32
	// maxFilteredKeyCount is the count of keys above which a keyFilter would match nearly all others.
	maxFilteredKeyCount = 16
	// hashMultiplier is 2^64 divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// recordKind distinguishes the status, the result and the intent of one ID.
type recordKind uint64

const (
	recordStatus recordKind = iota
	recordResult
	recordIntent
)

// lookupIndex summarizes the statuses, results and intents of one revision. A nil one excludes nothing.
type lookupIndex struct {
	// words is a Bloom filter of the IDs, with one hash function.
	words []uint64
	// maxIntentSize bounds the sum of Intent.GetSize.
	maxIntentSize                      int
	mayHaveBarrier, mayHaveLargeIntent bool
}

// buildIndex must precede any other use of a decoded head.
func (h *Head) buildIndex() {
	count := len(h.Statuses) + len(h.Results) + len(h.Intents)
	if count < minIndexedCount {
		return
	}
	h.index = &lookupIndex{words: make([]uint64, count*filterBitsPerRecord/64)}
	for index := range h.Statuses {
		h.index.addRecord(recordStatus, foldID(h.Statuses[index].ID))
	}
	for index := range h.Results {
		h.index.addRecord(recordResult, h.Results[index].RequestID)
	}
	for index := range h.Intents {
		h.index.addIntent(&h.Intents[index])
	}
}

func (x *lookupIndex) cloneIndex() *lookupIndex {
	if x == nil {
		return nil
	}
	clone := *x
	clone.words = slices.Clone(x.words)
	return &clone
}

func foldID(id tree.TransactionID) uint64 {
	return binary.LittleEndian.Uint64(id[4:]) ^ uint64(binary.LittleEndian.Uint32(id[:]))*hashMultiplier
}

func (x *lookupIndex) locateBit(kind recordKind, id uint64) (word *uint64, bit uint64) {
	position, _ := bits.Mul64((id+uint64(kind))*hashMultiplier, uint64(len(x.words))*64)
	return &x.words[position/64], 1 << (position % 64)
}

func (x *lookupIndex) addRecord(kind recordKind, id uint64) {
	if x != nil {
		word, bit := x.locateBit(kind, id)
		*word |= bit
	}
}

func (x *lookupIndex) lacksRecord(kind recordKind, id uint64) bool {
	if x == nil {
		return false
	}
	word, bit := x.locateBit(kind, id)
	return *word&bit == 0
}

// addIntent follows each change that adds to in.
func (x *lookupIndex) addIntent(in *Intent) {
	if in.keys = 0; x == nil {
		return
	}
	x.addRecord(recordIntent, foldID(in.ID))
	x.maxIntentSize, x.mayHaveBarrier = x.maxIntentSize+in.GetSize(), x.mayHaveBarrier || in.hasBarrierID()
	x.mayHaveLargeIntent, in.keys = x.mayHaveLargeIntent || in.isLarge(), in.buildKeyFilter()
}

// keyFilter is the complement of a Bloom filter of the keys that an intent writes or locks, so the zero value excludes nothing.
type keyFilter uint64

// keyProbes has the bits of each of some keys. nil stands for any keys.
type keyProbes []uint64

// hashKey returns the same bits for all appends of a prefix, and for every key in their range.
func hashKey(key string) uint64 {
	prefix, _, _ := strings.Cut(key, appendMarker)
	hash := xxhash.Sum64String(prefix)
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

func (in *Intent) buildKeyFilter() keyFilter {
	if len(in.Writes)+len(in.Locks) > maxFilteredKeyCount {
		return 0
	}
	var present uint64
	for index := range in.Writes {
		if present |= hashKey(in.Writes[index].Key); in.Writes[index].End != "" {
			return 0
		}
	}
	for _, lock := range in.Locks {
		if present |= hashKey(lock.Keys.Start); !lock.Keys.IsSingleKey() {
			return 0
		}
	}
	return keyFilter(^present)
}

// excludesKeys reports whether the intent certainly has no write or lock that overlaps the keys of probes.
func (f keyFilter) excludesKeys(probes keyProbes) bool {
	for _, probe := range probes {
		if uint64(f)&probe == 0 {
			return false
		}
	}
	return len(probes) > 0
}

// appendProbes appends the probes of the keys that r reads or writes, or returns nil.
func (r *Request) appendProbes(probes keyProbes) keyProbes {
	if len(r.Writes)+len(r.Reads) > maxFilteredKeyCount {
		return nil
	}
	for index := range r.Writes {
		if probes = append(probes, hashKey(r.Writes[index].Key)); r.Writes[index].End != "" {
			return nil
		}
	}
	for index := range r.Reads {
		if probes = append(probes, hashKey(r.Reads[index].Keys.Start)); !r.Reads[index].Keys.IsSingleKey() {
			return nil
		}
	}
	return probes
}

// appendRangeProbes appends the probes of ranges, or returns nil unless each is one key or lies among the appends of one prefix.
func appendRangeProbes(probes keyProbes, ranges keyrange.Set) keyProbes {
	if len(ranges) > maxFilteredKeyCount {
		return nil
	}
	for _, keys := range ranges {
		prefix, _, isAppend := strings.Cut(keys.Start, appendMarker)
		if probes = append(probes, hashKey(keys.Start)); !keys.IsSingleKey() && (!isAppend || !keyrange.ForPrefix(prefix+appendMarker).ContainsRange(keys)) {
			return nil
		}
	}
	return probes
}

// ListBarriers returns the stored barriers.
func (h *Contents) ListBarriers() (barriers []*Intent) {
	for index := 0; index < len(h.Intents) && (h.index == nil || h.index.mayHaveBarrier); index++ {
		if in := &h.Intents[index]; in.IsBarrier() {
			barriers = append(barriers, in)
		}
	}
	return barriers
}
