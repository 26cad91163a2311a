package layout

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// getByteRate returns the bytes per second that operations write.
func getByteRate(operations []Operation) (byteRate float64) {
	for _, operation := range operations {
		for _, size := range operation.Sizes {
			byteRate += operation.Rate * float64(size)
		}
	}
	return byteRate
}

// findByteCandidates returns at most maxCount separators for h, if operations exceed its byte target. They
// enclose the keys of the large transactions, and divide the written bytes evenly, whichever transactions that divides.
func findByteCandidates(h *head.Head, operations []Operation, assumed capacity, maxCount int) []string {
	const piecesPerTarget = 2
	byteRate := getByteRate(operations)
	if byteRate <= assumed.byteTarget {
		return nil
	}
	candidates := encloseLargeTransactions(h, operations)
	candidates = append(candidates, findCandidates(sampleBytes(operations, byteRate), assumed, int(min(piecesPerTarget*byteRate/assumed.byteTarget+1, float64(maxCount-len(candidates)))))...)
	return candidates[:min(len(candidates), maxCount)]
}

// sampleBytes returns about maxSampleCount operations of one key each. A key occurs in proportion to its share of byteRate.
func sampleBytes(operations []Operation, byteRate float64) (sampled []Operation) {
	share := 0.0
	for _, operation := range operations {
		for position, size := range operation.Sizes {
			for share += maxSampleCount * operation.Rate * float64(size) / byteRate; share >= 1; share-- {
				sampled = append(sampled, Operation{Keys: operation.Keys[position : position+1]})
			}
		}
	}
	return sampled
}

// encloseLargeTransactions returns separators around the keys of the operations whose demand is several times the
// median. operations is newest first. Ascending keys soon leave their common prefix, so they get the shortest separator above them too.
func encloseLargeTransactions(h *head.Head, operations []Operation) []string {
	const minDemandRatio = 4
	var demands []float64
	for index := range operations {
		demands = append(demands, operations[index].getDemand())
	}
	minDemand := minDemandRatio * slices.Sorted(slices.Values(demands))[len(demands)/2]
	var largeKeys, otherKeys, oldestKeys []string
	for index, operation := range operations {
		if demands[index] >= minDemand {
			largeKeys, oldestKeys = append(largeKeys, operation.Keys...), operation.Keys
		} else {
			otherKeys = append(otherKeys, operation.Keys...)
		}
	}
	if len(largeKeys) == 0 {
		return nil
	}
	last := slices.Max(largeKeys)
	separators := h.EncloseSpan(keyrange.ForKey(slices.Min(largeKeys)).ExtendRange(keyrange.ForKey(last)))
	otherKeys = slices.DeleteFunc(otherKeys, func(key string) bool { return key <= last })
	if isAscending := largeKeys[0] > oldestKeys[len(oldestKeys)-1]; isAscending && len(otherKeys) > 0 {
		if separator, isAllowed := head.FindStartKey(last, slices.Min(otherKeys)); isAllowed {
			separators = append(separators, separator)
		}
	}
	return separators
}
