package bench

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// The flags of TestVirtual: those of `ledger bench`, with smaller defaults.
var (
	virtualOptions = registerVirtualFlags()
	virtualTick    = flag.Duration("tick", 250*time.Microsecond, "round up the time of each reply to a multiple of this, to use several cores")
	virtualOutput  = flag.String("report", "", "also write the JSON report to this `FILE`")
)

func registerVirtualFlags() *Options {
	options := NewOptions()
	options.StoreURL = "virtual"
	options.Scale, options.WarmUp, options.Duration = 0.002, 3*time.Second, 10*time.Second
	flag.StringVar(&options.Workload, "workload", "fleet", "workload of TestVirtual")
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	options.RegisterFlags(flags)
	flags.VisitAll(func(f *pflag.Flag) { flag.Var(f.Value, f.Name, f.Usage) })
	return options
}

// printingReporter prints progress as it happens, which t.Log does not without -v.
type printingReporter struct{ operationNames []string }

func (printingReporter) ReportStep(description string) { fmt.Println(description) }

func (r printingReporter) ReportProgress(point report.TimelinePoint, violationCount int) {
	fmt.Printf("%s | %d violations\n", point.FormatProgress(r.operationNames), violationCount)
}

// TestVirtual runs a workload with all instances in this process, in virtual
// time, so that its latencies do not depend on the machine:
//
//	go test ./internal/lab/bench -v -run TestVirtual -args -workload=fleet -scale=1 -read-factor=0.02
func TestVirtual(t *testing.T) {
	operationNames, err := GetMainOperations(virtualOptions)
	if err != nil {
		t.Fatal(err)
	}
	result := runVirtual(t, *virtualOptions, printingReporter{operationNames}, func(c *virtualCluster) { c.profiled.tick = *virtualTick })
	fmt.Print(result.FormatText())
	writeReport(t, result)
	if err := result.GetFailure(); err != nil {
		t.Error(err)
	}
}

// writeReport writes result to the file of -report, if that is set.
func writeReport(t *testing.T, result *report.Report) {
	t.Helper()
	if *virtualOutput == "" {
		return
	}
	encoded, err := json.Marshal(result)
	if err == nil {
		err = os.WriteFile(*virtualOutput, encoded, 0o644)
	}
	if err != nil {
		t.Error(err)
	}
}
