package placement

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// loadWindow is the time constant of the moving average of a unit's load.
	loadWindow = 4 * time.Second
	// readCost is the CPU time of a served read, divided by that of a write.
	readCost = 0.2
	// minLoad is the load below which a unit is forgotten.
	minLoad = 0.1
	// maxLagSample bounds a lasting lag, which differs widely by chance in an overload. Only pauses raise a mean above it.
	maxLagSample = 50 * time.Millisecond
	// maxPause bounds the time for which one pause counts against a member.
	maxPause = 2 * time.Second
)

// UnitLoad is the work that one member does for one unit.
type UnitLoad struct {
	// Head is the unit of the head that Unit serves. The two are equal unless Unit is a replica.
	Unit, Head uint64
	// Load is in writes per second. A read counts as a fraction of a write.
	Load float64
}

func compareUnitLoads(first, second UnitLoad) int { return cmp.Compare(first.Unit, second.Unit) }

// Meter measures the load of the units that a member serves. It is safe for concurrent use.
type Meter struct {
	mutex                    sync.Mutex
	units                    map[uint64]*meteredUnit
	lag, writeTime, readTime movingMean
	// reportedLag is the MeanLag of the last report.
	reportedLag time.Duration
}

// movingMean weights its samples by their age.
type movingMean struct{ sum, count float64 }

// updateMean ages the samples by the factor decay. It returns 0 if there are hardly any.
func (m *movingMean) updateMean(decay float64) (mean time.Duration) {
	if m.count >= 1 {
		mean = time.Duration(m.sum / m.count)
	}
	m.sum, m.count = m.sum*decay, m.count*decay
	return mean
}

type meteredUnit struct {
	UnitLoad
	// cost is the sum since the last call of UpdateLoads.
	cost float64
}

// RecordWrite counts a write to the head whose unit is head.
func (m *Meter) RecordWrite(head uint64) { m.addCost(head, head, 1) }

// LagSample describes the time from one measurement of the lag to the next.
type LagSample struct {
	// Lag is how long goroutines waited for a CPU at its start. A timer of Interval then was late by Lateness.
	Lag, Interval, Lateness time.Duration
}

// getPause returns the part of Lateness that Lag does not explain.
func (s LagSample) getPause() time.Duration { return min(max(s.Lateness-lagRatio*s.Lag, 0), maxPause) }

// GetWaitTime returns the total wait of one request per second. One that arrives during a pause waits for half of it on average.
func (s LagSample) GetWaitTime() time.Duration {
	return time.Duration(float64(min(s.Lag, maxLagSample))*s.Interval.Seconds() + float64(s.getPause()/2)*s.getPause().Seconds())
}

// RecordLag weights sample by its duration. It reports whether the mean has risen so far that the coordinator should know at once.
func (m *Meter) RecordLag(sample LagSample) (hasRisen bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	intervalSeconds := sample.Interval.Seconds()
	m.lag.sum += float64(sample.GetWaitTime()) / intervalSeconds
	m.lag.count += 1 + sample.getPause().Seconds()/intervalSeconds
	return getLagRatio(time.Duration(m.lag.sum/m.lag.count), m.reportedLag) >= slowLagRatio
}

// RecordWriteTime adds the duration of a completed write.
func (m *Meter) RecordWriteTime(duration time.Duration) { m.addSample(&m.writeTime, duration) }

// RecordReadTime adds the duration of a replica's read, which may have failed.
func (m *Meter) RecordReadTime(duration time.Duration) { m.addSample(&m.readTime, duration) }

func (m *Meter) addSample(mean *movingMean, sample time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mean.sum, mean.count = mean.sum+float64(sample), mean.count+1
}

// RecordRead counts a read that unit has served for head.
func (m *Meter) RecordRead(unit, head uint64) { m.addCost(unit, head, readCost) }

func (m *Meter) addCost(unit, head uint64, cost float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	metered := m.units[unit]
	if metered == nil {
		if m.units == nil {
			m.units = map[uint64]*meteredUnit{}
		}
		metered = &meteredUnit{UnitLoad: UnitLoad{Unit: unit, Head: head}}
		m.units[unit] = metered
	}
	metered.cost += cost
}

// TakeReport returns a Report with only the measurements. elapsed is the time since the previous call.
func (m *Meter) TakeReport(elapsed time.Duration) *Report {
	var loads []UnitLoad
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seconds := max(elapsed, time.Millisecond).Seconds()
	weight := -math.Expm1(-seconds / loadWindow.Seconds())
	for unit, metered := range m.units {
		metered.Load += weight * (metered.cost/seconds - metered.Load)
		if metered.cost == 0 && metered.Load < minLoad {
			delete(m.units, unit)
		} else {
			metered.cost, loads = 0, append(loads, metered.UnitLoad)
		}
	}
	slices.SortFunc(loads, compareUnitLoads)
	m.reportedLag = m.lag.updateMean(1 - weight)
	return &Report{MeanLag: m.reportedLag, WriteTime: m.writeTime.updateMean(1 - weight), ReadTime: m.readTime.updateMean(1 - weight), Units: loads}
}
