package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func newReadOnlyCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "read-only [on|off]",
		Short: "Make the database refuse writes, or accept them again",
		Long: `With "on", make the database refuse the writes of all instances. When the command ends, no
transaction commits any more. Reads, feeds and backups continue. With "off", accept writes
again. Without an operand, only print the state.`,
		Example:   `  ledger read-only on && ledger backup --history s3://backups/fleet/week-01`,
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, operands []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				if len(operands) > 0 {
					if err := admin.SetReadOnly(command.Context(), db, operands[0] == "on"); err != nil {
						return fmt.Errorf("%w; some partitions may have changed, so run the command again", err)
					}
				}
				state, err := admin.GetReadOnlyState(command.Context(), db)
				if err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(state)
				}
				_, err = fmt.Fprintln(command.OutOrStdout(), describeReadOnlyState(state))
				return err
			}, ledger.WithoutCreate())
		},
	}
	addReportFlag(command, &printsJSON)
	return command
}

func describeReadOnlyState(state admin.ReadOnlyState) string {
	switch {
	case state.IsStandby:
		return `The database is a standby, and read-only until "ledger promote".`
	case state.ReadOnlyPartitionCount == 0:
		return "The database is writable."
	case state.WritablePartitionCount == 0:
		return "The database is read-only."
	}
	return fmt.Sprintf(`%d of %d partitions are read-only. Run "ledger read-only on" or "ledger read-only off".`,
		state.ReadOnlyPartitionCount, state.ReadOnlyPartitionCount+state.WritablePartitionCount)
}
