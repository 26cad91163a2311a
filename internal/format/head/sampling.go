package head

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Sampling is the part of Load that decides whether and where a head splits.
type Sampling struct {
	// Samples has the spans of some of the RequestCount requests since SampledAt.
	Samples                 []keyrange.Range
	SampledAt, RequestCount uint64
	// InsertCount is how many of them insert or append, and delete nothing.
	InsertCount uint64
	// Countdown is the count of requests until sampling begins.
	Countdown uint64
	// Generation counts the consecutive splits that led to this head, of which the last
	// divided ParentRate requests per second. Both are 0 once sampling has found no split.
	Generation, ParentRate uint64
}

// congestedRate is the ParentRate of a head for which the store has refused requests.
const congestedRate = math.MaxUint32

// sampleRequest keeps the span of r, with whole keys: they may differ only in their last bytes.
// A busy head spreads its samples over SplitWindow: within one batch, even ascending keys arrive in random order.
func (s *Sampling) sampleRequest(r *Request, environment *Environment) {
	if s.Countdown > 0 {
		s.Countdown--
		return
	}
	if s.RequestCount++; s.RequestCount == 1 {
		s.SampledAt = environment.WallTime
	}
	if (r.hasOperation(OperationInsert) || r.hasOperation(OperationAppend)) && !r.hasOperation(OperationDelete) {
		s.InsertCount++
	}
	window, elapsed := environment.Settings.SplitWindow, s.getElapsedTime(environment.WallTime)
	weight := 0
	for _, span := range s.Samples {
		weight += policy.GetSampleWeight(len(span.Start) + len(span.End))
	}
	if weight < policy.MaxSampleCount && time.Duration(weight-policy.MaxSampleCount/8)*window <= elapsed*policy.MaxSampleCount {
		s.Samples = append(s.Samples, r.Span)
	}
}

// dropEntrySamples drops the samples that start or end at an index entry of an aborted intent. No manifest may list that key, and then no erasure finds it.
func (s *Sampling) dropEntrySamples(aborted *Intent) {
	for index := range aborted.Writes {
		if write := &aborted.Writes[index]; strings.HasPrefix(write.Key, IndexEntryPrefix) {
			keys := keyrange.ForKey(write.Key)
			s.Samples = slices.DeleteFunc(s.Samples, func(span keyrange.Range) bool { return span.Start == keys.Start || span.End == keys.End })
		}
	}
}

func (r *Request) hasOperation(operation Operation) bool {
	return slices.ContainsFunc(r.Writes, func(write Write) bool { return write.Operation == operation })
}

// RecordCongestion gives the next split the lowest thresholds, because the store has refused requests for the head.
func (s *Sampling) RecordCongestion() {
	s.Generation, s.ParentRate, s.Countdown = max(s.Generation, policy.MaxSplitGeneration), congestedRate, 0
}

func (s *Sampling) isCongested() bool { return s.ParentRate == congestedRate }

// restartSampling drops samples that led to no split. It pauses first, unless the head became busy while they were taken.
func (l *Load) restartSampling(settings *config.Config, wallTime uint64) {
	next := Sampling{Countdown: policy.SamplingPauseRatio * l.RequestCount}
	if l.getSampledRate(wallTime) < settings.SplitRate && l.GetRate() > 2*settings.SplitRate {
		next.Countdown = 0
	}
	l.Sampling = next
}

func (s *Sampling) getElapsedTime(wallTime uint64) time.Duration {
	return time.Duration(min(GetDistance(wallTime, s.SampledAt), math.MaxInt64/1000/policy.MaxSampleCount)) * time.Microsecond
}

// hasSampled reports whether the samples cover requestCount requests and SplitWindow.
func (s *Sampling) hasSampled(requestCount uint64, settings *config.Config, wallTime uint64) bool {
	return s.RequestCount >= max(requestCount, 1) && s.getElapsedTime(wallTime) >= settings.SplitWindow
}

// getSampledRate returns the write requests per second since SampledAt.
func (s *Sampling) getSampledRate(wallTime uint64) float64 {
	return float64(s.RequestCount) / max(s.getElapsedTime(wallTime), time.Millisecond).Seconds()
}

// getSampledShare returns the fraction of the samples that overlap keys, as if at least one did.
func (s *Sampling) getSampledShare(keys keyrange.Range) float64 {
	count := 0
	for _, span := range s.Samples {
		if span.OverlapsRange(keys) {
			count++
		}
	}
	return float64(max(count, 1)) / float64(max(len(s.Samples), 1))
}

// getGeneration returns Generation if the next split may use lower thresholds. The last split must have
// divided the load, which fails if that moves through the key space or belongs to
// one entity. And most requests must be adding entries, so that small pieces will not stay small.
func (s *Sampling) getGeneration(wallTime uint64) uint64 {
	if s.getSampledRate(wallTime) > float64(s.ParentRate)*2/3 || 3*s.InsertCount < 2*s.RequestCount {
		return 0
	}
	return s.Generation
}
