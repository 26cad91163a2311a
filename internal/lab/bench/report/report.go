package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Prices in US dollars per million requests.
const (
	writePrice = 5.0
	getPrice   = 0.4
)

// peerBytePrice is in US dollars per million bytes between instances.
const peerBytePrice = 0.013 / 1000

// The millions of seconds in 30 days, and of commits and reads at the full load of fleet.
const (
	monthlySecondMillions                      = 2.592
	monthlyCommitMillions, monthlyReadMillions = monthlySecondMillions * 6000, monthlySecondMillions * 80000
)

// ScanOperation is the operation whose rate counts entries.
const ScanOperation = "scan"

// Settings describes a run.
type Settings struct {
	Workload        string    `json:"workload"`
	Application     string    `json:"application,omitempty"`
	Scale           float64   `json:"scale"`
	LoadFactor      float64   `json:"load_factor"`
	ReadFactor      float64   `json:"read_factor"`
	Zipf            float64   `json:"zipf"`
	Seed            uint64    `json:"seed"`
	MachineCount    int       `json:"machines"`
	InstanceCount   int       `json:"instances"`
	OrgCount        int       `json:"orgs"`
	RecordCount     int       `json:"records"`
	StatusPlacement string    `json:"status"`
	Profile         string    `json:"profile"`
	Overrides       []string  `json:"overrides,omitempty"`
	StartTime       time.Time `json:"start_time"`
	WarmUpSeconds   float64   `json:"warm_up_s"`
	DurationSeconds float64   `json:"duration_s"`
}

// Operation summarizes the operations of one name that arrived in the window.
type Operation struct {
	Count        int64   `json:"count"`
	RatePerS     float64 `json:"rate_per_s"`
	SuccessRatio float64 `json:"success_ratio"`
	Quantiles
	// LongestWait is the maximum latency over the warm-up and the window, or over a phase.
	LongestWait            float64          `json:"longest_wait_ms"`
	GetsPerOperation       float64          `json:"gets_per_operation"`
	RoundTripsPerOperation float64          `json:"round_trips_per_operation"`
	RetryCount             int64            `json:"retries"`
	Errors                 map[string]int64 `json:"errors"`
	Slowest                Attribution      `json:"slowest"`
	// Typical has the fastest 90%.
	Typical Attribution `json:"typical"`
}

// Requests holds request counts by type.
type Requests struct {
	Put  float64 `json:"put"`
	List float64 `json:"list"`
	Get  float64 `json:"get"`
}

// TimelineOperation summarizes the operations of one name that arrived in one second.
type TimelineOperation struct {
	RatePerS   int64   `json:"rate_per_s"`
	ErrorCount int64   `json:"errors"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	maxLatency float64
}

// TimelinePoint is one second, counted from the start of the warm-up.
type TimelinePoint struct {
	Second     int                          `json:"second"`
	Operations map[string]TimelineOperation `json:"operations"`
	Values     map[string]float64           `json:"values,omitempty"`
	OrgRanks   map[string]RankSecond        `json:"org_ranks,omitempty"`
}

// Figures summarizes the window, or one phase of it.
type Figures struct {
	USDPerMillionCommits float64              `json:"usd_per_million_commits"`
	USDPerMillionReads   float64              `json:"usd_per_million_reads"`
	USDPerMonth          float64              `json:"usd_per_month"`
	RequestsPerCommit    Requests             `json:"requests_per_commit"`
	BillSource           BillSource           `json:"bill_source"`
	MeasuredMachineCount int                  `json:"measured_machines"`
	Operations           map[string]Operation `json:"operations"`
	Targets              []TargetResult       `json:"targets"`
	GeneratorLag         Quantiles            `json:"generator_lag"`
	FirstRead            Quantiles            `json:"first_read"`
	PeakRSSMiB           float64              `json:"instance_peak_rss_mib"`
	CPUMicroseconds      float64              `json:"instance_cpu_us_per_operation"`
	Totals               map[string]float64   `json:"totals"`
	Counters             map[string]float64   `json:"counters"`
	Usage                Usage                `json:"usage"`
	// OrgRanks is keyed by the group of ranks, and then by the operation.
	OrgRanks map[string]map[string]RankOperation `json:"org_ranks,omitempty"`
}

// BillSource names who counted the requests of a bill.
type BillSource string

// The store's counts are used if it has any and if every machine measured its commits.
const BillSourceStore, BillSourceInstances BillSource = "store", "instances"

// Report is the result of a run. docs/benchmarks/workloads.md describes its JSON form.
type Report struct {
	Settings
	IsCheckComplete  bool     `json:"is_check_complete"`
	CheckError       string   `json:"check_error,omitempty"`
	ViolationSamples []string `json:"violation_samples,omitempty"`
	Violations       int      `json:"violations"`
	Figures
	Phases       []PhaseReport     `json:"phases,omitempty"`
	ErrorSamples map[string]string `json:"error_samples,omitempty"`
	Timeline     []TimelinePoint   `json:"timeline"`

	// period is set while targets are evaluated.
	period *Period
}

// SummarizeMeasurements computes the report of a run and compares its window
// with targets.
func SummarizeMeasurements(settings Settings, m *Measurements, targets []Target) *Report {
	r := &Report{
		Settings: settings, IsCheckComplete: m.CheckedMachineCount == settings.MachineCount,
		Violations: m.ViolationCount, ViolationSamples: slices.Clone(m.ViolationSamples), ErrorSamples: m.ErrorSamples,
	}
	if !r.IsCheckComplete {
		r.CheckError = fmt.Sprintf("the final check is incomplete: %d of %d machines checked their whole share (%s)",
			m.CheckedMachineCount, settings.MachineCount, cmp.Or(m.CheckError, "a machine is missing"))
	}
	for index := range m.Timeline {
		r.Timeline = append(r.Timeline, m.Timeline[index].summarizeSecond(index))
	}
	r.summarizePeriod(m.getWindow(), targets)
	return r
}

// GetFailure returns nil if the final check is complete, and the run has no violation.
func (r *Report) GetFailure() error {
	switch {
	case r.Violations > 0:
		return fmt.Errorf("%d violations, the first: %s", r.Violations, r.ViolationSamples[0])
	case !r.IsCheckComplete:
		return fmt.Errorf("0 violations, but %s", r.CheckError)
	}
	return nil
}

// AddViolation adds a reason for which the run fails.
func (r *Report) AddViolation(description string) {
	r.Violations++
	r.ViolationSamples = append(r.ViolationSamples, description)
}

// summarizePeriod sets r.Figures, for the period that r.Settings and r.Timeline describe.
func (r *Report) summarizePeriod(p *Period, targets []Target) {
	source, putCount, listCount, getCount := BillSourceStore, p.Sums[SumStorePuts], p.Sums[SumStoreLists], p.Sums[SumStoreGets]-p.Sums[SumMonitorGets]
	if p.Sums[SumStoreGets] <= 0 || p.MachineCount < r.MachineCount {
		source, putCount, listCount, getCount = BillSourceInstances, p.Sums[SumInstancePuts], p.Sums[SumInstanceLists], p.Sums[SumInstanceGets]
	}
	commitCount := p.Sums[sumCommits]
	requests := Requests{
		Put:  computeRatio(putCount, commitCount),
		List: computeRatio(listCount, commitCount),
		Get:  computeRatio(max(0, getCount-p.Sums[sumReadGets]-p.Sums[SumPeerReadGets]), commitCount),
	}
	// Commits and reads share the bytes between peers equally.
	peerBytes := computeRatio(p.Sums[SumPeerBytes], commitCount+p.Sums[sumReads])
	r.Figures = Figures{
		USDPerMillionCommits: roundValue((requests.Put+requests.List)*writePrice + requests.Get*getPrice + peerBytes*peerBytePrice),
		USDPerMillionReads:   computeRatio((p.Sums[sumReadGets]+p.Sums[SumPeerReadGets])*getPrice+p.Sums[sumReads]*peerBytes*peerBytePrice, p.Sums[sumReads]),
		RequestsPerCommit:    requests, BillSource: source, MeasuredMachineCount: p.MachineCount,
		Operations:   map[string]Operation{},
		GeneratorLag: p.Lag.getQuantiles(), FirstRead: p.FirstRead.getQuantiles(),
		PeakRSSMiB: computeRatio(float64(p.PeakRSSBytes), 1<<20),
		Totals:     p.Sums, Counters: addValues(nil, p.Counters), OrgRanks: p.summarizeRanks(),
	}
	r.USDPerMonth = math.Round(monthlyCommitMillions*r.USDPerMillionCommits + monthlyReadMillions*r.USDPerMillionReads)
	if r.Workload == "watch" {
		// Waits have no rate of reads, so this scales all that the run has spent.
		microdollars := (putCount+listCount)*writePrice + getCount*getPrice + p.Sums[SumPeerBytes]*peerBytePrice
		r.USDPerMonth = math.Round(computeRatio(monthlySecondMillions*microdollars, r.DurationSeconds*r.Scale))
	}
	var operationCount int64
	for name, totals := range p.Operations {
		operation := totals.summarizeOperation(r.DurationSeconds)
		for _, point := range r.Timeline {
			operation.LongestWait = max(operation.LongestWait, point.Operations[name].maxLatency)
		}
		if name == ScanOperation {
			operation.RatePerS = computeRatio(float64(totals.EntryCount), totals.BusyTime.Seconds())
		}
		r.Operations[name] = operation
		operationCount += operation.Count
	}
	r.Usage = p.summarizeUsage(r.DurationSeconds, r.Operations)
	r.CPUMicroseconds = computeRatio(p.Sums[SumInstanceCPUSeconds]*1e6, float64(operationCount))
	r.period = p
	for _, target := range targets {
		r.Targets = append(r.Targets, target.evaluateTarget(r))
	}
	r.period = nil
}

func (t *OperationTotals) summarizeOperation(durationSeconds float64) Operation {
	successCount := t.Latencies.getSuccessCount()
	count := successCount + t.Latencies.FailureCount
	slowest := t.selectSlowest(slowestShare)
	_, typical := t.splitSteps()
	return Operation{
		Count:                  count,
		RatePerS:               computeRatio(float64(successCount), durationSeconds),
		SuccessRatio:           float64(successCount) / float64(count),
		Quantiles:              t.Latencies.getQuantiles(),
		GetsPerOperation:       computeRatio(float64(t.GetCount), float64(count)),
		RoundTripsPerOperation: computeRatio(float64(t.RoundTripCount), float64(count)),
		RetryCount:             t.RetryCount,
		Errors:                 addValues(nil, t.ErrorCounts),
		Slowest:                slowest.summarizeCauses(),
		Typical:                typical.summarizeCauses(),
	}
}

func (s *Second) summarizeSecond(index int) TimelinePoint {
	point := TimelinePoint{Second: index, Operations: map[string]TimelineOperation{}, Values: maps.Clone(s.Values), OrgRanks: map[string]RankSecond{}}
	for group, counts := range s.Ranks {
		if counts != (RankSecond{}) {
			point.OrgRanks[rankGroups[group].name] = counts
		}
	}
	for name, latencies := range s.Operations {
		quantiles := latencies.getQuantiles()
		point.Operations[name] = TimelineOperation{
			RatePerS: latencies.getSuccessCount(), ErrorCount: latencies.FailureCount,
			P50: quantiles.P50, P99: quantiles.P99, maxLatency: quantiles.Max,
		}
	}
	return point
}

// computeRatio returns the rounded quotient. A divisor of 0 counts as 1, so that
// requests without a single commit do not appear free.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		divisor = 1
	}
	return roundValue(dividend / divisor)
}

func roundValue(value float64) float64 { return math.Round(value*1000) / 1000 }
