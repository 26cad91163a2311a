package main

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

// runReadCommand creates no database, and reports an invalid argument as wrong usage.
func runReadCommand(command *cobra.Command, run func(db *ledger.DB) error) error {
	err := runWithDatabase(command, run, ledger.WithoutCreate())
	if errors.Is(err, ledger.ErrInvalidArgument) {
		return usageError{err}
	}
	return err
}

func newGetCommand() *cobra.Command {
	var printsJSON, omitsNewline bool
	var asOf timestampFlag
	command := newDataCommand(&cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long: `Print the value of a key and a newline. A file or pipe receives the exact bytes;
in a terminal, control characters are escaped. The exit status is 1 if the key has no value.`,
		Example: `  ledger get org/acme/plan
  ledger get org/acme/plan --as-of 2026-12-31T09:30:00Z --json
  ledger get org/acme/logo --no-newline > logo.png`,
		Args: requireOperands("KEY"),
		RunE: func(command *cobra.Command, operands []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				entry, err := db.GetEntry(command.Context(), operands[0], asOf.getReadOptions()...)
				if err != nil {
					return err
				}
				if printsJSON {
					return jsonl.NewEncoder(command.OutOrStdout()).Encode(newEntryFields(entry))
				}
				return writeValue(command.OutOrStdout(), string(entry.Value), omitsNewline)
			})
		},
	}, &printsJSON)
	addAsOfFlag(command, &asOf)
	addNewlineFlag(command, &omitsNewline)
	return command
}

func addNewlineFlag(command *cobra.Command, omitsNewline *bool) {
	command.Flags().BoolVarP(omitsNewline, "no-newline", "n", false, "do not add a newline to the value")
	command.MarkFlagsMutuallyExclusive("json", "no-newline")
}

func newListCommand() *cobra.Command {
	var printsJSON bool
	var query ledger.Query
	var asOf timestampFlag
	command := newDataCommand(&cobra.Command{
		Use:   "list",
		Short: "List keys and values in key order, from one snapshot",
		Example: `  ledger list --prefix org/acme/
  ledger list --prefix org/acme/audit/ --reverse --limit 20
  ledger list --start org/a --end org/n --json`,
		Args: func(_ *cobra.Command, operands []string) error {
			if len(operands) > 0 {
				return fmt.Errorf("unexpected argument %q; use --prefix to select keys", operands[0])
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				entryCount := 0
				entries := countItems(listEntries(command.Context(), db, query, asOf.getReadOptions()), &entryCount)
				var err error
				if printsJSON {
					err = writeJSONLines(command.OutOrStdout(), entries, newEntryFields)
				} else {
					err = writeRows(command.OutOrStdout(), entries, "KEY\tVALUE", func(entry ledger.Entry) string {
						return formatBytes(entry.Key) + "\t" + formatValue(entry.Value, entry.Exists, entry.Removal)
					})
				}
				if err != nil || entryCount > 0 {
					return err
				}
				return explainEmptyList(command, db)
			})
		},
	}, &printsJSON)
	command.Flags().StringVar(&query.Prefix, "prefix", "", "list keys that start with `PREFIX`")
	command.Flags().StringVar(&query.Start, "start", "", "list keys at or above `KEY`")
	command.Flags().StringVar(&query.End, "end", "", "list keys below `KEY`")
	command.Flags().StringVar(&query.After, "after", "", "continue after `KEY`, the last key of the previous page")
	command.Flags().BoolVar(&query.Reverse, "reverse", false, "list in descending order")
	command.Flags().IntVar(&query.Limit, "limit", 0, "list at most `N` entries (default all)")
	addAsOfFlag(command, &asOf)
	return command
}

// listEntries reads a query that fits a page with GetRange, which reads only the
// partitions of that page. A scan first reads every partition of the query.
func listEntries(ctx context.Context, db *ledger.DB, query ledger.Query, options []ledger.ReadOption) iter.Seq2[ledger.Entry, error] {
	if query.Limit == 0 || query.Limit > ledger.MaxPageSize {
		return db.ScanEntries(ctx, query, options...)
	}
	return iteratePage(db.GetRange(ctx, query, options...))
}

// iteratePage yields err or, if that is nil, items.
func iteratePage[Item any](items []Item, err error) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if err != nil {
			yield(*new(Item), err)
			return
		}
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// countItems yields items, and adds 1 to count for each.
func countItems[Item any](items iter.Seq2[Item, error], count *int) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		items(func(item Item, err error) bool {
			*count++
			return yield(item, err)
		})
	}
}

func newHistoryCommand() *cobra.Command {
	var printsJSON bool
	var query ledger.HistoryQuery
	command := newDataCommand(&cobra.Command{
		Use:   "history KEY",
		Short: "List the versions of a key, oldest first",
		Example: `  ledger history org/acme/plan
  ledger history org/acme/plan --reverse --limit 5 --json`,
		Args: requireOperands("KEY"),
		RunE: func(command *cobra.Command, operands []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				versions := db.ScanHistory(command.Context(), operands[0], query)
				if printsJSON {
					return writeJSONLines(command.OutOrStdout(), versions, newEntryFields)
				}
				return writeRows(command.OutOrStdout(), versions, versionHeader+"\tVALUE", func(entry ledger.Entry) string {
					return formatVersion(entry.Timestamp, entry.TransactionID) + "\t" + formatValue(entry.Value, entry.Exists, entry.Removal)
				})
			})
		},
	}, &printsJSON)
	addHistoryFlags(command, &query)
	return command
}

func addHistoryFlags(command *cobra.Command, query *ledger.HistoryQuery) {
	command.Flags().Var((*timestampFlag)(&query.After), "after", "continue after this commit timestamp or RFC 3339 time")
	command.Flags().BoolVar(&query.Reverse, "reverse", false, "list the newest version first")
	command.Flags().IntVar(&query.Limit, "limit", 0, "list at most `N` versions (default all)")
}
