package head

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A key of the history tree is the escaped user key, a terminator, a type byte
// and a big-endian number, so that it sorts by user key first.
const (
	historyTerminator = "\x00\x01"
	commitRecordType  = "c"
	versionType       = "v"
)

// EscapeKey returns the lowest history key of key. It preserves order.
func EscapeKey(key string) string { return strings.ReplaceAll(key, "\x00", "\x00\xff") }

// GetHistoryRange returns the history keys of all keys in keys.
func GetHistoryRange(keys keyrange.Range) keyrange.Range {
	return keyrange.Range{Start: EscapeKey(keys.Start), End: EscapeKey(keys.End)}
}

// GetVersionKey returns the history key of one version of key.
func GetVersionKey(key string, timestamp uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(EscapeKey(key)+historyTerminator+versionType), timestamp))
}

func getCommitRecordKey(attempt Attempt) string {
	key := []byte(EscapeKey(attempt.PrimaryKey) + historyTerminator + commitRecordType)
	return string(append(binary.BigEndian.AppendUint64(key, attempt.BaseRevision), attempt.ID[:]...))
}

// ParseCommitRecordKey returns the base revision in the history key of a commit record.
func ParseCommitRecordKey(historyKey string) (baseRevision uint64, isCommitRecord bool) {
	_, rest, _ := strings.Cut(historyKey, historyTerminator)
	if rest, isCommitRecord = strings.CutPrefix(rest, commitRecordType); !isCommitRecord || len(rest) < 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64([]byte(rest[:8])), true
}

// ParseHistoryKey returns the user key in a history key, and whether the entry
// is a version and not a commit record.
func ParseHistoryKey(historyKey string) (key string, isVersion bool) {
	escaped, rest, _ := strings.Cut(historyKey, historyTerminator)
	return strings.ReplaceAll(escaped, "\x00\xff", "\x00"), strings.HasPrefix(rest, versionType)
}

// MakeHistoryEntry converts a live entry whose EndTimestamp is set. Only a
// tombstone that has no successor keeps its revision, because validation finds
// every other change in the live tree.
func MakeHistoryEntry(entry tree.Entry) tree.Entry {
	entry.Key = GetVersionKey(entry.Key, entry.Timestamp)
	if entry.EndTimestamp != entry.Timestamp {
		entry.Revision = 0
	}
	return entry
}

const (
	// AppendSuffixSize is the length that an append adds to its prefix.
	AppendSuffixSize = 44
	// MaxTimestamp keeps the first two hexadecimal digits of a timestamp zero.
	MaxTimestamp = 1<<56 - 1

	appendMarker = "@00"
)

// GetAppendKey returns the key of a committed append.
func GetAppendKey(prefix string, timestamp uint64, id tree.TransactionID, sequence uint64) string {
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], timestamp)
	suffix := hex.AppendEncode(hex.AppendEncode(append(make([]byte, 0, 64), '@'), digits[:]), id[:])
	for limit := uint64(0x100); limit > max(sequence, 1); limit >>= 4 { // The sequence has at least three digits.
		suffix = append(suffix, '0')
	}
	return prefix + string(strconv.AppendUint(suffix, sequence, 16))
}

// getAppendRange returns the keys that an append can get at or above minTimestamp.
func getAppendRange(prefix string, minTimestamp uint64) keyrange.Range {
	var timestamp [8]byte
	binary.BigEndian.PutUint64(timestamp[:], minTimestamp)
	return keyrange.Range{Start: prefix + "@" + hex.EncodeToString(timestamp[:]), End: prefix + "@01"}
}

// IsValidSeparator reports whether a partition may start at key. No partition
// starts among the appends of a prefix, so one head orders all of them.
func IsValidSeparator(key string) bool { return !strings.Contains(key, appendMarker) }

// Digest is the SHA-256 of a value.
type Digest = [sha256.Size]byte

// Reference is the value of an entry that has tree.FlagExternal.
type Reference struct {
	ID     tree.ObjectID
	Digest Digest
}

// EncodeReference returns the entry value for reference.
func EncodeReference(reference Reference) string {
	var e codec.Encoder
	tree.PutObjectID(&e, reference.ID)
	e.PutFixed(reference.Digest[:])
	if !reference.ID.IsLegacy {
		e.PutBool(true)
	}
	return string(e.Bytes)
}

// DecodeReference reads what EncodeReference wrote.
func DecodeReference(value string) (reference Reference, err error) {
	d := codec.NewDecoder(value)
	reference.ID = tree.GetObjectID(d)
	d.GetFixed(reference.Digest[:])
	reference.ID.IsLegacy = d.GetRemainingSize() == 0 || !d.GetBool()
	return reference, d.FinishDecoding()
}

// ErrValueReclaimed is corruption, unless a purge has removed the version since it was read.
var ErrValueReclaimed = fmt.Errorf("%w: the object of a committed value is marked as reclaimed", failure.ErrCorrupt)

// DecodeValue returns the value in body, which must be the object that r names.
func (r Reference) DecodeValue(body []byte) (string, error) {
	value, err := DecodeExternalValue(body)
	if errors.Is(err, failure.ErrReclaimed) {
		return "", ErrValueReclaimed
	}
	if err == nil && sha256.Sum256([]byte(value.Bytes)) != r.Digest {
		return "", fmt.Errorf("%w: the object does not hold the committed value", failure.ErrCorrupt)
	}
	return value.Bytes, err
}

// ExternalValue is the object for a large value. The fields besides Bytes tell
// garbage collection where a version that references it can be.
type ExternalValue struct {
	// Key is the prefix if IsAppend is set.
	Key      string
	IsAppend bool
	// MinTimestamp is at or below the timestamp of that version.
	MinTimestamp uint64
	Bytes        string
}

// GetVersionRanges returns the keys of the two trees that can reference v.
func (v ExternalValue) GetVersionRanges() (live, history keyrange.Range) {
	if v.IsAppend {
		live = getAppendRange(v.Key, v.MinTimestamp)
		return live, GetHistoryRange(live)
	}
	return keyrange.ForKey(v.Key), keyrange.Range{Start: GetVersionKey(v.Key, v.MinTimestamp), End: GetVersionKey(v.Key, MaxTimestamp+1)}
}

// EncodeExternalValue returns the stored form of value.
func EncodeExternalValue(value ExternalValue) []byte {
	var e codec.Encoder
	e.PutString(value.Key)
	e.PutBool(value.IsAppend)
	e.PutUint(value.MinTimestamp)
	e.PutString(value.Bytes)
	return codec.SealEnvelope(codec.KindValue, e.Bytes)
}

// DecodeExternalValue reads what EncodeExternalValue wrote.
func DecodeExternalValue(body []byte) (ExternalValue, error) {
	d, err := codec.OpenEnvelope(codec.KindValue, body)
	if err != nil {
		return ExternalValue{}, err
	}
	value := ExternalValue{d.GetString(), d.GetBool(), d.GetUint(), d.GetString()}
	return value, d.FinishDecoding()
}
