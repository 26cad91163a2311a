// Package layout is the rule that splits and merges partitions, in both modes. It performs no I/O.
//
// A boundary between two heads gains by dividing their load, and loses for each transaction and range read
// that crosses it. A split creates only boundaries with a clear net gain. A merge removes one with a net
// loss, or one between owned heads that would share their PUTs. See journal/layout-rule.md.
package layout

import (
	"math"
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Costs are in round trips of latency.
const (
	// divisionCost is for a transaction in two heads instead of one: a prewrite, and the status lookups of its readers.
	divisionCost = 1.5
	// conflictCost replaces divisionCost for a transaction that would hold contended keys for longer.
	conflictCost = 3.0
	// crossingCost is for each boundary in a range read.
	crossingCost = 1.0
	// backlogCost is for each head.DemandUnitSize bytes that a head takes beyond its byteTarget. Unlike a delay, it
	// counts in every head of a transaction, so it divides a load whose transactions all pass through one busy head.
	backlogCost = 6.0
)

// Operation is a committed transaction or a point read, which stands for Rate like it per second.
type Operation struct {
	// Keys is sorted. The operation is load on the head of each.
	Keys []string
	// Sizes is nil, or has the bytes that the operation writes from each of Keys up to the next.
	Sizes []int
	// ReadKey, if set, is a key that a transaction only reads. It can divide the transaction, but is no load.
	ReadKey string
	Rate    float64
	// MayConflict means that it rewrites a key that it has read, and IsContended that another transaction has soon replaced that version.
	MayConflict, IsContended bool
}

// getDemand returns the requests for which the operation counts in an owned head.
func (o *Operation) getDemand() float64 {
	size := 0
	for _, keySize := range o.Sizes {
		size += keySize
	}
	return max(float64(size)/head.DemandUnitSize, 1)
}

// RangeRead is the keys that Rate reads per second pass over.
type RangeRead struct {
	Keys keyrange.Range
	Rate float64
}

// workload is a sample of the useful work on a key range.
type workload struct {
	operations []Operation
	rangeReads []RangeRead
}

// capacity describes the heads of one kind of writer, in operations per second.
type capacity struct {
	// target is the highest rate of a head in a good layout.
	target float64
	// delayRate is the rate at which an operation waits for one round trip.
	delayRate float64
	// byteTarget is the highest bytes per second of a head in a good layout.
	byteTarget float64
	// hasOwner means that a rewrite loses no race for the head, and so waits only for the writers of its own keys.
	hasOwner bool
}

// getDelay returns the round trips for which an operation waits at a head with rate. Each doubling of a high rate adds one.
func (c capacity) getDelay(rate float64) float64 { return math.Log2(1 + rate/c.delayRate) }

// getMinGain returns the gain that a new boundary needs: that of halving a head slightly above the target.
// Neighbors merge only at a loss, or well below the threshold of a split, so a layout does not oscillate.
func (c capacity) getMinGain() float64 {
	rate := 1.125 * c.target
	return rate * (c.getDelay(rate) - c.getDelay(rate/2))
}

// piece is one head of a plan.
type piece struct {
	start string
	// operationIndexes has the ascending indexes of the operations with Keys here, and readerIndexes of those with their ReadKey here.
	operationIndexes, readerIndexes []int
	delay, entryCount, byteRate     float64
	// crossingRate is that of the range reads that cross start.
	crossingRate float64
}

// plan is a workload on a sequence of heads.
type plan struct {
	workload
	capacity
	pieces []*piece
	// keyPieces and readPieces have the pieces of each operation.
	keyPieces  [][]*piece
	readPieces []*piece
}

func findPieceIndex(separators []string, key string) int {
	return sort.Search(len(separators), func(index int) bool { return separators[index] > key })
}

func newPlan(w workload, c capacity, separators []string) *plan {
	p := &plan{workload: w, capacity: c, pieces: []*piece{{}}, keyPieces: make([][]*piece, len(w.operations)), readPieces: make([]*piece, len(w.operations))}
	for _, start := range separators {
		added := &piece{start: start}
		for _, read := range w.rangeReads {
			if read.crossesBoundary(start) {
				added.crossingRate += read.Rate
			}
		}
		p.pieces = append(p.pieces, added)
	}
	for index, operation := range w.operations {
		for position, key := range operation.Keys {
			owner := p.pieces[findPieceIndex(separators, key)]
			if operation.Sizes != nil {
				owner.byteRate += operation.Rate * float64(operation.Sizes[position])
			}
			if !slices.Contains(p.keyPieces[index], owner) {
				p.keyPieces[index], owner.operationIndexes = append(p.keyPieces[index], owner), append(owner.operationIndexes, index)
			}
		}
		if operation.ReadKey != "" {
			owner := p.pieces[findPieceIndex(separators, operation.ReadKey)]
			p.readPieces[index], owner.readerIndexes = owner, append(owner.readerIndexes, index)
		}
	}
	for _, each := range p.pieces {
		p.updateDelay(each)
	}
	return p
}

func (r RangeRead) crossesBoundary(start string) bool {
	return r.Keys.Start < start && r.Keys.EndsAfter(start)
}

func (p *plan) updateDelay(updated *piece) {
	rate := 0.0
	for _, index := range updated.operationIndexes {
		rate += p.operations[index].Rate
	}
	updated.delay = p.getDelay(max(rate, updated.byteRate/head.DemandUnitSize))
}

// getBacklogCost returns the round trips per second that writes lose by waiting for the flushes of flushed.
func (p *plan) getBacklogCost(flushed *piece) float64 {
	return backlogCost * max(flushed.byteRate-p.byteTarget, 0) / head.DemandUnitSize
}

func uniteIndexes(lists ...[]int) []int {
	united := slices.Concat(lists...)
	slices.Sort(united)
	return slices.Compact(united)
}

// join is two neighbors, and the piece that would replace them. The zero value changes nothing.
type join struct{ lower, upper, joined *piece }

func (j join) replacePiece(original *piece) *piece {
	if original == j.lower || original == j.upper {
		return j.joined
	}
	return original
}

// newJoin returns the join of the piece at index with its lower neighbor.
func (p *plan) newJoin(index int) join {
	lower, upper := p.pieces[index-1], p.pieces[index]
	joined := &piece{
		start: lower.start, crossingRate: lower.crossingRate, entryCount: lower.entryCount + upper.entryCount, byteRate: lower.byteRate + upper.byteRate,
		operationIndexes: uniteIndexes(lower.operationIndexes, upper.operationIndexes), readerIndexes: uniteIndexes(lower.readerIndexes, upper.readerIndexes),
	}
	p.updateDelay(joined)
	return join{lower, upper, joined}
}

// getOperationCost returns the round trips per second of the operation at index, after change. Its
// requests run in parallel, so the slowest head counts, and each further head adds less than the previous one.
func (p *plan) getOperationCost(index int, change join) float64 {
	operation, readPiece := &p.operations[index], change.replacePiece(p.readPieces[index])
	var previous *piece
	delay, headCount := 0.0, 0
	for _, current := range p.keyPieces[index] {
		if current = change.replacePiece(current); current != previous {
			previous, delay, headCount = current, max(delay, current.delay), headCount+1
		}
		if current == readPiece {
			readPiece = nil
		}
	}
	if readPiece != nil {
		headCount++
	}
	if headCount == 1 {
		return operation.Rate * delay
	}
	cost := divisionCost
	if operation.IsContended || operation.MayConflict && !p.hasOwner || readPiece != nil {
		cost = conflictCost
	}
	return operation.Rate * (delay + cost*math.Log2(float64(headCount)))
}

func (p *plan) getCost() (cost float64) {
	for index := range p.operations {
		cost += p.getOperationCost(index, join{})
	}
	for _, each := range p.pieces {
		cost += crossingCost*each.crossingRate + p.getBacklogCost(each)
	}
	return cost
}

// getGain returns the round trips per second that the boundary in change saves. It is negative for a loss.
func (p *plan) getGain(change join) float64 {
	gain := p.getBacklogCost(change.joined) - p.getBacklogCost(change.lower) - p.getBacklogCost(change.upper) - crossingCost*change.upper.crossingRate
	for _, index := range uniteIndexes(change.joined.operationIndexes, change.joined.readerIndexes) {
		gain += p.getOperationCost(index, change) - p.getOperationCost(index, join{})
	}
	return gain
}

func (p *plan) applyJoin(change join) {
	for index, pieces := range p.keyPieces {
		for position := range pieces {
			pieces[position] = change.replacePiece(pieces[position])
		}
		p.keyPieces[index], p.readPieces[index] = slices.Compact(pieces), change.replacePiece(p.readPieces[index])
	}
	index := slices.Index(p.pieces, change.lower)
	p.pieces = slices.Replace(p.pieces, index, index+2, change.joined)
}

// selectSeparators removes the weakest boundary until each has the minimum gain and each piece
// has minEntryCount entries. It returns the rest, if the whole plan is then better than one head.
func (p *plan) selectSeparators(minEntryCount float64) (separators []string) {
	minGain := p.getMinGain()
	for {
		weakest, lowestGain := join{}, math.Inf(1)
		for index := 1; index < len(p.pieces); index++ {
			change := p.newJoin(index)
			if gain := p.getGain(change); gain < lowestGain && (gain < minGain || min(change.lower.entryCount, change.upper.entryCount) < minEntryCount) {
				weakest, lowestGain = change, gain
			}
		}
		if weakest.joined == nil {
			break
		}
		p.applyJoin(weakest)
	}
	if newPlan(p.workload, p.capacity, nil).getCost()-p.getCost() < minGain {
		return nil
	}
	for _, kept := range p.pieces[1:] {
		separators = append(separators, kept.start)
	}
	return separators
}
