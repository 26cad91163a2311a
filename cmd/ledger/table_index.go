package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func newTableDropIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "drop-index NAME INDEX",
		GroupID: dataGroupID,
		Short:   "Remove an index, so that releases without it can write the table",
		Long: `Remove an index and its entries. The records stay. Releases that do not declare the
index can then write the table again. Those that do can still write, but not read the index.
If it is interrupted, run it again with the same --job.`,
		Example:           "  ledger table drop-index orgs/members role --yes --job ticket-4711",
		Args:              requireOperands("NAME", "INDEX"),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error { return dropIndex(command, db, operands[0], operands[1]) }, ledger.WithoutCreate())
		},
	}
	addConfirmationFlag(command)
	addRequiredJobFlag(command)
	return command
}

func dropIndex(command *cobra.Command, db *ledger.DB, tableName, indexName string) error {
	collection, err := openCollection(command.Context(), db, tableName, table.KindTable)
	if err != nil {
		return err
	}
	isStored := slices.ContainsFunc(collection.Info.Indexes, func(index table.IndexInfo) bool { return index.Name == indexName })
	if !isStored && !slices.Contains(collection.Info.DroppedIndexNames, indexName) {
		return fmt.Errorf(`table %q has no index named %q; "ledger table list" shows the names`, tableName, indexName)
	}
	err = requireConfirmation(command, "dropped", func() (string, error) {
		return fmt.Sprintf("This drops index %q of table %q. Reads of it will fail, and a unique index stops checking writes.", indexName, tableName), nil
	})
	if err != nil {
		return err
	}
	if err := collection.DropIndex(command.Context(), db, indexName, getJobOption(command)); err != nil {
		return err
	}
	command.PrintErrln("Dropped.")
	return nil
}
