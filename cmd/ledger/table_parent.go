package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// parentOperand is one parent of a group.
type parentOperand struct {
	db        *ledger.DB
	group     *table.Group[tuple.Tuple]
	groupName string
	key       tuple.Tuple
}

func (p parentOperand) String() string { return formatKey(p.key) + " in " + p.groupName }

// newParentCommand completes a command whose operands are a group and the elements of a parent.
func newParentCommand(command *cobra.Command, run func(*cobra.Command, parentOperand) error) *cobra.Command {
	command.GroupID, command.Args, command.ValidArgsFunction = dataGroupID, cobra.MinimumNArgs(2), cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, operands []string) error {
		return runWithDatabase(command, func(db *ledger.DB) error {
			parent, err := openParent(command.Context(), db, operands[0], operands[1:])
			if err != nil {
				return err
			}
			return run(command, parent)
		}, ledger.WithoutCreate())
	}
	return command
}

func openParent(ctx context.Context, db *ledger.DB, groupName string, elements []string) (parentOperand, error) {
	group, err := table.OpenGroup(ctx, db, groupName)
	if errors.Is(err, ledger.ErrNotFound) {
		err = fmt.Errorf(`the database has no group named %q; "ledger table list" shows each name as GROUP/NAME`, groupName)
	}
	if err != nil {
		return parentOperand{}, err
	}
	key, err := parseKey(elements, group.GetParentTypes())
	return parentOperand{db, group, groupName, key}, err
}

// describeRecords counts the records of p in the collections that "ledger table list" shows.
func (p parentOperand) describeRecords(ctx context.Context) (string, error) {
	inventory, err := table.ListCollections(ctx, p.db, table.InventoryOptions{})
	var counts []string
	for _, info := range inventory.Collections {
		if strings.HasPrefix(info.Name, p.groupName+"/") {
			count, err := countMatches(table.NewUntypedCollection(info).ScanRecords(ctx, p.db, table.Query{Prefix: p.key}), recordExists)
			if err != nil {
				return "", err
			}
			counts = append(counts, formatCount(count, "record")+" of "+info.Name)
		}
	}
	return cmp.Or(strings.Join(counts, ", "), "no current record"), err
}

func newTableEraseParentCommand() *cobra.Command {
	command := newParentCommand(&cobra.Command{
		Use:     "erase-parent GROUP PARENT...",
		Short:   "Destroy everything that one parent of a group has",
		Long:    "Delete the records, index entries, events and counters of one parent, and destroy all their versions.\n\n" + erasureNotes,
		Example: "  ledger table erase-parent orgs acme --job ticket-4711",
	}, func(command *cobra.Command, parent parentOperand) error {
		return erasure{func() (string, error) {
			counts, err := parent.describeRecords(command.Context())
			return fmt.Sprintf("everything of %v, with all history, including %s", parent, counts), err
		}, func(ctx context.Context) error {
			return parent.group.EraseParent(ctx, parent.db, parent.key, getJobOption(command))
		}}.confirmAndErase(command)
	})
	addConfirmationFlag(command)
	addRequiredJobFlag(command)
	return command
}

const parentWriteNotes = "Readers can see the states in between. If the command is interrupted or hangs, run it again with the same --job."

func newTableDeleteParentCommand() *cobra.Command {
	command := newParentCommand(&cobra.Command{
		Use:     "delete-parent GROUP PARENT...",
		Short:   "Delete everything that one parent of a group has, and keep its history",
		Long:    "Delete the records, index entries, events and counters of one parent. \"restore-parent\" undoes that.\n\n" + parentWriteNotes,
		Example: "  ledger table delete-parent orgs acme --job ticket-4711",
	}, func(command *cobra.Command, parent parentOperand) error {
		err := requireConfirmation(command, "deleted", func() (string, error) {
			counts, err := parent.describeRecords(command.Context())
			return fmt.Sprintf("This deletes everything of %v, including %s.\nThe history stays.", parent, counts), err
		})
		if err != nil {
			return err
		}
		if err := parent.group.DeleteParent(command.Context(), parent.db, parent.key, getJobOption(command)); err != nil {
			return explainRemovalError("deletion", err)
		}
		command.PrintErrln("Deleted.")
		return nil
	})
	addConfirmationFlag(command)
	addRequiredJobFlag(command)
	return command
}

func newTableExportParentCommand() *cobra.Command {
	var options table.ExportOptions
	command := newParentCommand(&cobra.Command{
		Use:     "export-parent GROUP PARENT...",
		Short:   "Write one snapshot of a parent as JSON Lines, for import-parent",
		Example: "  ledger table export-parent orgs acme > acme.jsonl",
	}, func(command *cobra.Command, parent parentOperand) error {
		report, err := parent.group.ExportParent(command.Context(), parent.db, parent.key, command.OutOrStdout(), options)
		switch {
		case err != nil:
			return fmt.Errorf("the export is incomplete: %w", err)
		case report.RecordCount == 0:
			return fmt.Errorf("%v has no record as of timestamp %d", parent, report.Timestamp)
		}
		command.PrintErrf("Exported %s as of timestamp %d.\n", formatCount(report.RecordCount, "record"), report.Timestamp)
		return nil
	})
	addAsOfFlag(command, (*timestampFlag)(&options.AsOf))
	command.Flags().StringArrayVar(&options.Exclude, "exclude", nil, "leave out the table, log or counter `GROUP/NAME`; repeatable")
	return command
}

func newTableRestoreParentCommand() *cobra.Command {
	var printsJSON bool
	var timestamp timestampFlag
	var options table.RestoreOptions
	command := newParentCommand(&cobra.Command{
		Use:   "restore-parent GROUP PARENT... --to TIME",
		Short: "Give a parent the values that it had at an earlier time, as new versions",
		Long: `Give the records, events and counters of one parent the values that they had at an earlier time, and delete
the later ones. The history keeps all versions. A unique value that another parent has taken fails it
before anything is changed.

` + parentWriteNotes,
		Example: "  ledger table restore-parent orgs acme --to 2026-12-31T09:30:00Z --exclude orgs/audit --job ticket-4711",
		PreRunE: func(command *cobra.Command, _ []string) error {
			if timestamp == 0 {
				return newUsageError("--to is required")
			}
			options.JobID = getJobID(command)
			return requireJobID(command)
		},
	}, func(command *cobra.Command, parent parentOperand) error {
		restore := func(options table.RestoreOptions) (table.ChangeReport, error) {
			return parent.group.RestoreParent(command.Context(), parent.db, parent.key, ledger.Timestamp(timestamp), options)
		}
		err := requireConfirmation(command, "restored", func() (string, error) {
			report, err := restore(table.RestoreOptions{Exclude: options.Exclude, DryRun: true})
			return fmt.Sprintf("This writes %s and deletes %d of %v.\nThe history stays.", formatCount(report.WrittenCount, "record"), report.DeletedCount, parent), err
		})
		if err != nil {
			return err
		}
		report, err := restore(options)
		if err != nil {
			return err
		}
		return writeChangeReport(command.OutOrStdout(), report, printsJSON)
	})
	command.Flags().Var(&timestamp, "to", "restore the state at this commit timestamp or RFC 3339 time")
	command.Flags().StringArrayVar(&options.Exclude, "exclude", nil, "leave the table, log or counter `GROUP/NAME` as it is; repeatable")
	addConfirmationFlag(command)
	addJobFlag(command)
	addReportFlag(command, &printsJSON)
	return command
}

func newTableImportParentCommand() *cobra.Command {
	var printsJSON bool
	var options table.ImportOptions
	command := &cobra.Command{
		Use:     "import-parent [FILE]",
		GroupID: dataGroupID,
		Short:   "Write the output of export-parent to the database, with its index entries",
		Long: `Read the export of a parent from FILE or standard input, and write its records as new versions. It creates
the tables that the database lacks. No record is written unless every line is valid and every unique value is free.

` + parentWriteNotes,
		Example: "  ledger --store file:///srv/other table import-parent acme.jsonl --job ticket-4711",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, operands []string) error {
			options.JobID = getJobID(command)
			input, err := readInput(command, append(operands, "-")[0], openSeekableInput)
			if err != nil {
				return err
			}
			defer input.Close()
			group, parent, err := table.ReadExportedParent(input)
			if err != nil {
				return err
			}
			return runWithDatabase(command, func(db *ledger.DB) error {
				report, err := group.ImportParent(command.Context(), db, parent, input, options)
				if _, isTaken := errors.AsType[*table.UniquenessError](err); !isTaken && errors.Is(err, ledger.ErrKeyExists) {
					return fmt.Errorf("%w; to make the parent equal to the export, add --overwrite", err)
				}
				if err != nil {
					return err
				}
				return writeChangeReport(command.OutOrStdout(), report, printsJSON)
			})
		},
	}
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace and delete what the parent already has")
	addRequiredJobFlag(command)
	addReportFlag(command, &printsJSON)
	return command
}

func writeChangeReport(output io.Writer, report table.ChangeReport, printsJSON bool) error {
	if printsJSON {
		return jsonl.NewEncoder(output).Encode(report)
	}
	summary := fmt.Sprintf("Wrote %s and deleted %d.", formatCount(report.WrittenCount, "record"), report.DeletedCount)
	if report.ErasedCount > 0 {
		summary += fmt.Sprintf(" Skipped %s whose value of that time has been erased.", formatCount(report.ErasedCount, "record"))
	}
	_, err := fmt.Fprintln(output, summary)
	return err
}
