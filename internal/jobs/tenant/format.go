package tenant

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

const parentExportVersion = 1

// parentLine is one line of a parent's export. A record belongs to the last collection before it.
type parentLine struct {
	Header     *ParentHeader     `json:"ledger_parent_export,omitempty"`
	Collection *collectionHeader `json:"ledger_collection,omitempty"`
	Trailer    *transfer.Trailer `json:"ledger_parent_export_end,omitempty"`

	// Key lacks the elements of the parent. IdempotencyKey is a tuple of one string.
	Key            json.RawMessage `json:"key,omitempty"`
	IdempotencyKey json.RawMessage `json:"idempotency_key,omitempty"`
	jsonl.ValueFields
	Indexes map[string][]json.RawMessage `json:"indexes,omitempty"`
	// Checksum shows that Indexes belongs to this parent, key and value.
	Checksum string `json:"checksum,omitempty"`
}

type ParentHeader struct {
	Version     int             `json:"version"`
	Group       string          `json:"group"`
	Parent      json.RawMessage `json:"parent"`
	ParentTypes []string        `json:"parent_types"`
	Timestamp   uint64          `json:"timestamp"`
	Excluded    []string        `json:"excluded,omitempty"`
}

type collectionHeader struct {
	Name     string          `json:"name"`
	Kind     tabletype.Kind  `json:"kind"`
	KeyTypes []string        `json:"key_types"`
	Indexes  []indexIdentity `json:"indexes,omitempty"`
}

var parentFormat = &transfer.Format[parentLine]{
	Description: "the export of a parent", Name: "ledger_parent_export", MaxVersion: parentExportVersion,
	GetVersion: func(line *parentLine) int { return line.Header.Version },
	GetTrailer: func(line *parentLine) *transfer.Trailer { return line.Trailer },
	Fields: []transfer.Field[parentLine]{
		{Name: "key", Kind: transfer.KindRecord, IsSet: func(line *parentLine) bool { return line.Key != nil }},
		{Name: "idempotency_key", Kind: transfer.KindRecord, IsSet: func(line *parentLine) bool { return line.IdempotencyKey != nil }},
		{Name: "ledger_parent_export", Kind: transfer.KindHeader, IsSet: func(line *parentLine) bool { return line.Header != nil }},
		{Name: "ledger_collection", Kind: transfer.KindMetadata, IsSet: func(line *parentLine) bool { return line.Collection != nil }},
		{Name: "ledger_parent_export_end", Kind: transfer.KindTrailer, IsSet: func(line *parentLine) bool { return line.Trailer != nil }},
	},
}

// eventSuffix follows the stream in the exported key of an event. ID orders the events of one commit time.
type eventSuffix struct {
	Time time.Time
	ID   string
}

var eventCodec = catalog.MustNewKeyCodec[eventSuffix]("event")

func (r *ParentRecord) computeChecksum() string {
	var e codec.Encoder
	e.PutString(r.Key)
	e.PutString(r.Value)
	for _, values := range r.indexValues {
		codec.PutList(&e, values, (*codec.Encoder).PutString)
	}
	return strconv.FormatUint(xxhash.Sum64(e.Bytes), 16)
}

// formatTuple takes the elements of tuple.DecodeTuple, all of which JSON can represent.
func formatTuple(elements tuple.Tuple) json.RawMessage {
	var text bytes.Buffer
	_ = jsonl.NewEncoder(&text).Encode(tupletext.ConvertToJSON(elements))
	return text.Bytes()
}

// parentEncoder encodes the ascending records of whole collections.
type parentEncoder struct {
	lines   *transfer.Encoder[parentLine]
	parent  *recordremoval.ParentScope
	catalog *catalog.Catalog
	// The keys of the current collection start with prefix.
	kind   tabletype.Kind
	prefix string
}

func (e *parentEncoder) writeRecord(record ParentRecord) error {
	line := parentLine{ValueFields: jsonl.EncodeValue([]byte(record.Value))}
	switch key, isIdempotencyRecord := strings.CutPrefix(record.Key, e.parent.Prefix+catalog.IdempotencyTag); {
	case isIdempotencyRecord && txn.IsRefusalValue(record.Value):
		return nil // It concerns only the calls to this database.
	case isIdempotencyRecord:
		line.IdempotencyKey, line.Indexes = formatTuple(tuple.Tuple{key}), formatOrigin(record.origin)
	default:
		if err := e.beginCollection(&record); err != nil {
			return err
		}
		line.Key = formatTuple(e.decodeKey(record.Key[len(e.prefix):]))
	}
	if len(record.indexes) > 0 {
		line.Indexes, line.Checksum = map[string][]json.RawMessage{}, record.computeChecksum()
	}
	for position, index := range record.indexes {
		for _, value := range record.indexValues[position] {
			line.Indexes[index.Name] = append(line.Indexes[index.Name], formatTuple(catalog.DescribeKey(value)))
		}
	}
	return e.lines.EncodeRecord(&line)
}

// beginCollection writes the header of the collection of record, if that is its first.
func (e *parentEncoder) beginCollection(record *ParentRecord) error {
	if e.prefix != "" && strings.HasPrefix(record.Key, e.prefix) {
		return nil
	}
	line := e.selectCollection(record)
	table := e.catalog.Tables[line.Collection.Name]
	line.Indexes = formatDecoders(table, record.indexes)
	if e.kind == tabletype.KindTable && table != nil && table.HasLeases {
		line.Indexes[leasesField] = []json.RawMessage{}
	}
	return e.lines.EncodeMetadata(line)
}

// selectCollection makes the collection of record current, and returns its header.
func (e *parentEncoder) selectCollection(record *ParentRecord) *parentLine {
	info, prefix := catalog.ParseCollectionKey(record.Key)
	e.kind, e.prefix = info.Kind, prefix
	return &parentLine{Collection: &collectionHeader{info.Name, info.Kind, info.KeyTypes[info.ParentLength:], record.indexes}}
}

func (e *parentEncoder) decodeKey(key string) tuple.Tuple {
	if e.kind != tabletype.KindLog {
		return catalog.DescribeKey(key)
	}
	stream, timestamp, _ := head.ParseAppendKey(key)
	return append(catalog.DescribeKey(stream), time.UnixMicro(int64(timestamp)).UTC(), key[len(key)-EventIDSize:])
}

// EventIDSize is the hexadecimal digits of the transaction ID and sequence number of an append.
const EventIDSize = 2*len(tree.TransactionID{}) + 3
