package bench

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

var (
	generatedSeedCount = flag.Uint64("seeds", 0, "TestGeneratedSeeds runs this many seeds from -seed")
	minGoodputRatio    = flag.Float64("min-goodput-ratio", 0, "replaces the limit of goodput_ratio in TestGeneratedSeeds, for steps with few commits")
)

// stepLogger logs the steps of a run, which have the arrivals and the answers at each rate.
type stepLogger struct {
	silentReporter
	t *testing.T
}

func (l stepLogger) ReportStep(description string) {
	cpuSeconds, _ := processHost{}.getResourceUsage()
	l.t.Logf("%s (%.0f s of CPU)", description, cpuSeconds)
}

func runGenerated(t *testing.T, seed uint64, wrapOperation func(operation) operation) *report.Report {
	t.Helper()
	options := *virtualOptions
	options.Workload, options.Seed = "generated", seed
	return runVirtual(t, options, stepLogger{t: t}, func(c *virtualCluster) { c.wrapOperation = wrapOperation })
}

// TestGeneratedSeeds prints one line for each seed that misses a property or has a violation:
//
//	go test ./internal/lab/bench -timeout 0 -run TestGeneratedSeeds -args -seed=1000 -seeds=200
func TestGeneratedSeeds(t *testing.T) {
	var mutex sync.Mutex
	failureCounts := map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(failureCounts)) {
			fmt.Printf("%s: %d of %d seeds fail\n", name, failureCounts[name], *generatedSeedCount)
		}
	})
	for offset := range *generatedSeedCount {
		seed := virtualOptions.Seed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runGenerated(t, seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			writeReport(t, result)
			var failures []string
			if err := result.GetFailure(); err != nil {
				failures = append(failures, fmt.Sprintf("VIOLATION %.300q", err))
				failureCounts["violations"]++
			}
			for _, target := range result.Targets {
				if target.Name == figureGoodputRatio && *minGoodputRatio > 0 {
					target.IsMet = target.Value >= *minGoodputRatio
				}
				if !target.IsMet {
					failures = append(failures, fmt.Sprintf("%s=%.3g", target.Name, target.Value))
					failureCounts[target.Name]++
				}
			}
			if len(failures) > 0 {
				failureCounts["any property"]++
				fmt.Printf("seed %d: %s | past capacity at %.1f/s, peak goodput %.1f/s | %s\n",
					seed, strings.Join(failures, " "), result.Totals[figureSaturatingRate], result.Totals[figurePeakGoodput], result.Application)
				t.Fail()
			}
		})
	}
}

// Each step lasts 10 s. The third is past capacity, and the next two are the overload.
func TestGeneratedFiguresDescribeACollapse(t *testing.T) {
	ramp := &loadRamp{app: &application{kinds: []transactionKind{{name: "kind_0"}}}, saturatedIndex: 2, recoveryIndex: 5}
	for index, commitCount := range []int{50, 100, 80, 60, 20, 50, 50, 50} {
		ramp.steps = append(ramp.steps, loadStep{start: 40 + 10*index, end: 50 + 10*index, rate: 20, commitCount: commitCount})
	}
	recorder := report.NewRecorder(0, time.Hour)
	for second := range 120 {
		offset, latency, requestCount, errorClass := time.Duration(second)*time.Second, time.Millisecond, 100.0, ""
		if second >= 40 {
			requestCount = 150
		}
		if second >= 70 && second < 107 {
			latency, requestCount, errorClass = 2*time.Millisecond, 250, classRetryable
		}
		recorder.AddTimelineValue(offset, report.SumInstanceGets, requestCount)
		recorder.RecordSample(report.Sample{Name: "publish", Arrival: offset, Latency: latency})
		recorder.RecordSample(report.Sample{Name: "kind_0", Arrival: offset, ErrorClass: errorClass})
	}
	expected := map[string]float64{
		figureCapacityPassed: 1, figureSaturatingRate: 20, figureRecoveryRate: 20, figurePeakGoodput: 10,
		figureGoodputRatio: 0.2, figureRequestRatio: 3, figurePublishRatio: 2, figureAnsweredShare: 0, figureRecovery: 17,
	}
	if figures := ramp.computeFigures(recorder.GetMeasurements()); !maps.Equal(figures, expected) {
		t.Errorf("figures=%v, expected %v", figures, expected)
	}
}

func TestEachStepHasTheExpectedArrivalsOfEachKind(t *testing.T) {
	app, counts, lastOffset := &application{kinds: []transactionKind{{weight: 1}, {weight: 3}}}, [2]int{}, 40.0
	for _, planned := range app.drawArrivals(loadStep{start: 40, end: 42, rate: 50}, rand.New(rand.NewPCG(1, 1))) {
		if planned.offset < lastOffset || planned.offset >= 42 {
			t.Errorf("offset=%g, expected from %g to 42", planned.offset, lastOffset)
		}
		counts[planned.kindIndex]++
		lastOffset = planned.offset
	}
	if expected := [2]int{25, 75}; counts != expected {
		t.Errorf("counts=%v, expected %v", counts, expected)
	}
}

// The first kind answers everything. The second has arrivalCount arrivals in each step.
func TestRampRepeatsARateUntilItsCapacityIsClear(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalCount int
		answerCounts []int
		isPast       bool
	}{
		"sustained":             {100, []int{80}, false},
		"transient stall":       {100, []int{40, 160}, false},
		"overload":              {100, []int{60, 60}, true},
		"rare kind starves":     {4, []int{0, 0, 0, 0}, true},
		"rare kind was unlucky": {4, []int{2, 5}, false},
		"too few arrivals":      {2, []int{0, 0, 0, 0, 0}, false},
	} {
		stepCount := 0
		isPast := isPastCapacity(func() loadStep {
			stepCount++
			return loadStep{arrivalCounts: [maxKindCount]int{900, test.arrivalCount}, answerCounts: [maxKindCount]int{900, test.answerCounts[stepCount-1]}}
		})
		if isPast != test.isPast || stepCount != len(test.answerCounts) {
			t.Errorf("%s: isPast=%t after %d steps, expected %t after %d", name, isPast, stepCount, test.isPast, len(test.answerCounts))
		}
	}
}

// The instances refuse every transaction after the first 60, which the checks must accept and the properties must not.
func TestGeneratedReportsAnApplicationThatStops(t *testing.T) {
	t.Parallel()
	var count atomic.Int64
	result := runGenerated(t, 1, replaceOperation(func(ctx context.Context, s *server, response *Response, o generatedOperation) error {
		if count.Add(1) > 60 {
			return ledger.ErrTooLarge
		}
		return o.executeOperation(ctx, s, response)
	}))
	checkNoViolations(t, result)
	for name, isExpectedMet := range map[string]bool{figureCapacityPassed: true, figureGoodputRatio: false, figureAnsweredShare: false, figureRecovery: false} {
		if target := findTarget(t, result.Targets, name); target.IsMet != isExpectedMet {
			t.Errorf("target=%+v, expected IsMet=%t", target, isExpectedMet)
		}
	}
}
