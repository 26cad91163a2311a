package report

import (
	"cmp"
	"math"
	"slices"
)

// recoveryFactors multiply a p99 target to give the limits of a phase's Recoveries.
var recoveryFactors = []float64{1, 2}

// PhaseSettings describes one phase of a run.
type PhaseSettings struct {
	Name string `json:"name"`
	// StartSeconds is the offset from the start of the warm-up.
	StartSeconds         float64 `json:"start_s"`
	DurationSeconds      float64 `json:"duration_s"`
	LoadFactor           float64 `json:"load_factor"`
	KillPercentPerMinute float64 `json:"kill_percent_per_minute,omitempty"`
	ClockSkewSeconds     float64 `json:"clock_skew_s,omitempty"`
	HasRestart           bool    `json:"has_restart,omitempty"`
	HasNodeLoss          bool    `json:"has_node_loss,omitempty"`
}

// PhaseReport is the result of one phase.
type PhaseReport struct {
	PhaseSettings
	Figures
	Recoveries []Recovery `json:"recovery,omitempty"`
	// WorstSecond is the one in which the operation of Recoveries has the most errors, or else the highest p99.
	WorstSecond *WorstSecond `json:"worst_second,omitempty"`
}

// WorstSecond is one operation in one second, counted from the start of its phase.
type WorstSecond struct {
	Second int `json:"second"`
	TimelineOperation
}

func findWorstSecond(points []TimelinePoint, name string) (worst *WorstSecond) {
	for second, point := range points {
		if operation := point.Operations[name]; worst == nil || cmp.Or(cmp.Compare(operation.ErrorCount, worst.ErrorCount), cmp.Compare(operation.P99, worst.P99)) > 0 {
			worst = &WorstSecond{second, operation}
		}
	}
	return worst
}

// Recovery is the time from the start of a phase after which each of its seconds
// has a p99 within Limit. A second holds the operations that arrived in it.
type Recovery struct {
	Operation string  `json:"operation"`
	Limit     float64 `json:"p99_limit_ms"`
	// Seconds is nil if the last second of the phase exceeds Limit.
	Seconds *int `json:"seconds"`
}

// AddPhase summarizes period and compares it with targets. The first p99 target
// among them determines the Recoveries.
func (r *Report) AddPhase(settings PhaseSettings, period *Period, targets []Target) {
	getIndex := func(seconds float64) int { return min(int(math.Ceil(seconds)), len(r.Timeline)) }
	// Targets read the phase as if it were the window of a run.
	view := Report{Settings: r.Settings, Timeline: r.Timeline[getIndex(settings.StartSeconds):getIndex(settings.StartSeconds+settings.DurationSeconds)]}
	view.WarmUpSeconds, view.DurationSeconds = settings.StartSeconds, settings.DurationSeconds
	view.summarizePeriod(period, targets)
	phase := PhaseReport{PhaseSettings: settings, Figures: view.Figures}
	if index := slices.IndexFunc(targets, func(t Target) bool { return t.metric == MetricP99 }); index >= 0 && period.MachineCount > 0 {
		phase.WorstSecond = findWorstSecond(view.Timeline, targets[index].operation)
		for _, factor := range recoveryFactors {
			phase.Recoveries = append(phase.Recoveries, computeRecovery(view.Timeline, targets[index].operation, factor*targets[index].Limit))
		}
	}
	r.Phases = append(r.Phases, phase)
}

func computeRecovery(points []TimelinePoint, name string, limit float64) Recovery {
	recovery, seconds := Recovery{Operation: name, Limit: limit}, len(points)
	for seconds > 0 && points[seconds-1].Operations[name].P99 <= limit {
		seconds--
	}
	if seconds < len(points) {
		recovery.Seconds = &seconds
	}
	return recovery
}

// GetPeriods returns the phases of r, or its window as an unnamed phase if it has none.
func (r *Report) GetPeriods() []PhaseReport {
	if len(r.Phases) > 0 {
		return r.Phases
	}
	return []PhaseReport{{PhaseSettings: PhaseSettings{DurationSeconds: r.DurationSeconds}, Figures: r.Figures}}
}
