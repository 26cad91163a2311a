package bulk

import (
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const deletedLegacyFlags = tree.FlagTombstone | tree.FlagLegacyInsert

// NewDeletedLegacyValue returns what an export keeps of a deleted version that may be an idempotency record
// of format 1. It lacks the value, and has head.FlagErased unless that was empty.
func NewDeletedLegacyValue(version tree.Entry) tree.Entry {
	flags := deletedLegacyFlags | version.Flags&head.FlagErased
	if version.Value != "" {
		flags |= head.FlagErased
	}
	return tree.Entry{Key: version.Key, Timestamp: version.Timestamp, Transaction: version.Transaction, Flags: flags}
}

// IsDeletedLegacyValue reports whether entry is from NewDeletedLegacyValue.
func IsDeletedLegacyValue(entry tree.Entry) bool {
	return entry.Flags&deletedLegacyFlags == deletedLegacyFlags
}

// placeDeletedLegacyValue stores entry as an ended version, and adds its deletion if no version follows.
func (w *Writer) placeDeletedLegacyValue(entry tree.Entry) error {
	if entry.Flags &^= tree.FlagTombstone; entry.EndTimestamp != 0 {
		return w.placeEntry(entry)
	}
	entry.EndTimestamp = entry.Timestamp + 1
	w.head.Clock = max(w.head.Clock, entry.EndTimestamp)
	if err := w.placeEntry(entry); err != nil {
		return err
	}
	return w.placeEntry(tree.Entry{Key: entry.Key, Timestamp: entry.EndTimestamp, Flags: tree.FlagTombstone})
}
