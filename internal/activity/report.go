// Package activity lets an operator see what the instances of a database are doing, in either mode and through the store alone.
//
// A Viewer adds a public key to one object. Each instance has a Reporter, which polls that object. While there is a viewer, it
// measures the instance and stores reports that only the viewer's private key opens. That key is never stored, so the application
// keys in a report are unreadable once the viewer has ended, and no erasure has to find them. See journal/finding-causes.md.
package activity

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Report is what one instance has done in one window. It is encoded with package gob, so a release may add fields.
type Report struct {
	// Name is the address of a member, and otherwise the host name and the process ID.
	Name string
	// MemberID is 0 in store-only mode. IsUnfit means that the member has given up its work.
	MemberID uint64
	IsUnfit  bool
	// Lag is the mean wait for a CPU.
	Window, CPUTime, Lag time.Duration
	Store                Events
	// ServedCount counts the reads and writes that the instance has served as an owner or a replica.
	ServedCount uint64
	Calls
}

// Calls describes application calls.
type Calls struct {
	// Operations has the whole calls, by the name of their operation.
	Operations Table
	// Reads and Writes have their waits by the start key of the head, and Members those by the address of the callee.
	Reads, Writes, Members Table
	// Conflicts has the time that they have lost, by internal key.
	Conflicts Table
	// Refusals has those that have exceeded their share of a partition, by the key prefix of their tenant.
	Refusals Table
}

// AddCalls adds other to c.
func (c *Calls) AddCalls(other *Calls) {
	c.Operations.addTable(other.Operations)
	c.Reads.addTable(other.Reads)
	c.Writes.addTable(other.Writes)
	c.Members.addTable(other.Members)
	c.Conflicts.addTable(other.Conflicts)
	c.Refusals.addTable(other.Refusals)
}

// Table has Events by name. The zero value is empty.
type Table map[string]Events

func (t *Table) addTable(other Table) {
	if *t == nil {
		*t = Table{}
	}
	for name, added := range other {
		events := (*t)[name]
		events.AddEvents(added)
		(*t)[name] = events
	}
}

// bucketsPerDoubling bounds the error of a quantile to 4.4%.
const bucketsPerDoubling = 8

// Events is a histogram of durations. Its values are rates per second, so that those of different windows can be added.
type Events struct {
	// Rates is by bucket.
	Rates       map[int]float64
	FailureRate float64
	// Concurrency is the sum of the durations divided by the window, which is the mean count of unfinished events.
	Concurrency float64
}

func (e *Events) addRate(bucket int, rate float64) {
	if e.Rates == nil {
		e.Rates = map[int]float64{}
	}
	e.Rates[bucket] += rate
}

// addEvent adds an event to a window of one second.
func (e *Events) addEvent(duration time.Duration, hasFailed bool) {
	e.addRate(int(math.Round(bucketsPerDoubling*math.Log2(float64(max(duration, time.Microsecond))))), 1)
	if e.Concurrency += duration.Seconds(); hasFailed {
		e.FailureRate++
	}
}

// setWindow replaces the window that addEvent has assumed.
func (e *Events) setWindow(window time.Duration) {
	for bucket := range e.Rates {
		e.Rates[bucket] /= window.Seconds()
	}
	e.FailureRate /= window.Seconds()
	e.Concurrency /= window.Seconds()
}

// AddEvents adds other to e.
func (e *Events) AddEvents(other Events) {
	for bucket, rate := range other.Rates {
		e.addRate(bucket, rate)
	}
	e.FailureRate += other.FailureRate
	e.Concurrency += other.Concurrency
}

// GetRate returns the events per second.
func (e Events) GetRate() (sum float64) {
	for _, rate := range e.Rates {
		sum += rate
	}
	return sum
}

// GetQuantile returns 0 if there is no event.
func (e Events) GetQuantile(quantile float64) (duration time.Duration) {
	remainingRate := quantile * e.GetRate()
	for _, bucket := range slices.Sorted(maps.Keys(e.Rates)) {
		duration = time.Duration(math.Exp2(float64(bucket) / bucketsPerDoubling))
		if remainingRate -= e.Rates[bucket]; remainingRate <= 0 {
			break
		}
	}
	return duration
}
