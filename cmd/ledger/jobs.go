package main

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/jobs"
)

const jobFlagName = "job"

// addJobFlag adds --job to command.
func addJobFlag(command *cobra.Command) {
	command.Flags().String(jobFlagName, "", "the `ID` of this operation, such as a ticket number; a repetition must have the same one")
}

// addRequiredJobFlag is addJobFlag that refuses a missing or invalid ID before the command runs.
func addRequiredJobFlag(command *cobra.Command) {
	addJobFlag(command)
	command.PreRunE = func(command *cobra.Command, _ []string) error { return requireJobID(command) }
}

func requireJobID(command *cobra.Command) error {
	if getJobID(command) == "" {
		return newUsageError("--job is required: choose an ID for this operation, such as --job ticket-4711, and give the same one if you repeat it")
	}
	return jobs.CheckID(getJobID(command))
}

func getJobID(command *cobra.Command) string { return command.Flag(jobFlagName).Value.String() }

func getJobOption(command *cobra.Command) ledger.JobOption {
	return ledger.WithJobID(getJobID(command))
}

func newJobsCommand() *cobra.Command {
	var printsJSON bool
	var options admin.ListJobsOptions
	listJobs := func(command *cobra.Command, _ []string) error {
		return runWithDatabase(command, func(db *ledger.DB) error {
			return writeJobs(command, admin.ListJobs(command.Context(), db, options), printsJSON)
		}, ledger.WithoutCreate())
	}
	command := &cobra.Command{
		Use:   "jobs",
		Short: "List, resume and cancel erasures, drops, imports and tenant operations",
		Long: `List the unfinished jobs. A job stays "running" after its command has failed or was killed,
until it is resumed or canceled, or that command is repeated with the same --job.`,
		Example: "  ledger jobs\n  ledger jobs resume ticket-4711",
	}
	list := &cobra.Command{Use: "list", Short: "List the unfinished jobs"}
	for _, listing := range []*cobra.Command{command, list} {
		listing.Args, listing.ValidArgsFunction, listing.RunE = cobra.NoArgs, cobra.NoFileCompletions, listJobs
		listing.Flags().BoolVar(&options.IncludeFinished, "all", false, "include the finished jobs")
	}
	command.PersistentFlags().BoolVar(&printsJSON, "json", false, "print JSON Lines")
	newJobCommand := func(name, description string, run func(context.Context, *ledger.DB, string) (admin.Job, error)) *cobra.Command {
		return &cobra.Command{
			Use: name + " ID", Short: description, Args: requireOperands("ID"), ValidArgsFunction: cobra.NoFileCompletions,
			RunE: func(command *cobra.Command, operands []string) error {
				return runWithDatabase(command, func(db *ledger.DB) error {
					return writeJobs(command, func(yield func(admin.Job, error) bool) { yield(run(command.Context(), db, operands[0])) }, printsJSON)
				}, ledger.WithoutCreate())
			},
		}
	}
	command.AddCommand(list,
		newJobCommand("show", "Print one job", admin.GetJob),
		newJobCommand("resume", "Finish a job; to resume an import, repeat its command", admin.ResumeJob),
		newJobCommand("cancel", "Stop a tenant's deletion, or stop an import or restore and revert its writes", admin.CancelJob),
	)
	return command
}

func writeJobs(command *cobra.Command, listed iter.Seq2[admin.Job, error], printsJSON bool) error {
	if printsJSON {
		return writeJSONLines(command.OutOrStdout(), listed, func(job admin.Job) admin.Job { return job })
	}
	formatTime := func(timestamp ledger.Timestamp) string { return timestamp.GetTime().UTC().Format(time.RFC3339) }
	return writeRows(command.OutOrStdout(), listed, "ID\tKIND\tSTATE\tSTARTED\tUPDATED\tDETAILS", func(job admin.Job) string {
		details := cmp.Or(job.Scope, string(job.Result))
		if job.SupersededBy != "" {
			details = "by " + job.SupersededBy + " " + details
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s", job.ID, job.Kind, job.State, formatTime(job.Cutoff), formatTime(job.UpdateTimestamp), escapeControlCharacters(details))
	})
}
