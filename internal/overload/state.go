// Package overload has the one overload state of an instance, and every decision that follows from it: which
// application calls and peer calls start, and which requests are repeated. See journal/overload-state.md.
//
// The layers above report measurements and ask for decisions. They keep no signal and no budget of their own.
package overload

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// sampleInterval is between two measurements of the lag.
	sampleInterval = 50 * time.Millisecond
	// lagSampleCount is about how many samples the lag weights.
	lagSampleCount = 4
	// signalMemory is for how long a sign of overload counts.
	signalMemory = time.Second
)

// State is safe for concurrent use.
type State struct {
	Budget
	// MeasureLag sleeps for an interval, and returns how much longer that took. Tests replace it before the first use of the State.
	MeasureLag func(ctx context.Context, interval time.Duration) time.Duration

	startedAt time.Time
	maxLag    time.Duration

	lag, handlerMemory atomic.Int64
	// refusedAt is the time from startedAt to the last refusal, or 0.
	refusedAt atomic.Int64
}

// NewState returns the State of an instance that is short of CPU from a lag of maxLag.
func NewState(maxLag time.Duration) *State {
	return &State{MeasureLag: background.MeasureSchedulingDelay, startedAt: time.Now(), maxLag: maxLag}
}

// MonitorLag measures the lag until ctx ends.
func (s *State) MonitorLag(ctx context.Context) {
	for ctx.Err() == nil {
		sample := s.MeasureLag(ctx, sampleInterval)
		s.lag.Add(int64(sample-s.GetLag()) / lagSampleCount)
	}
}

// GetLag returns how long goroutines have lately waited for a CPU.
func (s *State) GetLag() time.Duration { return time.Duration(s.lag.Load()) }

func (s *State) getCPUPressure() float64 { return (float64(s.GetLag()) + 1) / (float64(s.maxLag) + 1) }

// IsOverloaded reports whether the instance is short of CPU, or has just refused work.
func (s *State) IsOverloaded() bool {
	refusedAt := time.Duration(s.refusedAt.Load())
	return s.getCPUPressure() >= 1 || refusedAt != 0 && time.Since(s.startedAt)-refusedAt < signalMemory
}
