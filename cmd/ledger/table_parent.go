package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// parentOperand is one parent of a group.
type parentOperand struct {
	db        *ledger.DB
	group     *table.Group[tuple.Tuple]
	groupName string
	key       tuple.Tuple
}

func (p parentOperand) String() string { return formatKey(p.key) + " in " + p.groupName }

// newParentCommand completes a command whose operands are a group and the elements of a parent.
func newParentCommand(command *cobra.Command, run func(*cobra.Command, parentOperand) error) *cobra.Command {
	command.GroupID, command.Args, command.ValidArgsFunction = dataGroupID, cobra.MinimumNArgs(2), cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, operands []string) error {
		return runWithDatabase(command, func(db *ledger.DB) error {
			group, err := table.OpenGroup(command.Context(), db, operands[0])
			if errors.Is(err, ledger.ErrNotFound) {
				return fmt.Errorf(`the database has no group named %q; "ledger table list" shows each name as GROUP/NAME`, operands[0])
			}
			if err != nil {
				return err
			}
			key, err := parseKey(operands[1:], group.GetParentTypes())
			if err != nil {
				return err
			}
			return run(command, parentOperand{db, group, operands[0], key})
		}, ledger.WithoutCreate())
	}
	return command
}

// describeRecords counts the records of p in the collections that "ledger table list" shows.
func (p parentOperand) describeRecords(ctx context.Context) (string, error) {
	inventory, err := table.ListCollections(ctx, p.db, table.InventoryOptions{})
	var counts []string
	for _, info := range inventory.Collections {
		if strings.HasPrefix(info.Name, p.groupName+"/") {
			count, err := countMatches(table.NewUntypedCollection(info).ScanRecords(ctx, p.db, table.Query{Prefix: p.key}), recordExists)
			if err != nil {
				return "", err
			}
			counts = append(counts, formatCount(count, "record")+" of "+info.Name)
		}
	}
	return cmp.Or(strings.Join(counts, ", "), "no current record"), err
}

func newTableEraseParentCommand() *cobra.Command {
	command := newParentCommand(&cobra.Command{
		Use:     "erase-parent GROUP PARENT...",
		Short:   "Destroy everything that one parent of a group has",
		Long:    "Delete the records, index entries, events and counters of one parent, and destroy all their versions.\n\n" + erasureNotes,
		Example: "  ledger table erase-parent orgs acme",
	}, func(command *cobra.Command, parent parentOperand) error {
		return erasure{func() (string, error) {
			counts, err := parent.describeRecords(command.Context())
			return fmt.Sprintf("everything of %v, with all history, including %s", parent, counts), err
		}, func() error { return parent.group.EraseParent(command.Context(), parent.db, parent.key) }}.confirmAndErase(command)
	})
	addConfirmationFlag(command)
	return command
}
