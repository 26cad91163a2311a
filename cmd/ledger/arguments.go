package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
)

var negativeNumberPattern = regexp.MustCompile(`^-\.?[0-9]`)

// separateOperands moves the operands of a data command behind "--", so that the
// flag parser does not read a negative number as a flag.
func separateOperands(root *cobra.Command, arguments []string) []string {
	command, remainder, err := root.Find(arguments)
	if err != nil || command.GroupID != dataGroupID || command.HasSubCommands() {
		return arguments
	}
	path := strings.Fields(command.CommandPath())[1:]
	var flags, operands []string
	for index := 0; index < len(remainder); index++ {
		argument := remainder[index]
		switch flag := command.Flag(strings.TrimPrefix(argument, "--")); {
		case argument == "--":
			operands, index = append(operands, remainder[index+1:]...), len(remainder)
		case argument == "-" || !strings.HasPrefix(argument, "-") || negativeNumberPattern.MatchString(argument):
			operands = append(operands, argument)
		case flag == nil || flag.NoOptDefVal != "":
			flags = append(flags, argument)
		case index+1 == len(remainder):
			return slices.Concat(path, flags, []string{argument}) // The parser reports the missing value.
		default:
			index++
			flags = append(flags, argument, remainder[index])
		}
	}
	return slices.Concat(path, flags, []string{"--"}, operands)
}

// requireOperands returns a validator whose error names the operands.
func requireOperands(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, operands []string) error {
		if len(operands) < len(names) {
			return fmt.Errorf("%s is missing", names[len(operands)])
		}
		if len(operands) > len(names) {
			return fmt.Errorf("unexpected argument %q; quote an argument that contains spaces", operands[len(names)])
		}
		return nil
	}
}

// minNumericTimestamp is in 1973. Until the year 5138, a Unix time in seconds or milliseconds is below it.
const minNumericTimestamp = 1e14

// timestampFlag is a commit timestamp, given as a number or as an RFC 3339 time. It is 0 if not set.
type timestampFlag ledger.Timestamp

func (f *timestampFlag) Type() string   { return "timestamp" }
func (f *timestampFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *timestampFlag) Set(text string) error {
	microseconds, err := strconv.ParseInt(text, 10, 64)
	if err == nil && microseconds > 0 && microseconds < minNumericTimestamp {
		return fmt.Errorf("the unit is microseconds, so this is %s; multiply seconds by 1000000, or give an RFC 3339 time",
			time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano))
	}
	if wallTime, timeErr := time.Parse(time.RFC3339, strings.ToUpper(text)); timeErr == nil {
		// Reading at a future time would move the timestamps of later commits past it.
		if now := time.Now(); wallTime.After(now) {
			return fmt.Errorf("the time is in the future; it is now %s", now.Format(time.RFC3339))
		}
		microseconds, err = wallTime.UnixMicro(), nil
	}
	if err != nil || microseconds <= 0 {
		return errors.New("expected a commit timestamp in microseconds, or a time such as 2026-12-31T09:30:00Z")
	}
	*f = timestampFlag(microseconds)
	return nil
}

func addAsOfFlag(command *cobra.Command, asOf *timestampFlag) {
	command.Flags().Var(asOf, "as-of", "read the state at this commit timestamp or RFC 3339 time")
}

func (f *timestampFlag) getReadOptions() []ledger.ReadOption {
	if *f == 0 {
		return nil
	}
	return []ledger.ReadOption{ledger.AsOf(ledger.Timestamp(*f))}
}
