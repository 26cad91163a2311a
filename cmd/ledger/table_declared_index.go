package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func newTableBuildIndexCommand() *cobra.Command {
	options := table.BuildOptions{RebuildDropped: true}
	command := &cobra.Command{
		Use:     "build-index NAME INDEX",
		GroupID: dataGroupID,
		Short:   "Finish the build of a declared index, or build a dropped one again",
		Long: `Build a declared index from its stored definition. The command first waits until every
running writer of the table declares the index. If it is interrupted, run it again.`,
		Example:           "  ledger table build-index orgs/members role",
		Args:              requireOperands("NAME", "INDEX"),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				collection, err := openCollection(command.Context(), db, operands[0], table.KindTable)
				if err != nil {
					return err
				}
				if err := collection.BuildIndex(command.Context(), db, operands[1], options); err != nil {
					return err
				}
				command.PrintErrln("The index is ready.")
				return nil
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&options.RefuseOlderWriters, "refuse-older-writers", false, "build at once, and let the writes of releases without the index fail")
	return command
}

func newTableVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "verify NAME",
		GroupID:           dataGroupID,
		Short:             "Compare the declared indexes of a table with its records",
		Long:              "Compare the declared indexes of a table with its records, in one snapshot.\nThe exit status is 1 if they differ, or if the table has no declared index that is ready.",
		Example:           "  ledger table verify orgs/members",
		Args:              requireOperands("NAME"),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			return runReadCommand(command, func(db *ledger.DB) error { return verifyTable(command, db, operands[0]) })
		},
	}
}

func verifyTable(command *cobra.Command, db *ledger.DB, name string) error {
	collection, err := openCollection(command.Context(), db, name, table.KindTable)
	if err != nil {
		return err
	}
	report, err := collection.VerifyIndexes(command.Context(), db)
	if err != nil {
		return err
	}
	for _, index := range collection.Info.Indexes {
		if !slices.Contains(report.Indexes, index.Name) {
			command.PrintErrf("Skipped index %q, which has a function or is not ready.\n", index.Name)
		}
	}
	if len(report.Indexes) == 0 {
		return fmt.Errorf("table %q has no declared index that is ready", name)
	}
	for _, fault := range report.Faults {
		if _, err := fmt.Fprintln(command.OutOrStdout(), fault); err != nil {
			return err
		}
	}
	summary := fmt.Sprintf("%s: %s, %s", strings.Join(report.Indexes, ", "), formatCount(int(report.RecordCount), "record"), formatCount(int(report.FaultCount), "fault"))
	if report.FaultCount > 0 {
		return fmt.Errorf("verified %s; to repair an index, drop and build it", summary)
	}
	command.PrintErrf("Verified %s.\n", summary)
	return nil
}
