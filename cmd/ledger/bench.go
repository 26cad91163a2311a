package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/bench"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

// benchProgressInterval is the number of seconds between lines of progress.
const benchProgressInterval = 5

func newBenchCommand() *cobra.Command {
	options := bench.NewOptions()
	var isJSON bool
	command := &cobra.Command{
		Use:   "bench WORKLOAD",
		Short: "Measure a workload with real instance processes, and check every answer",
		Long: "Measure a workload with real instance processes, and check every answer.\n\n" +
			"Without --store, the command starts and stops a local cluster. With --store, it writes\n" +
			"only under bench/ in that store. The exit status is 1 if there is a violation; a missed\n" +
			"target does not change it.\n\nWorkloads: " + strings.Join(bench.GetWorkloadNames(), ", "),
		Example: `  ledger bench fleet --scale 0.02 --duration 20s
  ledger bench fleet --scale 0.1 --json > fleet.json
  ledger bench fleet --phase 30s --phase 10s,load=2 --phase 20s,name=recovery
  ledger bench hot-counter --kill-combiner-every 5s`,
		Args:      requireOperands("WORKLOAD"),
		ValidArgs: bench.GetWorkloadNames(),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Workload, options.StoreURL = arguments[0], getStoreURL(command)
			if len(options.Phases) > 0 && command.Flags().Changed("duration") {
				return newUsageError("--phase replaces --duration; give only one of them")
			}
			result, err := runBenchmark(command, options, command.ErrOrStderr(), benchProgressInterval)
			if err != nil {
				return err
			}
			return printBenchReport(command, result, isJSON)
		},
	}
	options.RegisterFlags(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as one JSON object")
	command.AddCommand(newBenchPlotCommand(), newBenchMergeCommand(), &cobra.Command{
		Use:    bench.InstanceCommand,
		Short:  "Run one instance for the parent process",
		Hidden: true,
		Args:   requireOperands(),
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.ServeInstance(command.Context())
		},
	})
	return command
}

func newBenchMergeCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Print the report of the files that the machines of one run wrote with --result-directory",
		Example: "  ledger bench merge --json results/run-1-*.result > fleet.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := bench.MergeResultFiles(paths)
			if err != nil {
				return err
			}
			return printBenchReport(command, result, isJSON)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as one JSON object")
	return command
}

// printBenchReport prints result, and returns an error if it has a violation.
func printBenchReport(command *cobra.Command, result *report.Report, isJSON bool) (err error) {
	if isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), result.FormatText())
	}
	return errors.Join(err, result.GetFailure())
}

// runBenchmark runs a benchmark and writes every interval-th second to progress.
func runBenchmark(command *cobra.Command, options *bench.Options, progress io.Writer, interval int) (*report.Report, error) {
	operationNames, err := bench.GetMainOperations(options)
	if err != nil {
		return nil, usageError{err}
	}
	reporter := &benchReporter{output: progress, interval: interval, operationNames: operationNames}
	result, err := bench.RunBenchmark(command.Context(), *options, reporter)
	switch {
	case errors.Is(err, bench.ErrInvalidOptions), errors.Is(err, storeurl.ErrInvalidURL):
		return nil, usageError{err}
	case err != nil && command.Context().Err() != nil:
		return nil, errors.New("interrupted")
	}
	return result, err
}

// benchReporter prints the progress of a benchmark.
type benchReporter struct {
	mutex          sync.Mutex
	output         io.Writer
	interval       int
	operationNames []string
}

func (r *benchReporter) ReportStep(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintln(r.output, time.Now().Format(time.TimeOnly), description)
}

func (r *benchReporter) ReportProgress(point report.TimelinePoint, violationCount int) {
	if (point.Second+1)%r.interval == 0 {
		r.ReportStep(fmt.Sprintf("%s | %d violations", point.FormatProgress(r.operationNames), violationCount))
	}
}
