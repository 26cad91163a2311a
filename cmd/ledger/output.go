package main

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"os"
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
	if hasHiddenCharacter || data == "" || data[0] == '"' || data == deletedMarker || data != strings.TrimSpace(data) {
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

func writeEntryJSON(output io.Writer, entry ledger.Entry) error {
	record := struct {
		keyFields
		Value       *string `json:"value,omitempty"`
		ValueBase64 []byte  `json:"value_base64,omitempty"`
		Deleted     bool    `json:"deleted,omitempty"`
		versionFields
	}{keyFields: newKeyFields(entry.Key), Deleted: !entry.Exists, versionFields: newVersionFields(entry.Timestamp, entry.TransactionID)}
	if entry.Exists {
		record.Value, record.ValueBase64 = jsonl.EncodeBytes(string(entry.Value))
	}
	return jsonl.NewEncoder(output).Encode(record)
}

func writeEntriesJSON(output io.Writer, entries iter.Seq2[ledger.Entry, error]) error {
	buffered := bufio.NewWriterSize(output, 64<<10)
	for entry, err := range entries {
		if err == nil {
			err = writeEntryJSON(buffered, entry)
		}
		if err != nil {
			buffered.Flush()
			return err
		}
	}
	return buffered.Flush()
}

const deletedMarker = "(deleted)"

// writeEntriesTable writes the cells of formatCells and the value of each entry.
// Cells are separated by tabs. Without entries it writes nothing.
func writeEntriesTable(output io.Writer, entries iter.Seq2[ledger.Entry, error], header string, formatCells func(ledger.Entry) string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	rowCount := 0
	for entry, err := range entries {
		if err != nil {
			table.Flush()
			return err
		}
		if rowCount == 0 {
			fmt.Fprintf(table, "%s\tVALUE\n", header)
		}
		value := deletedMarker
		if entry.Exists {
			value = formatBytes(string(entry.Value))
		}
		fmt.Fprintf(table, "%s\t%s\n", formatCells(entry), value)
		if rowCount++; rowCount%tableBlockSize == 0 {
			if err := table.Flush(); err != nil {
				return err
			}
		}
	}
	return table.Flush()
}
