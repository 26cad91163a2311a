package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func newDrainCommand() *cobra.Command {
	var resumes bool
	command := &cobra.Command{
		Use:   "drain MEMBER",
		Short: "Move the partitions and replicas of a member to the others",
		Long: `Move the partitions and replicas of an instance in peer mode to the others, and wait until
it has none. MEMBER is an ID or an address from "ledger inspect --members". The instance
still serves its own application, and gets no work until it restarts or is resumed.`,
		Example:           "  ledger drain 10.0.3.7:7400\n  ledger drain 10.0.3.7:7400 --resume",
		Args:              requireOperands("MEMBER"),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				if resumes {
					return admin.ResumeMember(command.Context(), db, operands[0])
				}
				return admin.DrainMember(command.Context(), db, operands[0])
			})
		},
	}
	command.Flags().BoolVar(&resumes, "resume", false, "let a drained member take work again")
	return command
}

func newLocateCommand() *cobra.Command {
	var printsJSON bool
	var namespace string
	command := &cobra.Command{
		Use:               "locate KEY",
		Short:             "Show the partition of a key, its owner and its replicas",
		Long:              "Show the partition of a key, and the instances in peer mode that serve it. The key need not exist.",
		Example:           "  ledger locate org/acme/plan",
		Args:              requireOperands("KEY"),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				location, err := admin.LocateKey(command.Context(), db, admin.Namespace(namespace), operands[0])
				if err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(location)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "Partition: %s\nStart:     %s\nOwner:     %s\nReplicas:  %s\n", location.Object, formatBytes(location.Start),
					escapeControlCharacters(cmp.Or(location.Owner, "-")), escapeControlCharacters(cmp.Or(strings.Join(location.Replicas, " "), "-")))
				return err
			})
		},
	}
	command.Flags().StringVar(&namespace, "namespace", string(admin.NamespaceUser), "namespace of the key, as in the output of inspect")
	addReportFlag(command, &printsJSON)
	return command
}
