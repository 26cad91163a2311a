package jobs

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// CoarsenRanges covers ranges with at most maxCount. It keeps the gaps whose bounds differ earliest, which lie between tenants or tables.
func CoarsenRanges(ranges []keyrange.Range, maxCount int) (coarse keyrange.Set) {
	set := keyrange.NewSet(ranges...)
	if len(set) <= maxCount {
		return set
	}
	type gap struct{ nextIndex, separatorSize int }
	gaps := make([]gap, len(set)-1)
	for index := range gaps {
		gaps[index] = gap{index + 1, len(keyrange.FindSeparator(set[index].End, set[index+1].Start))}
	}
	slices.SortStableFunc(gaps, func(first, second gap) int { return cmp.Compare(first.separatorSize, second.separatorSize) })
	gaps = append(gaps[:maxCount-1], gap{nextIndex: len(set)})
	slices.SortFunc(gaps, func(first, second gap) int { return cmp.Compare(first.nextIndex, second.nextIndex) })
	startIndex := 0
	for _, kept := range gaps {
		coarse, startIndex = append(coarse, set[startIndex:kept.nextIndex].GetSpan()), kept.nextIndex
	}
	return coarse
}
