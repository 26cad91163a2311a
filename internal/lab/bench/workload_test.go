package bench

import (
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

type silentReporter struct{}

func (silentReporter) ReportStep(string)                        {}
func (silentReporter) ReportProgress(report.TimelinePoint, int) {}

// newTestOptions returns a run of 40 orgs and 6 publishes per second.
func newTestOptions(workload string) Options {
	options := *NewOptions()
	options.Workload, options.Scale, options.InstanceCount, options.RecordCount = workload, 0.001, 4, 1000
	options.WarmUp, options.Duration, options.ReadFactor = time.Second, 4*time.Second, 0.5
	if workload == "churn" || workload == "listing" {
		options.RecordCount, options.LoadFactor, options.ReadFactor = 200, 0.2, 1
	}
	return options
}

func checkNoViolations(t *testing.T, result *report.Report) {
	t.Helper()
	if result.GetFailure() != nil || result.Totals[report.SumCheckedTransactions] == 0 && result.Operations["read"].Count == 0 {
		t.Errorf("expected checked operations and no violations:\n%s", result.FormatText())
	}
}

func TestEveryWorkloadRunsWithoutViolations(t *testing.T) {
	for _, workload := range GetWorkloadNames() {
		if workload == "generated" {
			continue // TestGeneratedSeeds runs it.
		}
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(workload)
			switch workload {
			case "abandoned":
				options.LoadFactor, options.ReadFactor = 8, 0.01
			case "large-transaction":
				options.Duration, options.LoadFactor = 12*time.Second, 0.3
			}
			checkNoViolations(t, runVirtual(t, options, silentReporter{}, nil))
		})
	}
}

func TestHotClosureThroughTablesHasNoViolations(t *testing.T) {
	for _, usesPeers := range []bool{false, true} {
		options := newTestOptions("hot-closure")
		options.API, options.UsesPeers = apiTable, usesPeers
		checkNoViolations(t, runVirtual(t, options, silentReporter{}, nil))
	}
}

func TestFleetSurvivesFaultsOnSeveralMachines(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.MachineCount, options.RunID, options.InstanceCount, options.LoadFactor = 3, "run", 7, 3
	options.Phases, options.KillCommitAt = parsePhases(t, "3s,kill=600,skew=1h", "1s,kill=600,skew=1h,restart"), 2*time.Second
	result := runVirtual(t, options, silentReporter{}, nil)
	checkNoViolations(t, result)
	if killedCount := result.Totals[report.SumKilledInstances]; killedCount < 8 {
		t.Errorf("killedCount=%g, expected all 7 instances and more", killedCount)
	}
	if publish := result.Operations["publish"]; publish.Errors[classInstanceLost] == 0 || math.Abs(float64(publish.Count)-72) > 35 {
		t.Errorf("publish=%+v, expected about 72 from all machines, some of them lost with their instance", publish)
	}
}

// The partition lasts beyond the window, and one machine's instances restart during it.
func TestFleetSurvivesAMachineThatIsCutOff(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.MachineCount, options.RunID, options.InstanceCount, options.LoadFactor = 3, "run", 6, 3
	options.ReadFactor, options.Phases = 0.1, parsePhases(t, "3s", "1s,restart")
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
		startTime := time.Now()
		c.isCutOff = func(machineIndex int) bool {
			elapsed := time.Since(startTime)
			return machineIndex == 2 && 4*time.Second < elapsed && elapsed < time.Minute
		}
	})
	checkNoViolations(t, result)
	if publish := result.Operations["publish"]; publish.Errors[classNoInstance] == 0 || publish.SuccessRatio < 0.5 {
		t.Errorf("publish=%+v, expected failures on one machine of three", publish)
	}
}

func TestFleetStartsFromAnEmptyDatabase(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.IsEmpty = true
	checkNoViolations(t, runVirtual(t, options, silentReporter{}, nil))
}

func TestNamedDatasetIsLoadedOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, options := newVirtualCluster(t, 1), newTestOptions("publish-checked")
		options.DatasetName = "shared"
		for range 2 {
			result, err := cluster.runMachines(t.Context(), options, silentReporter{})
			if err != nil {
				t.Fatal(err)
			}
			checkNoViolations(t, result)
		}
		options.Scale *= 2
		if _, err := cluster.runMachines(t.Context(), options, silentReporter{}); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("a run with another scale returned %v, expected ErrInvalidOptions", err)
		}
	})
}

func TestInvalidOptionsNameTheirFlag(t *testing.T) {
	for flag, change := range map[string]func(*Options){
		"unknown workload": func(o *Options) { o.Workload = "flet" },
		"--scale":          func(o *Options) { o.Scale = math.NaN() },
		"--duration":       func(o *Options) { o.Duration = 0 },
		"--instances":      func(o *Options) { o.InstanceCount = 1 },
		"--status":         func(o *Options) { o.StatusPlacement = "both" },
		"--profile":        func(o *Options) { o.Profile = "slow" },
		"--run-id":         func(o *Options) { o.RunID = "../x" },
		"--machine-count":  func(o *Options) { o.MachineCount = 2 },
		"--node-bandwidth": func(o *Options) { o.NodeBandwidth, o.StoreURL = 1e6, "file:///data" },
		"node-loss":        func(o *Options) { o.NodeCount, o.Phases = 2, parsePhases(t, "1s,node-loss") },
		"--set":            func(o *Options) { o.Overrides = []string{"Logger=1"} },
		"FlushSize":        func(o *Options) { o.Overrides = []string{"FlushSize=large"} },
	} {
		options := newTestOptions("fleet")
		change(&options)
		if _, err := selectWorkload(&options); !errors.Is(err, ErrInvalidOptions) || !strings.Contains(err.Error(), flag) {
			t.Errorf("err=%v, expected ErrInvalidOptions that names %q", err, flag)
		}
	}
}

func TestOverridesSetFieldsOfEachType(t *testing.T) {
	settings := config.NewConfig()
	err := applyOverrides(settings, []string{"FlushSize=7,IntentExpiry=3s", "SplitRate=0.5", "DeclineCombinerRole=true"})
	if err != nil || settings.FlushSize != 7 || settings.IntentExpiry != 3*time.Second || settings.SplitRate != 0.5 || !settings.DeclineCombinerRole {
		t.Errorf("err=%v settings=%+v, expected all four fields to be set", err, settings)
	}
}
