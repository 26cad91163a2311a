// Package tree implements the immutable, copy-on-write buffered tree below a
// head. An inner node holds child pointers and a buffer of entries that have
// not moved down yet, so a flush usually writes one node. On the path to a key,
// a higher entry is newer than a lower one.
package tree

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// TransactionID identifies one attempt to commit a transaction.
type TransactionID [12]byte

// Flags describe an Entry.
type Flags byte

// Entry flags. The tree interprets only FlagTombstone.
const (
	// FlagTombstone marks a deletion.
	FlagTombstone Flags = 1 << iota
	// FlagExternal means that Value is a reference to a separate object.
	FlagExternal
	// FlagUpdated marks a write that may have replaced a value, as opposed to
	// an insert or an append. A head keeps such entries if they are small.
	FlagUpdated

	// FlagLegacyInsert and FlagLegacyPut mark a value that was written in format 1, without
	// and with FlagUpdated. That format stored idempotency records as ordinary keys.
	FlagLegacyInsert Flags = 1 << 6
	FlagLegacyPut    Flags = 1 << 7
)

// GetFlags reads the flags of a version. Its origin in format 1 becomes a flag, which outlasts the object.
func GetFlags(d *codec.Decoder) Flags {
	switch flags := Flags(d.GetByte()); {
	case d.GetVersion() != 1 || flags&FlagTombstone != 0:
		return flags
	case flags&FlagUpdated != 0:
		return flags | FlagLegacyPut
	default:
		return flags | FlagLegacyInsert
	}
}

// Entry is one version of a key.
type Entry struct {
	Key, Value string
	// Timestamp is the commit timestamp. It is unique per key.
	Timestamp uint64
	// EndTimestamp is 0 in the live tree. In the history tree it is at or above
	// the timestamp at which the version stopped being current.
	EndTimestamp uint64
	// Revision is the revision of the head that added the version, or 0.
	Revision    uint64
	Transaction TransactionID
	Flags       Flags
}

// IsTombstone reports whether e is a deletion.
func (e *Entry) IsTombstone() bool { return e.Flags&FlagTombstone != 0 }

// GetSize estimates the encoded size of e.
func (e *Entry) GetSize() int { return len(e.Key) + len(e.Value) + 24 }

// PutEntries appends entries. Numbers are deltas from the preceding entry.
func PutEntries(e *codec.Encoder, entries []Entry) {
	const numberSize = 12 // GetSize assumes small deltas.
	size := 0
	for index := range entries {
		size += entries[index].GetSize() + numberSize
	}
	e.Bytes = slices.Grow(e.Bytes, size)
	e.PutUint(uint64(len(entries)))
	var timestamp, revision uint64
	for index := range entries {
		entry := &entries[index]
		e.PutByte(byte(entry.Flags))
		e.PutString(entry.Key)
		e.PutString(entry.Value)
		e.PutDelta(entry.Timestamp, timestamp)
		e.PutDelta(entry.Revision, revision)
		e.PutBool(entry.EndTimestamp != 0)
		if entry.EndTimestamp != 0 {
			e.PutDelta(entry.EndTimestamp, entry.Timestamp)
		}
		e.PutFixed(entry.Transaction[:])
		timestamp, revision = entry.Timestamp, entry.Revision
	}
}

// GetEntries reads what PutEntries wrote. The keys must be strictly ascending.
func GetEntries(d *codec.Decoder) []Entry {
	entries := make([]Entry, d.GetCount(6+len(TransactionID{})))
	var timestamp, revision uint64
	for index := range entries {
		entry := &entries[index]
		entry.Flags, entry.Key, entry.Value = GetFlags(d), d.GetString(), d.GetString()
		timestamp, revision = d.GetDelta(timestamp), d.GetDelta(revision)
		entry.Timestamp, entry.Revision = timestamp, revision
		if d.GetBool() {
			entry.EndTimestamp = d.GetDelta(timestamp)
		}
		d.GetFixed(entry.Transaction[:])
		if index > 0 && entry.Key <= entries[index-1].Key {
			d.RecordError("entry keys are not ascending")
			return nil
		}
	}
	return entries
}

// Source provides nodes. It is safe for concurrent use.
type Source interface {
	// GetCachedNode returns the node without I/O, or nil.
	GetCachedNode(id ObjectID) *Node
	// GetNode returns the node, from the store if necessary.
	GetNode(ctx context.Context, id ObjectID) (*Node, error)
}

// DetachFromNode copies the strings of e, so that e does not retain the node from which it was decoded. A large value has an object of its own.
func (e *Entry) DetachFromNode() {
	const maxCopiedValueSize = 4 << 10
	if e.Key = strings.Clone(e.Key); len(e.Value) <= maxCopiedValueSize {
		e.Value = strings.Clone(e.Value)
	}
}
