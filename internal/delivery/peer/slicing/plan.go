package slicing

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const (
	// A slice is divided above splitRatio times the target rate per replica. Replicas are removed if that leaves less than mergeRatio times the target.
	splitRatio = 1.5
	mergeRatio = 1.0
	// peakHalfLife keeps an outage or a short overload from moving the slices, which would empty their caches.
	peakHalfLife = time.Minute
	// maxPeakRatio bounds the sum of the slices' peak rates by the peak rate of their head. A load that moves
	// through the keys would otherwise leave a slice at each of its positions, and a scan calls each of those.
	maxPeakRatio = 1.2
	// maxSampleCount bounds the samples of one head.
	maxSampleCount = 2048
	// fleetShare is the count of replicas per member in a busy fleet. The other members are owners and validators.
	fleetShare = 0.7
	// maxRateRatio times Limits.MinRate is the target for a tree that fits in one cache.
	maxRateRatio = 8
)

// Limits is what a plan needs to know besides the reads of its head. Rates are reads per second.
type Limits struct {
	// MinRate is the rate below which a replica would share too few of its calls to the owner.
	MinRate float64
	// MemberRate is the rate at which one member starts reads of all heads.
	MemberRate  float64
	MemberCount int
	// CacheCount is the size of the head's live tree, in node caches.
	CacheCount float64
	// IsOverloaded means that calls are being refused, so the served reads understate the demand. No replica is removed then.
	IsOverloaded bool
}

// getTargetRate returns the rate of one replica of a head with headRate. It grows with the load
// of the fleet once all members have work, because more replicas would then only add calls.
func (l Limits) getTargetRate(headRate float64) float64 {
	fairRate := max(l.MemberRate, headRate/float64(max(l.MemberCount, 1))) / fleetShare
	return max(fairRate, l.MinRate, min(maxRateRatio*l.MinRate, headRate/max(l.CacheCount, 1)))
}

// Planner has the recent load of one head. The zero value has none.
type Planner struct {
	samples []Load
	// unsampled becomes a sample once it has minCallCount calls.
	unsampled    Load
	minCallCount float64
	// peakRates has the highest recent rate of each slice, by its start key.
	peakRates                    map[string]float64
	peakTargetRate, peakHeadRate float64
}

// RecordLoad adds load to the next plan.
func (p *Planner) RecordLoad(load Load) {
	if load.countCalls() == 0 {
		return
	}
	if p.unsampled = p.unsampled.AddLoad(load); p.unsampled.countCalls() < p.minCallCount {
		return
	}
	p.unsampled.Key = strings.Clone(p.unsampled.Key)
	p.samples, p.unsampled = append(p.samples, p.unsampled), Load{}
	if len(p.samples) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			p.samples[index] = p.samples[2*index].AddLoad(p.samples[2*index+1])
		}
		p.samples = p.samples[:maxSampleCount/2]
		p.minCallCount = sumLoads(p.samples).countCalls() / float64(len(p.samples))
	}
}

type ratedSlice struct {
	Slice
	rate float64
}

// PlanSlices returns the slices that follow current, given the reads of the last elapsed, and forgets those reads.
// current is empty or covers keys. A slice keeps its replicas for as long as its rate is near the target.
func (p *Planner) PlanSlices(current []Slice, keys keyrange.Range, elapsed time.Duration, limits Limits, newUnit func() uint64) []Slice {
	samples := slices.DeleteFunc(p.samples, func(s Load) bool { return !keys.ContainsKey(s.Key) })
	slices.SortFunc(samples, func(first, second Load) int { return strings.Compare(first.Key, second.Key) })
	for index := range samples {
		samples[index].ReadCount /= elapsed.Seconds()
		samples[index].NotificationCount /= elapsed.Seconds()
	}
	decay, headRate := math.Exp2(-float64(elapsed)/float64(peakHalfLife)), sumLoads(samples).countCalls()
	target := limits.getTargetRate(headRate)
	p.samples, p.minCallCount, p.peakTargetRate = nil, 0, max(target, p.peakTargetRate*decay)
	if len(current) == 0 {
		current = []Slice{{Keys: keys.CloneBounds()}}
	}
	peakRates := p.listPeakRates(current, headRate, target, decay)
	var planned []ratedSlice
	for index, slice := range current {
		count := sort.Search(len(samples), func(index int) bool { return !slice.Keys.EndsAfter(samples[index].Key) })
		if rate := sumLoads(samples[:count]).countCalls(); rate > splitRatio*p.peakTargetRate*float64(max(len(slice.Units), 1)) {
			planned = append(planned, divideSlice(slice, samples[:count], p.peakTargetRate, newUnit)...)
		} else if rated := (ratedSlice{slice, max(rate, peakRates[index])}); limits.IsOverloaded {
			planned = append(planned, rated)
		} else {
			planned = appendMerged(planned, rated, mergeRatio*target)
		}
		samples = samples[count:]
	}
	p.peakRates = make(map[string]float64, len(planned))
	if len(planned) == 1 && len(planned[0].Units) <= 1 {
		return nil
	}
	next := make([]Slice, len(planned))
	for index, slice := range planned {
		next[index], p.peakRates[slice.Keys.Start] = slice.Slice, slice.rate
	}
	return next
}

// listPeakRates updates the peak rate of the head, and returns the decayed one of each of current.
func (p *Planner) listPeakRates(current []Slice, headRate, target, decay float64) []float64 {
	rates := make([]float64, len(current))
	var totalRate, assumedRate float64
	for index, slice := range current {
		rate, isKnown := p.peakRates[slice.Keys.Start]
		if !isKnown { // Another owner has planned the slice, and its replicas may not have reported to this one yet.
			rate = target * float64(len(slice.Units))
			assumedRate += rate
		}
		rates[index], totalRate = rate, totalRate+rate
	}
	if p.peakHeadRate = max(headRate, p.peakHeadRate*decay+assumedRate); totalRate > 0 {
		decay = min(decay, maxPeakRatio*p.peakHeadRate/totalRate)
	}
	for index := range rates {
		rates[index] *= decay
	}
	return rates
}

// appendMerged appends next without the replicas that it does not need at maxRate each.
func appendMerged(planned []ratedSlice, next ratedSlice, maxRate float64) []ratedSlice {
	next.Units = next.Units[:min(len(next.Units), int(next.rate/maxRate)+1)]
	if len(planned) == 0 || planned[len(planned)-1].rate+next.rate >= maxRate {
		return append(planned, next)
	}
	last := &planned[len(planned)-1]
	if next.rate > last.rate {
		last.Units = next.Units
	}
	last.Keys.End, last.rate = next.Keys.End, last.rate+next.rate
	return planned
}

// divideSlice returns pieces of about the target rate of reads. One whose reads begin at a single key gets several replicas
// instead. So does one with many notifications: each carries the changes of all its keys, so a cut would multiply them.
func divideSlice(rest Slice, samples []Load, target float64, newUnit func() uint64) (pieces []ratedSlice) {
	for len(samples) > 0 {
		rate := sumLoads(samples).ReadCount
		piece := ratedSlice{Slice: Slice{Keys: rest.Keys}}
		count := findCut(samples, rate, rate/max(math.Round(rate/target), 1))
		if count < len(samples) {
			piece.Keys.End = keyrange.FindSeparator(samples[count-1].Key, samples[count].Key)
		}
		piece.rate = sumLoads(samples[:count]).countCalls()
		for range max(int(math.Round(piece.rate/target)), 1) {
			if len(rest.Units) == 0 {
				rest.Units = []uint64{newUnit()}
			}
			piece.Units, rest.Units = append(piece.Units, rest.Units[0]), rest.Units[1:]
		}
		pieces, samples, rest.Keys.Start = append(pieces, piece), samples[count:], piece.Keys.End
	}
	return pieces
}

// findCut returns how many of samples, which have totalRate, form a piece of about pieceRate. Among
// the cuts near that rate it takes the shortest separator, which keeps the keys of one entity together.
func findCut(samples []Load, totalRate, pieceRate float64) (count int) {
	const tolerance = 0.25
	count, rate, bestCost := len(samples), 0.0, math.Inf(1)
	for index := 1; index < len(samples); index++ {
		lower, upper := &samples[index-1], &samples[index]
		if rate += lower.ReadCount; lower.Key == upper.Key || min(rate, totalRate-rate) < pieceRate/2 || pieceRate >= totalRate {
			continue
		}
		deviation := math.Abs(rate/pieceRate - 1)
		cost := float64(len(keyrange.FindSeparator(lower.Key, upper.Key))) + deviation
		if deviation > tolerance {
			cost = math.MaxUint16 + deviation
		}
		if cost < bestCost {
			count, bestCost = index, cost
		}
		if rate > pieceRate && deviation > tolerance {
			break
		}
	}
	return count
}
