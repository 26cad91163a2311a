package bench

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// The figures of generated, in Report.Totals.
const (
	figureCapacityPassed = "capacity_passed"
	figureSaturatingRate = "saturating_rate_per_s"
	figureRecoveryRate   = "recovery_rate_per_s"
	figurePeakGoodput    = "peak_goodput_per_s"
	figureGoodputRatio   = "goodput_ratio"
	figureRequestRatio   = "request_ratio"
	figurePublishRatio   = "publish_p99_ratio"
	figureAnsweredShare  = "lowest_answered_share"
	figureRecovery       = "recovery_s"
)

// minJudgedArrivalCount is the fewest arrivals of a kind from which its starvation is judged.
const minJudgedArrivalCount = 10

// minAnsweredShare is the share of its arrivals in the overload below which a kind is starved.
const minAnsweredShare = 0.05

// getGeneratedTargets returns the properties. One whose figure is absent is missed.
func getGeneratedTargets() []report.Target {
	targets := []report.Target{
		{Name: figureCapacityPassed, Limit: 1, IsMinimum: true},
		{Name: figureGoodputRatio, Limit: 0.7, IsMinimum: true},
		{Name: figureRequestRatio, Limit: 2},
		{Name: figurePublishRatio, Limit: 1.5},
		{Name: figureAnsweredShare, Limit: minAnsweredShare, IsMinimum: true},
		{Name: figureRecovery, Limit: maxRecoverySeconds},
	}
	for index, target := range targets {
		targets[index].GetValue = func(r *report.Report) (float64, bool) {
			value, exists := r.Totals[target.Name]
			return value, exists
		}
	}
	return targets
}

func (r *loadRamp) recordFigures(recorder *report.Recorder) {
	recorder.RecordFigures(r.computeFigures(recorder.GetMeasurements()))
}

// computeFigures must be called after the last operation has ended.
func (r *loadRamp) computeFigures(m *report.Measurements) map[string]float64 {
	if r.recoveryIndex == 0 {
		return map[string]float64{figureCapacityPassed: 0}
	}
	loaded := r.steps[:r.recoveryIndex]
	baseline := loadStep{start: loaded[0].start - baselineSeconds, end: loaded[0].start}
	overload := loadStep{start: loaded[r.saturatedIndex].end, end: loaded[len(loaded)-1].end}
	peak := slices.MaxFunc(loaded, func(a, b loadStep) int { return cmp.Compare(a.commitCount, b.commitCount) })

	goodputRatio, peakSoFar := 1.0, 1
	for index, step := range loaded {
		if peakSoFar = max(peakSoFar, step.commitCount); index >= r.saturatedIndex {
			goodputRatio = min(goodputRatio, float64(step.commitCount)/float64(peakSoFar))
		}
	}

	// The light fleet's own requests must not dilute the ratio. Its baseline includes work that ends later, so each step bounds them too.
	requestRatio, fleetRate := 0.0, m.GetRequestRate(baseline.start, baseline.end)
	for _, step := range r.steps {
		fleetRate = min(fleetRate, m.GetRequestRate(step.start, step.end))
	}
	for _, step := range r.steps[r.saturatedIndex:] {
		requestRatio = max(requestRatio, (m.GetRequestRate(step.start, step.end)-fleetRate)/max(1, m.GetRequestRate(peak.start, peak.end)-fleetRate))
	}

	end := r.steps[len(r.steps)-1].end
	answeredShare, recoverySeconds := 1.0, report.FindRecovery(m.ListOutcomes("publish", overload.end, end))
	for _, kind := range r.app.kinds {
		recoverySeconds = max(recoverySeconds, report.FindRecovery(m.ListOutcomes(kind.name, overload.end, end)))
		var count, failureCount int64
		for _, second := range m.ListOutcomes(kind.name, overload.start, overload.end) {
			count, failureCount = count+second.Count, failureCount+second.FailureCount
		}
		if count >= minJudgedArrivalCount {
			answeredShare = min(answeredShare, float64(count-failureCount)/float64(count))
		}
	}

	figures := map[string]float64{
		figureCapacityPassed: 1, figureSaturatingRate: loaded[r.saturatedIndex].rate, figurePeakGoodput: float64(peak.commitCount) / float64(peak.end-peak.start),
		figureRecoveryRate: r.steps[r.recoveryIndex].rate,
		figureGoodputRatio: goodputRatio, figureRequestRatio: requestRatio, figureAnsweredShare: answeredShare, figureRecovery: float64(recoverySeconds),
	}
	if baselineP99 := m.GetQuantiles("publish", baseline.start, baseline.end).P99; 0 < baselineP99 && baselineP99 < report.InfiniteMilliseconds {
		figures[figurePublishRatio] = m.GetQuantiles("publish", loaded[r.saturatedIndex].start, overload.end).P99 / baselineP99
	}
	return figures
}
