package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// The values of Sample.ErrorClass that results by rank tell apart.
const (
	ClassRetryable      = "retryable"
	ClassTimeout        = "timeout"
	ClassUnknownOutcome = "unknown_outcome"
)

// minAnsweredShare is the share of operations that a recovered system answers.
const minAnsweredShare = 0.999

// rankGroups divides the orgs by popularity rank, which starts at 1.
var rankGroups = [...]struct {
	name     string
	lastRank int
}{{"1", 1}, {"2", 2}, {"3", 3}, {"4-10", 10}, {"11-100", 100}, {"rest", math.MaxInt}}

func findRankGroup(rank int) (index int) {
	for rankGroups[index].lastRank < rank {
		index++
	}
	return index
}

// Outcomes counts operations and their failures. A timeout is a retryable failure.
type Outcomes struct {
	Count          int64 `json:"count"`
	FailureCount   int64 `json:"failures"`
	RetryableCount int64 `json:"retryable"`
	UnknownCount   int64 `json:"unknown_outcomes"`
}

func (o *Outcomes) addOperations(errorClass string, count int64) {
	o.Count += count
	switch errorClass {
	case "":
		return
	case ClassRetryable, ClassTimeout:
		o.RetryableCount += count
	case ClassUnknownOutcome:
		o.UnknownCount += count
	}
	o.FailureCount += count
}

func (o *Outcomes) addOutcomes(other Outcomes) {
	o.Count += other.Count
	o.FailureCount += other.FailureCount
	o.RetryableCount += other.RetryableCount
	o.UnknownCount += other.UnknownCount
}

// RankSecond holds the operations of one group of ranks that arrived in one second.
type RankSecond struct {
	Writes Outcomes `json:"writes"`
	Reads  Outcomes `json:"reads"`
}

func (s *RankSecond) addSample(sample *Sample) {
	if sample.IsRead {
		s.Reads.addOperations(sample.ErrorClass, 1)
	} else {
		s.Writes.addOperations(sample.ErrorClass, 1)
	}
}

// RankOperation summarizes the operations of one name in one group of ranks.
type RankOperation struct {
	Outcomes
	SuccessRatio float64 `json:"success_ratio"`
	Quantiles
}

// summarizeRanks returns the operations of p by group of ranks and by name.
func (p *Period) summarizeRanks() map[string]map[string]RankOperation {
	groups := map[string]map[string]RankOperation{}
	for index, operations := range p.Ranks {
		group := map[string]RankOperation{}
		for name, totals := range operations {
			successCount := totals.Latencies.getSuccessCount()
			outcomes := Outcomes{Count: successCount}
			for class, count := range totals.ErrorCounts {
				outcomes.addOperations(class, count)
			}
			group[name] = RankOperation{outcomes, float64(successCount) / float64(outcomes.Count), totals.Latencies.getQuantiles()}
			groups[rankGroups[index].name] = group
		}
	}
	return groups
}

// formatRanks returns the rows of publish and poll, and of each other operation that failed.
func (f *Figures) formatRanks() string {
	if len(f.OrgRanks) == 0 {
		return ""
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "operation\torg rank\tcount\tanswered\tretryable\tunknown\tp99 ms\t")
	for _, name := range slices.Sorted(maps.Keys(f.Operations)) {
		for _, group := range rankGroups {
			if o := f.OrgRanks[group.name][name]; o.FailureCount > 0 || o.Count > 0 && (name == "publish" || name == "poll") {
				fmt.Fprintf(table, "%s\t%s\t%d\t%.3f%%\t%d\t%d\t%s\t\n",
					name, group.name, o.Count, 100*o.SuccessRatio, o.RetryableCount, o.UnknownCount, formatLatency(o.P99))
			}
		}
	}
	table.Flush()
	return "\n" + text.String()
}

// FindRecovery returns the first index of seconds such that every interval that
// starts there has 99.9% of its operations answered, or len(seconds) if there is none.
func FindRecovery(seconds []Outcomes) (start int) {
	var sum Outcomes
	for index, second := range seconds {
		// A later start before index omits only intervals that meet the share, so it fails here too.
		if sum.addOutcomes(second); float64(sum.Count-sum.FailureCount) < minAnsweredShare*float64(sum.Count) {
			start, sum = index+1, Outcomes{}
		}
	}
	if start > 0 && sum.Count == 0 {
		return len(seconds)
	}
	return start
}

// NewRecoveryTarget limits the seconds from the second start until both the writes and
// the reads of every group of ranks have recovered, judged up to the second end.
// Without a recovery, the value is that of end and the target is missed.
func NewRecoveryTarget(event string, start, end int, limitSeconds float64) Target {
	return Target{Name: "recovery_s after " + event, Limit: limitSeconds, GetValue: func(r *Report) (float64, bool) {
		points, seconds := r.Timeline[min(start, len(r.Timeline)):min(end, len(r.Timeline))], 0
		for _, group := range rankGroups {
			var writes, reads []Outcomes
			for _, point := range points {
				writes, reads = append(writes, point.OrgRanks[group.name].Writes), append(reads, point.OrgRanks[group.name].Reads)
			}
			seconds = max(seconds, FindRecovery(writes), FindRecovery(reads))
		}
		return float64(seconds), seconds < len(points)
	}}
}

// NewUnknownOutcomeTarget limits the share of unknown outcomes among all failures.
func NewUnknownOutcomeTarget(limit float64) Target {
	return NewMaximumTarget("unknown outcomes per failure", limit, func(r *Report) float64 {
		var outcomes Outcomes
		for _, operation := range r.Operations {
			for class, count := range operation.Errors {
				outcomes.addOperations(class, count)
			}
		}
		return float64(outcomes.UnknownCount) / float64(max(1, outcomes.FailureCount))
	})
}
