package main

import (
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// recordFields is a record in JSON. Only an export has Name and Kind.
type recordFields struct {
	Name string      `json:"name,omitempty"`
	Kind table.Kind  `json:"kind,omitempty"`
	Key  tuple.Tuple `json:"key"`
	jsonl.ValueFields
	Deleted bool           `json:"deleted,omitempty"`
	Removal ledger.Removal `json:"removal,omitempty"`
	versionFields
	Position table.Position `json:"position,omitempty"`
}

func newRecordFields(record table.UntypedRecord) recordFields {
	fields := recordFields{
		Key: tupletext.ConvertToJSON(record.Key), Deleted: !record.Exists, Removal: record.Removal,
		versionFields: newVersionFields(record.Timestamp, record.TransactionID), Position: record.Position,
	}
	if record.Exists {
		fields.ValueFields = jsonl.EncodeValue(record.Value)
	}
	return fields
}

func writeRecords(output io.Writer, records iter.Seq2[table.UntypedRecord, error], kind table.Kind, printsJSON bool) error {
	switch {
	case printsJSON:
		return writeJSONLines(output, records, newRecordFields)
	case kind == table.KindLog:
		return writeRows(output, records, "STREAM\tTIME\tVALUE", func(event table.UntypedRecord) string {
			return formatKey(event.Key) + "\t" + newVersionFields(event.Timestamp, event.TransactionID).Time + "\t" + formatValue(event.Value, true, "")
		})
	}
	return writeRows(output, records, "KEY\tVALUE", func(record table.UntypedRecord) string {
		return formatKey(record.Key) + "\t" + formatBytes(string(record.Value))
	})
}

func writeExportedRecords(output io.Writer, info table.CollectionInfo, records iter.Seq2[table.UntypedRecord, error]) error {
	return writeJSONLines(output, records, func(record table.UntypedRecord) recordFields {
		fields := newRecordFields(record)
		fields.Name, fields.Kind, fields.Position = info.Name, info.Kind, ""
		return fields
	})
}

type collectionFields struct {
	Name         string        `json:"name"`
	Kind         table.Kind    `json:"kind"`
	KeyTypes     []string      `json:"key_types"`
	ParentLength int           `json:"parent_length"`
	Indexes      []indexFields `json:"indexes,omitempty"`
}

type indexFields struct {
	Name       string           `json:"name"`
	ValueTypes []string         `json:"value_types"`
	IsUnique   bool             `json:"unique"`
	State      table.IndexState `json:"state"`
	Definition string           `json:"definition"`
}

func writeCollections(output io.Writer, collections []table.CollectionInfo, printsJSON bool) error {
	if printsJSON {
		return writeJSONLines(output, iteratePage(collections, nil), func(info table.CollectionInfo) collectionFields {
			fields := collectionFields{info.Name, info.Kind, append([]string{}, info.KeyTypes...), info.ParentLength, nil}
			for _, index := range info.Indexes {
				fields.Indexes = append(fields.Indexes, indexFields{index.Name, index.GetValueTypes(), index.IsUnique(), index.State, index.Definition})
			}
			return fields
		})
	}
	return writeRows(output, iteratePage(collections, nil), "NAME\tKIND\tKEY", func(info table.CollectionInfo) string {
		rows := []string{fmt.Sprintf("%s\t%s\t%s", info.Name, info.Kind, formatTypes(info.KeyTypes))}
		for _, index := range info.Indexes {
			kind := "index"
			if index.IsUnique() {
				kind = "unique index"
			} else if index.IsAggregate() {
				kind = "count or sum"
			}
			rows = append(rows, fmt.Sprintf("  %s\t%s, %s\t%s", index.Name, kind, index.State, formatTypes(index.GetValueTypes())))
		}
		return escapeControlCharacters(strings.Join(rows, "\n"))
	})
}
