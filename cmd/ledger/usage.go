package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// usageError is an error in the command line. It gives exit status 2.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// newUsageError formats a usageError as fmt.Errorf does. Errors of cobra's flag
// and argument validation need no wrapping.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func isUsageError(err error) bool {
	_, matches := errors.AsType[usageError](err)
	return matches
}

// instrumentCommands makes command and its descendants call onStart before
// their RunE, and makes each command group reject an unknown subcommand.
func instrumentCommands(command *cobra.Command, onStart func(*cobra.Command)) {
	if !command.Runnable() && command.HasSubCommands() {
		command.Args = cobra.ArbitraryArgs
		command.SuggestionsMinimumDistance = 2
		command.RunE = runCommandGroup
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart(command)
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		instrumentCommands(subcommand, onStart)
	}
}

// runCommandGroup runs when the arguments name no subcommand of group.
func runCommandGroup(group *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return group.Help()
	}
	if suggestions := group.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return newUsageError("unknown command %q; similar commands: %s", arguments[0], strings.Join(suggestions, ", "))
	}
	return newUsageError("unknown command %q", arguments[0])
}
