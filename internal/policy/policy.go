// Package policy has the timings and thresholds of the library, as pure functions of what an
// instance has measured. They affect latency and cost only. Each file covers one layer.
//
// A delay is declared with its duration on the reference store, whose round trip is
// ReferenceRoundTrip. Its type says how it follows another store. See docs/internals/tuning.md.
package policy

import "time"

const (
	// ReferenceRoundTrip is the 97th percentile of a store whose requests take 20 to 80 ms.
	ReferenceRoundTrip = 80 * time.Millisecond
	// Below minRoundTrip, shorter intervals would cost more CPU time than they save in latency.
	minRoundTrip = 4 * time.Millisecond
)

// Delay is a duration that depends on the store.
type Delay interface {
	// GetDuration returns the delay on a store whose requests have roundTrip as their 97th percentile.
	GetDuration(roundTrip time.Duration) time.Duration
}

// Interval is a wait for store requests, such as a poll interval or a backoff. It is proportional to the round trip.
type Interval time.Duration

// GetDuration implements Delay.
func (i Interval) GetDuration(roundTrip time.Duration) time.Duration {
	return time.Duration(float64(i) * getScale(roundTrip))
}

// Timeout is a wait after which another process counts as failed. It grows on a slower store. It does not
// shrink on a faster one, because scheduling delays, garbage collection and application code take as long there.
type Timeout time.Duration

// GetDuration implements Delay.
func (t Timeout) GetDuration(roundTrip time.Duration) time.Duration {
	return time.Duration(float64(t) * max(getScale(roundTrip), 1))
}

// ScaleRate converts events per second on the reference store to the rate with as many events per round trip.
func ScaleRate(rate float64, roundTrip time.Duration) float64 { return rate / getScale(roundTrip) }

func getScale(roundTrip time.Duration) float64 {
	return float64(max(roundTrip, minRoundTrip)) / float64(ReferenceRoundTrip)
}
