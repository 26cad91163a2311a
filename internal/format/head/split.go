package head

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

type sample struct {
	span  keyrange.Range
	order int
}

// PlanSplit returns the ascending separators at which h should split, if any.
// One writer's requests share PUTs, so without racing writers a head splits only if its flushes fall behind.
func (h *Head) PlanSplit(settings *config.Config, wallTime uint64) []string {
	if separators := h.planWideSplit(settings); len(separators) > 0 {
		return separators
	}
	if !h.Load.hasSampled(policy.GetMinSplitRequestCount(settings), settings, wallTime) || h.Load.ConflictScore == 0 && !h.hasFlushBacklog(settings) {
		return nil
	}
	load := policy.SplitLoad{
		Rate: h.Load.getSampledRate(wallTime), RequestCount: h.Load.RequestCount, EntryCount: h.getEntryCount(), Generation: h.Load.getGeneration(wallTime),
		SampleCount: len(h.Load.Samples), ResultCount: len(h.Results), TreeDepth: h.LiveRoot.GetDepth(), IsContended: h.Load.ConflictScore > 0,
	}
	pieceCount := load.CountPieces(settings)
	if pieceCount < 2 {
		return nil
	}
	samples := make([]sample, len(h.Load.Samples))
	for index, span := range h.Load.Samples {
		samples[index] = sample{span, index}
	}
	separators := findSeparators(sortSamples(samples), pieceCount)
	if len(separators) > 0 || !h.holdsManyEntities(samples, settings, wallTime) {
		return h.joinSmallPieces(separators, load.GetMinPieceEntryCount(settings))
	}
	// Each request spans two key families, such as an org and a slug. Once those
	// are apart, each family can split by itself. An overloaded new database cannot wait for that.
	if !h.ownsNamespace() || load.Generation < policy.MaxSplitGeneration {
		pieceCount = 2
	}
	return h.separateBounds(samples, pieceCount)
}

// separateBounds divides the first and last keys of samples, as if those were independent.
func (h *Head) separateBounds(samples []sample, pieceCount int) []string {
	var bounds []sample
	for _, s := range samples {
		bounds = append(bounds, sample{keyrange.ForKey(s.span.Start), s.order}, sample{keyrange.Range{Start: s.span.End, End: s.span.End}, s.order})
	}
	return findSeparators(sortSamples(slices.DeleteFunc(bounds, func(s sample) bool { return !h.Keys.ContainsKey(s.span.Start) })), pieceCount)
}

func (h *Head) hasFlushBacklog(settings *config.Config) bool {
	return policy.HasFlushBacklog(GetEntriesSize(h.Live)+GetEntriesSize(h.History), h.GetShape(settings).MaxHeadSize)
}

// getEntryCount estimates the keys that h holds or, in a dedicated status object, the commit records.
func (h *Head) getEntryCount() uint64 {
	if h.holdsStatuses() {
		return h.HistoryRoot.GetEntryCount() + uint64(len(h.History))
	}
	count := h.LiveRoot.GetEntryCount()
	h.visitBufferedKeys(func(string) { count++ })
	return count
}

// visitBufferedKeys calls visit for each key that has a value in the live buffer, or that an intent inserts.
func (h *Head) visitBufferedKeys(visit func(key string)) {
	for index := range h.Live {
		if !h.Live[index].IsTombstone() {
			visit(h.Live[index].Key)
		}
	}
	for index := range h.Intents {
		for _, write := range h.Intents[index].Writes {
			if write.Flags&(tree.FlagUpdated|tree.FlagTombstone) == 0 {
				visit(write.Key)
			}
		}
	}
}

func (h *Head) ownsNamespace() bool {
	return len(h.Keys.Start) == len(keyrange.UserNamespace) && len(h.Keys.End) <= len(keyrange.UserNamespace)
}

func (h *Head) holdsStatuses() bool { return strings.HasPrefix(h.Keys.Start, keyrange.StatusNamespace) }

// joinSmallPieces drops separators until each piece has an estimated minEntryCount
// entries. The load can be concentrated where a large head has few.
func (h *Head) joinSmallPieces(separators []string, minEntryCount float64) (kept []string) {
	if h.holdsStatuses() {
		return separators
	}
	findPiece := func(key string) int {
		return sort.Search(len(separators), func(index int) bool { return separators[index] > key })
	}
	counts := make([]float64, len(separators)+1)
	h.visitBufferedKeys(func(key string) { counts[findPiece(key)]++ })
	for _, pointer := range h.LiveRoot {
		overlapping := counts[findPiece(pointer.Keys.Start):]
		if pointer.Keys.End != "" {
			overlapping = counts[findPiece(pointer.Keys.Start) : findPiece(pointer.Keys.End)+1]
		}
		for index := range overlapping {
			overlapping[index] += float64(pointer.EntryCount) / float64(len(overlapping))
		}
	}
	for index, separator := range separators {
		if counts[index] >= minEntryCount {
			kept = append(kept, separator)
		} else {
			counts[index+1] += counts[index]
		}
	}
	if counts[len(separators)] < minEntryCount && len(kept) > 0 {
		return kept[:len(kept)-1]
	}
	return kept
}

// PlanReadSplit returns the ascending separators that divide the reads of keys, which
// are in the order of their reads. The part of h that is being written stays whole,
// because only the spans of the writes show where it can be cut.
func (h *Head) PlanReadSplit(keys []string, wallTime uint64) []string {
	isWritten := func(string) bool { return false }
	if written, found := h.findWrittenRange(wallTime); found {
		isWritten = written.ContainsKey
	}
	var samples []sample
	for index, key := range keys {
		if h.Keys.ContainsKey(key) && !isWritten(key) {
			samples = append(samples, sample{keyrange.ForKey(key), index})
		}
	}
	if 2*len(samples) < len(keys) {
		return nil
	}
	return slices.DeleteFunc(findSeparators(sortSamples(samples), policy.ReadPieceCount), isWritten)
}

// findWrittenRange returns the range of the recent writes of h, if it is being written. Its write rate is
// irrelevant: a store that refuses reads refuses writes too.
func (h *Head) findWrittenRange(wallTime uint64) (written keyrange.Range, found bool) {
	if h.Load.UpdatedAt == 0 || GetDistance(wallTime, h.Load.UpdatedAt) >= uint64(policy.MaxWriteStall.Microseconds()) {
		return written, false
	}
	spans := slices.Clone(h.Load.Samples) // A flush may have left only some of a transaction's keys in the buffer.
	for index := range h.Live {
		spans = append(spans, keyrange.ForKey(h.Live[index].Key))
	}
	for index := range h.Statuses {
		spans = append(spans, keyrange.ForKey(h.Statuses[index].PrimaryKey))
	}
	for _, span := range spans {
		written = cmp.Or(written, span).ExtendRange(span)
	}
	return written, true // Without any span, the zero range protects all keys.
}

// spansKeyFamilies reports whether the sorted samples belong to several entities, and each reaches into another key
// family: no start has two thirds of them, and a cut through them is no deeper than the boundaries of h.
func (h *Head) spansKeyFamilies(samples []sample) bool {
	isLast := len(h.Keys.End) <= len(keyrange.UserNamespace)
	for index, s := range samples {
		if other := index + len(samples)*2/3; other < len(samples) && samples[other].span.Start == s.span.Start {
			return false
		}
		depth := min(max(len(h.Keys.Start), len(h.Keys.End)), len(s.span.Start))
		if !isLast && strings.HasPrefix(s.span.End, s.span.Start[:depth]) {
			return false
		}
	}
	return true
}

func sortSamples(samples []sample) []sample {
	slices.SortStableFunc(samples, func(first, second sample) int { return strings.Compare(first.span.Start, second.span.Start) })
	return samples
}

// holdsManyEntities reports whether a split is worth making transactions span
// two partitions: the sorted samples start at many keys, and the head has either
// no room for its small updated values or most of a combiner's capacity.
// If the store refuses requests for the head, a few entities are enough.
func (h *Head) holdsManyEntities(samples []sample, settings *config.Config, wallTime uint64) bool {
	startCount := len(slices.CompactFunc(slices.Clone(samples), func(first, second sample) bool { return first.span.Start == second.span.Start }))
	residentSize := 0
	for index := range h.Live {
		if CanBeResident(&h.Live[index]) {
			residentSize += h.Live[index].GetSize()
		}
	}
	minRate := policy.GetSpanningSplitRate(settings, h.ownsNamespace(), h.Load.isCongested())
	mayConflict := h.mayHaveConflicts()
	if mayConflict && !h.Load.isCongested() {
		minRate = policy.GetConflictingSplitRate(settings, minRate, h.GetRevisionRate(wallTime), h.hasAdvisoryLocks())
	}
	isFull := !mayConflict && residentSize+maxResidentEntrySize > settings.ResidentSize || h.Load.getSampledRate(wallTime) >= minRate
	return h.Load.RequestCount >= settings.SplitRequestCount &&
		(4*startCount > len(samples) && isFull || h.Load.isCongested() && h.spansKeyFamilies(samples))
}

// mayHaveConflicts reports whether the transactions of h queue, read what they write, or update other partitions
// too. After a cut through them they would hold their keys for longer, and so conflict more.
func (h *Head) mayHaveConflicts() bool {
	return h.hasAdvisoryLocks() || len(h.Intents) > 0 && 2*h.Load.InsertCount <= h.Load.RequestCount ||
		slices.ContainsFunc(h.Live, func(entry tree.Entry) bool { return entry.Flags&FlagReadModifyWrite != 0 })
}

func (h *Head) hasAdvisoryLocks() bool {
	return slices.ContainsFunc(h.Intents, func(in Intent) bool {
		return slices.ContainsFunc(in.Locks, func(lock Lock) bool { return lock.IsAdvisory })
	})
}

// findSeparators divides sorted samples into at most pieceCount pieces. It picks a separator that
// no sample straddles, and recurses into both sides with their shares of pieceCount. It prefers
// a short separator, which is likely a boundary between the application's entities.
func findSeparators(samples []sample, pieceCount int) []string {
	if pieceCount < 2 || len(samples) < 2 {
		return nil
	}
	best, bestIndex, bestCost := "", 0, 0
	margin := max(len(samples)/8, 1)
	covered := samples[0].span
	for index := 1; index <= len(samples)-margin; index++ {
		next := samples[index].span
		if index >= margin && covered.End != "" && covered.End < next.Start {
			separator, isAllowed := FindStartKey(covered.End, next.Start)
			imbalance := max(2*index-len(samples), len(samples)-2*index)
			cost := len(separator)*len(samples) + 2*imbalance
			if (best == "" || cost < bestCost) && isAllowed && areConcurrent(samples[:index], samples[index:]) {
				best, bestIndex, bestCost = separator, index, cost
			}
		}
		covered = covered.ExtendRange(next)
	}
	if best == "" {
		return nil
	}
	lowerCount := min(max((pieceCount*bestIndex+len(samples)/2)/len(samples), 1), pieceCount-1)
	return slices.Concat(findSeparators(samples[:bestIndex], lowerCount), []string{best}, findSeparators(samples[bestIndex:], pieceCount-lowerCount))
}

// areConcurrent reports whether the two sets of samples interleave in time. If
// they do not, the load moves through the key space and a split would not divide it.
func areConcurrent(lower, upper []sample) bool {
	invertedCount := 0
	for _, first := range lower {
		for _, second := range upper {
			if first.order > second.order {
				invertedCount++
			}
		}
	}
	pairCount := len(lower) * len(upper)
	return 5*min(invertedCount, pairCount-invertedCount) >= pairCount
}
