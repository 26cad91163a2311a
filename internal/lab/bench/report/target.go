package report

// Target is a limit on one figure of a Report.
type Target struct {
	Name      string
	Limit     float64
	IsMinimum bool
	// operation and metric are set by NewOperationTarget.
	operation string
	metric    Metric
	// GetValue returns the figure, or false if the run did not measure it.
	GetValue func(*Report) (float64, bool)
}

// TargetResult compares a figure with its Target. A figure that the run did not
// measure misses its target.
type TargetResult struct {
	Name      string  `json:"name"`
	Value     float64 `json:"value"`
	Limit     float64 `json:"limit"`
	IsMinimum bool    `json:"is_minimum"`
	IsMet     bool    `json:"is_met"`
}

// Metric names a field of Operation by its JSON name.
type Metric string

// The metrics that targets limit.
const (
	MetricRate         Metric = "rate_per_s"
	MetricSuccessRatio Metric = "success_ratio"
	MetricP50          Metric = "p50_ms"
	MetricP99          Metric = "p99_ms"
	MetricP999         Metric = "p999_ms"
	MetricLongestWait  Metric = "longest_wait_ms"
	MetricGets         Metric = "gets_per_operation"
)

// NewOperationTarget limits a metric of one operation. The limit is a minimum
// for a rate or a success ratio, and otherwise a maximum.
func NewOperationTarget(name string, metric Metric, limit float64) Target {
	return Target{
		Name: name + " " + string(metric), Limit: limit, IsMinimum: metric == MetricRate || metric == MetricSuccessRatio,
		operation: name, metric: metric,
		GetValue: func(r *Report) (float64, bool) {
			operation, exists := r.Operations[name]
			return map[Metric]float64{
				MetricRate: operation.RatePerS, MetricSuccessRatio: operation.SuccessRatio,
				MetricP50: operation.P50, MetricP99: operation.P99, MetricP999: operation.P999,
				MetricLongestWait: operation.LongestWait, MetricGets: operation.GetsPerOperation,
			}[metric], exists
		},
	}
}

// NewCombinedTarget is NewOperationTarget for the operations name and name+suffix together.
func NewCombinedTarget(name, suffix string, metric Metric, limit float64) Target {
	target := NewOperationTarget(name, metric, limit)
	return Target{Name: target.Name + " at all instances", Limit: limit, IsMinimum: target.IsMinimum, GetValue: func(r *Report) (float64, bool) {
		var sums map[string]*OperationTotals
		for _, part := range []string{name, name + suffix} {
			if totals := r.period.Operations[part]; totals != nil {
				addOperations(&sums, map[string]*OperationTotals{name: totals})
			}
		}
		if sums == nil {
			return 0, false
		}
		return target.GetValue(&Report{Figures: Figures{Operations: map[string]Operation{name: sums[name].summarizeOperation(r.DurationSeconds)}}})
	}}
}

// NewMaximumTarget limits a figure that every run measures.
func NewMaximumTarget(name string, limit float64, getValue func(*Report) float64) Target {
	return Target{Name: name, Limit: limit, GetValue: func(r *Report) (float64, bool) { return getValue(r), true }}
}

// NewGrowthTarget limits the mean of a timeline figure in the last third of the
// window, as a multiple of its mean in the first third.
func NewGrowthTarget(name string, limit float64, getValue func(TimelinePoint) (float64, bool)) Target {
	return Target{Name: name + " growth", Limit: limit, GetValue: func(r *Report) (float64, bool) {
		var sums, counts [3]float64
		for _, point := range r.Timeline {
			position := (float64(point.Second) - r.WarmUpSeconds) / r.DurationSeconds
			if value, exists := getValue(point); exists && position >= 0 && position < 1 {
				sums[int(3*position)] += value
				counts[int(3*position)]++
			}
		}
		return computeRatio(computeRatio(sums[2], counts[2]), computeRatio(sums[0], counts[0])), counts[0] > 0 && counts[2] > 0
	}}
}

func (t Target) evaluateTarget(r *Report) TargetResult {
	value, isMeasured := t.GetValue(r)
	isMet := value <= t.Limit
	if t.IsMinimum {
		isMet = value >= t.Limit
	}
	return TargetResult{Name: t.Name, Value: value, Limit: t.Limit, IsMinimum: t.IsMinimum, IsMet: isMet && isMeasured}
}
