package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/bench"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const demoIntroduction = `Stateless instances publish and read configs, and %s.
Each request to the store takes 20-80 ms, and 0.4%% of them time out.

`

const demoTableCaption = `
The operations in flight on the killed instance failed, which counts as infinite latency.
In the %s after the warm-up:

`

const demoVerdict = `
PASSED: 0 violations. Every read was checked, and all %.0f publishes were compared with the database.
Each acknowledged one is present whole and once, no other is present in part, and no slug has two owners.
`

func newDemoCommand() *cobra.Command {
	var usesPeers, usesReadLeases bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run the main workload on a local cluster, kill an instance mid-commit, and check the result",
		Args:  requireOperands(),
		RunE:  func(command *cobra.Command, _ []string) error { return runDemo(command, usesPeers, usesReadLeases) },
	}
	command.Flags().BoolVar(&usesPeers, "peers", false, "run the instances in peer mode, on loopback")
	command.Flags().BoolVar(&usesReadLeases, "read-leases", false, "with --peers, answer strong reads from memory under read leases")
	return command
}

func runDemo(command *cobra.Command, usesPeers, usesReadLeases bool) error {
	if getStoreURL(command) != "" {
		return newUsageError("the demo starts its own store; to measure another one, use: ledger bench fleet --store URL")
	}
	if usesReadLeases && !usesPeers {
		return newUsageError("--read-leases requires --peers")
	}
	options := bench.NewOptions()
	options.UsesReadLeases = usesReadLeases
	options.Workload, options.Scale, options.InstanceCount = "fleet", 0.005, 4
	options.WarmUp, options.Duration, options.KillCommitAt = 6*time.Second, 10*time.Second, 4500*time.Millisecond
	output := command.OutOrStdout()
	mode := "share nothing but an object store"
	if options.UsesPeers = usesPeers; usesPeers {
		mode = "forward each request to its partition's owner.\nAll state is in an object store"
	}
	_, _ = fmt.Fprintf(output, demoIntroduction, mode)
	result, err := runBenchmark(command, options, output, 1)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintf(output, demoTableCaption, options.Duration)
	_, _ = fmt.Fprint(output, result.FormatOperations())
	if err := result.GetFailure(); err != nil {
		_, _ = fmt.Fprint(output, "\nFAILED. ", result.FormatViolations())
		return err
	}
	_, err = fmt.Fprintf(output, demoVerdict, result.Totals[report.SumCheckedTransactions])
	return err
}
