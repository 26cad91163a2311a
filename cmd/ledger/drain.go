package main

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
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
