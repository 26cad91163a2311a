package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

const idempotencyFlagName = "idempotency-key"

// newWriteCommand makes command commit the result of getOperations as one transaction.
func newWriteCommand(command *cobra.Command, getOperations func(command *cobra.Command, operands []string) ([]operation, error)) *cobra.Command {
	var printsJSON, isKeyReusable bool
	var idempotencyKey string
	command.Flags().StringVar(&idempotencyKey, idempotencyFlagName, "", "commit at most once per `KEY`; a repetition prints the first commit, and other operations with that key fail")
	command.Flags().BoolVar(&isKeyReusable, "reusable-key", false, "keep a failed condition from using up --idempotency-key")
	command.RunE = func(command *cobra.Command, operands []string) error {
		if isKeyReusable && idempotencyKey == "" {
			return newUsageError("--reusable-key requires --%s", idempotencyFlagName)
		}
		if command.Flags().Changed(idempotencyFlagName) && idempotencyKey == "" {
			return newUsageError("--%s is empty", idempotencyFlagName)
		}
		operations, err := getOperations(command, operands)
		if err != nil {
			return err
		}
		var databaseOptions []ledger.Option
		if operations[0].target != nil {
			databaseOptions = append(databaseOptions, ledger.WithoutCreate())
		}
		return runWithDatabase(command, func(db *ledger.DB) error {
			if err := bindTargets(command, db, operations); err != nil {
				return err
			}
			var options []ledger.TransactionOption
			if idempotencyKey != "" {
				options = append(options, ledger.WithIdempotencyKey(idempotencyKey), ledger.WithRequestDigest(encodeOperations(operations)))
			}
			if isKeyReusable {
				options = append(options, ledger.WithReusableKey())
			}
			commit, err := db.RunTransaction(command.Context(), func(tx *ledger.Tx) error {
				for _, write := range operations {
					if err := write.addToTransaction(tx); err != nil {
						return err
					}
				}
				return nil
			}, options...)
			if err != nil {
				return explainCommitError(err)
			}
			return writeCommit(command.OutOrStdout(), commit, operations, printsJSON)
		}, databaseOptions...)
	}
	return newDataCommand(command, &printsJSON)
}

func explainCommitError(err error) error {
	if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
		return fmt.Errorf("%w\nTo get the outcome, run with the same --store: ledger resolve %s", err, unknown.Token)
	}
	return fmt.Errorf("%w; nothing was changed", err)
}

func writeCommit(output io.Writer, commit ledger.Commit, operations []operation, printsJSON bool) error {
	record := struct {
		Committed bool `json:"committed"`
		versionFields
		Replay   bool        `json:"replay,omitempty"`
		Appended []keyFields `json:"appended,omitempty"`
	}{Committed: commit.Timestamp != 0, versionFields: newVersionFields(commit.Timestamp, commit.TransactionID), Replay: commit.IsReplay}
	text := fmt.Sprintf("committed at timestamp %d, transaction %s\n", commit.Timestamp, commit.TransactionID)
	if !record.Committed {
		text = "not committed, and it never will be\n"
	} else if commit.IsReplay {
		text = "already " + text
	}
	for _, write := range operations {
		if write.kind == operationAppend && write.target == nil {
			key := commit.GetAppendKey(write.key, len(record.Appended))
			record.Appended = append(record.Appended, newKeyFields(key))
			text += "appended " + formatBytes(key) + "\n"
		}
	}
	signal.Ignore(syscall.SIGPIPE) // A closed pipe would end the process without a message.
	var err error
	if printsJSON {
		err = jsonl.NewEncoder(output).Encode(record)
	} else {
		_, err = io.WriteString(output, text)
	}
	if err != nil {
		return fmt.Errorf("%sOnly the output of this result has failed: %w", text, err)
	}
	return nil
}

// newValueCommand completes a command with the operands KEY and VALUE, whose operation is a copy of template.
func newValueCommand(command *cobra.Command, keyName string, template *operation) *cobra.Command {
	var valuePath string
	addValueFileFlag(command, &valuePath)
	command.Args = func(command *cobra.Command, operands []string) error {
		if valuePath != "" {
			return requireOperands(keyName)(command, operands)
		}
		return requireOperands(keyName, "VALUE")(command, operands)
	}
	return newWriteCommand(command, func(command *cobra.Command, operands []string) ([]operation, error) {
		write := *template
		if write.key = operands[0]; valuePath == "" {
			write.value = operands[1]
			return validateOperands(write)
		}
		var err error
		if write.value, err = readValueFile(command, valuePath); err != nil {
			return nil, err
		}
		return validateOperands(write)
	})
}

func addValueFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "value-file", "", "read the exact bytes of the value from `FILE`, or from standard input if it is -")
}

func readValueFile(command *cobra.Command, path string) (string, error) {
	value, err := readInput(command, path, func(input io.Reader) ([]byte, error) {
		return io.ReadAll(io.LimitReader(input, ledger.MaxValueSize+1))
	})
	return string(value), err
}

func validateOperands(write operation) ([]operation, error) {
	if err := write.validateFields(); err != nil {
		return nil, usageError{err}
	}
	return []operation{write}, nil
}

// readInput calls read with the file at path, or with standard input if path is "-".
// A signal ends the wait, although it cannot interrupt a read of standard input.
func readInput[T any](command *cobra.Command, path string, read func(io.Reader) (T, error)) (empty T, err error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return empty, err
		}
		defer file.Close()
		input = file
	} else if isTerminalFile(input) {
		command.PrintErrln("Reading standard input; end it with Ctrl-D.")
	}
	var result T
	finished := make(chan error, 1)
	go func() {
		var readErr error
		result, readErr = read(input)
		finished <- readErr
	}()
	select {
	case err = <-finished:
		return result, err
	case <-command.Context().Done():
		return empty, context.Cause(command.Context())
	}
}

func newPutCommand() *cobra.Command {
	template := newOperation(operationPut)
	command := newValueCommand(&cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Set the value of a key",
		Example: `  ledger put org/acme/plan gold
  ledger put org/acme/plan platinum --expected gold
  ledger put org/acme/logo --value-file logo.png`,
	}, "KEY", &template)
	command.Flags().Func("expected", "fail unless the key has this `VALUE`", func(expected string) error {
		template.kind, template.expected = operationCompareAndSet, expected
		return nil
	})
	return command
}

func newInsertCommand() *cobra.Command {
	return newValueCommand(&cobra.Command{
		Use:     "insert KEY VALUE",
		Short:   "Set the value of a key; fail if it has one",
		Example: "  ledger insert slug/production acme",
	}, "KEY", new(newOperation(operationInsert)))
}

func newAppendCommand() *cobra.Command {
	return newValueCommand(&cobra.Command{
		Use:     "append PREFIX VALUE",
		Short:   "Store a value under a new key that sorts in commit order",
		Example: "  ledger append org/acme/audit/ 'plan changed to gold'",
	}, "PREFIX", new(newOperation(operationAppend)))
}

func newDeleteCommand() *cobra.Command {
	return newWriteCommand(&cobra.Command{
		Use:     "delete KEY",
		Short:   "Delete the value of a key; its history stays",
		Example: "  ledger delete slug/production",
		Args:    requireOperands("KEY"),
	}, func(_ *cobra.Command, operands []string) ([]operation, error) {
		return validateOperands(operation{kind: operationDelete, key: operands[0]})
	})
}

func newAddCommand() *cobra.Command {
	write := newOperation(operationAdd)
	command := newWriteCommand(&cobra.Command{
		Use:   "add KEY DELTA",
		Short: "Add to the integer at a key, which is 0 if absent",
		Example: `  ledger add org/acme/credits 100
  ledger add org/acme/credits -5 --min 0`,
		Args: requireOperands("KEY", "DELTA"),
	}, func(_ *cobra.Command, operands []string) (_ []operation, err error) {
		write.key = operands[0]
		if write.delta, err = parseDelta(operands[1]); err != nil {
			return nil, err
		}
		return validateOperands(write)
	})
	addBoundFlags(command, &write)
	return command
}

func addBoundFlags(command *cobra.Command, write *operation) {
	addBoundFlag := func(name, usage string, bound *int64) {
		command.Flags().Func(name, usage, func(text string) (err error) {
			*bound, err = strconv.ParseInt(text, 10, 64)
			return errors.Unwrap(err)
		})
	}
	addBoundFlag("min", "fail if the sum is below `N`", &write.minimum)
	addBoundFlag("max", "fail if the sum is above `N`", &write.maximum)
}

func newCommitCommand() *cobra.Command {
	return newCommitFileCommand(readOperations, &cobra.Command{
		Use:   "commit [FILE]",
		Short: "Commit the operations in a JSON Lines file as one transaction",
		Long: `Commit the operations in FILE, or on standard input, as one transaction: all of them
take effect, or none. Each line is one of:

  {"op":"put","key":"k","value":"v"}
  {"op":"insert","key":"k","value":"v"}
  {"op":"compare-and-set","key":"k","expected":"v","value":"w"}
  {"op":"append","key":"prefix/","value":"v"}
  {"op":"add","key":"k","delta":-5,"min":0,"max":100}     (min and max are optional)
  {"op":"delete","key":"k"}

For bytes that are not UTF-8, use key_base64, value_base64 and expected_base64.`,
		Example: `  ledger commit < operations.jsonl
  ledger commit operations.jsonl --idempotency-key deploy-42 --json`,
	})
}

// newCommitFileCommand completes a command that commits the result of readFile.
func newCommitFileCommand(readFile func(io.Reader) ([]operation, error), command *cobra.Command) *cobra.Command {
	command.Args, command.ValidArgsFunction = cobra.MaximumNArgs(1), cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	return newWriteCommand(command, func(command *cobra.Command, operands []string) ([]operation, error) {
		path := "-"
		if len(operands) > 0 {
			path = operands[0]
		}
		operations, err := readInput(command, path, readFile)
		if err != nil {
			return nil, explainCommitError(err)
		}
		return operations, nil
	})
}

func newResolveCommand() *cobra.Command {
	var printsJSON bool
	return newDataCommand(&cobra.Command{
		Use:   "resolve TOKEN",
		Short: "Get the final outcome of a commit whose outcome was unknown",
		Long: `Print whether the transaction of an unknown-outcome error committed. A transaction that
is still pending is aborted, so the answer is final. The exit status is 0 for either answer.`,
		Example: `  ledger resolve "$TOKEN" --json`,
		Args:    requireOperands("TOKEN"),
		RunE: func(command *cobra.Command, operands []string) error {
			token := strings.TrimSpace(operands[0])
			err := runReadCommand(command, func(db *ledger.DB) error {
				commit, _, err := db.ResolveToken(command.Context(), token)
				if err != nil {
					return err
				}
				return writeCommit(command.OutOrStdout(), commit, nil, printsJSON)
			})
			if errors.Is(err, ledger.ErrRetryable) { // It describes the opening of the database, and not the commit.
				return &ledger.UnknownOutcomeError{Token: token, Err: err}
			}
			return err
		},
	}, &printsJSON)
}
