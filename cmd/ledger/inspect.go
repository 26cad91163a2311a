package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func newInspectCommand() *cobra.Command {
	var printsJSON, showsOnlyMembers bool
	var limit int
	command := &cobra.Command{
		Use:   "inspect",
		Short: "Show the members, the hottest partitions and their owners, and unresolved intents",
		Long: `Show the instances in peer mode, which takes a few round trips. Then read every head once,
and show the partitions with the most writes per second and the oldest unresolved intents.
It changes nothing. An intent is normally gone within a second, or in peer mode within about
a minute; an expired one is resolved by the next instance that reads its partition.`,
		Example: "  ledger inspect\n  ledger inspect --members\n  ledger inspect --limit 0 --json | jq '.partitions[].head_size'",
		RunE: func(command *cobra.Command, _ []string) error {
			if limit < 0 {
				return newUsageError("--limit is %d, expected 0 or more", limit)
			}
			if limit == 0 {
				limit = math.MaxInt
			}
			return runWithDatabase(command, func(db *ledger.DB) error {
				membership, err := admin.InspectMembers(command.Context(), db)
				if err == nil && !printsJSON {
					err = writeMembers(command.OutOrStdout(), membership)
				} else if err == nil && showsOnlyMembers {
					err = jsonl.NewEncoder(command.OutOrStdout()).Encode(membership)
				}
				if err != nil || showsOnlyMembers {
					return err
				}
				progress := newProgressPrinter(command)
				inspection, err := admin.InspectDatabase(command.Context(), db, admin.WithInspectProgress(progress.printProgress))
				if progress.eraseProgress(); err != nil {
					return err
				}
				report := newInspectReport(inspection, limit)
				report.Members = membership.Members
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(report)
				}
				return report.writeTables(command.OutOrStdout())
			}, ledger.WithoutCreate())
		},
	}
	command.Flags().IntVar(&limit, "limit", 20, "most partitions and most intents to show; 0 shows all")
	command.Flags().BoolVar(&showsOnlyMembers, "members", false, "show only the members and the count of partitions, and read no head")
	addReportFlag(command, &printsJSON)
	return command
}

type inspectReport struct {
	PartitionCount     int                `json:"partition_count"`
	LiveByteCount      uint64             `json:"live_byte_count"`
	HistoryByteCount   uint64             `json:"history_byte_count"`
	IntentCount        int                `json:"intent_count"`
	ExpiredIntentCount int                `json:"expired_intent_count"`
	Members            []admin.MemberInfo `json:"members"`
	Partitions         []partitionRow     `json:"partitions"`
	Intents            []intentRow        `json:"intents"`
}

type partitionRow struct {
	admin.PartitionInfo
	StartText   *string `json:"start,omitempty"`
	StartBase64 []byte  `json:"start_base64,omitempty"`
	EndText     *string `json:"end,omitempty"`
	EndBase64   []byte  `json:"end_base64,omitempty"`
}

type intentRow struct {
	admin.IntentInfo
	keyFields
	TransactionText string `json:"transaction_id"`
	AgeMilliseconds int64  `json:"age_ms"`
}

func newInspectReport(inspection admin.Inspection, limit int) *inspectReport {
	report := &inspectReport{PartitionCount: len(inspection.Partitions), IntentCount: len(inspection.Intents), Intents: []intentRow{}}
	for _, info := range inspection.Partitions {
		report.LiveByteCount += info.LiveByteCount
		report.HistoryByteCount += info.HistoryByteCount
	}
	for _, info := range inspection.GetHottestPartitions(limit) {
		row := partitionRow{PartitionInfo: info}
		row.StartText, row.StartBase64 = jsonl.EncodeBytes(info.Start)
		row.EndText, row.EndBase64 = jsonl.EncodeBytes(info.End)
		report.Partitions = append(report.Partitions, row)
	}
	for index, info := range inspection.Intents {
		if info.IsExpired {
			report.ExpiredIntentCount++
		}
		if index < limit {
			report.Intents = append(report.Intents, intentRow{info, newKeyFields(info.Key), info.TransactionID.String(), info.Age.Milliseconds()})
		}
	}
	return report
}

func writeMembers(output io.Writer, membership admin.Membership) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s in peer mode; the directory lists %s.\n", formatCount(len(membership.Members), "instance"), formatCount(membership.PartitionCount, "partition"))
	if len(membership.Members) > 0 {
		fmt.Fprintln(table, "\nADDRESS\tMEMBER\tSUSPECTED\tPARTITIONS\tREPLICAS\tROLE")
		for _, member := range membership.Members {
			fmt.Fprintf(table, "%s\t%s\t%t\t%d\t%d\t%s\n", escapeControlCharacters(member.Address), member.ID, member.IsSuspected, member.PartitionCount, member.ReplicaCount, member.Role)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func (r *inspectReport) writeTables(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s with %s of current versions and %s of history; %s, %d expired.\n\n", formatCount(r.PartitionCount, "partition"),
		humanize.IBytes(r.LiveByteCount), humanize.IBytes(r.HistoryByteCount), formatCount(r.IntentCount, "unresolved intent"), r.ExpiredIntentCount)
	fmt.Fprintln(table, "NAMESPACE\tWRITES/S\tOWNER\tCOMBINED\tENTRIES\tLIVE\tHISTORY\tDEPTH\tHEAD\tINTENTS\tSTART")
	for _, row := range r.Partitions {
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%t\t%d\t%s\t%s\t%d\t%s\t%d\t%s\n", row.Namespace, row.WriteRate, escapeControlCharacters(cmp.Or(row.Owner, "-")), row.IsCombined, row.LiveEntryCount,
			humanize.IBytes(row.LiveByteCount), humanize.IBytes(row.HistoryByteCount), row.Depth, humanize.IBytes(uint64(row.HeadSize)), row.IntentCount, formatBytes(row.Start))
	}
	if len(r.Intents) > 0 {
		fmt.Fprintln(table, "\nTRANSACTION\tAGE\tEXPIRED\tWRITES\tLOCKS\tNAMESPACE\tKEY")
	}
	for _, row := range r.Intents {
		fmt.Fprintf(table, "%s\t%v\t%t\t%d\t%d\t%s\t%s\n", row.TransactionText, row.Age.Round(time.Millisecond), row.IsExpired,
			row.WriteCount, row.LockCount, row.Namespace, formatBytes(row.IntentInfo.Key))
	}
	return table.Flush()
}
