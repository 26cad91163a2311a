package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

// primaryTimeout bounds the attempt to open the primary.
const primaryTimeout = 10 * time.Second

// runWithPrimary opens the existing database at url, calls run and closes it.
func runWithPrimary(command *cobra.Command, url string, run func(*ledger.DB) error) error {
	store, err := openStoreURL(command, url)
	if err != nil {
		return err
	}
	openContext, cancel := context.WithTimeout(command.Context(), primaryTimeout)
	defer cancel()
	db, err := ledger.OpenDatabase(openContext, store, ledger.WithoutCreate())
	if err != nil {
		return explainAzureAccount(url, fmt.Errorf("open the primary: %w", err))
	}
	defer closeDatabase(command, db)
	if err = run(db); errors.Is(err, ledger.ErrInvalidArgument) && !errors.Is(err, admin.ErrOtherStandbyPromoted) {
		return explainAzureAccount(url, err)
	}
	return err
}

func newReplicateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "replicate PRIMARY",
		Short: "Keep a warm standby of another database, until stopped",
		Long: `Copy the database at PRIMARY to --store, and keep that copy current. It answers reads from a
checkpoint that is a few seconds old, and refuses writes until "ledger promote".

Run the same command in several processes for availability. Any of them may be killed. The URL
PRIMARY is stored with the standby, so it must be valid wherever you run "ledger promote".`,
		Example: `  ledger --store s3://fleet-west/standby replicate s3://fleet-east/production`,
		Args:    requireOperands("PRIMARY"),
		RunE: func(command *cobra.Command, operands []string) error {
			store, err := openStore(command)
			if err != nil {
				return err
			}
			progress := newProgressPrinter(command)
			reportStart := sync.OnceFunc(func() {
				progress.eraseProgress()
				command.PrintErrln("The standby answers reads, and follows the primary.")
			})
			options := admin.ReplicateOptions{PrimaryLocation: operands[0], OnProgress: progress.printProgress, OnStatus: func(admin.StandbyStatus) { reportStart() }}
			err = runWithPrimary(command, operands[0], func(primary *ledger.DB) error {
				return admin.ReplicateDatabase(command.Context(), store, primary, options)
			})
			if err == nil {
				command.PrintErrln("The standby has been promoted.")
			} else if errors.Is(err, context.Canceled) && command.Context().Err() != nil {
				return nil
			}
			return err
		},
	}
}

func newStandbyCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "standby",
		Short: "Print the checkpoint and the lag of a standby",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				status, err := admin.GetStandbyStatus(command.Context(), db)
				if err != nil {
					return err
				}
				return writeStandbyStatus(command, status, printsJSON)
			}, ledger.WithoutCreate())
		},
	}
	addReportFlag(command, &printsJSON)
	return command
}

func newPromoteCommand() *cobra.Command {
	var printsJSON, isConfirmed, isForced bool
	command := &cobra.Command{
		Use:   "promote --yes [--force]",
		Short: "Turn a standby into an ordinary database",
		Long: `Make the primary read-only, copy its last commits, and let the standby at --store accept writes.
Nothing is lost. Restart all instances with the standby's URL afterwards.

--force does not need the primary. The database keeps the whole transactions up to the printed
checkpoint, and loses the later ones. If the primary answers within 10 s, it is made read-only,
and the promotion of a second standby is refused. Otherwise stop its instances yourself, and
repeat the command when it is back.

After an error, run the command again.`,
		Example: `  ledger --store s3://fleet-west/standby promote --yes`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isConfirmed {
				return newUsageError("a promotion cannot be undone; add --yes")
			}
			return runWithDatabase(command, func(db *ledger.DB) error {
				status, err := admin.GetStandbyStatus(command.Context(), db)
				isCalled := false
				promote := func(primary *ledger.DB) (err error) {
					isCalled = true
					status, err = admin.PromoteStandby(command.Context(), db, admin.PromoteOptions{Primary: primary, Force: isForced || primary == nil})
					return err
				}
				switch {
				case err != nil:
				case status.IsLossless:
					err = promote(nil)
				case isForced:
					if err = runWithPrimary(command, status.PrimaryLocation, promote); !isCalled {
						command.PrintErrf("The promotion continues without the primary: %s\n", escapeControlCharacters(err.Error()))
						err = promote(nil)
					}
					if err == nil && status.IsPrimaryFenced {
						command.PrintErrln("The primary is read-only.")
					} else if err == nil {
						command.PrintErrln("The primary may still accept writes. Stop its instances, and repeat this command when it is reachable.")
					}
				default:
					if err = runWithPrimary(command, status.PrimaryLocation, promote); err != nil && !errors.Is(err, admin.ErrOtherStandbyPromoted) {
						err = fmt.Errorf("%w; run the command again, or add --force if the primary is lost", err)
					}
				}
				if err != nil {
					return err
				}
				return writeStandbyStatus(command, status, printsJSON)
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the promotion")
	command.Flags().BoolVar(&isForced, "force", false, "do not depend on the primary, and lose its commits after the checkpoint")
	addReportFlag(command, &printsJSON)
	return command
}

func writeStandbyStatus(command *cobra.Command, status admin.StandbyStatus, printsJSON bool) error {
	if printsJSON {
		return jsonl.NewEncoder(command.OutOrStdout()).Encode(status)
	}
	checkpoint := fmt.Sprintf("timestamp %d (%s)", status.Checkpoint, status.Checkpoint.GetTime().UTC().Format(time.RFC3339))
	summary := fmt.Sprintf("Standby of %s at %s, with a lag of %.1f s.", escapeControlCharacters(status.PrimaryLocation), checkpoint, max(time.Since(status.CurrentAt).Seconds(), 0))
	switch {
	case status.IsLossless:
		summary = fmt.Sprintf("Promoted at %s, with every commit of the primary. The primary is read-only.", checkpoint)
	case status.IsPromoted:
		summary = fmt.Sprintf("Promoted by force at %s. Every later commit of the primary is missing.", checkpoint)
	case status.IsSealed:
		summary += ` A promotion has begun, and replication has ended; run "ledger promote" again.`
	case status.HasPendingRemovals:
		summary += " It is still removing erased or trimmed versions."
	}
	if status.HasNoncurrentVersions {
		summary += " Its bucket is versioned, so noncurrent object versions hold erased values until you delete them."
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), summary)
	return err
}
