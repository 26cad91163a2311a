// Command ledger reads, writes, checks and benchmarks Ledger databases.
//
// The exit status is 0 on success, 1 on a failure or violation, and 2 on wrong
// usage.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stopSignalHandling := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx, so that the command cleans up. The second
	// has its default effect and terminates the process.
	context.AfterFunc(ctx, stopSignalHandling)
	root := newRootCommand()
	root.SetArgs(separateOperands(root, os.Args[1:]))
	os.Exit(executeCommand(ctx, root))
}

// version is set by scripts/build-release.sh. Other builds report their module version.
var version string

func getVersion() string {
	if build, hasBuild := debug.ReadBuildInfo(); hasBuild && version == "" {
		return cmp.Or(build.Main.Version, "(devel)")
	}
	return version
}

const dataGroupID = "data"

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "ledger",
		Short: "Transactions, indexes, listings and history on a plain object store",
		Example: `  ledger demo
  export LEDGER_STORE=file://$PWD/data
  ledger insert slug/production acme
  ledger list --prefix slug/`,
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().String(storeFlagName, "",
		"store `URL`: s3://bucket/prefix[?endpoint=...] or file:///directory (default $"+storeVariableName+", except in bench, chaos and demo)")

	root.AddGroup(&cobra.Group{ID: dataGroupID, Title: "Data commands:"})
	root.AddCommand(newPutCommand(), newInsertCommand(), newAddCommand(), newAppendCommand(), newDeleteCommand(), newEraseCommand(), newCommitCommand())
	root.AddCommand(newGetCommand(), newListCommand(), newHistoryCommand(), newWatchCommand(), newResolveCommand(), newTableCommand())

	addAdminCommands(root)
	root.AddCommand(newUpgradeCommand(), newJobsCommand())
	root.AddCommand(newStoreCommand())
	root.AddCommand(newChaosCommand(), newAuditCommand())
	root.AddCommand(newBenchCommand(), newDemoCommand())

	return root
}

// printedError is an error that printError has printed.
type printedError struct{ error }

func (e printedError) Unwrap() error { return e.error }

// printError prints err unless that is nil or has been printed, and returns it as a printedError.
func printError(command *cobra.Command, err error) error {
	if err == nil || errors.As(err, new(printedError)) {
		return err
	}
	_, _ = fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", command.Root().Name(), escapeControlCharacters(err.Error()))
	return printedError{err}
}

// executeCommand runs root, prints its error and returns the exit status.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	hasStarted := false
	root.InitDefaultCompletionCmd()
	instrumentCommands(root, func(*cobra.Command) { hasStarted = true })

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	err = printError(root, err)
	// Cobra validates the command name, flags and arguments before RunE starts.
	if !hasStarted || isUsageError(err) {
		_, _ = fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}
