package main

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
)

// locateFlags says what the operands of the locate command are.
type locateFlags struct {
	namespace, groupName, collectionName string
	isPrefix                             bool
}

func newLocateCommand() *cobra.Command {
	var printsJSON bool
	var flags locateFlags
	command := &cobra.Command{
		Use:   "locate KEY...",
		Short: "Show the partitions of a key or a tenant, with their owners and replicas",
		Long: `Show the partitions of a key, a prefix, a tenant or a record, and the instances in peer mode
that serve them. The key need not exist. A tenant or a record has one argument for each
element of its key, as in "ledger table".`,
		Example: "  ledger locate org/acme/plan\n  ledger locate --prefix org/acme/\n  ledger locate --tenant orgs acme\n  ledger locate --table orgs/members acme ada",
		Args: func(command *cobra.Command, operands []string) error {
			if flags.groupName != "" || flags.collectionName != "" {
				return nil
			}
			return requireOperands("KEY")(command, operands)
		},
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, operands []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				locations := iteratePage(flags.locateOperands(command.Context(), db, operands))
				if printsJSON {
					return writeJSONLines(command.OutOrStdout(), locations, func(location admin.KeyLocation) admin.KeyLocation { return location })
				}
				return writeRows(command.OutOrStdout(), locations, "PARTITION\tOWNER\tREPLICAS\tSTART", func(location admin.KeyLocation) string {
					cells := []string{location.ID, cmp.Or(location.Owner, "-"), cmp.Or(strings.Join(location.Replicas, ","), "-"), location.StartText}
					return escapeControlCharacters(strings.Join(cells, "\t"))
				})
			})
		},
	}
	command.Flags().StringVar(&flags.namespace, "namespace", string(admin.NamespaceUser), "namespace of the key, as in the output of inspect")
	command.Flags().BoolVar(&flags.isPrefix, "prefix", false, "locate all keys that start with KEY")
	command.Flags().StringVar(&flags.groupName, "tenant", "", "locate all records of one parent in `GROUP`")
	command.Flags().StringVar(&flags.collectionName, "table", "", "locate the records of the table, log or counter `NAME` whose keys start with the arguments")
	command.Flags().BoolVar(&printsJSON, "json", false, "print one line of JSON for each partition")
	command.MarkFlagsMutuallyExclusive("tenant", "table", "prefix")
	command.MarkFlagsMutuallyExclusive("tenant", "table", "namespace")
	return command
}

func (f locateFlags) locateOperands(ctx context.Context, db *ledger.DB, operands []string) ([]admin.KeyLocation, error) {
	switch {
	case f.groupName != "" || f.collectionName != "":
		prefix, err := f.getTablePrefix(ctx, db, operands)
		if err != nil {
			return nil, err
		}
		return admin.LocatePrefix(ctx, db, admin.NamespaceTable, prefix)
	case f.isPrefix:
		return admin.LocatePrefix(ctx, db, admin.Namespace(f.namespace), operands[0])
	}
	location, err := admin.LocateKey(ctx, db, admin.Namespace(f.namespace), operands[0])
	return []admin.KeyLocation{location}, err
}

func (f locateFlags) getTablePrefix(ctx context.Context, db *ledger.DB, elements []string) (string, error) {
	if f.groupName != "" {
		parent, err := openParent(ctx, db, f.groupName, elements)
		if err != nil {
			return "", err
		}
		return parent.group.GetKeyPrefix(parent.key)
	}
	collection, err := openCollection(ctx, db, f.collectionName, "")
	if err != nil {
		return "", err
	}
	key, err := parsePrefix(elements, collection.Info.KeyTypes)
	if err != nil {
		return "", err
	}
	return collection.GetKeyPrefix(key)
}
