package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// watcher is one run of "ledger watch".
type watcher struct {
	command *cobra.Command
	query   ledger.Query
	// tableName, if set, replaces query.
	tableName, kind      string
	options              ledger.FeedOptions
	rewinds              bool
	cursorPath           string
	startsFirst, endsNow bool
	// syncDirectory makes the entries of the directory at path durable.
	syncDirectory func(path string) error
	// isOutputEntryDurable means that syncOutputDirectory has succeeded.
	isOutputEntryDurable bool
}

func newWatchCommand() *cobra.Command {
	w := &watcher{syncDirectory: syncDirectory}
	w.command = newDataCommand(&cobra.Command{
		Use:   "watch [--prefix PREFIX | --table NAME [PREFIX...]]",
		Short: "Stream committed changes as JSON Lines",
		Long: `Stream committed changes as JSON Lines, from now until interrupted. Without a selection,
it follows all keys, tables, logs and counters.

Each batch of changes ends with a line that has "checkpoint" and "cursor". Every change at or
below the checkpoint has been printed, and the cursor continues after that line.`,
		Example: `  ledger watch --prefix org/acme/
  ledger watch --table orgs/members acme --from-start --catch-up
  ledger watch --cursor-file changes.cursor >> changes.jsonl`,
		Args: func(_ *cobra.Command, operands []string) error { return w.checkArguments(operands) },
		RunE: func(command *cobra.Command, operands []string) error {
			if err := w.loadCursor(); err != nil {
				return err
			}
			return runReadCommand(command, func(db *ledger.DB) error { return w.followChanges(command.Context(), db, operands) })
		},
	}, new(bool))
	flags := w.command.Flags()
	flags.Lookup("json").Usage = "has no effect: the output is always JSON Lines"
	flags.StringVar(&w.query.Prefix, "prefix", "", "follow the keys that start with `PREFIX`")
	flags.StringVar(&w.query.Start, "start", "", "follow the keys at or above `KEY`")
	flags.StringVar(&w.query.End, "end", "", "follow the keys below `KEY`")
	flags.StringVar(&w.tableName, "table", "", "follow the table, log or counter `NAME`; the arguments are the first elements of its keys")
	flags.StringVar(&w.kind, "kind", "", "select the `KIND` table, log or counter, if several have NAME")
	flags.Var((*timestampFlag)(&w.options.After), "after", "start after this commit timestamp or RFC 3339 time")
	flags.BoolVar(&w.startsFirst, "from-start", false, "start before the first commit")
	flags.Var((*timestampFlag)(&w.options.Until), "until", "exit after the changes at this commit timestamp or RFC 3339 time")
	flags.BoolVar(&w.endsNow, "catch-up", false, "exit after the changes that are committed now")
	flags.StringVar(&w.options.Cursor, "cursor", "", "continue from `CURSOR`, with the same selection")
	flags.BoolVar(&w.rewinds, "rewind", false, "in a restored database, continue a later cursor of the original at the restored timestamp; also sign a cursor from before storage format 4")
	flags.StringVar(&w.cursorPath, "cursor-file", "", "continue from the cursor in `FILE` if that exists, and save it there after each batch")
	flags.BoolVar(&w.options.IsOrdered, "ordered", false, "print whole transactions in timestamp order, instead of each key in order")
	flags.DurationVar(&w.options.CheckpointInterval, "checkpoint-interval", 0, "advance the checkpoint this often, even while nothing changes")
	flags.BoolVar(&w.options.AcceptsRemovals, "accept-removals", false, `print a line with "gap" where changes have been erased or have expired, instead of failing`)
	for _, pair := range [][]string{{"table", "prefix"}, {"table", "start"}, {"table", "end"}, {"after", "from-start"}, {"until", "catch-up"}, {"cursor", "cursor-file"}} {
		w.command.MarkFlagsMutuallyExclusive(pair...)
	}
	return w.command
}

func (w *watcher) checkArguments(operands []string) error {
	// An unset shell variable must not turn a resumption into a start, which would skip changes.
	for _, name := range []string{"cursor", "cursor-file", "table"} {
		if flag := w.command.Flag(name); flag.Changed && strings.TrimSpace(flag.Value.String()) == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	hasStart := w.startsFirst || w.options.After != 0 || w.options.Cursor != "" || w.cursorPath != ""
	switch {
	case w.tableName == "" && len(operands) > 0:
		return fmt.Errorf("unexpected argument %q; use --prefix to select keys, or --table", operands[0])
	case w.tableName == "" && w.kind != "":
		return errors.New("--kind requires --table")
	case w.options.Until != 0 && !hasStart:
		return errors.New("--until requires --from-start, --after or a cursor")
	}
	return nil
}

func (w *watcher) loadCursor() error {
	if w.cursorPath != "" {
		content, err := readTextFile(w.cursorPath)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		w.options.Cursor = string(content)
	}
	if w.options.Cursor = strings.TrimSpace(w.options.Cursor); w.options.Cursor == "" && w.cursorPath != "" {
		return fmt.Errorf("%s has no cursor; remove the file to start a new feed", w.cursorPath)
	}
	return nil
}

func (w *watcher) followChanges(ctx context.Context, db *ledger.DB, elements []string) (err error) {
	if w.rewinds && w.options.Cursor != "" {
		if w.options.Cursor, err = admin.RewindFeedCursor(ctx, db, w.options.Cursor); err != nil {
			return err
		}
	}
	w.options.StartsNow = !w.startsFirst && w.options.After == 0
	if w.endsNow {
		snapshot, err := db.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		// The last commit can precede --after.
		w.options.Until = max(snapshot.GetTimestamp(), w.options.After)
	}
	if w.query != (ledger.Query{}) || w.command.Flag("prefix").Changed {
		return writeBatches(w, db.FollowChanges(ctx, w.query, w.options), func(encoder *json.Encoder, entry ledger.Entry) error {
			return encoder.Encode(newEntryFields(entry))
		})
	}
	if w.tableName == "" {
		return writeBatches(w, table.FollowDatabase(ctx, db, w.options), encodeChange)
	}
	collection, err := openCollection(ctx, db, w.tableName, table.Kind(w.kind))
	if err != nil {
		return err
	}
	prefix, err := parsePrefix(elements, collection.Info.KeyTypes)
	if err == nil {
		err = resolveFloats(w.command, db, collection, prefix)
	}
	if err != nil {
		return err
	}
	return writeBatches(w, collection.FollowChanges(ctx, db, table.Query{Prefix: prefix}, w.options), func(encoder *json.Encoder, record table.UntypedRecord) error {
		return encodeChange(encoder, table.Change{Collection: collection.Info.Name, Kind: collection.Info.Kind, Record: record})
	})
}

// encodeChange writes a line of "ledger table export" or, for a raw key, of "ledger history".
func encodeChange(encoder *json.Encoder, change table.Change) error {
	record := change.Record
	if change.Collection == "" {
		return encoder.Encode(newEntryFields(ledger.Entry{
			Key: record.Key[0].(string), Value: record.Value, Exists: record.Exists,
			Timestamp: record.Timestamp, TransactionID: record.TransactionID, Removal: record.Removal,
		}))
	}
	fields := newRecordFields(record)
	fields.Name, fields.Kind, fields.Position = change.Collection, change.Kind, ""
	return encoder.Encode(fields)
}

type checkpointFields struct {
	Checkpoint ledger.Timestamp `json:"checkpoint"`
	Cursor     string           `json:"cursor"`
}

// gapFields is a ledger.FeedGap in JSON.
type gapFields struct {
	Timestamp ledger.Timestamp `json:"gap"`
	Start     *keyFields       `json:"start,omitempty"`
	End       *keyFields       `json:"end,omitempty"`
	Name      string           `json:"name,omitempty"`
	Prefix    tuple.Tuple      `json:"prefix,omitempty"`
}

func newGapFields(gap ledger.FeedGap) gapFields {
	newBound := func(key string) *keyFields {
		if key == "" {
			return nil
		}
		return new(newKeyFields(key))
	}
	return gapFields{gap.Timestamp, newBound(gap.Keys.Start), newBound(gap.Keys.End), gap.Collection, tupletext.ConvertToJSON(gap.Prefix)}
}

// writeBatches saves each cursor after the output that it follows, so a crash can repeat a batch but cannot skip one.
func writeBatches[Change any](w *watcher, batches iter.Seq2[ledger.FeedBatch[Change], error], encode func(*json.Encoder, Change) error) error {
	if removedSize, err := repairLastLine(w.command.OutOrStdout(), partialLineTimeout); err != nil {
		return err
	} else if removedSize > 0 {
		w.command.PrintErrf("Overwrote a partial line of %d bytes at the end of the output with spaces.\n", removedSize)
	}
	output := lineWriter{bufio.NewWriterSize(w.command.OutOrStdout(), 64<<10)}
	encoder := jsonl.NewEncoder(output)
	for batch, err := range batches {
		if err != nil {
			return w.explainEnd(err)
		}
		for _, gap := range batch.Gaps {
			err = cmp.Or(err, encoder.Encode(newGapFields(gap)))
		}
		for _, change := range batch.Changes {
			err = cmp.Or(err, encode(encoder, change))
		}
		if err == nil {
			err = cmp.Or(encoder.Encode(checkpointFields{batch.Checkpoint, batch.Cursor}), output.Flush())
		}
		if err == nil && w.cursorPath != "" {
			err = w.saveCursor(batch.Cursor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// syncableFile is implemented by *os.File.
type syncableFile interface {
	Stat() (fs.FileInfo, error)
	Sync() error
	Fd() uintptr
}

// saveCursor makes the output durable, if that is a regular file, and then the cursor.
func (w *watcher) saveCursor(cursor string) error {
	if output, isFile := w.command.OutOrStdout().(syncableFile); isFile {
		info, err := output.Stat()
		if err == nil && info.Mode().IsRegular() {
			err = cmp.Or(output.Sync(), w.syncOutputDirectory(output, info))
		}
		if err != nil {
			return err
		}
	}
	if err := renameio.WriteFile(w.cursorPath, []byte(cursor+"\n"), 0o600); err != nil {
		return err
	}
	return w.syncDirectory(filepath.Dir(w.cursorPath)) // Without its first cursor file, a restart would skip to the present.
}

// syncOutputDirectory makes the name of output durable, which the shell may just have created. It does nothing if /proc
// has no path of output that this process can follow, or if the directory is not readable.
func (w *watcher) syncOutputDirectory(output syncableFile, info fs.FileInfo) error {
	if w.isOutputEntryDurable {
		return nil
	}
	path, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", output.Fd())) // After an error, Stat fails too.
	if named, err := os.Stat(path); err == nil && os.SameFile(info, named) {
		if err := w.syncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	w.isOutputEntryDurable = true
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// explainEnd returns nil for the interrupt of a feed that has no other end.
func (w *watcher) explainEnd(err error) error {
	switch {
	case errors.Is(err, context.Canceled) && w.options.Until == 0:
		return nil
	case errors.Is(err, ledger.ErrHistoryUnavailable):
		return fmt.Errorf("%w (on the command line, --accept-removals)", err)
	}
	return err
}
