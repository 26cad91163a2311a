package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

const (
	// maxBoundSize is above the size of every key and partition boundary.
	maxBoundSize = 2 * txn.MaxKeySize
	// maxOverlapCount bounds the pairs of history floors with common keys, each of which head.HistoryFloors.AddFloors compares.
	maxOverlapCount = 1 << 27

	// These estimate the peak memory of an import, whose lists are copied and sorted, and whose heads repeat the floors.
	floorMemorySize, erasedKeyMemorySize = 384, 96
	// boundMemoryFactor and payloadMemoryFactor do so per byte of a floor's bounds, and of an encoded list.
	boundMemoryFactor, payloadMemoryFactor = 4, 32
)

// admitFloor returns the floor of line, for which it reserves memory.
func (p *inputParser) admitFloor(line *exportFloor) (head.HistoryFloor, error) {
	if size := max(len(line.Start), len(line.End), len(line.Infix)); size > maxBoundSize {
		return head.HistoryFloor{}, fmt.Errorf("%w: a bound of the range has %d bytes, the limit is %d", ledger.ErrTooLarge, size, maxBoundSize)
	}
	return decodeFloor(line), p.bounds.budget.ReserveMemory(floorMemorySize + boundMemoryFactor*(len(line.Start)+len(line.End)+len(line.Infix)))
}

// admitEnvelope must precede the decoding of body, which may be compressed.
func (p *inputParser) admitEnvelope(body []byte) error {
	return p.bounds.budget.ReserveMemory(payloadMemoryFactor * int(min(codec.GetPayloadSize(body), codec.MaxPayloadSize)))
}

// checkImportLimits returns ErrTooLarge if an import would refuse the metadata of the pass, which is in firstLine and lines.
func (p *exportPass) checkImportLimits(firstLine *exportLine, lines []exportLine) error {
	parser := &inputParser{isIncrement: true}
	if p.budget != nil {
		parser.bounds.budget = *p.budget
		defer func() { *p.budget = parser.bounds.budget }()
	}
	err := parser.parseLine(firstLine)
	for index := 0; index < len(lines) && err == nil; index++ {
		err = parser.parseLine(&lines[index])
	}
	if err = cmp.Or(err, parser.finishFloors()); !errors.Is(err, ledger.ErrTooLarge) {
		return nil
	}
	return fmt.Errorf("no import would accept this export, so use a new backup, whose parts have a limit each: %w", err)
}

// checkOverlaps takes O(n log n) time.
func checkOverlaps(floors []head.HistoryFloor) error {
	starts := make([]string, len(floors))
	for index, floor := range floors {
		starts[index] = floor.Keys.Start
	}
	slices.Sort(starts)
	// All pairs overlap, except those in which one floor starts at or after the end of the other.
	overlapCount := len(floors) * (len(floors) - 1) / 2
	for _, floor := range floors {
		if index, _ := slices.BinarySearch(starts, floor.Keys.End); floor.Keys.End != "" {
			overlapCount -= len(starts) - index
		}
	}
	if overlapCount > maxOverlapCount {
		return fmt.Errorf("%w: %d pairs of history floors overlap, the limit is %d", ledger.ErrTooLarge, overlapCount, maxOverlapCount)
	}
	return nil
}
