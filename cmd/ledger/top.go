package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

const clearScreenSequence = "\x1b[H\x1b[2J"

// activityOrders has the values of --sort. The order "delay" is that of admin.Activity.
var activityOrders = map[string]func(admin.Activity){
	"delay": func(admin.Activity) {},
	"rate": func(a admin.Activity) {
		sortDescending(a.Instances, func(row admin.InstanceActivity) float64 { return row.Calls.Rate + row.ServedRate })
		sortDescending(a.Partitions, func(row admin.PartitionActivity) float64 { return row.Reads.Rate + row.Writes.Rate })
		sortDescending(a.Conflicts, func(row admin.ConflictActivity) float64 { return row.Delay.Rate })
	},
	"p99": func(a admin.Activity) {
		sortDescending(a.Instances, func(row admin.InstanceActivity) float64 {
			return max(row.Calls.P99Milliseconds, row.Replies.P99Milliseconds)
		})
		sortDescending(a.Partitions, func(row admin.PartitionActivity) float64 {
			return max(row.Reads.P99Milliseconds, row.Writes.P99Milliseconds)
		})
		sortDescending(a.Conflicts, func(row admin.ConflictActivity) float64 { return row.Delay.P99Milliseconds })
	},
}

func sortDescending[Row any](rows []Row, getWeight func(Row) float64) {
	slices.SortStableFunc(rows, func(first, second Row) int { return cmp.Compare(getWeight(second), getWeight(first)) })
}

func newTopCommand() *cobra.Command {
	var printsJSON, printsOnce bool
	var limit int
	var order string
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest and slowest instances, partitions and conflicting keys",
		Long: `Ask the running instances to measure themselves, and show the result every 3 s until
interrupted. The first result takes 10 to 25 s. Probable causes of slow calls come first.
It needs write access to the store, and no connection to any instance. Times are in milliseconds.`,
		Example: "  ledger top\n  ledger top --sort rate --limit 20\n  ledger top --once --json | jq .findings",
		RunE: func(command *cobra.Command, _ []string) error {
			sortActivity := activityOrders[order]
			if sortActivity == nil {
				return newUsageError("--sort is %q, expected delay, rate or p99", order)
			}
			if limit < 0 {
				return newUsageError("--limit is %d, expected 0 or more", limit)
			}
			return runReadCommand(command, func(db *ledger.DB) error {
				output := command.OutOrStdout()
				if isTerminalFile(command.ErrOrStderr()) {
					command.PrintErrln("Waiting 10 to 25 s for the instances to report.")
				}
				var writeErr error
				err := admin.WatchActivity(command.Context(), db, func(a admin.Activity) bool {
					if sortActivity(a); printsJSON {
						writeErr = jsonl.NewEncoder(output).Encode(a)
					} else {
						writeErr = writeActivity(output, a, cmp.Or(limit, math.MaxInt), !printsOnce && isTerminalFile(output))
					}
					return writeErr == nil && !printsOnce
				})
				if !printsOnce && command.Context().Err() != nil {
					return nil // An interruption is the normal end.
				}
				return cmp.Or(err, writeErr)
			})
		},
	}
	command.Flags().BoolVar(&printsOnce, "once", false, "exit after the first result")
	command.Flags().BoolVar(&printsJSON, "json", false, "print each result as one line of JSON, with all rows")
	command.Flags().IntVar(&limit, "limit", 8, "most rows of each table; 0 shows all")
	command.Flags().StringVar(&order, "sort", "delay", "`ORDER` of the rows: delay (what slows calls most), rate (the busiest) or p99 (the slowest)")
	return command
}

func writeActivity(output io.Writer, a admin.Activity, limit int, clearsScreen bool) error {
	var screen bytes.Buffer
	if clearsScreen {
		screen.WriteString(clearScreenSequence)
	}
	fmt.Fprintf(&screen, "%s, %s.\n", formatCount(len(a.Instances), "instance"), formatCount(len(a.Findings), "finding"))
	if len(a.Instances) == 0 {
		screen.WriteString("Idle store-only instances and short processes do not report. \"ledger inspect\" shows recent writes.\n")
	}
	writeSection(&screen, a.Findings, limit, "CAUSE\tFINDING", func(row admin.Finding) string { return string(row.Cause) + "\t" + row.Text })
	writeSection(&screen, a.Operations, limit, "OPERATION\tCALLS/S\tP50\tP99\tFAILED/S", func(row admin.OperationActivity) string {
		return fmt.Sprintf("%s\t%s\t%.1f", row.Name, formatLatency(row.Calls), row.Calls.FailureRate)
	})
	writeSection(&screen, a.Instances, limit, "INSTANCE\tSTATE\tCORES\tCPU-WAIT\tSTORE/S\tP50\tP99\tCALLS/S\tP50\tP99\tSERVED/S\tP99", func(row admin.InstanceActivity) string {
		return fmt.Sprintf("%s\t%s\t%.2f\t%.0f\t%s\t%s\t%.1f\t%.0f", row.Name, row.State, row.CoreCount, row.CPUWaitMilliseconds,
			formatLatency(row.Store), formatLatency(row.Calls), row.ServedRate, row.Replies.P99Milliseconds)
	})
	writeSection(&screen, a.Partitions, limit, "PARTITION\tOWNER\tREADS/S\tP50\tP99\tWRITES/S\tP50\tP99\tSTART", func(row admin.PartitionActivity) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", row.ID, cmp.Or(row.Owner, "-"), formatLatency(row.Reads), formatLatency(row.Writes), row.Start)
	})
	writeSection(&screen, a.Conflicts, limit, "CONFLICTS/S\tP50\tP99\tFAILED/S\tPARTITION\tKEY", func(row admin.ConflictActivity) string {
		return fmt.Sprintf("%s\t%.1f\t%s\t%s", formatLatency(row.Delay), row.Delay.FailureRate, row.PartitionID, row.Key)
	})
	_, err := screen.WriteTo(output)
	return err
}

func formatLatency(latency admin.Latency) string {
	return fmt.Sprintf("%.1f\t%.0f\t%.0f", latency.Rate, latency.P50Milliseconds, latency.P99Milliseconds)
}

func writeSection[Row any](screen *bytes.Buffer, rows []Row, limit int, header string, formatCells func(Row) string) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(screen, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n"+header)
	for _, row := range rows[:min(len(rows), limit)] {
		fmt.Fprintln(table, escapeControlCharacters(formatCells(row)))
	}
	if table.Flush(); len(rows) > limit {
		fmt.Fprintf(screen, "and %d more\n", len(rows)-limit)
	}
}
