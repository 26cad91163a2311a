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
	var prefixes []string
	command := &cobra.Command{
		Use:     "upgrade",
		GroupID: "admin",
		Short:   "Show the storage format, or finalize its upgrade",
		Long: `Show the storage format of the database. With --finalize, convert it to the format of this
release, while its instances keep running. Earlier releases then fail, and that cannot be undone.
If the command is interrupted, run it again.`,
		Example:           "  ledger upgrade\n  ledger upgrade --finalize",
		Args:              requireOperands(),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				status, err := admin.GetFormatStatus(command.Context(), db)
				if err == nil && finalizes && status.DatabaseVersion != status.LibraryVersion {
					status, err = confirmAndFinalize(command, db, status)
				}
				for index := 0; err == nil && index < len(prefixes); index++ {
					err = admin.DeclareLegacyIdempotencyPrefix(command.Context(), db, prefixes[index])
				}
				if err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(status)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "The database has storage format %d. %s.\n", status.DatabaseVersion, describeUpgrade(status))
				for index := 0; err == nil && index < len(prefixes); index++ {
					_, err = fmt.Fprintf(command.OutOrStdout(), "The idempotency records of version 0.1 under %q replay.\n", prefixes[index])
				}
				return err
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&finalizes, "finalize", false, "finalize a pending upgrade")
	command.Flags().StringArrayVar(&prefixes, "idempotency-prefix", nil, "declare that the keys of version 0.1 under `PREFIX` are idempotency records; may be repeated")
	addConfirmationFlag(command)
	addReportFlag(command, &printsJSON)
	return command
}

func describeUpgrade(status admin.FormatStatus) string {
	switch {
	case status.IsFinalizing && status.FinalizingVersion < status.LibraryVersion:
		return fmt.Sprintf(`An earlier version has begun the upgrade to format %d. Resume it with that version, because "ledger upgrade --finalize" of this one continues to format %d`,
			status.FinalizingVersion, status.LibraryVersion)
	case status.IsFinalizing:
		return fmt.Sprintf(`The upgrade to format %d has begun. Unless it is running, resume it with "ledger upgrade --finalize"`, status.LibraryVersion)
	case status.DatabaseVersion != status.LibraryVersion:
		return fmt.Sprintf("The upgrade to format %d is pending", status.LibraryVersion)
	default:
		return "No upgrade is pending"
	}
}

func confirmAndFinalize(command *cobra.Command, db *ledger.DB, status admin.FormatStatus) (admin.FormatStatus, error) {
	err := requireConfirmation(command, "finalized", func() (string, error) {
		return fmt.Sprintf("Releases that read only format %d will stop working.\nIt cannot be undone.", status.DatabaseVersion), nil
	})
	if err == nil {
		progress := newProgressPrinter(command)
		err = admin.FinalizeUpgrade(command.Context(), db, admin.WithFinalizeProgress(progress.printProgress))
		progress.eraseProgress()
	}
	if err != nil {
		return status, err
	}
	return admin.GetFormatStatus(command.Context(), db)
}
