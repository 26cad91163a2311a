package admin

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

const exportVersion = 3

// flagDeletesNothing marks a tombstone of a full export without history, or one that derives from it. It is part of the state of a
// new database, and must not delete a value of an existing one. It is never stored, and reuses a flag that no line has.
const flagDeletesNothing = tree.FlagUpdated

// exportLine is one line of an export: a header, a record, a history floor, replaced keys, an erased key or a trailer.
type exportLine struct {
	// A ValueBase64 beside Header is the encoded directory.Lineage of the database, and a Value its inherit.State in base64.
	// A Removal beside it says that the export has the gaps of all streams. A Timestamp beside it is one up to
	// which no value of a table has an envelope. Earlier releases ignore all four.
	Header  *exportHeader     `json:"ledger_export,omitempty"`
	Trailer *transfer.Trailer `json:"ledger_export_end,omitempty"`
	// Floor with a Timestamp beside it is a trimmedValues. With a Removal beside it, it sets historyBounds.replacesWideErasures.
	// Earlier releases ignore both.
	Floor *exportFloor `json:"ledger_history_floor,omitempty"`
	// Replaced selects keys of which an incremental export has everything, and not only the changes.
	// With a Removal beside it, it is an expired append of a full export. See encodeExpiredAppend.
	Replaced *exportFloor `json:"ledger_replaced_keys,omitempty"`
	// ErasedKey names values that the exports before an incremental one may still have.
	ErasedKey *exportErasedKey `json:"ledger_erased_key,omitempty"`
	// ParentHeader and ParentIndexes are decoded only to refuse them.
	ParentIndexes json.RawMessage `json:"indexes,omitempty"`
	ParentHeader  json.RawMessage `json:"ledger_parent_export,omitempty"`

	Namespace     Namespace `json:"namespace,omitempty"`
	Key           *string   `json:"key,omitempty"`
	KeyBase64     []byte    `json:"key_base64,omitempty"`
	Value         *string   `json:"value,omitempty"`
	ValueBase64   []byte    `json:"value_base64,omitempty"`
	Deleted       bool      `json:"deleted,omitempty"`
	Timestamp     uint64    `json:"timestamp,omitempty"`
	TransactionID string    `json:"transaction_id,omitempty"`
	// Removal is as in a history. Deleted is set with it.
	Removal ledger.Removal `json:"removal,omitempty"`
	// Legacy marks a value that may be an idempotency record of storage format 1. With Deleted, only its version is kept.
	Legacy bool `json:"legacy,omitempty"`
	// RequiresNewerRelease sets flagDeletesNothing. It makes version 0.3 refuse a line that it would import as a deletion.
	RequiresNewerRelease bool `json:"requires_newer_release,omitempty"`
	// Time is ignored. The command line's listings print it beside Timestamp.
	Time string `json:"time,omitempty"`
}

type exportHeader struct {
	Version   int    `json:"version"`
	Timestamp uint64 `json:"timestamp"`
	History   bool   `json:"history"`
	// Since is set in an incremental export.
	Since  uint64 `json:"since,omitempty"`
	Prefix []byte `json:"prefix_base64,omitempty"`
	// DatabaseID is set from version 3.
	DatabaseID string `json:"database_id,omitempty"`
	// Predecessors has the timestamps of the exports that an incremental one can follow.
	Predecessors []uint64 `json:"predecessors,omitempty"`
}

// exportErasedKey is a removal.ErasedKey.
type exportErasedKey struct {
	Digest    []byte `json:"digest_base64"`
	Timestamp uint64 `json:"timestamp"`
}

// exportFloor is a head.HistoryFloor. Its bounds are internal keys.
type exportFloor struct {
	Start     []byte             `json:"start_base64,omitempty"`
	End       []byte             `json:"end_base64,omitempty"`
	Timestamp uint64             `json:"timestamp"`
	Removal   head.StoredRemoval `json:"removal,omitempty"`
	// These are the fields of keyrange.Pattern.
	Offset       uint64                `json:"offset,omitempty"`
	ElementCount uint64                `json:"element_count,omitempty"`
	Infix        []byte                `json:"infix_base64,omitempty"`
	Records      keyrange.RecordFilter `json:"records,omitempty"`
}

func encodeFloor(floor head.HistoryFloor) *exportFloor {
	removal, pattern := head.EncodeRemoval(floor.Removal, floor.Pattern)
	return &exportFloor{[]byte(floor.Keys.Start), []byte(floor.Keys.End), floor.Timestamp, removal, pattern.Offset, pattern.ElementCount, []byte(pattern.Infix), pattern.Records}
}

func decodeFloor(line *exportFloor) head.HistoryFloor {
	floor := head.HistoryFloor{Keys: keyrange.Range{Start: string(line.Start), End: string(line.End)}, Timestamp: line.Timestamp}
	pattern := keyrange.Pattern{Offset: line.Offset, ElementCount: line.ElementCount, Infix: string(line.Infix), Records: line.Records}
	floor.Removal, floor.Pattern = head.DecodeRemoval(line.Removal, pattern, floor.Keys)
	return floor
}

var exportFormat = &transfer.Format[exportLine]{
	Description: "the export of a database", Name: "ledger_export", MaxVersion: exportVersion, IsSequence: true,
	GetVersion: func(line *exportLine) int { return line.Header.Version },
	GetTrailer: func(line *exportLine) *transfer.Trailer { return line.Trailer },
	Fields: []transfer.Field[exportLine]{
		{Name: "key", Kind: transfer.KindRecord, IsSet: func(line *exportLine) bool { return line.Key != nil || line.KeyBase64 != nil }},
		{Name: "ledger_export", Kind: transfer.KindHeader, IsSet: func(line *exportLine) bool { return line.Header != nil }},
		{Name: "ledger_history_floor", Kind: transfer.KindMetadata, IsSet: func(line *exportLine) bool { return line.Floor != nil }},
		{Name: "ledger_replaced_keys", Kind: transfer.KindMetadata, IsSet: func(line *exportLine) bool { return line.Replaced != nil }},
		{Name: "ledger_erased_key", Kind: transfer.KindMetadata, IsSet: func(line *exportLine) bool { return line.ErasedKey != nil }},
		{Name: "ledger_export_end", Kind: transfer.KindTrailer, IsSet: func(line *exportLine) bool { return line.Trailer != nil }},
	},
}

func encodeRecord(entry tree.Entry) *exportLine {
	line := &exportLine{
		Deleted: !read.HasValue(&entry), Removal: ledger.Removal(read.DescribeRemoval(&entry)),
		Timestamp: entry.Timestamp, TransactionID: hex.EncodeToString(entry.Transaction[:]),
	}
	if bulk.IsDeletedLegacyValue(entry) && entry.Flags&head.FlagErased != 0 {
		line.Removal = ledger.RemovalErased
	}
	namespace, key := splitKey(entry.Key)
	if namespace != NamespaceUser {
		line.Namespace = namespace
	}
	line.Key, line.KeyBase64 = jsonl.EncodeBytes(key)
	if !line.Deleted {
		line.Value, line.ValueBase64 = jsonl.EncodeBytes(entry.Value)
	}
	return line
}

// decodeRecord returns the version in line, with an internal key. Its Timestamp is 0 if line has none.
func decodeRecord(line *exportLine) (entry tree.Entry, err error) {
	namespace, maxKeySize := Namespace(strings.ToLower(string(cmp.Or(line.Namespace, NamespaceUser)))), ledger.MaxKeySize
	switch namespace {
	case NamespaceUser, NamespaceIdempotency, NamespaceJob:
	case NamespaceTable:
		maxKeySize = txn.MaxKeySize - len(namespacePrefixes[namespace])
	default:
		return entry, fmt.Errorf("%w: namespace %.40q, expected %q, %q or %q", ledger.ErrInvalidArgument, line.Namespace, NamespaceUser, NamespaceTable, NamespaceIdempotency)
	}
	key, err := jsonl.DecodeBytes("key", line.Key, line.KeyBase64)
	if err != nil {
		return entry, err
	}
	entry = tree.Entry{Key: namespacePrefixes[namespace] + key, Timestamp: line.Timestamp}
	if _, isRecord := keyrange.FindRecordRange(entry.Key); isRecord {
		if line.TransactionID == "" {
			return entry, fmt.Errorf("%w: the key contains %q, which is reserved for the idempotency records of an export", ledger.ErrInvalidArgument, keyrange.RecordMarker)
		}
		maxKeySize += len(keyrange.RecordMarker)
	}
	if line.Legacy && namespace == NamespaceUser {
		entry.Flags = tree.FlagLegacyInsert
	}
	id, idErr := hex.DecodeString(line.TransactionID)
	copy(entry.Transaction[:], id)
	switch {
	case key == "":
		err = fmt.Errorf("%w: the key is empty", ledger.ErrInvalidArgument)
	case idErr != nil || len(id) != 0 && len(id) != len(entry.Transaction):
		err = fmt.Errorf("%w: transaction_id %.40q is not %d hexadecimal digits", ledger.ErrInvalidArgument, line.TransactionID, 2*len(entry.Transaction))
	case !line.Deleted:
		entry.Value, err = jsonl.DecodeBytes("value", line.Value, line.ValueBase64)
	case line.Value != nil || line.ValueBase64 != nil:
		err = fmt.Errorf("%w: a deletion has a value", ledger.ErrInvalidArgument)
	case line.Removal == ledger.RemovalErased:
		entry.Flags |= tree.FlagTombstone | head.FlagErased
	case line.Removal == ledger.RemovalExpired:
		entry.Flags = tree.FlagTombstone | head.FlagExpired
	default:
		entry.Flags |= tree.FlagTombstone
	}
	return entry, cmp.Or(err, checkSizes(len(key), maxKeySize, len(entry.Value)))
}
