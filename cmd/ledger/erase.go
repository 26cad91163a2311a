package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

const erasureNotes = `It shows what it will erase and asks, unless --yes is given. It returns once no stored object
holds the values, and cannot be undone. Other instances keep running. If it is interrupted,
run it again with the same --job.`

// erasure is what one command destroys.
type erasure struct {
	describe func() (string, error)
	erase    func(context.Context) error
}

func addConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
}

func addKeepCurrentFlag(command *cobra.Command, keepsCurrent *bool) {
	command.Flags().BoolVar(keepsCurrent, "keep-current", false, "erase only the earlier values")
}

// requireConfirmation prints the result of describe and asks, unless --yes is given. participle names the action in the error.
func requireConfirmation(command *cobra.Command, participle string, describe func() (string, error)) error {
	if isConfirmed, _ := command.Flags().GetBool("yes"); isConfirmed {
		return nil
	}
	description, err := describe()
	if err != nil {
		return err
	}
	command.PrintErrf("%s Type \"yes\" to continue: ", description)
	answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // Any other answer, or none, declines.
	if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		return fmt.Errorf("nothing was %s; answer yes, or pass --yes", participle)
	}
	return nil
}

func (e erasure) confirmAndErase(command *cobra.Command) error {
	err := requireConfirmation(command, "erased", func() (string, error) {
		description, err := e.describe()
		return "This erases " + description + ".\nIt cannot be undone.", err
	})
	if err != nil {
		return err
	}
	if err := e.erase(command.Context()); err != nil {
		return explainRemovalError("erasure", err)
	}
	command.PrintErrln("Erased.")
	return nil
}

// explainRemovalError says how to continue, unless a repetition would get err too.
func explainRemovalError(noun string, err error) error {
	for _, final := range []error{ledger.ErrVersionedBucket, ledger.ErrConcurrentWrite, ledger.ErrInvalidArgument, ledger.ErrUpgradePending, ledger.ErrJobCanceled} {
		if errors.Is(err, final) {
			return err
		}
	}
	return fmt.Errorf("the %s is incomplete; repeat it with the same --job: %w", noun, err)
}

func countMatches[Item any](items iter.Seq2[Item, error], isCounted func(Item) bool) (count int64, err error) {
	for item, err := range items {
		if err != nil {
			return 0, err
		}
		if isCounted(item) {
			count++
		}
	}
	return count, nil
}

// describeValues counts the values in history, which is oldest first.
func describeValues[Item any](history iter.Seq2[Item, error], hasValue func(Item) bool, keepsCurrent bool) (string, error) {
	hasCurrent := false
	count, err := countMatches(history, func(item Item) bool {
		hasCurrent = hasValue(item)
		return hasCurrent
	})
	if hasCurrent {
		count--
	}
	description := formatCount(count, "earlier value")
	if hasCurrent && !keepsCurrent {
		description = "the current value and " + description
	}
	return description, err
}

func entryExists(entry ledger.Entry) bool          { return entry.Exists }
func recordExists(record table.UntypedRecord) bool { return record.Exists }

func newEraseCommand() *cobra.Command {
	var keepsCurrent bool
	var keys ledger.KeyRange
	var idempotencyKey string
	command := &cobra.Command{
		Use:     "erase {KEY | --prefix PREFIX | --start KEY --end KEY | --idempotency-key KEY}",
		GroupID: dataGroupID,
		Short:   "Destroy all values of a key or a range, history included",
		Long:    "Delete a key or a range, and destroy all its values.\n\n" + erasureNotes,
		Example: "  ledger erase org/acme/api-token --keep-current --job ticket-4711\n  ledger erase --prefix user/ada/ --job ticket-4712 --yes",
		Args: func(command *cobra.Command, operands []string) error {
			for _, name := range []string{"prefix", "start", "end"} {
				if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
					return fmt.Errorf("--%s is empty", name)
				}
			}
			if keys.Prefix == "" && (keys.Start == "") != (keys.End == "") {
				return errors.New("a range needs --prefix, or both --start and --end")
			}
			if idempotencyKey != "" && keys != (ledger.KeyRange{}) {
				return errors.New("--idempotency-key excludes --prefix, --start and --end")
			}
			if idempotencyKey == "" && keys == (ledger.KeyRange{}) {
				return requireOperands("KEY")(command, operands)
			}
			if keepsCurrent || len(operands) > 0 {
				return errors.New("--idempotency-key, --prefix, --start and --end exclude KEY and --keep-current")
			}
			return nil
		},
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			ctx := command.Context()
			return runWithDatabase(command, func(db *ledger.DB) error {
				if idempotencyKey != "" {
					return erasure{func() (string, error) {
						return "the result of the call with idempotency key " + formatBytes(idempotencyKey) + ", which commits again if it is repeated", nil
					}, func(ctx context.Context) error {
						return db.EraseIdempotencyRecord(ctx, ledger.WithIdempotencyKey(idempotencyKey), getJobOption(command))
					}}.confirmAndErase(command)
				}
				if len(operands) == 0 {
					return erasure{func() (string, error) {
						count, err := countMatches(db.ScanEntries(ctx, ledger.Query{Prefix: keys.Prefix, Start: keys.Start, End: keys.End}), entryExists)
						return formatCount(count, "current value") + ", and all earlier values and idempotency records in the range", err
					}, func(ctx context.Context) error { return db.EraseRange(ctx, keys, getJobOption(command)) }}.confirmAndErase(command)
				}
				key, erase := operands[0], db.EraseKey
				if keepsCurrent {
					erase = db.EraseHistory
				}
				return erasure{func() (string, error) {
					values, err := describeValues(db.ScanHistory(ctx, key, ledger.HistoryQuery{}), entryExists, keepsCurrent)
					return values + " of " + formatBytes(key), err
				}, func(ctx context.Context) error { return erase(ctx, key, getJobOption(command)) }}.confirmAndErase(command)
			}, ledger.WithoutCreate())
		},
	}
	addConfirmationFlag(command)
	addRequiredJobFlag(command)
	addKeepCurrentFlag(command, &keepsCurrent)
	command.Flags().StringVar(&keys.Prefix, "prefix", "", "erase the keys that start with `PREFIX`")
	command.Flags().StringVar(&keys.Start, "start", "", "erase the keys from `KEY` on")
	command.Flags().StringVar(&keys.End, "end", "", "erase the keys below `KEY`")
	command.Flags().StringVar(&idempotencyKey, idempotencyFlagName, "", "erase the idempotency record of `KEY`, which has no prefix or parent")
	return command
}

func newTableEraseCommand() *cobra.Command {
	var keepsCurrent bool
	var positions []string
	command := newCollectionCommand(&cobra.Command{
		Use:     "erase NAME KEY...",
		Short:   "Destroy a record with its index entries, a counter, or events",
		Long:    "Delete a record or counter, and destroy all its values and index entries. In a log, KEY is a\nstream: all its events are destroyed. To destroy single events, give --position instead of KEY.\n\n" + erasureNotes,
		Example: "  ledger table erase orgs/members acme ada --job ticket-4711",
	}, new(bool), nil, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, elements []string) error {
		switch isLog := collection.Info.Kind == table.KindLog; {
		case isLog && keepsCurrent || !isLog && len(positions) > 0:
			return newUsageError("%q is a %s; --position is only for logs, and --keep-current is not", collection.Info.Name, collection.Info.Kind)
		case isLog:
			return eraseEvents(command, db, collection, elements, positions)
		}
		key, err := parseStoredKey(command, db, collection, elements)
		if err != nil {
			return err
		}
		ctx, erase := command.Context(), collection.EraseRecord
		if keepsCurrent {
			erase = collection.EraseHistory
		}
		return erasure{func() (string, error) {
			values, err := describeValues(collection.ScanHistory(ctx, db, key, ledger.HistoryQuery{}), recordExists, keepsCurrent)
			return fmt.Sprintf("%s of %s in %s, with their index entries", values, formatKey(key), collection.Info.Name), err
		}, func(ctx context.Context) error { return erase(ctx, db, key, getJobOption(command)) }}.confirmAndErase(command)
	})
	command.Flag("json").Hidden = true
	command.Flags().StringArrayVar(&positions, "position", nil, "erase only the event with this `POSITION`, which scan --json prints; repeatable")
	addConfirmationFlag(command)
	addRequiredJobFlag(command)
	addKeepCurrentFlag(command, &keepsCurrent)
	return command
}

// eraseEvents erases the events at positions or, if there are none, the stream with elements.
func eraseEvents(command *cobra.Command, db *ledger.DB, log *table.UntypedCollection, elements, positions []string) error {
	ctx, selected := command.Context(), make([]table.Position, len(positions))
	for index, position := range positions {
		selected[index] = table.Position(position)
	}
	if len(selected) > 0 && len(elements) > 0 {
		return newUsageError("--position excludes KEY")
	}
	if len(selected) > 0 {
		return erasure{func() (string, error) {
			return formatCount(len(selected), "event") + " of " + log.Info.Name, nil
		}, func(ctx context.Context) error { return log.EraseEvents(ctx, db, selected, getJobOption(command)) }}.confirmAndErase(command)
	}
	stream, err := parseStoredKey(command, db, log, elements)
	if err != nil {
		return err
	}
	return erasure{func() (string, error) {
		count, err := countMatches(log.ScanRecords(ctx, db, table.Query{Prefix: stream}), recordExists)
		return fmt.Sprintf("the stream %s of %s, which has %s", formatKey(stream), log.Info.Name, formatCount(count, "event")), err
	}, func(ctx context.Context) error { return log.EraseStream(ctx, db, stream, getJobOption(command)) }}.confirmAndErase(command)
}
