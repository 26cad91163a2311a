// Package report records the measurements of a benchmark, merges those of
// several machines, and renders them as JSON, text and SVG.
package report

import (
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// Sample is the result of one operation.
type Sample struct {
	Name string
	// Arrival is the scheduled arrival, as an offset from the start of the warm-up.
	Arrival, Latency time.Duration
	// Lag is the delay from the scheduled arrival to the start on the instance.
	Lag time.Duration
	// ErrorClass is empty if the operation got its answer.
	ErrorClass, ErrorText string
	IsRead, IsCommit      bool
	// GetCount and RoundTripCount cover the GETs sent with the operation's context.
	GetCount, RoundTripCount int64
	RetryCount, EntryCount   int64
	// OrgRank is the popularity rank of the org, from 1, or 0 if the operation has none.
	OrgRank      int
	MachineIndex int
	// Steps is the critical path of the last try.
	Steps []telemetry.Step
}

// Recorder collects the Measurements of one machine. It is safe for concurrent use.
type Recorder struct {
	// Phase i lasts from boundaries[i] to boundaries[i+1].
	boundaries []time.Duration

	mutex sync.Mutex
	data  Measurements
	// endedCount is the number of phases for which EndPhase has been called.
	endedCount int
}

// NewRecorder returns a Recorder for the phases between consecutive boundaries,
// which are offsets from the start of the warm-up.
func NewRecorder(boundaries ...time.Duration) *Recorder {
	r := &Recorder{boundaries: boundaries, data: Measurements{ErrorSamples: map[string]string{}}}
	for range len(boundaries) - 1 {
		r.data.Phases = append(r.data.Phases, Period{Sums: map[string]float64{}})
	}
	return r
}

// RecordSample adds sample to the timeline and to the phase in which it arrived.
// For the bill, a commit counts in the phase in which it ended, and a read counts
// in proportion to its time in each phase.
func (r *Recorder) RecordSample(sample Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isFailure := sample.ErrorClass != ""
	second := r.data.getSecond(int(sample.Arrival / time.Second))
	getOrCreate(&second.Operations, sample.Name).addSample(sample.Latency, isFailure, timelinePrecision)
	if sample.OrgRank > 0 {
		second.Ranks[findRankGroup(sample.OrgRank)].addSample(&sample)
	}
	if isFailure {
		r.data.ErrorSamples[sample.Name+"/"+sample.ErrorClass] = sample.ErrorText
	}
	sampleEnd := sample.Arrival + max(sample.Latency, 1)
	for index := range r.data.Phases {
		phase, start, end := &r.data.Phases[index], r.boundaries[index], r.boundaries[index+1]
		overlap := min(sampleEnd, end) - max(sample.Arrival, start)
		if overlap <= 0 {
			continue
		}
		if sample.IsRead {
			share := float64(overlap) / float64(sampleEnd-sample.Arrival)
			phase.Sums[sumReads] += share
			phase.Sums[sumReadGets] += share * float64(sample.GetCount)
		} else if sample.IsCommit && sampleEnd <= end {
			phase.Sums[sumCommits]++
		}
		if sample.Arrival >= start {
			phase.addSample(&sample)
		}
	}
}

func (p *Period) addSample(sample *Sample) {
	p.Lag.addSample(sample.Lag, false, phasePrecision)
	totals := getOrCreate(&p.Operations, sample.Name)
	totals.addSample(sample)
	totals.Steps.addSample(sample)
	if sample.OrgRank > 0 {
		getOrCreate(&p.Ranks[findRankGroup(sample.OrgRank)], sample.Name).addSample(sample)
	}
}

func (t *OperationTotals) addSample(sample *Sample) {
	t.Latencies.addSample(sample.Latency, sample.ErrorClass != "", phasePrecision)
	t.GetCount += sample.GetCount
	t.RoundTripCount += sample.RoundTripCount
	t.RetryCount += sample.RetryCount
	t.EntryCount += sample.EntryCount
	t.BusyTime += sample.Latency
	if sample.ErrorClass != "" {
		t.ErrorCounts = addValues(t.ErrorCounts, map[string]int64{sample.ErrorClass: 1})
	}
}

// RecordViolation counts a wrong answer or a broken promise.
func (r *Recorder) RecordViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data.addViolations(1, fmt.Sprintf(format, arguments...))
}

// RecordCheckError notes why the final check has not finished on this machine.
func (r *Recorder) RecordCheckError(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data.CheckError = description
}

// RecordFirstRead adds the time from the start of an instance to its first answer.
func (r *Recorder) RecordFirstRead(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := r.endedCount; index < len(r.data.Phases); index++ {
		r.data.Phases[index].FirstRead.addSample(latency, false, phasePrecision)
	}
}

// EndPhase notes that the next phase has reached its end time.
func (r *Recorder) EndPhase() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endedCount++
}

// RecordPhaseTotals adds what the instances and the store counted during a phase.
func (r *Recorder) RecordPhaseTotals(phaseIndex int, totals *Period) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals.MachineCount = 1
	r.data.Phases[phaseIndex].addPeriod(totals)
}

// RecordFigures adds figures of the whole run to Report.Totals.
func (r *Recorder) RecordFigures(figures map[string]float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addValues(r.data.Phases[0].Sums, figures)
}

// RecordFinalCheck notes that this machine has checked transactionCount
// transactions, and whether those were all of its share.
func (r *Recorder) RecordFinalCheck(transactionCount int, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data.CheckedCount = transactionCount
	if isComplete {
		r.data.CheckedMachineCount = 1
	}
}

// AddTimelineValue adds value to a named value of the second that contains offset.
func (r *Recorder) AddTimelineValue(offset time.Duration, name string, value float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data.getSecond(int(offset / time.Second)).Values[name] += value
}

// GetProgress returns the operations of one second that have ended, and the
// number of violations so far.
func (r *Recorder) GetProgress(second int) (TimelinePoint, int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.data.getSecond(second).summarizeSecond(second), r.data.ViolationCount
}

// GetMeasurements returns a copy of the measurements so far.
func (r *Recorder) GetMeasurements() *Measurements {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := &Measurements{}
	result.AddMeasurements(&r.data)
	return result
}
