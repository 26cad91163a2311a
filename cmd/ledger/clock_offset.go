package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

// clockOffsetReport is the JSON output of "ledger max-clock-offset".
type clockOffsetReport struct {
	MaxOffsetSeconds float64 `json:"max_clock_offset_seconds"`
}

func newMaxClockOffsetCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "max-clock-offset [DURATION]",
		Short: "Print or set how far the clocks of two instances may differ",
		Long: `Commit timestamps follow real time as long as the clocks of any two instances differ by at most
DURATION, or by the duration of one PUT. Every commit then takes at least DURATION. The default
is 0, and members in peer mode need no other value. Without an operand, only print the value.`,
		Example: `  ledger max-clock-offset 250ms`,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, operands []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error {
				for _, operand := range operands {
					maxOffset, err := time.ParseDuration(operand)
					if err != nil {
						return fmt.Errorf("%w: %q is not a duration such as 250ms", ledger.ErrInvalidArgument, operand)
					}
					if err := admin.SetMaxClockOffset(command.Context(), db, maxOffset); err != nil {
						return err
					}
				}
				maxOffset, err := admin.GetMaxClockOffset(command.Context(), db)
				if err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(clockOffsetReport{maxOffset.Seconds()})
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "The maximum clock offset is %v, or the duration of one PUT if that is longer.\n", maxOffset)
				return err
			}, ledger.WithoutCreate())
		},
	}
	addReportFlag(command, &printsJSON)
	return command
}
