package report

import (
	"bytes"
	"encoding/gob"
	"encoding/xml"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

var testSettings = Settings{Workload: "a<b", WarmUpSeconds: 1, DurationSeconds: 10, MachineCount: 1}

func newTestRecorder() *Recorder { return NewRecorder(time.Second, 11*time.Second) }

// endRun returns the measurements of a run with one phase, in which the store counted sums.
func endRun(recorder *Recorder, sums map[string]float64) *Measurements {
	recorder.RecordPhaseTotals(0, &Period{Sums: sums})
	recorder.RecordFinalCheck(0, true)
	return recorder.GetMeasurements()
}

// recordPublishes records the latencies first..last in milliseconds.
func recordPublishes(recorder *Recorder, first, last int) {
	for milliseconds := first; milliseconds <= last; milliseconds++ {
		recorder.RecordSample(Sample{Name: "publish", Arrival: 2 * time.Second, Latency: time.Duration(milliseconds) * time.Millisecond, IsCommit: true})
	}
}

func TestFailuresAreInfiniteAndWarmUpIsExcluded(t *testing.T) {
	recorder := newTestRecorder()
	recordPublishes(recorder, 1, 995)
	for range 5 {
		recorder.RecordSample(Sample{Name: "publish", Arrival: 2 * time.Second, ErrorClass: "timeout"})
		recorder.RecordSample(Sample{Name: "publish", Arrival: 0, ErrorClass: "timeout"})
	}
	result := SummarizeMeasurements(testSettings, endRun(recorder, nil), []Target{
		NewOperationTarget("publish", MetricP99, 1000), NewOperationTarget("publish", MetricP999, 1000),
		NewOperationTarget("publish", MetricRate, 100), NewOperationTarget("absent", MetricP99, 1000),
	})
	publish := result.Operations["publish"]
	if math.Abs(publish.P50-500) > 1 || math.Abs(publish.P99-990) > 1 || publish.P999 != InfiniteMilliseconds ||
		publish.SuccessRatio != 0.995 || publish.RatePerS != 99.5 || publish.Errors["timeout"] != 5 {
		t.Errorf("publish=%+v, expected p50=500, p99=990, an infinite p99.9 and 5 failures in 1000", publish)
	}
	for index, expected := range []bool{true, false, false, false} {
		if result.Targets[index].IsMet != expected {
			t.Errorf("target=%+v, expected IsMet=%t", result.Targets[index], expected)
		}
	}
}

func TestBillExcludesOnlyTheGetsOfReads(t *testing.T) {
	recorder := newTestRecorder()
	recordPublishes(recorder, 1, 10)
	recorder.RecordSample(Sample{Name: "publish", Arrival: 2 * time.Second, GetCount: 7, ErrorClass: "timeout"})
	recorder.RecordSample(Sample{Name: "poll", Arrival: 2 * time.Second, GetCount: 1, IsRead: true})
	// Half of this scan, and so 2 of its GETs, is in the window.
	recorder.RecordSample(Sample{Name: "scan", Arrival: 9 * time.Second, Latency: 4 * time.Second, GetCount: 4, IsRead: true})
	sums := map[string]float64{SumStorePuts: 30, SumStoreLists: 10, SumStoreGets: 55, SumMonitorGets: 2}
	result := SummarizeMeasurements(testSettings, endRun(recorder, sums), nil)
	if result.RequestsPerCommit != (Requests{Put: 3, List: 1, Get: 5}) || result.USDPerMillionCommits != 22 || result.USDPerMillionReads != 0.8 {
		t.Errorf("requests=%+v commits=$%g reads=$%g, expected 3, 1, 5, $22 and $0.8",
			result.RequestsPerCommit, result.USDPerMillionCommits, result.USDPerMillionReads)
	}
}

func TestMergedMachinesEqualOneMachine(t *testing.T) {
	first, second, whole := newTestRecorder(), newTestRecorder(), newTestRecorder()
	recordPublishes(first, 1, 300)
	recordPublishes(second, 301, 1000)
	recordPublishes(whole, 1, 1000)
	for _, recorder := range []*Recorder{second, whole} {
		recorder.RecordViolation("stale read")
		recorder.RecordSample(Sample{Name: "poll", Arrival: 5 * time.Second, ErrorClass: "timeout", ErrorText: "no reply"})
	}
	var encoded bytes.Buffer
	var decoded Measurements
	if err := gob.NewEncoder(&encoded).Encode(endRun(second, nil)); err != nil {
		t.Fatal(err)
	}
	if err := gob.NewDecoder(&encoded).Decode(&decoded); err != nil {
		t.Fatal(err)
	}
	sum := endRun(first, nil)
	sum.AddMeasurements(&decoded)
	merged, expected := SummarizeMeasurements(testSettings, sum, nil), SummarizeMeasurements(testSettings, endRun(whole, nil), nil)
	// Only the number of machines may differ.
	merged.MeasuredMachineCount, merged.IsCheckComplete, merged.CheckError = 1, true, ""
	if !reflect.DeepEqual(merged, expected) {
		t.Errorf("merged=%+v\nexpected %+v", merged, expected)
	}
}

func TestRecoveryEndsAfterTheLastSlowSecond(t *testing.T) {
	recorder := NewRecorder(time.Second, 6*time.Second, 8*time.Second)
	for second, milliseconds := range []int{900, 900, 300, 500, 300, 300, 300, 500} {
		recorder.RecordSample(Sample{Name: "publish", Arrival: time.Duration(second) * time.Second, Latency: time.Duration(milliseconds) * time.Millisecond})
	}
	recorder.RecordPhaseTotals(1, &Period{})
	measurements, targets := endRun(recorder, nil), []Target{NewOperationTarget("publish", MetricP99, 400)}
	result := SummarizeMeasurements(testSettings, measurements, nil)
	result.AddPhase(PhaseSettings{StartSeconds: 1, DurationSeconds: 5}, &measurements.Phases[0], targets)
	result.AddPhase(PhaseSettings{StartSeconds: 6, DurationSeconds: 2}, &measurements.Phases[1], targets)
	for index, expected := range [][]Recovery{
		{{"publish", 400, new(3)}, {"publish", 800, new(1)}}, {{"publish", 400, nil}, {"publish", 800, new(0)}},
	} {
		if !reflect.DeepEqual(result.Phases[index].Recoveries, expected) {
			t.Errorf("phase %d has other recoveries than expected:\n%s", index, result.FormatText())
		}
	}
}

func TestPlotsAreWellFormedSVG(t *testing.T) {
	recorder := newTestRecorder()
	recordPublishes(recorder, 1, 100)
	recorder.RecordSample(Sample{Name: "publish", Arrival: 3 * time.Second, ErrorClass: "timeout"})
	result := SummarizeMeasurements(testSettings, endRun(recorder, nil), nil)
	result.AddPhase(PhaseSettings{Name: "c<d", StartSeconds: 1, DurationSeconds: 10}, &recorder.GetMeasurements().Phases[0], nil)
	if !strings.Contains(PlotTimeline(result, "publish"), "c&lt;d") {
		t.Error("the timeline does not mark the phase")
	}
	if svg := PlotBills([]Report{*result, *result}, "publish"); strings.Count(svg, "<circle") != 6 || strings.Contains(svg, "NaN") {
		t.Errorf("expected 3 finite points per report in %s", svg)
	}
	for _, svg := range []string{PlotTimeline(result, "publish"), PlotLoad(result, result.GetPeriods(), "publish")} {
		var image struct {
			Lines []struct{} `xml:"g>polyline"`
		}
		if err := xml.Unmarshal([]byte(svg), &image); err != nil || len(image.Lines) != 4 || strings.Contains(svg, "NaN") {
			t.Errorf("err=%v lineCount=%d, expected 4 finite lines in %s", err, len(image.Lines), svg)
		}
	}
}
