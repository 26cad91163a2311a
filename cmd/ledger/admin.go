package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func addAdminCommands(root *cobra.Command) {
	group := &cobra.Group{ID: "admin", Title: "Administration commands:"}
	root.AddGroup(group)
	for _, command := range []*cobra.Command{newBackupCommand(), newRestoreCommand(), newReplicateCommand(), newStandbyCommand(), newPromoteCommand(), newReadOnlyCommand(), newMaxClockOffsetCommand(), newExportCommand(), newImportCommand(), newVerifyCommand(), newGCCommand(), newTopCommand(), newInspectCommand(), newLocateCommand(), newDrainCommand()} {
		if command.GroupID = group.ID; command.Args == nil {
			command.Args, command.ValidArgsFunction = requireOperands(), cobra.NoFileCompletions
		}
		root.AddCommand(command)
	}
}

func addReportFlag(command *cobra.Command, printsJSON *bool) {
	command.Flags().BoolVar(printsJSON, "json", false, "print the report as one JSON object")
}

// progressPrinter writes progress to standard error: in a terminal as one line that
// it rewrites, and elsewhere as a line every few seconds.
type progressPrinter struct {
	output     io.Writer
	isTerminal bool
	printedAt  time.Time
}

func newProgressPrinter(command *cobra.Command) *progressPrinter {
	return &progressPrinter{output: command.ErrOrStderr(), isTerminal: isTerminalFile(command.ErrOrStderr()), printedAt: time.Now()}
}

const eraseLineSequence = "\r\x1b[K"

func (p *progressPrinter) printProgress(progress admin.Progress) {
	interval, prefix, suffix := 2*time.Second, "", "\n"
	if p.isTerminal {
		interval, prefix, suffix = 100*time.Millisecond, eraseLineSequence, ""
	}
	if time.Since(p.printedAt) < interval {
		return
	}
	count := fmt.Sprint(progress.Count)
	if progress.Total > 0 {
		count += fmt.Sprintf(" of %d", progress.Total)
	}
	fmt.Fprint(p.output, prefix, count, " ", progress.Unit, suffix)
	p.printedAt = time.Now()
}

func (p *progressPrinter) eraseProgress() {
	if p.isTerminal {
		fmt.Fprint(p.output, eraseLineSequence)
	}
}

func newVerifyCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every object of the database",
		Long: `Read every object that the database references, and check checksums, tree order,
partition coverage and large values. It changes nothing and is safe beside writers.
Each fault names its object. The exit status is 1 if there is one.`,
		Example: "  ledger verify\n  ledger verify --json | jq .faults",
		RunE: func(command *cobra.Command, _ []string) error {
			store, err := openStore(command)
			if err != nil {
				return err
			}
			progress := newProgressPrinter(command)
			report, err := admin.VerifyDatabase(command.Context(), store, admin.VerifyOptions{OnProgress: progress.printProgress})
			if progress.eraseProgress(); err != nil {
				return err
			}
			if err := writeVerifyReport(command.OutOrStdout(), report, printsJSON); err != nil || len(report.Faults) == 0 {
				return err
			}
			return fmt.Errorf("%w: %s", ledger.ErrCorrupt, formatCount(len(report.Faults), "faulty object"))
		},
	}
	addReportFlag(command, &printsJSON)
	return command
}

func writeVerifyReport(output io.Writer, report admin.VerifyReport, printsJSON bool) error {
	if printsJSON {
		return jsonl.NewEncoder(output).Encode(report)
	}
	for _, fault := range report.Faults {
		fmt.Fprintf(output, "%s: %s\n", fault.Object, escapeControlCharacters(fault.Message))
	}
	_, err := fmt.Fprintf(output, "Verified %s, %s and %s (%s): %s.\n", formatCount(report.PartitionCount, "partition"), formatCount(report.NodeCount, "node"),
		formatCount(report.ValueCount, "large value"), humanize.IBytes(uint64(report.ByteCount)), formatCount(len(report.Faults), "fault"))
	return err
}

// formatCount returns count and a noun with a regular plural.
func formatCount[Count int | int64](count Count, noun string) string {
	return english.Plural(int(count), noun, "")
}

func newGCCommand() *cobra.Command {
	var printsJSON bool
	var options admin.GCOptions
	command := &cobra.Command{
		Use:   "gc",
		Short: "Reclaim the objects that killed instances left behind",
		Long: `Overwrite unreferenced nodes and large values with empty markers. Instances do this
by themselves in the partitions that they write; this command also covers idle ones.
It is safe beside writers and open cursors, and drops no committed version.`,
		Example: "  ledger gc\n  ledger gc --full --json",
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				progress := newProgressPrinter(command)
				options.OnProgress = progress.printProgress
				report, err := admin.CollectGarbage(command.Context(), db, options)
				if progress.eraseProgress(); err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(report)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "Checked %s in %s: reclaimed %d (%s), deferred %d.\n", formatCount(report.CheckedCount, "object"),
					formatCount(report.PartitionCount, "partition"), report.ReclaimedCount, humanize.IBytes(uint64(report.ReclaimedByteCount)), report.DeferredCount)
				return err
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().BoolVar(&options.Full, "full", false, "check every object, not only those written since the last sweep")
	addReportFlag(command, &printsJSON)
	return command
}
