package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/objectstore"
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

// runAndReportReplay calls run, and says so if the job of --job had already completed. Its output alone looks like that of a new job.
func runAndReportReplay(command *cobra.Command, db *ledger.DB, run func(*ledger.DB) error) error {
	if command.Flag(jobFlagName) == nil {
		return run(db)
	}
	earlier, err := admin.GetJob(command.Context(), db, getJobID(command))
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	if err = run(db); err == nil && earlier.State == admin.JobCompleted {
		command.PrintErrf("That is the stored result: job %q had already completed, so this command has changed nothing. The job covers the commits up to timestamp %d (%s). To cover later ones, set a new --job.\n",
			earlier.ID, earlier.Cutoff, earlier.Cutoff.GetTime().UTC().Format(time.RFC3339))
	}
	return err
}

func newJobsCommand() *cobra.Command {
	var printsJSON bool
	var options admin.ListJobsOptions
	listJobs := func(command *cobra.Command, _ []string) error {
		err := runWithDatabase(command, func(db *ledger.DB) error {
			return writeJobs(command, admin.ListJobs(command.Context(), db, options), printsJSON)
		}, ledger.WithoutCreate())
		return runWithLoads(command, err, func(_ objectstore.Store, loads []admin.Job) error {
			return writeJobs(command, func(yield func(admin.Job, error) bool) {
				for _, job := range loads {
					if (options.IncludeFinished || job.State == admin.JobRunning) && !yield(job, nil) {
						return
					}
				}
			}, printsJSON)
		})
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
				writeJob := func(job admin.Job, err error) error {
					return writeJobs(command, func(yield func(admin.Job, error) bool) { yield(job, err) }, printsJSON)
				}
				err := runWithDatabase(command, func(db *ledger.DB) error { return writeJob(run(command.Context(), db, operands[0])) }, ledger.WithoutCreate())
				return runWithLoads(command, err, func(store objectstore.Store, loads []admin.Job) error {
					switch index := slices.IndexFunc(loads, func(job admin.Job) bool { return job.ID == operands[0] }); {
					case name == "cancel":
						return writeJob(admin.CancelLoad(command.Context(), store, operands[0]))
					case index < 0:
						return fmt.Errorf("%w: no job has the ID %q", ledger.ErrNotFound, operands[0])
					case name == "resume":
						return fmt.Errorf("job %q of kind %s needs its input; repeat its command with the same --job", operands[0], loads[index].Kind)
					default:
						return writeJob(loads[index], nil)
					}
				})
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

// runWithLoads calls run if databaseErr says that the store has no database, and a job has begun to build one.
func runWithLoads(command *cobra.Command, databaseErr error, run func(objectstore.Store, []admin.Job) error) error {
	if !errors.Is(databaseErr, ledger.ErrDatabaseNotFound) {
		return databaseErr
	}
	store, err := openStore(command)
	if err != nil {
		return err
	}
	loads, err := admin.ListLoads(command.Context(), store)
	if err != nil || len(loads) == 0 {
		return cmp.Or(err, databaseErr)
	}
	return run(store, loads)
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
