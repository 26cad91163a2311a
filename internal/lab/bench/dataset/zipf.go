package dataset

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Zipf is a distribution over ranks in which rank r has a weight of
// 1/(r+1)^exponent. Unlike rand.Zipf, it supports exponents below 1.
type Zipf struct{ cumulativeShares []float64 }

// NewZipf returns the distribution over the ranks 0 to rankCount-1.
func NewZipf(rankCount int, exponent float64) Zipf {
	shares := make([]float64, rankCount)
	sum := 0.0
	for rank := range shares {
		sum += math.Pow(float64(rank+1), -exponent)
		shares[rank] = sum
	}
	for rank := range shares {
		shares[rank] /= sum
	}
	return Zipf{shares}
}

// DrawRank returns a random rank.
func (z Zipf) DrawRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulativeShares, random.Float64())
	return rank
}

// GetTopShare returns the probability of the first rankCount ranks. rankCount is at least 1.
func (z Zipf) GetTopShare(rankCount int) float64 { return z.cumulativeShares[rankCount-1] }

// getPortion returns the part of total that belongs to rank. The portions of
// all ranks sum to total.
func (z Zipf) getPortion(rank, total int) int {
	portion := int(z.cumulativeShares[rank] * float64(total))
	if rank > 0 {
		portion -= int(z.cumulativeShares[rank-1] * float64(total))
	}
	return portion
}
