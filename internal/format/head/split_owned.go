package head

import (
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// PlanOwnedSplit returns the ascending separators that divide spans, the keys of recent
// operations in their order of arrival, into at most pieceCount pieces.
//
// It separates the keys of one operation only if such operations start at many
// keys, and few of them at the same one. They then span two key families, such as orgs and slugs, and not one entity.
func (h *Head) PlanOwnedSplit(spans []keyrange.Range, pieceCount int) []string {
	var samples []sample
	wideCount, maxStartCount, wideStarts := 0, 0, map[string]int{}
	for index, span := range spans {
		if h.Keys.ContainsRange(span) {
			if samples = append(samples, sample{span, index}); !span.IsSingleKey() {
				start := getEntityPrefix(span)
				wideStarts[start]++
				wideCount, maxStartCount = wideCount+1, max(maxStartCount, wideStarts[start])
			}
		}
	}
	pieceCount = min(pieceCount, policy.GetMaxPieceCount(len(h.Results)))
	if separators := findSeparators(sortSamples(samples), pieceCount); len(separators) > 0 || 4*len(wideStarts) <= wideCount || 4*maxStartCount > wideCount {
		return separators
	}
	return h.separateBounds(samples, 2)
}

// PostponeMaintenance claims h for a split or a merge that is already running.
func (h *Head) PostponeMaintenance(wallTime uint64) {
	if !h.HasFrozenNeighbor && !h.Load.isClaimed(wallTime) {
		h.Load.ClaimedAt, h.Load.ClaimRevision, h.Load.ClaimCount = wallTime, h.LowWatermark, 1
	}
}

// getEntityPrefix returns the start of span without the part that varies within a parent or an idempotency prefix.
func getEntityPrefix(span keyrange.Range) string {
	if records, isRecord := keyrange.FindRecordRange(span.Start); isRecord {
		return records.Start
	}
	if offset, _ := findApplicationOffset(span.Start); strings.HasPrefix(span.Start, groupPrefix) {
		return span.Start[:offset]
	}
	return span.Start
}
