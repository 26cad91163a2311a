package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxRangeDeletionCount is the count of range deletions at which a head refuses more until they are compacted.
const maxRangeDeletionCount = 256

func (h *Head) hasTooManyDeletions(r *Request) bool {
	return len(h.RangeDeletions) >= maxRangeDeletionCount && slices.ContainsFunc(r.Writes, func(w Write) bool { return w.IsRangeDeletion() })
}

// DeletedRange is the keys that one range deletion covers.
type DeletedRange struct {
	Keys keyrange.Range
	// IncludesRecords marks the deletion of an erasure or a drop. That extends to the idempotency records among the keys of package ledger.
	IncludesRecords bool
	// Filter restricts it to some of the values. It conflicts with the writes of all Keys even so.
	Filter EntryFilter
}

// ContainsKey reports whether r covers key, apart from Filter.
func (r DeletedRange) ContainsKey(key string) bool {
	if !r.Keys.ContainsKey(key) {
		return false
	}
	_, isRecord := keyrange.FindRecordRange(key)
	return r.IncludesRecords || !isRecord
}

// RangeDeletion stands for a tombstone at Timestamp of each key that had a value just before.
// It stays in the head until compaction has stored those tombstones.
type RangeDeletion struct {
	DeletedRange
	Timestamp, Revision uint64
	Transaction         tree.TransactionID
	// Cursor is the history key below which the tombstones are stored.
	Cursor string
}

// RangeDeletions is never modified in place.
type RangeDeletions []RangeDeletion

// FindTombstone returns the tombstone of the first deletion that follows version, if that is a value.
// It ends version unless the key has another version at or below the tombstone's timestamp.
func (deletions RangeDeletions) FindTombstone(version *tree.Entry) (tombstone tree.Entry, found bool) {
	for index := range deletions {
		if d := &deletions[index]; d.Timestamp > version.Timestamp && (!found || d.Timestamp < tombstone.Timestamp) && !version.IsTombstone() && d.ContainsKey(version.Key) &&
			d.Filter.MatchesVersion(version) {
			tombstone, found = tree.Entry{Key: version.Key, Timestamp: d.Timestamp, Revision: d.Revision, Transaction: d.Transaction, Flags: d.getTombstoneFlags()}, true
		}
	}
	return tombstone, found
}

// erasureTombstoneFlags mark the deletion that precedes a purge. No other tombstone has tree.FlagUpdated.
const erasureTombstoneFlags = tree.FlagTombstone | tree.FlagUpdated

func (r DeletedRange) getTombstoneFlags() tree.Flags {
	if r.IncludesRecords {
		return erasureTombstoneFlags
	}
	return tree.FlagTombstone
}

// IsErasureTombstone reports whether an erasure has deleted the key of version, and has not destroyed it yet.
func IsErasureTombstone(version *tree.Entry) bool {
	return version.Flags&erasureTombstoneFlags == erasureTombstoneFlags
}

// ApplyDeletions returns the state of a key whose newest stored version is newest.
func (deletions RangeDeletions) ApplyDeletions(newest tree.Entry) tree.Entry {
	if tombstone, isDeleted := deletions.FindTombstone(&newest); isDeleted {
		return tombstone
	}
	return newest
}

// hasUnseenDeletion reports whether read has missed one of deletions.
func (deletions RangeDeletions) hasUnseenDeletion(read *Read) bool {
	return slices.ContainsFunc(deletions, func(d RangeDeletion) bool {
		return d.Revision > read.Revision && d.Keys.OverlapsRange(read.Keys) && !slices.Contains(read.Observed, d.Transaction)
	})
}

// restrictDeletions returns the parts of deletions that are in keys.
func (deletions RangeDeletions) restrictDeletions(keys keyrange.Range) (restricted RangeDeletions) {
	for _, d := range deletions {
		if d.Keys = d.Keys.IntersectRange(keys); !d.Keys.IsEmpty() && !d.GetRemainingKeys().IsEmpty() {
			d.Cursor = restrictCursor(d.Cursor, d.Keys.Start)
			restricted = append(restricted, d)
		}
	}
	return restricted
}

// restrictCursor drops a cursor below start. It is derived from a key of another range, whose erasure would not find it.
func restrictCursor(cursor, start string) string {
	if cursor <= EscapeKey(start) {
		return ""
	}
	return cursor
}

// GetRemainingKeys returns the history keys that compaction has not passed yet.
func (d *RangeDeletion) GetRemainingKeys() keyrange.Range {
	return GetHistoryRange(d.Keys).IntersectRange(keyrange.Range{Start: d.Cursor})
}

// NewRangeDeletionWrite returns the write that deletes r, whose keys must have an end.
func NewRangeDeletionWrite(r DeletedRange) Write {
	write := Write{Operation: OperationDeleteRange, Key: r.Keys.Start, End: r.Keys.End, Filter: r.Filter}
	if r.IncludesRecords {
		write.Operation = OperationDeleteRangeAndRecords
	}
	return write
}

// IsRangeDeletion reports whether w has an End.
func (w *Write) IsRangeDeletion() bool {
	return w.Operation == OperationDeleteRange || w.Operation == OperationDeleteRangeAndRecords
}

// GetDeletedRange returns the keys of a range deletion.
func (w *Write) GetDeletedRange() DeletedRange {
	return DeletedRange{keyrange.Range{Start: w.Key, End: w.End}, w.Operation == OperationDeleteRangeAndRecords, w.Filter}
}

// GetRoutingRange returns keys of every partition that w writes.
func (w *Write) GetRoutingRange() keyrange.Range {
	if w.IsRangeDeletion() {
		return w.GetDeletedRange().Keys
	}
	return keyrange.ForKey(w.GetRoutingKey())
}

// getDeletedKeys returns the keys of a tentative write that has an End.
func (w *TentativeWrite) getDeletedKeys() keyrange.Range {
	return keyrange.Range{Start: w.Key, End: w.End}
}

// conflictsByRange reports whether one of the writes is a range deletion that covers a key of the other.
func (w *TentativeWrite) conflictsByRange(other *TentativeWrite) bool {
	return w.End != "" && other.overlapsRange(w.getDeletedKeys(), 0) || other.End != "" && w.overlapsRange(other.getDeletedKeys(), 0)
}

// AppendDeletions returns deletions followed by those among writes, which commit with status.
func (deletions RangeDeletions) AppendDeletions(writes []TentativeWrite, status Status, revision uint64) RangeDeletions {
	for index := range writes {
		if w := &writes[index]; w.End != "" {
			deletions = append(slices.Clip(deletions), RangeDeletion{DeletedRange{w.getDeletedKeys(), w.IncludesRecords, w.Filter}, status.Timestamp, revision, status.ID, ""})
		}
	}
	return deletions
}

// ChangesRange reports whether the intent creates a version or a range deletion in keys when it commits at timestamp.
func (in *Intent) ChangesRange(keys keyrange.Range, timestamp uint64) bool {
	return len(in.GetEntries(keys, timestamp)) > 0 ||
		slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool { return w.End != "" && w.overlapsRange(keys, 0) })
}

func putRangeDeletion(e *codec.Encoder, d RangeDeletion) {
	e.PutRange(d.Keys)
	e.PutBool(d.IncludesRecords)
	e.PutString(string(d.Filter))
	e.PutUint(d.Timestamp)
	e.PutUint(d.Revision)
	PutTransactionID(e, d.Transaction)
	e.PutString(d.Cursor)
}

func getRangeDeletion(d *codec.Decoder) RangeDeletion {
	return RangeDeletion{DeletedRange{d.GetRange(), d.GetBool(), EntryFilter(d.GetString())}, d.GetUint(), d.GetUint(), GetTransactionID(d), d.GetString()}
}
