package main

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

func newBenchPlotCommand() *cobra.Command {
	var operationName string
	var phaseNames []string
	var showsBills bool
	command := &cobra.Command{
		Use:   "plot REPORT...",
		Short: "Print an SVG plot of one report's timeline, or of latency against load in several reports or phases",
		Example: `  ledger bench plot fleet.json > timeline.svg
  ledger bench plot --operation poll load-*.json > load.svg
  ledger bench plot --phases half,full,double fleet.json > load.svg`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]report.Report, len(paths))
			for index, path := range paths {
				content, err := readTextFile(path)
				if err != nil {
					return err
				}
				if err := json.Unmarshal(content, &reports[index]); err != nil {
					return fmt.Errorf("%s is not the output of bench --json: %w", path, err)
				}
				if _, exists := reports[index].Operations[operationName]; !exists {
					return newUsageError("%s has no operation %q; choose one with --operation", path, operationName)
				}
			}
			plot := report.PlotTimeline(&reports[0], operationName)
			if showsBills {
				plot = report.PlotBills(reports, operationName)
			} else if len(reports) > 1 || len(phaseNames) > 0 {
				periods, err := selectPeriods(reports, phaseNames)
				if err != nil {
					return err
				}
				plot = report.PlotLoad(&reports[0], periods, operationName)
			}
			_, err := fmt.Fprint(command.OutOrStdout(), plot)
			return err
		},
	}
	command.Flags().StringVar(&operationName, "operation", "publish", "`NAME` of the operation to plot")
	command.Flags().StringSliceVar(&phaseNames, "phases", nil, "plot latency against load, with a point for each of these phase `NAMES`")
	command.Flags().BoolVar(&showsBills, "bills", false, "plot latency against the monthly bill, with a point for each report")
	command.MarkFlagsMutuallyExclusive("bills", "phases")
	return command
}

// selectPeriods returns the periods of reports that have one of phaseNames, or all without phaseNames.
func selectPeriods(reports []report.Report, phaseNames []string) (periods []report.PhaseReport, _ error) {
	for index := range reports {
		periods = append(periods, reports[index].GetPeriods()...)
	}
	for _, name := range phaseNames {
		if !slices.ContainsFunc(periods, func(period report.PhaseReport) bool { return period.Name == name }) {
			return nil, newUsageError("no report has the phase %q", name)
		}
	}
	return slices.DeleteFunc(periods, func(period report.PhaseReport) bool {
		return len(phaseNames) > 0 && !slices.Contains(phaseNames, period.Name)
	}), nil
}
