package head

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// FlagReadModifyWrite marks a version whose transaction read the key. It is a
// hint for contention management.
const FlagReadModifyWrite tree.Flags = 1 << 3

// Read is a key range that a transaction read, in a form that can be validated.
type Read struct {
	Keys keyrange.Range
	// Revision is the head revision that was read.
	Revision uint64
	// Observed lists the attempts whose intents were read as committed, with all their writes in Keys.
	Observed []tree.TransactionID
	// IsChained marks a read of one key whose value came from the queued Commit
	// of Observed[0]. It is valid if that attempt wrote the newest version.
	IsChained bool
}

func searchEntries(entries []tree.Entry, key string) (int, bool) {
	index := len(entries) - len(tree.SelectEntries(entries, keyrange.Range{Start: key}))
	return index, index < len(entries) && entries[index].Key == key
}

func findBufferedEntry(entries []tree.Entry, key string) (tree.Entry, bool) {
	if index, found := searchEntries(entries, key); found {
		return entries[index], true
	}
	return tree.Entry{}, false
}

// SortEntries sorts entries by key.
func SortEntries(entries []tree.Entry) {
	slices.SortFunc(entries, func(first, second tree.Entry) int { return strings.Compare(first.Key, second.Key) })
}

// FindBufferedVersion returns the newest version of key if it is in the head itself.
func (h *Head) FindBufferedVersion(key string) (tree.Entry, bool) {
	entry, found := findBufferedEntry(h.Live, key)
	return h.RangeDeletions.ApplyDeletions(entry), found
}

// FindVersion returns the newest version of key, without intents. A deleted key
// has either a tombstone or no version.
func (h *Head) FindVersion(ctx context.Context, source tree.Source, key string) (tree.Entry, bool, error) {
	if entry, found := h.FindBufferedVersion(key); found {
		return entry, true, nil
	}
	entry, found, err := tree.FindEntry(ctx, source, h.LiveRoot, key)
	return h.RangeDeletions.ApplyDeletions(entry), found, err
}

// HasChanged reports whether h has a version in read.Keys that the read did not
// see. It compares revisions, not timestamps: an intent can resolve below the clock.
func (h *Head) HasChanged(ctx context.Context, source tree.Source, read Read) (bool, error) {
	if read.IsChained {
		entry, found, err := h.FindVersion(ctx, source, read.Keys.Start)
		return err == nil && (!found || !slices.Contains(read.Observed, entry.Transaction)), err
	}
	return h.hasNewEntry(ctx, source, read, func(entry *tree.Entry) bool { return slices.Contains(read.Observed, entry.Transaction) })
}

// HasVisibleChange is HasChanged without the idempotency records in read, which no range read returns.
func (h *Head) HasVisibleChange(ctx context.Context, source tree.Source, read Read) (bool, error) {
	return h.hasNewEntry(ctx, source, read, func(entry *tree.Entry) bool {
		_, isRecord := keyrange.FindRecordRange(entry.Key)
		return isRecord || slices.Contains(read.Observed, entry.Transaction)
	})
}

func (h *Head) hasNewEntry(ctx context.Context, source tree.Source, read Read, isObserved func(*tree.Entry) bool) (bool, error) {
	if h.RangeDeletions.hasUnseenDeletion(&read) || h.HistoryFloors.hidesChange(&read) {
		return true, nil
	}
	isNew := func(entry tree.Entry) bool { return entry.Revision > read.Revision && !isObserved(&entry) }
	historyKeys := GetHistoryRange(read.Keys)
	if slices.ContainsFunc(tree.SelectEntries(h.Live, read.Keys), isNew) || slices.ContainsFunc(tree.SelectEntries(h.History, historyKeys), isNew) {
		return true, nil
	}
	if _, found := h.FindBufferedVersion(read.Keys.Start); found && read.Keys.IsSingleKey() {
		return false, nil
	}
	if changed, err := tree.FindChange(ctx, source, h.LiveRoot, read.Keys, read.Revision, isObserved); changed || err != nil {
		return changed, err
	}
	return tree.FindChange(ctx, source, h.HistoryRoot, historyKeys, read.Revision, isObserved)
}

// addVersions applies the writes of a committed attempt. The clock rises even
// if there are none, so that a later writer follows the attempt's reads.
func (h *Head) addVersions(writes []TentativeWrite, status Status) {
	var added, superseded []tree.Entry
	h.RangeDeletions = h.RangeDeletions.AppendDeletions(writes, status, h.Revision)
	for index := range writes {
		if writes[index].End != "" {
			continue
		}
		entry := writes[index].makeEntry(status.ID, status.Timestamp)
		entry.Revision = h.Revision
		h.RecordExpiry(&entry)
		position, found := searchEntries(h.Live, entry.Key)
		if !found {
			added = append(added, entry)
			continue
		}
		h.Live[position].EndTimestamp = entry.Timestamp
		superseded = append(superseded, MakeHistoryEntry(h.Live[position]))
		h.Live[position] = entry
	}
	h.Live = insertEntries(h.Live, added)
	h.addHistoryEntries(superseded)
	h.Clock = max(h.Clock, status.Timestamp)
	if len(writes) > 0 {
		h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, status.Timestamp)
	}
}

func (h *Head) addHistoryEntries(entries []tree.Entry) { h.History = insertEntries(h.History, entries) }

// insertEntries sorts added, whose keys are not in entries, and merges it into entries in place.
func insertEntries(entries, added []tree.Entry) []tree.Entry {
	SortEntries(added)
	end := len(entries)
	entries = append(entries, added...)
	for index, entry := range slices.Backward(added) {
		position, _ := searchEntries(entries[:end], entry.Key)
		copy(entries[position+index+1:], entries[position:end])
		entries[position+index], end = entry, position
	}
	return entries
}
