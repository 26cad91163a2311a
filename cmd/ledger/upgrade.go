package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func newUpgradeCommand() *cobra.Command {
	var finalizes, printsJSON bool
	command := &cobra.Command{
		Use:     "upgrade",
		GroupID: "admin",
		Short:   "Show the storage format, or finalize its upgrade",
		Long: `Show the storage format of the database. With --finalize, let all instances write the
format of this release. Releases that cannot read it then fail, and that cannot be undone.`,
		Example:           "  ledger upgrade\n  ledger upgrade --finalize",
		Args:              requireOperands(),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				status, err := admin.GetFormatStatus(command.Context(), db)
				if err == nil && finalizes && status.DatabaseVersion != status.LibraryVersion {
					err, status.DatabaseVersion = confirmAndFinalize(command, db, status), status.LibraryVersion
				}
				if err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(status)
				}
				state := "No upgrade is pending"
				if status.DatabaseVersion != status.LibraryVersion {
					state = fmt.Sprintf("The upgrade to format %d is pending", status.LibraryVersion)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "The database has storage format %d. %s.\n", status.DatabaseVersion, state)
				return err
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&finalizes, "finalize", false, "finalize a pending upgrade")
	addConfirmationFlag(command)
	addReportFlag(command, &printsJSON)
	return command
}

func confirmAndFinalize(command *cobra.Command, db *ledger.DB, status admin.FormatStatus) error {
	err := requireConfirmation(command, "finalized", func() (string, error) {
		return fmt.Sprintf("Releases that read only format %d will stop working.\nIt cannot be undone.", status.DatabaseVersion), nil
	})
	if err != nil {
		return err
	}
	return admin.FinalizeUpgrade(command.Context(), db)
}
