package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/audit"
)

func newAuditCommand() *cobra.Command {
	var options audit.Options
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check the guarantees with a second, independent client and checker",
		Long: `Start a local storage cluster and nine client processes that use the public API
with its default thresholds. Kill, pause and disconnect both, and offset the
clients' clocks. Then check every result against the guarantees.

The exit status is 1 if there is a violation; the record is then saved.`,
		Example: `  ledger audit --duration 5m --peers`,
		Args:    requireOperands(),
		RunE:    func(command *cobra.Command, _ []string) error { return runAudit(command, options) },
	}
	command.Flags().DurationVar(&options.Duration, "duration", time.Minute, "how long to run the load and the faults")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the requests and the faults")
	command.Flags().BoolVar(&options.UsesPeers, "peers", false, "run two thirds of the processes in peer mode")
	command.Flags().BoolVar(&options.UsesReadLeases, "read-leases", false, "with --peers, answer strong reads from memory under read leases")
	command.Flags().BoolVar(&options.HasHotGroup, "hot", false, "add contended keys and waits, and lower the thresholds for replicas and splits")
	command.Flags().BoolVar(&options.CutsAllPeers, "cut-peers", false, "with --peers, cut all peer traffic for about half of the time")
	command.AddCommand(&cobra.Command{
		Use: "client", Short: "Run one client process of an audit", Hidden: true, Args: requireOperands(),
		RunE: func(command *cobra.Command, _ []string) error {
			return audit.ServeClient(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	return command
}

func runAudit(command *cobra.Command, options audit.Options) error {
	if options.Duration <= 0 {
		return newUsageError("--duration is %v, expected a positive duration", options.Duration)
	}
	if options.CutsAllPeers && !options.UsesPeers {
		return newUsageError("--cut-peers requires --peers")
	}
	if options.UsesReadLeases && !options.UsesPeers {
		return newUsageError("--read-leases requires --peers")
	}
	binaryPath, err := os.Executable()
	if err != nil {
		return err
	}
	options.ClientCommandLine = []string{binaryPath, "audit", "client"}
	record, report, err := audit.RunAudit(command.Context(), options)
	output := command.OutOrStdout()
	for _, violation := range report.Violations {
		fmt.Fprintf(output, "violation of %s: %s\n", violation.Rule, violation.Message)
	}
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(report.Counts)) {
		fmt.Fprintf(output, "%s: %d\n", name, report.Counts[name])
	}
	if fmt.Fprintf(output, "violations: %d\n", len(report.Violations)); len(report.Violations) == 0 {
		return nil
	}
	file, err := os.CreateTemp("", "ledger-audit-record-*.json")
	if err != nil {
		return err
	}
	return errors.Join(fmt.Errorf("%d violations; the record is in %s", len(report.Violations), file.Name()), json.NewEncoder(file).Encode(record), file.Close())
}
