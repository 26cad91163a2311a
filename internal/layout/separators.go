package layout

import (
	"cmp"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Each side of a separator has at least one in maxImbalanceRatio of the operations that it divides.
const maxImbalanceRatio = 8

// sampledKey is one key of the operation at operationIndex.
type sampledKey struct {
	key            string
	operationIndex int
}

// findCandidates returns ascending separators that divide operations into at most pieceCount pieces of similar load.
func findCandidates(operations []Operation, assumed capacity, pieceCount int) []string {
	var keys []sampledKey
	for index, operation := range operations {
		for _, key := range operation.Keys {
			keys = append(keys, sampledKey{key, index})
		}
	}
	slices.SortFunc(keys, func(first, second sampledKey) int {
		return cmp.Or(cmp.Compare(first.key, second.key), cmp.Compare(first.operationIndex, second.operationIndex))
	})
	return divideKeys(keys, operations, assumed, pieceCount)
}

// divideKeys picks one separator among the sorted keys, and recurses into both sides with their shares of pieceCount.
// It prefers a separator that divides no operation, and then a short one, which is likely a boundary between
// the application's entities and so divides no unsampled operation either.
func divideKeys(keys []sampledKey, operations []Operation, assumed capacity, pieceCount int) []string {
	if pieceCount < 2 {
		return nil
	}
	const imbalanceWeight, dividedWeight, anyDivisionPenalty = 2, 4, 1 << 16 // In bytes of a separator.
	remainingKeyCounts, isInLower, totalCount, rate := make([]int, len(operations)), make([]bool, len(operations)), 0, 0.0
	for _, sampled := range keys {
		if remainingKeyCounts[sampled.operationIndex]++; remainingKeyCounts[sampled.operationIndex] == 1 {
			totalCount, rate = totalCount+1, rate+operations[sampled.operationIndex].Rate
		}
	}
	best, bestIndex, bestScore, bestShare := "", 0, math.Inf(1), 0.0
	lowerCount, upperCount, minCount := 0, totalCount, max(totalCount/maxImbalanceRatio, 1)
	for index := 1; index < len(keys); index++ {
		previous := keys[index-1]
		if !isInLower[previous.operationIndex] {
			isInLower[previous.operationIndex], lowerCount = true, lowerCount+1
		}
		if remainingKeyCounts[previous.operationIndex]--; remainingKeyCounts[previous.operationIndex] == 0 {
			upperCount--
		}
		if previous.key == keys[index].key || min(lowerCount, upperCount) < minCount || totalCount < 2 {
			continue
		}
		// A side without an operation of its own is part of one entity. Such a separator gains only together with
		// others that divide all of that, so it must not outlast them as a substitute for the entity's bound.
		if max(lowerCount, upperCount) == totalCount && assumed.getDelay(rate) <= divisionCost {
			continue
		}
		dividedCount := lowerCount + upperCount - totalCount
		score := float64(imbalanceWeight*max(lowerCount-upperCount, upperCount-lowerCount)+dividedWeight*dividedCount)/float64(totalCount) +
			float64(len(keyrange.FindSeparator(previous.key, keys[index].key))+anyDivisionPenalty*min(dividedCount, 1))
		if score >= bestScore {
			continue
		}
		if separator, isAllowed := head.FindStartKey(previous.key, keys[index].key); isAllowed {
			best, bestIndex, bestScore, bestShare = separator, index, score, float64(lowerCount)/float64(lowerCount+upperCount)
		}
	}
	if best == "" {
		return nil
	}
	lowerPieceCount := min(max(int(math.Round(bestShare*float64(pieceCount))), 1), pieceCount-1)
	return slices.Concat(
		divideKeys(keys[:bestIndex], operations, assumed, lowerPieceCount), []string{best}, divideKeys(keys[bestIndex:], operations, assumed, pieceCount-lowerPieceCount))
}
