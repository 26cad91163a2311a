package head

import (
	"cmp"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/config"
	"github.com/nuvola-fleet/ledger/internal/keyrange"
	"github.com/nuvola-fleet/ledger/internal/tree"
)

const (
	// maxResidentEntrySize is the size of the largest entry that stays in a head.
	maxResidentEntrySize = 256
	maxSplitDepth        = 3
)

// FlushPlan is the buffered entries that a flush moves into the trees, sorted by key.
type FlushPlan struct{ Live, History []tree.Entry }

// IsEmpty reports whether there is nothing to flush.
func (p FlushPlan) IsEmpty() bool { return len(p.Live)+len(p.History) == 0 }

// PlanFlush selects what to flush. Every run of entries below one root child
// costs a PUT, so it takes the large runs, and small ones only when the buffers
// are past twice FlushSize.
func (h *Head) PlanFlush(settings *config.Config) (plan FlushPlan) {
	if GetEntriesSize(h.Live)+GetEntriesSize(h.History) < settings.FlushSize {
		return plan
	}
	live := excludeResidentEntries(h.Live, settings.ResidentSize)
	remainingSize := GetEntriesSize(live) + GetEntriesSize(h.History)
	if remainingSize < settings.FlushSize {
		return plan
	}
	type run struct {
		entries     []tree.Entry
		size        int
		destination *[]tree.Entry
	}
	var runs []run
	for _, entries := range tree.GroupEntries(h.LiveRoot, live) {
		runs = append(runs, run{entries, GetEntriesSize(entries), &plan.Live})
	}
	for _, entries := range tree.GroupEntries(h.HistoryRoot, h.History) {
		runs = append(runs, run{entries, GetEntriesSize(entries), &plan.History})
	}
	slices.SortStableFunc(runs, func(first, second run) int { return cmp.Compare(second.size, first.size) })
	isOverfull := remainingSize >= 2*settings.FlushSize
	for _, run := range runs {
		if run.size >= settings.FlushSize/2 || isOverfull && remainingSize > settings.FlushSize*3/2 {
			*run.destination = append(*run.destination, run.entries...)
			remainingSize -= run.size
		}
	}
	SortEntries(plan.Live)
	SortEntries(plan.History)
	return plan
}

// CanBeResident reports whether entry is a small updated value, which a head
// keeps so that reading it takes one GET.
func CanBeResident(entry *tree.Entry) bool {
	return entry.Flags&tree.FlagUpdated != 0 && entry.GetSize() <= maxResidentEntrySize
}

// excludeResidentEntries returns entries without the newest resident ones that fit in budget.
func excludeResidentEntries(entries []tree.Entry, budget int) []tree.Entry {
	var others []tree.Entry
	var candidates []*tree.Entry
	for index := range entries {
		if entry := &entries[index]; CanBeResident(entry) {
			candidates, budget = append(candidates, entry), budget-entry.GetSize()
		} else {
			others = append(others, *entry)
		}
	}
	if budget >= 0 {
		return others
	}
	slices.SortStableFunc(candidates, func(first, second *tree.Entry) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	for ; budget < 0; candidates = candidates[1:] {
		others, budget = append(others, *candidates[0]), budget+candidates[0].GetSize()
	}
	SortEntries(others)
	return others
}

type sample struct {
	span  keyrange.Range
	order int
}

// PlanSplit returns the ascending separators at which h should split, if any.
// A head splits only if writers have raced for it, because one writer's
// requests share PUTs anyway, and only into pieces that hold enough entries,
// because partitions never merge.
func (h *Head) PlanSplit(settings *config.Config) []string {
	if separators := h.planWideSplit(settings); len(separators) > 0 {
		return separators
	}
	load := &h.Load
	if load.Countdown != 1 || load.ConflictScore == 0 {
		return nil
	}
	entryCount := h.LiveRoot.GetEntryCount() + uint64(len(h.Live))
	if strings.HasPrefix(h.Keys.Start, keyrange.StatusNamespace) {
		entryCount += h.HistoryRoot.GetEntryCount() + uint64(len(h.History))
	}
	depth := 0
	for rate := load.getSampledRate(); depth < maxSplitDepth && rate >= settings.SplitRate && entryCount >= settings.SplitEntryCount; depth++ {
		rate, entryCount = rate/2, entryCount/2
	}
	samples := make([]sample, len(load.Samples))
	for index, span := range load.Samples {
		samples[index] = sample{span, index}
	}
	separators := findSeparators(sortSamples(samples), depth)
	if len(separators) > 0 || !h.holdsManyEntities(samples, settings) {
		return separators
	}
	// Each request spans two key families, such as an org and a slug. Once those
	// are apart, each family can split by itself.
	var bounds []sample
	for _, s := range samples {
		bounds = append(bounds, sample{keyrange.ForKey(s.span.Start), s.order}, sample{keyrange.Range{Start: s.span.End, End: s.span.End}, s.order})
	}
	return findSeparators(sortSamples(slices.DeleteFunc(bounds, func(s sample) bool { return !h.Keys.ContainsKey(s.span.Start) })), min(depth, 1))
}

func sortSamples(samples []sample) []sample {
	slices.SortStableFunc(samples, func(first, second sample) int { return strings.Compare(first.span.Start, second.span.Start) })
	return samples
}

// holdsManyEntities reports whether a split is worth making transactions span
// two partitions: the sorted samples start at many keys, and the head has either
// no room for its small updated values or most of a combiner's capacity.
func (h *Head) holdsManyEntities(samples []sample, settings *config.Config) bool {
	startCount := len(slices.CompactFunc(slices.Clone(samples), func(first, second sample) bool { return first.span.Start == second.span.Start }))
	residentSize := 0
	for index := range h.Live {
		if CanBeResident(&h.Live[index]) {
			residentSize += h.Live[index].GetSize()
		}
	}
	return 4*startCount > len(samples) && (residentSize+maxResidentEntrySize > settings.ResidentSize || h.Load.getSampledRate() >= settings.GroupRate)
}

// findSeparators picks a separator that no sample straddles and that divides
// the samples, then recurses into both sides. It prefers a short separator,
// which is likely a boundary between the application's entities.
func findSeparators(samples []sample, depth int) []string {
	if depth == 0 || len(samples) < 2 {
		return nil
	}
	best, bestIndex, bestCost := "", 0, 0
	margin := max(len(samples)/8, 1)
	covered := samples[0].span
	for index := 1; index <= len(samples)-margin; index++ {
		next := samples[index].span
		if index >= margin && covered.End != "" && covered.End < next.Start && areConcurrent(samples[:index], samples[index:]) {
			separator := keyrange.FindSeparator(covered.End, next.Start)
			imbalance := max(2*index-len(samples), len(samples)-2*index)
			cost := len(separator)*len(samples) + 2*imbalance
			if IsValidSeparator(separator) && (best == "" || cost < bestCost) {
				best, bestIndex, bestCost = separator, index, cost
			}
		}
		covered = covered.Extend(next)
	}
	if best == "" {
		return nil
	}
	return slices.Concat(findSeparators(samples[:bestIndex], depth-1), []string{best}, findSeparators(samples[bestIndex:], depth-1))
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
