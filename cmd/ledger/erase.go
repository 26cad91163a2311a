package main

import (
	"bufio"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

const erasureNotes = `It shows what it will erase and asks, unless --yes is given. It returns once no stored object
holds the values, and cannot be undone. Other instances keep running. If it is interrupted, run it again.`

// erasure is what one command destroys.
type erasure struct {
	describe func() (string, error)
	erase    func() error
}

func addConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolP("yes", "y", false, "erase without asking")
}

func addKeepCurrentFlag(command *cobra.Command, keepsCurrent *bool) {
	command.Flags().BoolVar(keepsCurrent, "keep-current", false, "erase only the earlier values")
}

func (e erasure) confirmAndErase(command *cobra.Command) error {
	if isConfirmed, _ := command.Flags().GetBool("yes"); !isConfirmed {
		description, err := e.describe()
		if err != nil {
			return err
		}
		command.PrintErrf("This erases %s.\nIt cannot be undone. Type \"yes\" to continue: ", description)
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // Any other answer, or none, declines.
		if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return errors.New("nothing was erased; answer yes, or pass --yes")
		}
	}
	if err := e.erase(); err != nil {
		return fmt.Errorf("the erasure is incomplete: %w", err)
	}
	command.PrintErrln("Erased.")
	return nil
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
	command := &cobra.Command{
		Use:     "erase {KEY | --prefix PREFIX | --start KEY --end KEY}",
		GroupID: dataGroupID,
		Short:   "Destroy all values of a key or a range, history included",
		Long:    "Delete a key or a range, and destroy all its values.\n\n" + erasureNotes,
		Example: "  ledger erase org/acme/api-token --keep-current\n  ledger erase --prefix user/ada/ --yes",
		Args: func(command *cobra.Command, operands []string) error {
			if keys == (ledger.KeyRange{}) {
				return requireOperands("KEY")(command, operands)
			}
			if keepsCurrent || len(operands) > 0 {
				return errors.New("--prefix, --start and --end exclude KEY and --keep-current")
			}
			return nil
		},
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			ctx := command.Context()
			return runWithDatabase(command, func(db *ledger.DB) error {
				if len(operands) == 0 {
					return erasure{func() (string, error) {
						count, err := countMatches(db.ScanEntries(ctx, ledger.Query{Prefix: keys.Prefix, Start: keys.Start, End: keys.End}), entryExists)
						return formatCount(count, "current value") + ", and all earlier values and idempotency records in the range", err
					}, func() error { return db.EraseRange(ctx, keys) }}.confirmAndErase(command)
				}
				key, erase := operands[0], db.EraseKey
				if keepsCurrent {
					erase = db.EraseHistory
				}
				return erasure{func() (string, error) {
					values, err := describeValues(db.ScanHistory(ctx, key, ledger.HistoryQuery{}), entryExists, keepsCurrent)
					return values + " of " + formatBytes(key), err
				}, func() error { return erase(ctx, key) }}.confirmAndErase(command)
			}, ledger.WithoutCreate())
		},
	}
	addConfirmationFlag(command)
	addKeepCurrentFlag(command, &keepsCurrent)
	command.Flags().StringVar(&keys.Prefix, "prefix", "", "erase the keys that start with `PREFIX`")
	command.Flags().StringVar(&keys.Start, "start", "", "erase the keys from `KEY` on")
	command.Flags().StringVar(&keys.End, "end", "", "erase the keys below `KEY`")
	return command
}

func newTableEraseCommand() *cobra.Command {
	var keepsCurrent bool
	command := newCollectionCommand(&cobra.Command{
		Use:     "erase NAME KEY...",
		Short:   "Destroy all values of a record or counter, and its index entries",
		Long:    "Delete a record or counter, and destroy all its values and index entries.\n\n" + erasureNotes,
		Example: "  ledger table erase orgs/members acme ada",
	}, new(bool), nil, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, elements []string) error {
		key, err := parseKey(elements, collection.Info.KeyTypes)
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
		}, func() error { return erase(ctx, db, key) }}.confirmAndErase(command)
	})
	command.Flag("json").Hidden = true
	addConfirmationFlag(command)
	addKeepCurrentFlag(command, &keepsCurrent)
	return command
}

func newTableEraseParentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "erase-parent GROUP PARENT...",
		GroupID: dataGroupID,
		Short:   "Destroy everything that one parent of a group has",
		Long:    "Delete the records, index entries, events and counters of one parent, and destroy all their versions.\n\n" + erasureNotes,
		Example: "  ledger table erase-parent orgs acme",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, operands []string) error {
			return runWithDatabase(command, func(db *ledger.DB) error { return eraseParent(command, db, operands[0], operands[1:]) }, ledger.WithoutCreate())
		},
	}
	addConfirmationFlag(command)
	return command
}

func eraseParent(command *cobra.Command, db *ledger.DB, group string, elements []string) error {
	ctx := command.Context()
	inventory, err := table.ListCollections(ctx, db, table.InventoryOptions{})
	if err != nil {
		return err
	}
	members := slices.DeleteFunc(inventory.Collections, func(info table.CollectionInfo) bool { return !strings.HasPrefix(info.Name, group+"/") })
	if len(members) == 0 {
		return fmt.Errorf(`the database has no group named %q; "ledger table list" shows each name as GROUP/NAME`, group)
	}
	parent, err := parseKey(elements, members[0].KeyTypes[:members[0].ParentLength])
	if err != nil {
		return err
	}
	return erasure{func() (string, error) {
		counts := make([]string, len(members))
		for index, info := range members {
			count, err := countMatches(table.NewUntypedCollection(info).ScanRecords(ctx, db, table.Query{Prefix: parent}), recordExists)
			if err != nil {
				return "", err
			}
			counts[index] = formatCount(count, "record") + " of " + info.Name
		}
		return fmt.Sprintf("everything of %s in %s, with all history, including %s", formatKey(parent), group, strings.Join(counts, ", ")), nil
	}, func() error { return table.NewUntypedCollection(members[0]).EraseParent(ctx, db, parent) }}.confirmAndErase(command)
}
