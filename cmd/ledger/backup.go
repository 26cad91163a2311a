package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func newBackupCommand() *cobra.Command {
	var printsJSON bool
	var options admin.BackupOptions
	command := &cobra.Command{
		Use:   "backup URL",
		Short: "Save the database in another bucket or directory, with any number of processes",
		Long: `Save one consistent state of the database at URL, which has the form of --store, without
blocking writers. The first backup at a URL has everything. Each later one adds the changes.

To finish sooner, run the same command in several processes, on any machines. They share the
work, and each ends when the backup is complete. To resume an interrupted backup, run it again.`,
		Example: `  ledger backup --history s3://backups/fleet/week-01`,
		Args:    requireOperands("URL"),
		RunE: func(command *cobra.Command, operands []string) error {
			destination, err := openStoreURL(command, operands[0])
			if err != nil {
				return err
			}
			return runWithDatabase(command, func(db *ledger.DB) error {
				progress := newProgressPrinter(command)
				options.OnProgress = progress.printProgress
				report, err := admin.BackUpDatabase(command.Context(), db, destination, options)
				if progress.eraseProgress(); err != nil {
					return err
				}
				return writeBackupReport(command, "Saved", report, printsJSON)
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&options.History, "history", false, "save every version and deletion, not only the current values")
	addReportFlag(command, &printsJSON)
	return command
}

func newRestoreCommand() *cobra.Command {
	var printsJSON bool
	var options admin.RestoreOptions
	command := &cobra.Command{
		Use:   "restore URL",
		Short: "Build a database from a backup, with any number of processes",
		Long: `Build a database at --store, which must have none, from the last complete backup at URL.
The database appears atomically, at the end.

To finish sooner, run the same command in several processes, on any machines. They share the
work, and each ends when the database exists. To resume an interrupted restore, run it again.
All need the same --job.`,
		Example: `  ledger --store s3://fleet/restored restore --job incident-42 s3://backups/fleet/week-01`,
		Args:    requireOperands("URL"),
		RunE: func(command *cobra.Command, operands []string) error {
			source, err := openStoreURL(command, operands[0])
			if err != nil {
				return err
			}
			store, err := openStore(command)
			if err != nil {
				return err
			}
			progress := newProgressPrinter(command)
			options.JobID, options.OnProgress = getJobID(command), progress.printProgress
			report, err := admin.RestoreDatabase(command.Context(), store, source, options)
			if progress.eraseProgress(); errors.Is(err, admin.ErrStateErased) {
				return fmt.Errorf("%w; with a new --job, choose a time after that erasure, or add --keep-erased and repeat the erasure", err)
			} else if err != nil {
				return err
			}
			return writeBackupReport(command, "Restored", report, printsJSON)
		},
	}
	addRequiredJobFlag(command)
	command.Flags().Var((*timestampFlag)(&options.AsOf), "as-of", "restore exactly the state at this timestamp or RFC 3339 time, from a backup with --history")
	command.Flags().Var((*timestampFlag)(&options.Until), "until", "restore the last backup at or before this timestamp or RFC 3339 time")
	command.Flags().BoolVar(&options.KeepErased, "keep-erased", false, "with --as-of or --until, restore values although a later backup has their erasure")
	addReportFlag(command, &printsJSON)
	return command
}

func writeBackupReport(command *cobra.Command, verb string, report admin.BackupReport, printsJSON bool) error {
	if printsJSON {
		return jsonl.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s %s as of timestamp %d (%s).\n",
		verb, formatCount(report.RecordCount, "record"), report.Timestamp, report.Timestamp.GetTime().UTC().Format(time.RFC3339))
	return err
}
