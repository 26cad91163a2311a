package feed

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	// minSpan is the lowest distance, in microseconds, from a ceiling that has been reached to the next.
	minSpan = 100_000
	// sparseSpanFactor is the growth of that distance after a round whose changes have filled less than its inverse of the buffer.
	sparseSpanFactor = 16
	// maxDroppedSampleCount bounds ceilingPlanner.droppedTimestamps.
	maxDroppedSampleCount = 4096
)

// ceilingPlanner divides the backlog of an ordered feed into ranges of timestamps whose changes fit its buffer.
// Each range takes a round over all heads, so the time between two bursts of changes must not take many. Any ceiling is safe.
type ceilingPlanner struct {
	// span is the length of the last range, of which the feed has read readSize bytes.
	span     uint64
	readSize int
	// droppedTimestamps is sorted, and has a sample of the changes that the feed has dropped. unsampledSize bytes have followed the last sample.
	droppedTimestamps []uint64
	unsampledSize     int
}

// recordChanges accounts for changes that the feed has read, or has buffered so far. It samples one per sampleSize bytes of those above ceiling.
func (p *ceilingPlanner) recordChanges(changes []tree.Entry, ceiling uint64, sampleSize int) {
	for index := range changes {
		change := &changes[index]
		if change.Timestamp <= ceiling {
			p.readSize += getMemorySize(change)
		} else if p.unsampledSize += getMemorySize(change); p.unsampledSize >= sampleSize {
			p.unsampledSize = 0
			p.addSample(change.Timestamp)
		}
	}
}

func (p *ceilingPlanner) addSample(timestamp uint64) {
	if index, isKnown := slices.BinarySearch(p.droppedTimestamps, timestamp); !isKnown {
		p.droppedTimestamps = slices.Insert(p.droppedTimestamps, index, timestamp)
		p.droppedTimestamps = p.droppedTimestamps[:min(len(p.droppedTimestamps), maxDroppedSampleCount)]
	}
}

// planCeiling returns the end of the range that starts at checkpoint. It includes the next dropped sample, however distant that is.
func (p *ceilingPlanner) planCeiling(checkpoint uint64, bufferSize int) uint64 {
	factor := uint64(2)
	if p.readSize < bufferSize/sparseSpanFactor {
		factor = sparseSpanFactor
	}
	p.span, p.readSize = max(factor*min(p.span, head.MaxTimestamp/factor), minSpan), 0
	passedCount, _ := slices.BinarySearch(p.droppedTimestamps, checkpoint+1)
	if p.droppedTimestamps = p.droppedTimestamps[passedCount:]; len(p.droppedTimestamps) > 0 {
		return max(checkpoint+p.span, p.droppedTimestamps[0])
	}
	return checkpoint + p.span
}
