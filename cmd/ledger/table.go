package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func newTableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "table",
		GroupID: dataGroupID,
		Short:   "Read and write tables, logs and counters, and manage tenants, from the stored schema",
		Long: `Read and write the tables, logs and counters of package table, without their Go types.

A key or an index value is one argument for each element. Bytes are hexadecimal, and a
time is in RFC 3339. A string that starts with a double quote is a Go string literal.`,
		Example: `  ledger table list
  ledger table get orgs/members acme ada
  ledger table lookup orgs/members email ada@acme.test`,
	}
	command.AddGroup(&cobra.Group{ID: dataGroupID, Title: "Commands:"})
	command.AddCommand(newTableListCommand(), newTableGetCommand(), newTableScanCommand(), newTableLookupCommand(), newTableHistoryCommand(), newTableExportCommand())
	command.AddCommand(newTableCountCommand(), newTableTotalsCommand())
	command.AddCommand(listTableWriteCommands()...)
	command.AddCommand(newTableEraseCommand(), newTableEraseParentCommand(), newTableDropIndexCommand())
	command.AddCommand(newTableBuildIndexCommand(), newTableVerifyCommand())
	command.AddCommand(newTableExportParentCommand(), newTableImportParentCommand(), newTableRestoreParentCommand(), newTableDeleteParentCommand())
	return command
}

// newCollectionCommand completes a command whose operands are a collection's name, those called names, and the elements
// of a tuple. run receives the operands after the collection's name.
func newCollectionCommand(command *cobra.Command, printsJSON *bool, names []string, run func(*cobra.Command, *ledger.DB, *table.UntypedCollection, []string) error) *cobra.Command {
	names = slices.Concat([]string{"NAME"}, names)
	kind := command.Flags().String("kind", "", "select the `KIND` table, log or counter, if several have NAME")
	command.Args = func(command *cobra.Command, operands []string) error {
		return requireOperands(names...)(command, operands[:min(len(operands), len(names))])
	}
	command.RunE = func(command *cobra.Command, operands []string) error {
		return runReadCommand(command, func(db *ledger.DB) error {
			collection, err := openCollection(command.Context(), db, operands[0], table.Kind(*kind))
			if err != nil {
				return err
			}
			return run(command, db, collection, operands[1:])
		})
	}
	newDataCommand(command, printsJSON).Flag("json").Usage = "print JSON Lines; a value that is not compact JSON goes to value_text or value_base64"
	return command
}

func openCollection(ctx context.Context, db *ledger.DB, name string, kind table.Kind) (*table.UntypedCollection, error) {
	collection, err := table.OpenCollection(ctx, db, name, kind)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, fmt.Errorf(`the database has no %s named %q; "ledger table list" shows the names`, cmp.Or(kind, "table, log or counter"), name)
	}
	return collection, err
}

func getIndex(collection *table.UntypedCollection, name string) (*table.UntypedIndex, error) {
	index, err := collection.GetIndex(name)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, fmt.Errorf(`%s %q has no index %q; "ledger table list" shows the indexes`, collection.Info.Kind, collection.Info.Name, name)
	}
	return index, err
}

func newTableListCommand() *cobra.Command {
	var printsJSON bool
	var options table.InventoryOptions
	command := newDataCommand(&cobra.Command{
		Use:   "list",
		Short: "List the tables, indexes, logs and counters, with their key types",
		Args: func(_ *cobra.Command, operands []string) error {
			if len(operands) > 0 {
				return fmt.Errorf(`unexpected argument %q; "ledger table scan" lists records`, operands[0])
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			return runReadCommand(command, func(db *ledger.DB) error {
				inventory, err := table.ListCollections(command.Context(), db, options)
				switch {
				case err != nil:
					return err
				case inventory.IsPartial:
					command.PrintErrln("Logs and counters are from the first parents of each group; --all-parents searches the others too.")
				case len(inventory.Collections) == 0:
					command.PrintErrln("The database has no table, log or counter.")
					return nil
				}
				return writeCollections(command.OutOrStdout(), inventory.Collections, printsJSON)
			})
		},
	}, &printsJSON)
	command.Flag("json").Usage = "print JSON Lines"
	command.Flags().BoolVar(&options.AllParents, "all-parents", false, "search every parent of each group for logs and counters")
	return command
}

func newTableGetCommand() *cobra.Command {
	var printsJSON, omitsNewline bool
	var asOf timestampFlag
	command := newCollectionCommand(&cobra.Command{
		Use:     "get NAME KEY...",
		Short:   "Print the value of a record or counter",
		Example: "  ledger table get orgs/members acme ada --as-of 2026-12-31T09:30:00Z",
	}, &printsJSON, nil, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, elements []string) error {
		key, err := parseStoredKey(command, db, collection, elements)
		if err != nil {
			return err
		}
		record, err := collection.LoadRecord(command.Context(), db, key, asOf.getReadOptions()...)
		if err != nil {
			return err
		}
		if printsJSON {
			return jsonl.NewEncoder(command.OutOrStdout()).Encode(newRecordFields(record))
		}
		return writeValue(command.OutOrStdout(), string(record.Value), omitsNewline)
	})
	addAsOfFlag(command, &asOf)
	addNewlineFlag(command, &omitsNewline)
	return command
}

// recordSource is the listings that a collection and an index have in common.
type recordSource interface {
	CountRange(context.Context, *ledger.DB, table.Query, ...ledger.ReadOption) (int64, error)
	LoadRange(context.Context, *ledger.DB, table.Query, ...ledger.ReadOption) ([]table.UntypedRecord, error)
	ScanRecords(context.Context, *ledger.DB, table.Query, ...ledger.ReadOption) iter.Seq2[table.UntypedRecord, error]
}

// selectRecords returns collection or, if indexName is set, its index, with elements as a prefix of that.
func selectRecords(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, indexName string, elements []string, options []ledger.ReadOption) (recordSource, tuple.Tuple, error) {
	source, types := recordSource(collection), collection.Info.KeyTypes
	if indexName != "" {
		index, err := getIndex(collection, indexName)
		if err != nil {
			return nil, nil, err
		}
		source, types = index, index.Info.GetValueTypes()
	}
	prefix, err := parsePrefix(elements, types)
	if err != nil {
		return nil, nil, err
	}
	return source, prefix, resolveFloats(command, db, source, prefix, options...)
}

// listRecords chooses between a page and a scan as listEntries does.
func listRecords(ctx context.Context, db *ledger.DB, source recordSource, query table.Query, options []ledger.ReadOption) iter.Seq2[table.UntypedRecord, error] {
	if query.Limit == 0 || query.Limit > ledger.MaxPageSize {
		return source.ScanRecords(ctx, db, query, options...)
	}
	return iteratePage(source.LoadRange(ctx, db, query, options...))
}

func newTableScanCommand() *cobra.Command {
	var printsJSON bool
	var indexName string
	var query table.Query
	var asOf timestampFlag
	command := newCollectionCommand(&cobra.Command{
		Use:   "scan NAME [PREFIX...]",
		Short: "List the records or events whose key starts with PREFIX, from one snapshot",
		Example: `  ledger table scan orgs/members acme --limit 20
  ledger table scan orgs/members --index email --json
  ledger table scan orgs/audit acme --since 2026-12-31T09:00:00Z --until 2026-12-31T10:00:00Z`,
	}, &printsJSON, nil, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, elements []string) (err error) {
		var source recordSource
		if source, query.Prefix, err = selectRecords(command, db, collection, indexName, elements, asOf.getReadOptions()); err != nil {
			return err
		}
		return writeRecords(command.OutOrStdout(), listRecords(command.Context(), db, source, query, asOf.getReadOptions()), collection.Info.Kind, printsJSON)
	})
	flags := command.Flags()
	flags.StringVar(&indexName, "index", "", "list in the order of `INDEX`; PREFIX then selects its values")
	flags.Var((*timeFlag)(&query.Since), "since", "list a log's events from this RFC 3339 time or commit timestamp, or a duration ago such as 15m")
	flags.Var((*timeFlag)(&query.Until), "until", "list a log's events before this time, in the forms of --since")
	flags.StringVar((*string)(&query.After), "after", "", "continue after the record with this `POSITION`, which --json prints")
	flags.BoolVar(&query.Reverse, "reverse", false, "list in descending order")
	flags.IntVar(&query.Limit, "limit", 0, "list at most `N` records (default all)")
	addAsOfFlag(command, &asOf)
	return command
}

func newTableLookupCommand() *cobra.Command {
	var printsJSON bool
	var query table.Query
	var asOf timestampFlag
	command := newCollectionCommand(&cobra.Command{
		Use:     "lookup NAME INDEX VALUE...",
		Short:   "List the records that have a value in an index",
		Long:    "List the records that have a value in an index. A declared index applies its transforms to\nVALUE. For a function index, VALUE is the result of the function.\nThe exit status is 1 if no record has it.",
		Example: "  ledger table lookup orgs/members email ada@acme.test",
	}, &printsJSON, []string{"INDEX"}, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, operands []string) error {
		index, err := getIndex(collection, operands[0])
		if err != nil {
			return err
		}
		if query.Prefix, err = parseKey(operands[1:], index.Info.GetValueTypes()); err != nil {
			return err
		}
		if err := resolveFloats(command, db, index, query.Prefix, asOf.getReadOptions()...); err != nil {
			return err
		}
		if index.Info.IsUnique() && query.Limit == 0 {
			query.Limit = 1
		}
		recordCount := 0
		records := countItems(listRecords(command.Context(), db, index, query, asOf.getReadOptions()), &recordCount)
		if err := writeRecords(command.OutOrStdout(), records, table.KindTable, printsJSON); err != nil || recordCount > 0 {
			return err
		}
		return fmt.Errorf("no record has the value %v in index %q of table %q", query.Prefix, index.Info.Name, collection.Info.Name)
	})
	command.Flags().IntVar(&query.Limit, "limit", 0, "list at most `N` records (default all)")
	addAsOfFlag(command, &asOf)
	return command
}

func newTableHistoryCommand() *cobra.Command {
	var printsJSON bool
	var query ledger.HistoryQuery
	command := newCollectionCommand(&cobra.Command{
		Use:     "history NAME KEY...",
		Short:   "List the versions of a record or counter, oldest first",
		Example: "  ledger table history orgs/members acme ada --reverse --limit 5",
	}, &printsJSON, nil, func(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, elements []string) error {
		key, err := parseStoredKey(command, db, collection, elements)
		if err != nil {
			return err
		}
		versions := collection.ScanHistory(command.Context(), db, key, query)
		if printsJSON {
			return writeJSONLines(command.OutOrStdout(), versions, newRecordFields)
		}
		return writeRows(command.OutOrStdout(), versions, versionHeader+"\tVALUE", func(record table.UntypedRecord) string {
			return formatVersion(record.Timestamp, record.TransactionID) + "\t" + formatValue(record.Value, record.Exists, record.Removal)
		})
	})
	addHistoryFlags(command, &query)
	return command
}

func newTableExportCommand() *cobra.Command {
	var asOf timestampFlag
	command := &cobra.Command{
		Use:     "export [NAME...]",
		GroupID: dataGroupID,
		Short:   "Write one snapshot of tables, logs and counters as JSON Lines with readable keys",
		Long: `Write one snapshot of the named tables, logs and counters, or of all, as JSON Lines with
readable keys. The output is for people and other tools. For a backup, use "ledger export".

Without --as-of, the records go to a temporary file first, so that the export can start again
if an erasure or a retention policy removes one of them.`,
		Example:           "  ledger table export orgs/members orgs/audit > members.jsonl",
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, names []string) error {
			return runReadCommand(command, func(db *ledger.DB) (err error) {
				export := &tableExport{db: db, names: names, timestamp: ledger.Timestamp(asOf)}
				writeRecords := export.writeRecords
				if asOf == 0 {
					writeRecords = export.writeCurrentRecords
				}
				if err = writeRecords(command.Context(), command.OutOrStdout()); err == nil {
					command.PrintErrf("Exported %s as of timestamp %d.\n", formatCount(export.recordCount, "record"), export.timestamp)
				}
				return err
			})
		},
	}
	addAsOfFlag(command, &asOf)
	return command
}

// tableExport is one run of "ledger table export".
type tableExport struct {
	db          *ledger.DB
	names       []string
	timestamp   ledger.Timestamp
	recordCount int
}

// writeCurrentRecords starts again at a later timestamp whenever a removal has destroyed a part of its snapshot.
func (e *tableExport) writeCurrentRecords(ctx context.Context, output io.Writer) error {
	const maxAttemptCount = 32
	var file *os.File
	var attemptErr error
	_, err := removal.NewRemover(engine.UnwrapHandle(e.db)).RepeatPass(ctx, 0, maxAttemptCount, func() (bool, error) {
		snapshot, err := e.db.OpenSnapshot(ctx)
		if err != nil {
			return false, err
		}
		e.timestamp, e.recordCount = snapshot.GetTimestamp(), 0
		file, attemptErr = transfer.WriteTemporaryFile(func(file io.Writer) error { return e.writeRecords(ctx, file) })
		return !errors.Is(attemptErr, ledger.ErrHistoryUnavailable), nil
	})
	if err = cmp.Or(err, attemptErr); err != nil {
		return err
	}
	_, err = io.Copy(output, file)
	return errors.Join(err, file.Close())
}

func (e *tableExport) writeRecords(ctx context.Context, output io.Writer) error {
	collections, err := selectCollections(ctx, e.db, e.names, e.timestamp)
	if err != nil {
		return err
	}
	for _, collection := range collections {
		records := countItems(collection.ScanRecords(ctx, e.db, table.Query{}, ledger.AsOf(e.timestamp)), &e.recordCount)
		if err := writeExportedRecords(output, collection.Info, records); err != nil {
			return fmt.Errorf("the export is incomplete: %w", err)
		}
	}
	return nil
}

// selectCollections returns the collections with names or, if there are none, all that existed at timestamp.
func selectCollections(ctx context.Context, db *ledger.DB, names []string, timestamp ledger.Timestamp) (collections []*table.UntypedCollection, err error) {
	if len(names) == 0 {
		inventory, err := table.ListCollections(ctx, db, table.InventoryOptions{AllParents: true, AsOf: timestamp})
		for _, info := range inventory.Collections {
			collections = append(collections, table.NewUntypedCollection(info))
		}
		return collections, err
	}
	for _, name := range names {
		collection, err := openCollection(ctx, db, name, "")
		if err != nil {
			return nil, err
		}
		collections = append(collections, collection)
	}
	return collections, nil
}

// explainEmptyList tells the user of "ledger list" about the records that it cannot reach.
func explainEmptyList(command *cobra.Command, db *ledger.DB) error {
	hasCollections, err := table.HasCollections(command.Context(), db)
	if hasCollections {
		command.PrintErrln(`No raw key matches. The database has typed tables, logs or counters; "ledger table list" shows them.`)
	}
	return err
}
