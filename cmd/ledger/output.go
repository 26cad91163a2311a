package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

const (
	timeLayout = "2006-01-02T15:04:05.000000Z07:00"
	// tableBlockSize is the count of rows that are buffered in order to align them.
	tableBlockSize = 256
)

// formatBytes returns data itself if that is unambiguous in a table and safe in a
// terminal, and otherwise a Go string literal.
func formatBytes(data string) string {
	hasHiddenCharacter := !utf8.ValidString(data) || strings.ContainsFunc(data, func(character rune) bool { return !unicode.IsPrint(character) })
	if hasHiddenCharacter || data == "" || data[0] == '"' || slices.Contains(absenceMarkers, data) || data != strings.TrimSpace(data) {
		return strconv.Quote(data)
	}
	return data
}

// escapeControlCharacters makes text safe in a terminal, and keeps its lines and tabs.
func escapeControlCharacters(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError || !unicode.IsGraphic(character) && character != '\n' && character != '\t' {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// isTerminalFile reports whether stream, an io.Reader or io.Writer, is a terminal.
func isTerminalFile(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// versionFields identifies a commit in JSON.
type versionFields struct {
	Timestamp     ledger.Timestamp `json:"timestamp,omitempty"`
	Time          string           `json:"time,omitempty"`
	TransactionID string           `json:"transaction_id,omitempty"`
}

func newVersionFields(timestamp ledger.Timestamp, transactionID ledger.TransactionID) versionFields {
	if timestamp == 0 {
		return versionFields{}
	}
	return versionFields{timestamp, timestamp.GetTime().UTC().Format(timeLayout), transactionID.String()}
}

// keyFields is a key in JSON.
type keyFields struct {
	Key       *string `json:"key,omitempty"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
}

func newKeyFields(key string) (fields keyFields) {
	fields.Key, fields.KeyBase64 = jsonl.EncodeBytes(key)
	return fields
}

// entryFields is a version of a raw key in JSON.
type entryFields struct {
	keyFields
	Value       *string        `json:"value,omitempty"`
	ValueBase64 []byte         `json:"value_base64,omitempty"`
	Deleted     bool           `json:"deleted,omitempty"`
	Removal     ledger.Removal `json:"removal,omitempty"`
	versionFields
}

func newEntryFields(entry ledger.Entry) entryFields {
	fields := entryFields{keyFields: newKeyFields(entry.Key), Deleted: !entry.Exists, Removal: entry.Removal, versionFields: newVersionFields(entry.Timestamp, entry.TransactionID)}
	if entry.Exists {
		fields.Value, fields.ValueBase64 = jsonl.EncodeBytes(string(entry.Value))
	}
	return fields
}

func writeJSONLines[Item, Line any](output io.Writer, items iter.Seq2[Item, error], convertItem func(Item) Line) error {
	buffered := bufio.NewWriterSize(output, 64<<10)
	encoder := jsonl.NewEncoder(buffered)
	for item, err := range items {
		if err == nil {
			err = encoder.Encode(convertItem(item))
		}
		if err != nil {
			buffered.Flush()
			return err
		}
	}
	return buffered.Flush()
}

// writeValue writes the exact bytes of value, except in a terminal.
func writeValue(output io.Writer, value string, omitsNewline bool) error {
	if isTerminalFile(output) {
		value = escapeControlCharacters(value)
	}
	if !omitsNewline {
		value += "\n"
	}
	_, err := io.WriteString(output, value)
	return err
}

const versionHeader = "TIMESTAMP\tTIME\tTRANSACTION"

// absenceMarkers are the results of formatValue for entries without a value.
var absenceMarkers = []string{"(deleted)", "(erased)", "(expired)", "(gap)"}

func formatValue(value []byte, exists bool, removal ledger.Removal) string {
	if !exists {
		return "(" + string(cmp.Or(removal, "deleted")) + ")"
	}
	return formatBytes(string(value))
}

// formatVersion returns the cells of versionHeader.
func formatVersion(timestamp ledger.Timestamp, transactionID ledger.TransactionID) string {
	version := newVersionFields(timestamp, transactionID)
	return fmt.Sprintf("%d\t%s\t%s", version.Timestamp, version.Time, version.TransactionID)
}

// writeRows aligns the cells of header and of each item, which tabs separate. Without items it writes nothing.
func writeRows[Item any](output io.Writer, items iter.Seq2[Item, error], header string, formatCells func(Item) string) error {
	buffered := bufio.NewWriterSize(output, 64<<10) // A tabwriter writes each cell by itself.
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	flushRows := func() error { return cmp.Or(table.Flush(), buffered.Flush()) }
	rowCount := 0
	for item, err := range items {
		if err != nil {
			return cmp.Or(err, flushRows())
		}
		if rowCount == 0 {
			fmt.Fprintln(table, header)
		}
		fmt.Fprintln(table, formatCells(item))
		if rowCount++; rowCount%tableBlockSize == 0 {
			if err := flushRows(); err != nil {
				return err
			}
		}
	}
	return flushRows()
}
