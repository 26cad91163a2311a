package report

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// InfiniteMilliseconds stands for the latency of a failure, because JSON has no infinity.
const InfiniteMilliseconds = 1e9

const (
	latencyUnit = 10 * time.Microsecond
	// Significant bits of a phase's and of a second's histogram. A latency is
	// rounded up, by at most 0.1% and 0.8%.
	phasePrecision, timelinePrecision = 11, 8
)

// Latencies is a distribution in which a failure is infinitely slow.
type Latencies struct {
	Successes    Histogram
	FailureCount int64
}

// Histogram maps the upper bound of a bucket, in multiples of latencyUnit, to its
// count. It is sparse, because a run has one for each machine, second and operation.
type Histogram map[uint64]int64

// GobEncode implements gob.GobEncoder. Ascending differences compress well.
func (h Histogram) GobEncode() (encoded []byte, _ error) {
	var previous uint64
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		encoded, previous = binary.AppendUvarint(binary.AppendUvarint(encoded, bound-previous), uint64(h[bound])), bound
	}
	return encoded, nil
}

// GobDecode implements gob.GobDecoder.
func (h *Histogram) GobDecode(encoded []byte) error {
	*h = Histogram{}
	for bound := uint64(0); len(encoded) > 0; {
		difference, differenceSize := binary.Uvarint(encoded)
		count, countSize := binary.Uvarint(encoded[max(0, differenceSize):])
		if differenceSize <= 0 || countSize <= 0 {
			return errors.New("the histogram has an invalid varint")
		}
		bound, encoded = bound+difference, encoded[differenceSize+countSize:]
		(*h)[bound] = int64(count)
	}
	return nil
}

func (l *Latencies) addSample(latency time.Duration, isFailure bool, precision int) {
	if isFailure {
		l.FailureCount++
		return
	}
	if l.Successes == nil {
		l.Successes = Histogram{}
	}
	value := uint64(max(latency, 0) / latencyUnit)
	l.Successes[value|(1<<max(0, bits.Len64(value)-precision)-1)]++
}

func (l *Latencies) addLatencies(other *Latencies) {
	l.Successes = addValues(l.Successes, other.Successes)
	l.FailureCount += other.FailureCount
}

func (l *Latencies) getSuccessCount() (total int64) {
	for _, count := range l.Successes {
		total += count
	}
	return total
}

// Quantiles summarizes Latencies, over successes and failures, in milliseconds.
type Quantiles struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

func (l *Latencies) getQuantiles() Quantiles {
	count, bounds := l.getSuccessCount()+l.FailureCount, slices.Sorted(maps.Keys(l.Successes))
	if count == 0 {
		return Quantiles{}
	}
	getQuantile := func(quantile float64) float64 {
		const roundingTolerance = 1e-9
		rank := int64(math.Ceil(quantile*float64(count) - roundingTolerance))
		for _, bound := range bounds {
			if rank -= l.Successes[bound]; rank <= 0 {
				return float64(bound) / float64(time.Millisecond/latencyUnit)
			}
		}
		return InfiniteMilliseconds
	}
	return Quantiles{P50: getQuantile(0.5), P99: getQuantile(0.99), P999: getQuantile(0.999), Max: getQuantile(1)}
}
