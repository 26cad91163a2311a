package report

import (
	"cmp"
	"slices"
	"time"
)

const maxViolationSampleCount = 20

// Names of the entries of Period.Sums.
const (
	// SumStorePuts, SumStoreLists and SumStoreGets count all requests that the store received.
	SumStorePuts, SumStoreLists, SumStoreGets = "store_puts", "store_lists", "store_gets"
	SumStoreBytesIn, SumStoreBytesOut         = "store_bytes_in", "store_bytes_out"
	// SumInstancePuts, SumInstanceLists and SumInstanceGets count the requests that the instances sent.
	SumInstancePuts, SumInstanceLists, SumInstanceGets = "instance_puts", "instance_lists", "instance_gets"
	// SumPeerBytes counts the bytes between instances, and SumPeerReadGets the GETs for the reads of other instances.
	SumPeerBytes, SumPeerReadGets = "peer_bytes", "peer_read_gets"
	// SumMonitorGets counts the GETs with which the benchmark observes the database.
	SumMonitorGets        = "monitor_gets"
	SumInstanceCPUSeconds = "instance_cpu_seconds"
	SumStoreCPUSeconds    = "store_cpu_seconds"
	SumDriverCPUSeconds   = "driver_cpu_seconds"
	SumKilledInstances    = "killed_instances"
	sumCommits            = "commits"
	sumReads              = "reads"
	sumReadGets           = "read_gets"
	// SumCheckedTransactions is the entry of Report.Totals for Measurements.CheckedCount.
	SumCheckedTransactions = "checked_transactions"
)

// OperationTotals sums the Samples of one name that arrived in a Period.
type OperationTotals struct {
	Latencies                                        Latencies
	GetCount, RoundTripCount, RetryCount, EntryCount int64
	BusyTime                                         time.Duration
	ErrorCounts                                      map[string]int64
	Steps                                            StepProfile
}

// Second holds the operations that arrived in one second, and named values.
type Second struct {
	Operations map[string]*Latencies
	Values     map[string]float64
	Ranks      [len(rankGroups)]RankSecond
}

// Period holds the measurements of one phase, or of several.
type Period struct {
	// MachineCount is the number of machines that measured the whole period.
	MachineCount int
	Operations   map[string]*OperationTotals
	// Ranks holds the operations of each of rankGroups.
	Ranks [len(rankGroups)]map[string]*OperationTotals
	Lag   Latencies
	// Counters are the library's.
	Sums, Counters map[string]float64
	// FirstRead and PeakRSSBytes cover the run from its start to the end of the period.
	FirstRead    Latencies
	PeakRSSBytes int64
	Instances    map[string]*InstanceUsage
	Machines     map[string]*MachineUsage
	Moves        []Move
}

// Measurements is the mergeable result of one or more machines.
type Measurements struct {
	Phases   []Period
	Timeline []Second
	// ErrorSamples holds one message per operation and error class.
	ErrorSamples     map[string]string
	ViolationCount   int
	ViolationSamples []string
	// CheckedCount counts the transactions of the final check, and CheckedMachineCount
	// the machines that checked their whole share against the attempts of all machines.
	CheckedCount, CheckedMachineCount int
	// CheckError is why the final check has not finished on one of the machines.
	CheckError string
}

// AddMeasurements merges the result of another machine into m. It omits the
// phases that this other machine did not measure to their end.
func (m *Measurements) AddMeasurements(other *Measurements) {
	for index := range other.Phases {
		if index == len(m.Phases) {
			m.Phases = append(m.Phases, Period{})
		}
		if other.Phases[index].MachineCount > 0 {
			m.Phases[index].addPeriod(&other.Phases[index])
		}
	}
	for index, source := range other.Timeline {
		second := m.getSecond(index)
		for name, latencies := range source.Operations {
			getOrCreate(&second.Operations, name).addLatencies(latencies)
		}
		for group, counts := range source.Ranks {
			second.Ranks[group].Writes.addOutcomes(counts.Writes)
			second.Ranks[group].Reads.addOutcomes(counts.Reads)
		}
		second.Values = addValues(second.Values, source.Values)
	}
	if m.ErrorSamples == nil {
		m.ErrorSamples = map[string]string{}
	}
	for name, text := range other.ErrorSamples {
		m.ErrorSamples[name] = cmp.Or(m.ErrorSamples[name], text)
	}
	m.addViolations(other.ViolationCount, other.ViolationSamples...)
	m.CheckError = cmp.Or(m.CheckError, other.CheckError)
	m.CheckedCount += other.CheckedCount
	m.CheckedMachineCount += other.CheckedMachineCount
}

// HasRanks reports whether a Sample had an OrgRank.
func (m *Measurements) HasRanks() bool {
	return slices.ContainsFunc(m.Timeline, func(second Second) bool { return second.Ranks != Second{}.Ranks })
}

func addOperations(sums *map[string]*OperationTotals, operations map[string]*OperationTotals) {
	for name, source := range operations {
		totals := getOrCreate(sums, name)
		totals.Latencies.addLatencies(&source.Latencies)
		tail, typical := source.splitSteps()
		totals.Steps.addProfile(tail)
		totals.Steps.addProfile(typical)
		totals.GetCount += source.GetCount
		totals.RoundTripCount += source.RoundTripCount
		totals.RetryCount += source.RetryCount
		totals.EntryCount += source.EntryCount
		totals.BusyTime += source.BusyTime
		totals.ErrorCounts = addValues(totals.ErrorCounts, source.ErrorCounts)
	}
}

func (p *Period) addPeriod(other *Period) {
	addOperations(&p.Operations, other.Operations)
	for group, operations := range other.Ranks {
		addOperations(&p.Ranks[group], operations)
	}
	p.addUsage(other)
	p.MachineCount += other.MachineCount
	p.Lag.addLatencies(&other.Lag)
	p.FirstRead.addLatencies(&other.FirstRead)
	p.Sums, p.Counters = addValues(p.Sums, other.Sums), addValues(p.Counters, other.Counters)
	p.PeakRSSBytes = max(p.PeakRSSBytes, other.PeakRSSBytes)
}

// getWindow returns the sum of all phases.
func (m *Measurements) getWindow() *Period {
	window := &Period{Sums: map[string]float64{SumCheckedTransactions: float64(m.CheckedCount)}}
	for index := range m.Phases {
		if phase := &m.Phases[index]; phase.MachineCount > 0 {
			window.FirstRead = Latencies{} // That of a phase includes the earlier ones.
			window.addPeriod(phase)
		}
	}
	if slices.ContainsFunc(m.Phases, func(phase Period) bool { return phase.Sums[SumStoreGets] <= 0 }) {
		delete(window.Sums, SumStoreGets) // The store's counts have a gap, so they must not be billed.
	}
	window.MachineCount = m.Phases[len(m.Phases)-1].MachineCount
	return window
}

// addValues adds values to sums, which may be nil, and returns sums.
func addValues[Key comparable, Number ~int64 | float64](sums, values map[Key]Number) map[Key]Number {
	if sums == nil {
		sums = map[Key]Number{}
	}
	for key, value := range values {
		sums[key] += value
	}
	return sums
}

// getOrCreate returns the entry of name, and creates the map and the entry if necessary.
func getOrCreate[Value any](entries *map[string]*Value, name string) *Value {
	if *entries == nil {
		*entries = map[string]*Value{}
	}
	if (*entries)[name] == nil {
		(*entries)[name] = new(Value)
	}
	return (*entries)[name]
}

func (m *Measurements) addViolations(count int, samples ...string) {
	m.ViolationCount += count
	m.ViolationSamples = append(m.ViolationSamples, samples...)
	m.ViolationSamples = m.ViolationSamples[:min(len(m.ViolationSamples), maxViolationSampleCount)]
}

func (m *Measurements) getSecond(index int) *Second {
	for len(m.Timeline) <= index {
		m.Timeline = append(m.Timeline, Second{Values: map[string]float64{}})
	}
	return &m.Timeline[index]
}
