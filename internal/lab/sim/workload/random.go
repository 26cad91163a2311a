package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// Random is a seeded source of the distributions that tests draw from. It is not
// safe for concurrent use.
type Random struct{ *rand.Rand }

// NewRandom returns the source for one seed and one independent stream of it.
func NewRandom(seed, stream uint64) Random {
	// PCG's first outputs are similar for similar seeds, so they only seed another.
	mixer := rand.New(rand.NewPCG(seed, stream*0x9e3779b97f4a7c15+1))
	return Random{rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))}
}

// DrawBool returns true with the given probability.
func (r Random) DrawBool(probability float64) bool { return r.Float64() < probability }

// DrawInt returns a uniform integer in [minimum, maximum].
func (r Random) DrawInt(minimum, maximum int) int { return minimum + r.IntN(maximum-minimum+1) }

// DrawDuration returns a log-uniform duration in [minimum, maximum].
func (r Random) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), r.Float64()))
}

// DrawRate returns 0 or, equally often, a uniform number in [0, maximum). A seed
// that omits some features altogether reaches states that a uniform mix does not.
func (r Random) DrawRate(maximum float64) float64 { return max(0, 2*r.Float64()-1) * maximum }

// DrawElement returns one of choices.
func DrawElement[T any](r Random, choices ...T) T { return choices[r.IntN(len(choices))] }

// weighted is a choice with its relative frequency.
type weighted[T any] struct {
	choice T
	weight float64
}

// drawSubset scales each weight by DrawRate. At least one remains positive.
func drawSubset[T any](r Random, choices []weighted[T]) []weighted[T] {
	var subset []weighted[T]
	for len(subset) == 0 {
		for _, candidate := range choices {
			if weight := r.DrawRate(candidate.weight); weight > 0 {
				subset = append(subset, weighted[T]{candidate.choice, weight})
			}
		}
	}
	return subset
}

func drawWeighted[T any](r Random, choices []weighted[T]) T {
	var selected T
	var totalWeight float64
	for _, candidate := range choices {
		totalWeight += candidate.weight
		if r.Float64()*totalWeight <= candidate.weight {
			selected = candidate.choice
		}
	}
	return selected
}
