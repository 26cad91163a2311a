package policy

import (
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The splits of partitions without an owner. See journal/split-triggers.md.
const (
	// MaxPieceCount bounds the pieces of any split.
	MaxPieceCount = 64
	// The root of a deep tree does not show how its entries are spread over the pieces.
	maxDeepPieceCount = 8
	// backlogPieceCount is for a head with one writer, whose requests share fewer PUTs with each piece.
	backlogPieceCount = 8
	// ReadPieceCount is for a head whose reads the store refuses.
	ReadPieceCount = 8
	// Every piece inherits all results, and the split's PUT holds all pieces.
	maxInheritedResultCount = 16384

	// Each consecutive split, up to MaxSplitGeneration, divides the counts of requests
	// and entries that the next one needs by divisorPerGeneration.
	MaxSplitGeneration   = 2
	divisorPerGeneration = 4
	// A split has a fixed cost, so one that comes before SplitRequestCount has at least
	// minEarlyPieceCount pieces, from at least minEarlyRequestCount requests.
	minEarlyPieceCount   = 4
	minEarlyRequestCount = 12
	// From firstSplitRate requests per second, the only head of a namespace splits even between the keys of each request.
	firstSplitRate = 32
	// MaxWriteStall is how long a head counts as being written, since reads may be what stops its PUTs.
	MaxWriteStall = 2 * time.Minute

	// MaxSampleCount bounds a head's samples. One with long keys counts several times: see GetSampleWeight.
	MaxSampleCount  = 128
	sampleUnitSize  = 256
	maxSampleWeight = 8
	// SamplingPauseRatio is the requests that a head skips per sampled one if it does not split. Samples enlarge every GET.
	SamplingPauseRatio = 5
)

// SplitLoad is the measurements of a head that decide about its split.
type SplitLoad struct {
	// Rate is the write requests per second, over the last RequestCount.
	Rate                     float64
	RequestCount, EntryCount uint64
	// Generation counts the consecutive splits that have led to the head and have not relieved it.
	Generation                          uint64
	SampleCount, ResultCount, TreeDepth int
	// IsContended means that several writers race for the head.
	IsContended bool
}

// HasFlushBacklog reports whether a head's writes outpace its flushes, of which one runs at a time.
func HasFlushBacklog(bufferSize, maxHeadSize int) bool { return bufferSize >= maxHeadSize/4 }

// GetMinSplitRequestCount returns the count of sampled requests below which no head splits.
func GetMinSplitRequestCount(settings *config.Config) uint64 {
	return min(minEarlyRequestCount, settings.SplitRequestCount)
}

// GetMaxPieceCount bounds the pieces of a head that holds resultCount results.
func GetMaxPieceCount(resultCount int) int {
	return min(MaxPieceCount, 2+maxInheritedResultCount/(resultCount+1))
}

func (l SplitLoad) getThresholdDivisor() float64 {
	return math.Pow(divisorPerGeneration, float64(min(l.Generation, MaxSplitGeneration)))
}

// CountPieces returns how many pieces the load and the entries justify. Below 2, the head does not split.
//
// Without an owner, partitions merge only once they are empty, so a burst must leave pieces of half SplitEntryCount
// entries. A new range under sustained load would take minutes to fill those, so each generation lowers that limit.
func (l SplitLoad) CountPieces(settings *config.Config) int {
	divisor := l.getThresholdDivisor()
	pieceCount := int(min(
		2*l.Rate/settings.SplitRate, 2*divisor*float64(l.EntryCount)/float64(settings.SplitEntryCount), float64(GetMaxPieceCount(l.ResultCount))))
	if l.TreeDepth > 1 {
		pieceCount = min(pieceCount, maxDeepPieceCount)
	}
	if !l.IsContended {
		pieceCount = min(pieceCount, backlogPieceCount)
	}
	if l.RequestCount < settings.SplitRequestCount &&
		(pieceCount < minEarlyPieceCount || divisor*float64(l.RequestCount) < float64(settings.SplitRequestCount)) {
		return 0
	}
	return min(pieceCount, max(l.SampleCount/2, 2))
}

// GetMinPieceEntryCount returns the estimated count of entries below which a piece joins its neighbor.
func (l SplitLoad) GetMinPieceEntryCount(settings *config.Config) float64 {
	return float64(settings.SplitEntryCount) / 4 / l.getThresholdDivisor()
}

// GetSpanningSplitRate returns the requests per second from which a head splits between the keys of single
// requests. A head that owns a whole namespace is unlikely to be one entity, and needs less load.
func GetSpanningSplitRate(settings *config.Config, ownsNamespace, isCongested bool) float64 {
	switch {
	case ownsNamespace && isCongested:
		return 0 // The requests that the store lets through say nothing about the load.
	case ownsNamespace:
		return min(settings.GroupRate, firstSplitRate)
	}
	return settings.GroupRate
}

// GetConflictingSplitRate raises spanningRate for a head with revisionRate PUTs per second whose transactions may conflict.
// On a faster store than the reference, it takes as many requests per PUT.
func GetConflictingSplitRate(settings *config.Config, spanningRate, revisionRate float64, hasQueue bool) float64 {
	const referenceRevisionRate = 20
	if hasQueue {
		spanningRate = settings.GroupRate
	}
	return spanningRate * max(revisionRate/referenceRevisionRate, 1)
}

// GetSampleWeight returns what a sample of size bytes counts toward MaxSampleCount.
func GetSampleWeight(size int) int { return min(1+size/sampleUnitSize, maxSampleWeight) }
