package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
)

const (
	timeoutFlagName = "timeout"
	// closeTimeout bounds the wait for background work, which other instances can finish.
	closeTimeout = 3 * time.Second
)

// runWithDatabase opens the database that --store names, calls run and closes it.
// It prints the error of run first, because that may have a token, and a signal can terminate the process during Close.
func runWithDatabase(command *cobra.Command, run func(db *ledger.DB) error, options ...ledger.Option) error {
	if timeout, err := command.Flags().GetDuration(timeoutFlagName); err == nil {
		if timeout <= 0 {
			return newUsageError("--timeout is %v, expected a positive duration", timeout)
		}
		options = append(options, ledger.WithOperationTimeout(timeout))
	}
	store, err := openStore(command)
	if err != nil {
		return err
	}
	db, err := ledger.OpenDatabase(command.Context(), store, options...)
	if errors.Is(err, ledger.ErrDatabaseNotFound) {
		return fmt.Errorf("%w; check --store, or create the database with a write", err)
	}
	if err != nil {
		return err
	}
	defer closeDatabase(command, db)
	return printError(command, runAndReportReplay(command, db, run))
}

func closeDatabase(command *cobra.Command, db *ledger.DB) {
	// After a signal too, background work releases protected timestamps and delays of erasures.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), closeTimeout)
	defer cancel()
	_ = db.Close(ctx) // Unfinished background work does not change the outcome of the command.
}

// newDataCommand completes a command that reads or writes keys. It adds --timeout,
// and --json with the destination printsJSON.
func newDataCommand(command *cobra.Command, printsJSON *bool) *cobra.Command {
	command.GroupID = dataGroupID
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.Flags().BoolVar(printsJSON, "json", false, "print JSON Lines; bytes that are not UTF-8 go to key_base64 and value_base64")
	command.Flags().Duration(timeoutFlagName, 30*time.Second, "timeout of each database call, except scans")
	return command
}
