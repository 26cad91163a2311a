package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/chaos"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

func newChaosCommand() *cobra.Command {
	options := chaos.Options{InstanceArguments: []string{"chaos", "instance"}}
	var printsJSON bool
	var fleetName string
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Check the guarantees on real processes under faults",
		Long: `Run random transactions and reads from several instance processes, kill and
pause them, cut and delay their connections and offset their clocks. Then check
all that the clients sent and received against the guarantees.

Without --store, it starts a local storage cluster, and also kills, pauses,
partitions and wipes its nodes. With --store, it makes a new database under the
prefix chaos-<random> of that store, and leaves it there.

--fleet says which instances run in peer mode, on loopback: none, four of six, or all.
Their messages are lost, delayed, duplicated and partitioned too.

The exit status is 1 if there is a violation; the history is then saved.`,
		Example: `  ledger chaos --duration 10m --seed 7
  ledger --store 's3://test/run?endpoint=http://127.0.0.1:7070' chaos --json`,
		Args: requireOperands(),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Duration <= 0 {
				return newUsageError("--duration is %v, expected a positive duration", options.Duration)
			}
			if options.Fleet, err = workload.ParseFleet(fleetName); err != nil {
				return newUsageError("--%v", err)
			}
			if options.UsesReadLeases && options.Fleet == workload.FleetStoreOnly {
				return newUsageError("--read-leases requires --fleet mixed or --fleet peers")
			}
			if options.StoreURL = getStoreURL(command); options.StoreURL != "" {
				if _, err := openStore(command); err != nil {
					return err
				}
			}
			if options.BinaryPath, err = os.Executable(); err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			result, err := chaos.RunChaos(command.Context(), options)
			if err != nil {
				return err
			}
			if printsJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(result)
			} else {
				printChaosResult(command.OutOrStdout(), &result)
			}
			if result.ViolationCount > 0 {
				return fmt.Errorf("%d violations; the history is in %s", result.ViolationCount, result.HistoryPath)
			}
			return err
		},
	}
	command.Flags().DurationVar(&options.Duration, "duration", time.Minute, "how long to run the load and the faults")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the workload, the settings and the faults")
	command.Flags().StringVar(&fleetName, "fleet", string(workload.FleetStoreOnly), "store-only, mixed or peers")
	command.Flags().BoolVar(&options.UsesReadLeases, "read-leases", false, "answer the strong reads of peers from memory under read leases")
	command.Flags().BoolVar(&printsJSON, "json", false, "print the result as one JSON object")
	command.AddCommand(&cobra.Command{
		Use:    "instance",
		Short:  "Run one instance process of a chaos run",
		Hidden: true,
		Args:   requireOperands(),
		RunE: func(command *cobra.Command, _ []string) error {
			return chaos.ServeInstance(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	return command
}

func printChaosResult(output io.Writer, result *chaos.Result) {
	for _, violation := range result.Violations {
		fmt.Fprintln(output, violation)
	}
	fmt.Fprintf(output, "violations: %d\ncommitted_count: %d\noperation_count: %d\nforwarded_count: %d\nfault_count: %d\n",
		result.ViolationCount, result.CommittedCount, result.OperationCount, result.ForwardedCount, result.FaultCount)
	for _, name := range slices.Sorted(maps.Keys(result.FaultCounts)) {
		fmt.Fprintf(output, "  %s: %d\n", name, result.FaultCounts[name])
	}
}
