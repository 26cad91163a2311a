package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

func newExportCommand() *cobra.Command {
	var options admin.ExportOptions
	var asOf timestampFlag
	command := &cobra.Command{
		Use:   "export",
		Short: "Write one consistent snapshot to standard output as JSON Lines",
		Long: `Write one consistent snapshot to standard output as JSON Lines, without blocking
writers. It includes tables, indexes and idempotency records. The first and the last
line describe the export, so that "ledger import" detects a truncated file.

With --since it has only what changed after that timestamp, which the first line of an
earlier export has.`,
		Example: `  ledger export --history > backup.jsonl
  ledger export --history --since 1799219407624708 > increment.jsonl
  ledger export --prefix org/42/ --as-of 2026-12-31T09:30:00Z | gzip > org.jsonl.gz`,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				progress := newProgressPrinter(command)
				if options.AsOf = ledger.Timestamp(asOf); !isTerminalFile(command.OutOrStdout()) {
					options.OnProgress = progress.printProgress
				}
				report, err := admin.ExportRecords(command.Context(), db, command.OutOrStdout(), options)
				if progress.eraseProgress(); err != nil {
					return fmt.Errorf("the export is incomplete: %w", err)
				}
				command.PrintErrf("Exported %s as of timestamp %d.\n", formatCount(report.RecordCount, "record"), report.Timestamp)
				if report.LacksPredecessor {
					command.PrintErrln("This database has no record of an export at or after --since. If it was restored, take a full export.")
				}
				return nil
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&options.History, "history", false, "export every version and deletion, not only the current values")
	command.Flags().StringVar(&options.Prefix, "prefix", "", "export only the keys that start with `PREFIX`, and no tables")
	command.Flags().Var((*timestampFlag)(&options.Since), "since", "export only the changes after this timestamp of an earlier export, or RFC 3339 time")
	addAsOfFlag(command, &asOf)
	return command
}

func newImportCommand() *cobra.Command {
	var printsJSON bool
	var options admin.ImportOptions
	command := &cobra.Command{
		Use:   "import [FILE [INCREMENT...]]",
		Short: "Restore an export, or load records from JSON Lines",
		Long: `Read an export, or lines such as {"key":"k","value":"v"} and {"key":"k","deleted":true},
from FILE or standard input. Nothing is written unless every line is valid. To resume an
interrupted import, run it again with the same --job: each record is applied once.
"ledger jobs cancel" reverts it instead.

Sorted input, such as an export, builds a new database directly and keeps its timestamps.
Other input, and any input to an existing database, is committed in batches with new
timestamps. It changes no existing value without --overwrite. Tables can only be restored
to a store that has no database.

Each INCREMENT is the output of "ledger export --since", and continues the file before it.`,
		Example: `  ledger --store file:///srv/restored import --job ticket-4711 backup.jsonl monday.jsonl tuesday.jsonl
  gunzip -c org.jsonl.gz | ledger import --job ticket-4712`,
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, operands []string) error {
			store, err := openStore(command)
			if err != nil {
				return err
			}
			input, err := readInput(command, append(operands, "-")[0], openSeekableInput)
			if err != nil {
				return err
			}
			defer input.Close()
			for _, name := range operands[min(len(operands), 1):] {
				increment, err := readInput(command, name, openSeekableInput)
				if err != nil {
					return err
				}
				defer increment.Close()
				options.Increments = append(options.Increments, increment)
			}
			progress := newProgressPrinter(command)
			options.JobID, options.OnProgress = getJobID(command), progress.printProgress
			report, err := admin.ImportRecords(command.Context(), store, input, options)
			if progress.eraseProgress(); err != nil {
				return explainImportError(report, err)
			}
			return writeImportReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	addRequiredJobFlag(command)
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace and delete values that the database already has")
	command.Flags().BoolVar(&options.SkipTables, "skip-tables", false, "leave out the records of tables")
	addReportFlag(command, &printsJSON)
	return command
}

// openSeekableInput returns a regular file with the content of input, which an import
// reads twice. It copies a pipe to a temporary file that has no name.
func openSeekableInput(input io.Reader) (*os.File, error) {
	if file, isFile := input.(*os.File); isFile && file != os.Stdin {
		switch info, err := file.Stat(); {
		case err != nil:
			return nil, err
		case info.IsDir():
			return nil, errors.New("expected a file, found a directory")
		case info.Mode().IsRegular():
			return os.Open(file.Name())
		}
	}
	return transfer.WriteTemporaryFile(func(file io.Writer) error {
		_, err := io.Copy(file, input)
		return err
	})
}

func explainImportError(report admin.ImportReport, err error) error {
	switch {
	case errors.Is(err, admin.ErrTablesNeedEmptyStore):
		return fmt.Errorf("%w; nothing was changed; to import the other records, add --skip-tables", err)
	case errors.Is(err, ledger.ErrJobIDReused) || errors.Is(err, ledger.ErrJobCanceled) || errors.Is(err, ledger.ErrJobSuperseded) || errors.Is(err, ledger.ErrUpgradePending):
		return err
	case errors.Is(err, ledger.ErrReadOnly) && !errors.Is(err, ledger.ErrRetryable): // A standby refuses every repetition.
		return err
	case errors.Is(err, ledger.ErrKeyExists):
		return fmt.Errorf("%w; no existing value was changed; to replace existing values, add --overwrite", err)
	case errors.Is(err, ledger.ErrInvalidArgument) || errors.Is(err, ledger.ErrTooLarge) || errors.Is(err, ledger.ErrNewerFormat):
		if report.RecordCount > 0 { // The input had passed its check, after which the writes begin.
			return fmt.Errorf("%w; some records may have been imported", err)
		}
		return fmt.Errorf("%w; nothing was changed", err)
	}
	return fmt.Errorf("%w; to resume the import, run the same command again", err)
}

func writeImportReport(output io.Writer, report admin.ImportReport, printsJSON bool) error {
	if printsJSON {
		return jsonl.NewEncoder(output).Encode(report)
	}
	summary := "Imported " + formatCount(report.RecordCount, "record")
	switch {
	case report.ResumedCount == report.RecordCount && report.RecordCount > 0:
		summary = "These records were imported before, so nothing was changed. To apply them again, set a new --job"
	case report.IsBulkLoad:
		summary += " into a new database"
	case report.ResumedCount > 0:
		summary += fmt.Sprintf(", %d of them in an earlier run", report.ResumedCount)
	}
	_, err := fmt.Fprintln(output, summary+".")
	return err
}
