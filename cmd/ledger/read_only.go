package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func newReadOnlyCommand() *cobra.Command {
	var printsJSON, isForced bool
	command := &cobra.Command{
		Use:   "read-only [on|off]",
		Short: "Make the database refuse writes, or accept them again",
		Long: `With "on", make the database refuse the writes of all instances. When the command ends, no
transaction commits any more. Reads, feeds and backups continue. With "off", accept writes
again. Without an operand, only print the state.

"off" stops an unfinished promotion of a standby. It is refused once that standby may accept
writes. If the promoted standby is lost for good, add --force.`,
		Example:   `  ledger read-only on && ledger backup --history s3://backups/fleet/week-01`,
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, operands []string) error {
			if isForced && !slices.Contains(operands, "off") {
				return newUsageError(`--force needs the operand "off"`)
			}
			return runWithDatabase(command, func(db *ledger.DB) (err error) {
				if isForced {
					err = admin.ForceWritable(command.Context(), db)
				} else if len(operands) > 0 {
					err = admin.SetReadOnly(command.Context(), db, operands[0] == "on")
				}
				if errors.Is(err, admin.ErrReplacedByStandby) {
					return fmt.Errorf("%w; finish its promotion and use it, or add --force if it is lost", err)
				} else if err != nil {
					return fmt.Errorf("%w; some partitions may have changed, so run the command again", err)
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
	command.Flags().BoolVar(&isForced, "force", false, "accept writes although a standby has been promoted")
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
