package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func newTableCountCommand() *cobra.Command {
	var indexName string
	var asOf timestampFlag
	command := newCollectionCommand(&cobra.Command{
		Use:   "count NAME [PREFIX...]",
		Short: "Count the records or events whose key starts with PREFIX, without loading them",
		Example: `  ledger table count orgs/members acme
  ledger table count orgs/members --index role owner`,
	}, new(bool), nil, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, elements []string) error {
		source, prefix, err := selectRecords(command, db, collection, indexName, elements, asOf.getReadOptions())
		if err != nil {
			return err
		}
		count, err := source.CountRange(command.Context(), db, table.Query{Prefix: prefix}, asOf.getReadOptions()...)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), count)
		}
		return err
	})
	command.Flags().StringVar(&indexName, "index", "", "count the entries of `INDEX`; PREFIX then selects its values")
	command.Flag("json").Usage = "no effect: the count is a JSON number"
	addAsOfFlag(command, &asOf)
	return command
}

func newTableTotalsCommand() *cobra.Command {
	var printsJSON bool
	var query table.Query
	var asOf timestampFlag
	command := newCollectionCommand(&cobra.Command{
		Use:     "totals NAME AGGREGATE [PREFIX...]",
		Short:   "List the totals of a declared count or sum, for the values that start with PREFIX",
		Long:    "List the totals of a declared count or sum, for the values that start with PREFIX.\nA value whose total is 0 is not listed.",
		Example: "  ledger table totals orgs/members count acme",
	}, &printsJSON, []string{"AGGREGATE"}, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, operands []string) error {
		aggregate, err := collection.GetAggregate(operands[0])
		if errors.Is(err, ledger.ErrNotFound) {
			return fmt.Errorf(`%s %q has no count or sum %q; "ledger table list" shows them`, collection.Info.Kind, collection.Info.Name, operands[0])
		}
		if query.Prefix, err = parsePrefix(operands[1:], aggregate.Info.GetValueTypes()); err != nil {
			return err
		}
		totals := iteratePage(aggregate.LoadTotals(command.Context(), db, query, asOf.getReadOptions()...))
		if printsJSON {
			return writeJSONLines(command.OutOrStdout(), totals, func(total table.Total[tuple.Tuple]) totalFields {
				return totalFields{tupletext.ConvertToJSON(total.Value), total.Amount, total.Position}
			})
		}
		return writeRows(command.OutOrStdout(), totals, "VALUE\tTOTAL", func(total table.Total[tuple.Tuple]) string {
			return fmt.Sprintf("%s\t%d", formatKey(total.Value), total.Amount)
		})
	})
	command.Flag("json").Usage = "print JSON Lines"
	command.Flags().IntVar(&query.Limit, "limit", 0, "list at most `N` totals (default all, up to 10,000)")
	command.Flags().StringVar((*string)(&query.After), "after", "", "continue after the total with this `POSITION`, which --json prints")
	addAsOfFlag(command, &asOf)
	return command
}

type totalFields struct {
	Value    []any          `json:"value"`
	Total    int64          `json:"total"`
	Position table.Position `json:"position"`
}
