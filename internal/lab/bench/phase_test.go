package bench

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

func parsePhases(t *testing.T, texts ...string) (phases Phases) {
	t.Helper()
	for _, text := range texts {
		if err := phases.Set(text); err != nil {
			t.Fatal(err)
		}
	}
	return phases
}

// newClusterOptions returns a run of 18 publishes per second on three machines.
func newClusterOptions(t *testing.T, phases ...string) Options {
	options := newTestOptions("fleet")
	options.MachineCount, options.RunID, options.InstanceCount, options.LoadFactor, options.ReadFactor = 3, "run", 6, 3, 0.1
	options.Phases, options.ResultDirectory = parsePhases(t, phases...), t.TempDir()
	return options
}

func findResultFiles(t *testing.T, options Options) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(options.ResultDirectory, "*"))
	if err != nil || len(paths) != options.MachineCount {
		t.Fatalf("paths=%q err=%v, expected one file for each machine", paths, err)
	}
	return paths
}

func TestPhaseFlagParsesEveryField(t *testing.T) {
	phases := parsePhases(t, "1m", "5s, name=a.b,load=1.5,kill=2,skew=3m,pause=4,restart,node-loss,kill-owner,roll=10,flap=5,owners,grow,refusals=1,latency=2ms-6ms", "1s,roll")
	expected := Phases{
		{Name: "1", Duration: time.Minute, LoadFactor: 1},
		{"a.b", 5 * time.Second, 1.5, 2, 3 * time.Minute, true, true, true, 10, FaultFlap, 5, true, 4, true, ",refusals=1,latency=2ms-6ms"},
		{Name: "3", Duration: time.Second, LoadFactor: 1, RollPercent: 100},
	}
	if !slices.Equal(phases, expected) {
		t.Errorf("phases=%+v, expected %+v", []Phase(phases), []Phase(expected))
	}
	for text, message := range map[string]string{
		"": "duration", "1.5s": "whole", "0s": "positive", "1s,name=1": "another", "1s,name=": "name", "1s,load=NaN": "load",
		"1s,load=x": "syntax", "1s,kill=-1": "kill", "1s,skew=-1s": "skew", "1s,restart=no": "unknown field",
		"1s,flap=101": "percentage", "1s,peer-cut,no-put=5": "both", "1s,roll=101": "percentage", "1s,owners": "requires a fault", "1s,isolate=33,owners": "single instances",
		"1s,grow": "only one", "1s,refusals=101": "refusals", "1s,latency=5ms": "range",
	} {
		if err := phases.Set(text); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("Set(%q) returned %v, expected an error that contains %q", text, err, message)
		}
	}
}

func TestPhasesHaveTheirOwnLoadFaultsAndFigures(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t, "6s", "4s,load=3", "4s,kill=500", "3s,skew=1h", "3s,restart")
	var steppedCount, restoredCount atomic.Int64
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
		c.wrapOperation = func(o operation) operation {
			if step, matches := o.(clockOperation); matches && step.Offset == 0 {
				restoredCount.Add(1)
			} else if matches {
				steppedCount.Add(1)
			}
			return o
		}
	})
	checkNoViolations(t, result)
	if steppedCount.Load() != 6 || restoredCount.Load() != 6 {
		t.Errorf("steppedCount=%d restoredCount=%d, expected 6 of each", steppedCount.Load(), restoredCount.Load())
	}
	var publishCount int64
	var putCount float64
	for index, expected := range []struct{ publishCount, killedCount, limit float64 }{
		{108, 0, 400}, {216, 0, 400}, {72, 2, 500}, {54, 0, 400}, {54, 6, 400},
	} {
		phase := result.Phases[index]
		count := phase.Operations["publish"].Count
		publishCount, putCount = publishCount+count, putCount+phase.Totals[report.SumStorePuts]
		if math.Abs(float64(count)-expected.publishCount) > 4*math.Sqrt(expected.publishCount) || phase.MeasuredMachineCount != 3 ||
			phase.Totals[report.SumKilledInstances] != expected.killedCount || phase.Recoveries[0].Limit != expected.limit ||
			phase.BillSource != report.BillSourceStore || phase.RequestsPerCommit.Put < 2 || phase.RequestsPerCommit.Put > 8 {
			t.Errorf("phase=%+v, expected %+v", phase, expected)
		}
	}
	if publishCount != result.Operations["publish"].Count || putCount != result.Totals[report.SumStorePuts] {
		t.Errorf("the phases have publishCount=%d putCount=%g, expected those of the window:\n%s", publishCount, putCount, result.FormatText())
	}
	paths := findResultFiles(t, options)
	merged, err := MergeResultFiles(paths)
	if err != nil || !merged.IsCheckComplete || !reflect.DeepEqual(merged.Operations, result.Operations) {
		t.Errorf("err=%v merged=%+v, expected the report of the run", err, merged)
	}
	if partial, err := MergeResultFiles(paths[1:]); err != nil || partial.IsCheckComplete || partial.Violations != 0 || partial.GetFailure() == nil {
		t.Errorf("err=%v partial=%+v, expected an incomplete check as the only failure", err, partial)
	}
	if _, err := MergeResultFiles([]string{paths[0], paths[0]}); err == nil {
		t.Error("merging one file twice succeeded")
	}
}

func TestRunContinuesWithoutALostMachine(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t, "4s", "4s")
	options.MachineTimeout, options.CheckTimeout = 15*time.Second, time.Minute
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
		startTime := time.Now()
		c.isCutOff = func(machineIndex int) bool { return machineIndex == 1 && time.Since(startTime) > 7*time.Second }
	})
	if phase := result.Phases[0]; result.IsCheckComplete || result.Violations != 0 || result.GetFailure() == nil || result.Totals[report.SumCheckedTransactions] == 0 ||
		phase.MeasuredMachineCount != 2 || phase.BillSource != report.BillSourceInstances || phase.Operations["publish"].Count == 0 {
		t.Errorf("expected the figures of two machines, and an incomplete check as the only violation:\n%s", result.FormatText())
	}
	merged, err := MergeResultFiles(findResultFiles(t, options))
	if err != nil || merged.IsCheckComplete || merged.GetFailure() == nil || merged.Phases[0].MeasuredMachineCount != 3 {
		t.Errorf("err=%v merged=%+v, expected the figures of three machines and an incomplete check", err, merged)
	}
}
